package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func init() { rootCommand.AddCommand(newIncrementCommand()) }

func newIncrementCommand() *cobra.Command {
	var delta, minimum, maximum string
	d := newDataCommand(&cobra.Command{
		Use:     "incr KEY [DELTA]",
		Aliases: []string{"increment"},
		Short:   "Add to a counter and print its new value",
		Example: "  onelog incr '{acct:7}/balance' -25 --min 0 --idempotency-key payment-19",
		Args:    cobra.RangeArgs(1, 2),
	}, func(d *dataCommand, arguments []string) error {
		if len(arguments) == 2 {
			if d.Flags().Changed("delta") {
				return errors.New("expected either a DELTA argument or --delta")
			}
			delta = arguments[1]
		}
		operation := &onelogv1.Operation{Type: request.Increment, Key: []byte(arguments[0])}
		err := parseCounter("delta", delta, &operation.Delta)
		if d.Flags().Changed("min") {
			operation.Min = new(int64)
			err = errors.Join(err, parseCounter("--min", minimum, operation.Min))
		}
		if d.Flags().Changed("max") {
			operation.Max = new(int64)
			err = errors.Join(err, parseCounter("--max", maximum, operation.Max))
		}
		if err != nil {
			return err
		}
		return d.executeWrite(operation, func(result *onelogv1.Result) string { return strconv.FormatInt(result.Counter, 10) })
	})
	// An integer flag would read 010 as octal.
	d.Flags().StringVar(&delta, "delta", "1", "`integer` to add, instead of the DELTA argument")
	d.Flags().StringVar(&minimum, "min", "", "fail if the result would be below this `integer`")
	d.Flags().StringVar(&maximum, "max", "", "fail if the result would be above this `integer`")
	d.Flags().Bool("if-present", false, "only if the key is present")
	d.Flags().String("ttl", "", "`duration` after which the counter expires, if this command creates it")
	d.defineIdentityFlags()
	return d.Command
}

func parseCounter(name, text string, counter *int64) (err error) {
	if *counter, err = strconv.ParseInt(text, 10, 64); err != nil {
		return fmt.Errorf("%s %q is not a signed 64-bit decimal integer", name, text)
	}
	return nil
}
