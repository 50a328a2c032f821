package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/router"
	"github.com/dorellpay/onelog/internal/storage/disk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The exit statuses of the data commands. Any other error, which changed
// nothing, has status 1.
const (
	exitConditionFailed = 2 // also an absent key
	exitUnknown         = 3
)

// dataCommandAnnotation marks the commands whose arguments may be negative numbers.
const dataCommandAnnotation = "data"

// dataCommand is what the commands that read and write records share.
type dataCommand struct {
	*cobra.Command
	*clientFlags
	timeout time.Duration
	client  *client.Client
}

// newDataCommand makes run the action of command. With --json, an error is
// printed as the command's JSON document.
func newDataCommand(command *cobra.Command, run func(*dataCommand, []string) error) *dataCommand {
	d := &dataCommand{Command: command, clientFlags: addClientFlags(command)}
	command.Annotations = map[string]string{dataCommandAnnotation: ""}
	command.Flags().DurationVar(&d.timeout, "timeout", 10*time.Second, "how long to try")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		err := run(d, arguments)
		if d.client != nil {
			d.client.Close()
		}
		if err == nil {
			return nil
		}
		failure, ok := errors.AsType[requestError](err)
		if !ok {
			failure = newRefusalError(request.NewInvalidError("%v", err))
		}
		if d.json {
			err = errors.Join(err, printJSON(d.OutOrStdout(), failure.reply))
		}
		return exitError{err, failure.status}
	}
	return d
}

// requestError is a request that was not applied.
type requestError struct {
	reply  jsonapi.Error
	status int
}

func (e requestError) Error() string {
	if e.reply.Outcome == "" {
		return e.reply.Message
	}
	return strings.ReplaceAll(e.reply.Outcome, "_", " ") + ": " + e.reply.Message
}

func newRefusalError(failure *onelogv1.Error) requestError {
	return requestError{jsonapi.NewError(nil, request.NewRefusal(0, failure)), 1}
}

// executeRequest returns the response to an applied request, or else a requestError.
func (d *dataCommand) executeRequest(message *onelogv1.Request) (*onelogv1.Response, error) {
	if err := d.addRequestFlags(message); err != nil {
		return nil, err
	}
	if !request.IsRead(message) {
		tolerateOutputErrors(d.Command)
	}
	ctx, cancel := context.WithTimeout(d.Context(), d.timeout)
	defer cancel()
	// A repeat that starts within the retention must count as such, however long connecting takes.
	ctx = router.WithHistory(ctx, router.History{StartTime: time.Now()})
	if d.client == nil {
		config, err := d.getClientConfig()
		if err != nil {
			return nil, err
		}
		if d.client, err = client.New(ctx, config); err != nil {
			return nil, newRefusalError(request.NewRefusalError(request.ReasonConnectionFailed, err.Error()))
		}
	}
	response := d.client.Do(ctx, message)
	status := 1
	switch response.Outcome {
	case request.Applied:
		return response, nil
	case request.ConditionFailed:
		status = exitConditionFailed
	case request.Unknown:
		status = exitUnknown
	}
	return nil, requestError{jsonapi.NewError(message, response), status}
}

// executeWrite executes one operation, and prints the result as JSON or with formatText.
func (d *dataCommand) executeWrite(operation *onelogv1.Operation, formatText func(*onelogv1.Result) string) error {
	if err := d.addOperationFlags(operation); err != nil {
		return err
	}
	response, err := d.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{operation}})
	if err != nil {
		return err
	}
	if d.json {
		return printJSON(d.OutOrStdout(), jsonapi.NewResult(operation, response.Results[0]))
	}
	text := erasedText
	if result := response.Results[0]; !result.IsErased {
		text = formatText(result)
	}
	_, err = fmt.Fprintln(d.OutOrStdout(), text)
	return err
}

// erasedText replaces a result in the repeat of a write whose partition was erased since.
const erasedText = "erased"

func formatVersion(result *onelogv1.Result) string {
	return fmt.Sprintf("version %d", result.Version)
}

func (d *dataCommand) defineIdentityFlags() {
	d.Flags().String("idempotency-key", "", "`key` under which a repeat of this command returns the first result")
	d.Flags().String("retention", "", "`duration` for which the idempotency key is kept (default 24h)")
}

func (d *dataCommand) defineConsistencyFlag() {
	d.Flags().String("consistency", "linearizable", "linearizable, follower or stale")
}

func (d *dataCommand) defineConditionFlags() {
	d.Flags().Bool("if-absent", false, "only if the key is absent")
	d.Flags().Bool("if-present", false, "only if the key is present")
	d.Flags().Uint64("if-version", 0, "only if the key has this `version` (0: absent)")
}

func (d *dataCommand) defineValueFlags() {
	d.Flags().String("ttl", "", "`duration` after which the record expires, such as 30s or 7d")
	d.Flags().String("file", "", "read the value from this `path` (-: standard input)")
}

// lookupText returns a string flag that is defined and was given.
func (d *dataCommand) lookupText(name string) (string, bool) {
	text, _ := d.Flags().GetString(name)
	return text, d.Flags().Changed(name)
}

// addRequestFlags applies the identity and consistency flags, and validates message.
func (d *dataCommand) addRequestFlags(message *onelogv1.Request) error {
	var failure *onelogv1.Error
	key, hasKey := d.lookupText("idempotency-key")
	retention, hasRetention := d.lookupText("retention")
	if hasKey || hasRetention {
		message.Idempotency = &onelogv1.Idempotency{Key: []byte(key)}
	}
	if hasRetention {
		message.Idempotency.RetentionMs, failure = jsonapi.ParseDuration("--retention", retention)
	}
	if text, found := d.lookupText("consistency"); found && message.Scan != nil {
		message.Scan.Consistency, failure = jsonapi.ParseConsistency(text)
	} else if found {
		message.Consistency, failure = jsonapi.ParseConsistency(text)
	}
	if failure == nil {
		_, failure = request.ValidateContent(message)
	}
	if failure != nil {
		return newRefusalError(failure)
	}
	return nil
}

// addOperationFlags applies the condition and TTL flags that the command defines.
func (d *dataCommand) addOperationFlags(operation *onelogv1.Operation) error {
	if d.Flags().Changed("if-version") {
		operation.Condition = onelogv1.Condition_CONDITION_VERSION
		operation.ExpectedVersion, _ = d.Flags().GetUint64("if-version")
	}
	ifAbsent, _ := d.Flags().GetBool("if-absent")
	ifPresent, _ := d.Flags().GetBool("if-present")
	failure := jsonapi.AddPresenceCondition(operation, ifAbsent, ifPresent)
	if text, found := d.lookupText("ttl"); found && failure == nil {
		operation.TtlMs, failure = jsonapi.ParseDuration("--ttl", text)
	}
	if failure != nil {
		return newRefusalError(failure)
	}
	return nil
}

// readValue returns the only one of arguments, or else the content of --file.
func (d *dataCommand) readValue(arguments []string) ([]byte, error) {
	path, hasFile := d.lookupText("file")
	switch {
	case hasFile && len(arguments) == 0:
		return d.readInput(path, request.MaxValueSize)
	case !hasFile && len(arguments) == 1:
		return []byte(arguments[0]), nil
	}
	return nil, errors.New("expected either one VALUE argument or --file")
}

// readInput reads at most limit bytes from a file, or from standard input if path is "-".
func (d *dataCommand) readInput(path string, limit int) ([]byte, error) {
	input := d.InOrStdin()
	if path != standardStream {
		if err := disk.CheckPath(path); err != nil {
			return nil, err
		}
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if info, err := file.Stat(); err == nil && info.Size() > int64(limit) {
			return nil, newRefusalError(request.NewTooLargeError("file size in bytes", int(info.Size()), limit))
		}
		input = file
	}
	content, err := io.ReadAll(io.LimitReader(input, int64(limit)+1))
	if len(content) > limit {
		return nil, newRefusalError(request.NewTooLargeError("size in bytes of the input so far", len(content), limit))
	}
	return content, err
}

// protectNegativeNumbers moves a data command's positional arguments behind "--",
// because the flag parser would take the -5 of "incr KEY -5" for a flag.
func protectNegativeNumbers(root *cobra.Command, arguments []string) []string {
	command, rest, err := root.Find(arguments)
	if _, isData := command.Annotations[dataCommandAnnotation]; err != nil || !isData {
		return arguments
	}
	flagPattern := regexp.MustCompile(`^-\D`)
	flags, positional := []string{command.Name()}, []string{"--"}
	for index := 0; index < len(rest); index++ {
		switch argument := rest[index]; {
		case argument == "--":
			return slices.Concat(flags, positional, rest[index+1:])
		case !flagPattern.MatchString(argument):
			positional = append(positional, argument)
		default:
			flags = append(flags, argument)
			if flag := command.Flag(strings.TrimPrefix(argument, "--")); flag != nil && flag.NoOptDefVal == "" {
				if index++; index == len(rest) {
					return arguments // The parser reports the missing value.
				}
				flags = append(flags, rest[index])
			}
		}
	}
	return append(flags, positional...)
}
