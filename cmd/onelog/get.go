package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func init() { rootCommand.AddCommand(newGetCommand()) }

func newGetCommand() *cobra.Command {
	d := newDataCommand(&cobra.Command{
		Use:   "get KEY",
		Short: "Print the value of a key",
		Long:  "Print the value of a key, byte for byte. --json adds its version and expiry. An absent key has exit status 2.",
		Args:  cobra.ExactArgs(1),
	}, runGet)
	d.defineConsistencyFlag()
	return d.Command
}

func runGet(d *dataCommand, arguments []string) error {
	operation := &onelogv1.Operation{Type: request.Get, Key: []byte(arguments[0])}
	response, err := d.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{operation}})
	if err != nil {
		return err
	}
	result := response.Results[0]
	if result.Version == 0 {
		return requestError{jsonapi.NotFound, exitConditionFailed}
	}
	if d.json {
		return printJSON(d.OutOrStdout(), jsonapi.NewResult(operation, result))
	}
	// A terminal gets a final newline, and a pipe or file the exact value.
	if info, err := os.Stdout.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
		result.Value = append(result.Value, '\n')
	}
	_, err = d.OutOrStdout().Write(result.Value)
	return err
}
