package main

import (
	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func init() { rootCommand.AddCommand(newDeleteCommand()) }

func newDeleteCommand() *cobra.Command {
	d := newDataCommand(&cobra.Command{
		Use:   "delete KEY",
		Short: "Remove a key",
		Args:  cobra.ExactArgs(1),
	}, func(d *dataCommand, arguments []string) error {
		return d.executeWrite(&onelogv1.Operation{Type: request.Delete, Key: []byte(arguments[0])}, func(*onelogv1.Result) string { return "deleted" })
	})
	d.defineConditionFlags()
	d.defineIdentityFlags()
	return d.Command
}
