package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func init() { rootCommand.AddCommand(newResolveCommand()) }

func newResolveCommand() *cobra.Command {
	d := newDataCommand(&cobra.Command{
		Use:   "resolve KEY --idempotency-key IDEMPOTENCY_KEY",
		Short: "Print the outcome of a write, or cancel it if it has none",
		Long: "Print the outcome of the write with an idempotency key: applied, condition_failed or not_applied. If it has none, cancel the " +
			"idempotency key for the retention, and print cancelled. KEY is the key of the write's FIRST operation, or any other key of that partition. " +
			"Another partition answers cancelled even for an applied write. Each of these outcomes has exit status 0.",
		Example: "  onelog resolve '{acct:7}/balance' --idempotency-key payment-19",
		Args:    cobra.ExactArgs(1),
	}, func(d *dataCommand, arguments []string) error {
		response, err := d.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Resolve, Key: []byte(arguments[0])}}})
		if err != nil {
			return err
		}
		resolution := jsonapi.NewResolution(response)
		if d.json {
			return printJSON(d.OutOrStdout(), resolution)
		}
		if response.Resolution.GetError().GetCode() == onelogv1.ErrorCode_ERROR_CODE_CANCELLED {
			fmt.Fprintln(d.ErrOrStderr(), resolution.Message)
		}
		_, err = fmt.Fprintln(d.OutOrStdout(), resolution.Outcome)
		return err
	})
	d.defineIdentityFlags()
	return d.Command
}
