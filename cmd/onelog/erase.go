package main

import (
	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func init() { rootCommand.AddCommand(newEraseCommand()) }

func newEraseCommand() *cobra.Command {
	d := newDataCommand(&cobra.Command{
		Use:   "erase KEY",
		Short: "Remove every record of a partition key, and the values in its stored results",
		Long: "Remove every record of the partition of KEY atomically, without running on_expiry, and the values in the stored results of its " +
			"idempotency keys. KEY is any key of the partition, or the partition key itself. The servers finish an erasure that has begun.",
		Example: "  onelog erase '{acct:7}'",
		Args:    cobra.ExactArgs(1),
	}, func(d *dataCommand, arguments []string) error {
		return d.executeWrite(&onelogv1.Operation{Type: request.Erase, Key: []byte(arguments[0])}, func(*onelogv1.Result) string { return "erased" })
	})
	d.defineIdentityFlags()
	return d.Command
}
