package main

import (
	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func init() { rootCommand.AddCommand(newAppendCommand()) }

func newAppendCommand() *cobra.Command {
	d := newDataCommand(&cobra.Command{
		Use:     "append PREFIX [VALUE]",
		Short:   "Create a record under a prefix plus 20 growing digits, and print its key",
		Example: "  onelog append '{acct:7}/entries/' '+25 deposit' --idempotency-key deposit-19",
		Args:    cobra.RangeArgs(1, 2),
	}, func(d *dataCommand, arguments []string) error {
		value, err := d.readValue(arguments[1:])
		if err != nil {
			return err
		}
		operation := &onelogv1.Operation{Type: request.Append, Key: []byte(arguments[0]), Value: value}
		return d.executeWrite(operation, func(result *onelogv1.Result) string { return formatField(result.Key) })
	})
	d.defineValueFlags()
	d.defineIdentityFlags()
	return d.Command
}
