package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func init() { rootCommand.AddCommand(newCompareAndSetCommand()) }

func newCompareAndSetCommand() *cobra.Command {
	d := newDataCommand(&cobra.Command{
		Use:     "cas KEY [EXPECTED] VALUE",
		Short:   "Set a key if it has an expected value or version",
		Long:    "Set a key if it has an expected value or version. After a mismatch, --json prints the current value and version.",
		Example: "  onelog cas '{acct:7}/hold/19' pending captured\n  onelog cas '{acct:7}/hold/19' captured --expected-version 12",
		Args:    cobra.RangeArgs(1, 3),
	}, runCompareAndSet)
	d.Flags().String("expected-value", "", "the current `value`, instead of the EXPECTED argument")
	d.Flags().Uint64("expected-version", 0, "the current `version` (0: absent), instead of the EXPECTED argument")
	d.MarkFlagsMutuallyExclusive("expected-value", "expected-version")
	d.defineValueFlags()
	d.defineIdentityFlags()
	return d.Command
}

func runCompareAndSet(d *dataCommand, arguments []string) (err error) {
	operation := &onelogv1.Operation{Type: request.Put, Key: []byte(arguments[0]), Condition: onelogv1.Condition_CONDITION_VALUE}
	arguments = arguments[1:]
	switch expected, hasExpected := d.lookupText("expected-value"); {
	case hasExpected:
		operation.ExpectedValue = []byte(expected)
	case d.Flags().Changed("expected-version"):
		operation.Condition = onelogv1.Condition_CONDITION_VERSION
		operation.ExpectedVersion, _ = d.Flags().GetUint64("expected-version")
	case len(arguments) == 2 || len(arguments) == 1 && d.Flags().Changed("file"):
		operation.ExpectedValue, arguments = []byte(arguments[0]), arguments[1:]
	default:
		return errors.New("expected KEY EXPECTED VALUE, or KEY VALUE with --expected-value or --expected-version")
	}
	if operation.Value, err = d.readValue(arguments); err != nil {
		return err
	}
	return d.executeWrite(operation, formatVersion)
}
