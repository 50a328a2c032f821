package main

import (
	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func init() { rootCommand.AddCommand(newPutCommand()) }

func newPutCommand() *cobra.Command {
	d := newDataCommand(&cobra.Command{
		Use:     "put KEY [VALUE]",
		Short:   "Set the value of a key",
		Example: "  onelog put token:9f2 used --if-absent --ttl 24h\n  onelog put logo --file logo.png",
		Args:    cobra.RangeArgs(1, 2),
	}, func(d *dataCommand, arguments []string) error {
		value, err := d.readValue(arguments[1:])
		if err != nil {
			return err
		}
		operation := &onelogv1.Operation{Type: request.Put, Key: []byte(arguments[0]), Value: value}
		if document, found := d.lookupText("on-expiry"); found {
			failure := jsonapi.DecodeOnExpiry(operation, []byte(document))
			if failure != nil {
				return newRefusalError(failure)
			}
		}
		return d.executeWrite(operation, formatVersion)
	})
	d.Flags().String("on-expiry", "", "`JSON` list of operations, as in txn, that run when the record expires; requires --ttl")
	d.defineValueFlags()
	d.defineConditionFlags()
	d.defineIdentityFlags()
	return d.Command
}
