package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func init() { rootCommand.AddCommand(newTransactionCommand()) }

func newTransactionCommand() *cobra.Command {
	d := newDataCommand(&cobra.Command{
		Use:   "txn [JSON | FILE]",
		Short: "Apply operations on any keys atomically",
		Long:  "Apply operations on any keys atomically. The document is that of POST /v1/txn. Without an argument it is read from standard input.",
		Example: `  onelog txn --idempotency-key payment-19 '{"operations": [
    {"increment": {"key": "{acct:7}/balance", "delta": -25, "min": 0}},
    {"put": {"key": "{acct:7}/hold/19", "value": "25", "if_absent": true}}]}'`,
		Args: cobra.MaximumNArgs(1),
	}, runTransaction)
	d.defineIdentityFlags()
	return d.Command
}

func runTransaction(d *dataCommand, arguments []string) (err error) {
	source := append(arguments, "-")[0]
	document := []byte(source)
	if !strings.HasPrefix(strings.TrimSpace(source), "{") {
		if document, err = d.readInput(source, jsonapi.MaxDocumentSize); err != nil {
			return err
		}
	}
	operations, failure := jsonapi.DecodeTransaction(document)
	if failure != nil {
		return newRefusalError(failure)
	}
	message := &onelogv1.Request{Operations: operations}
	response, err := d.executeRequest(message)
	if err != nil {
		return err
	}
	if d.json {
		return printJSON(d.OutOrStdout(), jsonapi.NewTransaction(message, response))
	}
	var text strings.Builder
	for index, result := range response.Results {
		key := operations[index].Key
		if request.OmitsResult(operations, index) {
			fmt.Fprintln(&text, formatField(key))
			continue
		} else if result.IsErased {
			fmt.Fprintf(&text, "%s\t%s\n", formatField(key), erasedText)
			continue
		}
		if operations[index].Type == request.Append {
			key = result.Key
		}
		fmt.Fprintf(&text, "%s\t%s", formatField(key), formatVersion(result))
		if operations[index].Type == request.Increment {
			fmt.Fprintf(&text, "\t%d", result.Counter)
		} else if operations[index].Type == request.Get && result.Version != 0 {
			fmt.Fprintf(&text, "\t%s", formatField(result.Value))
		}
		text.WriteByte('\n')
	}
	_, err = fmt.Fprint(d.OutOrStdout(), text.String())
	return err
}
