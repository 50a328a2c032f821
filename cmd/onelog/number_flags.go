package main

import (
	"errors"
	"math/big"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dorellpay/onelog/internal/request"
)

var integerType = regexp.MustCompile(`^u?int\d*$`)

// decimalValue is an integer flag in base 10. pflag's own types read a leading 0 as octal.
type decimalValue struct{ pflag.Value }

// Set implements pflag.Value.
func (v decimalValue) Set(text string) error {
	number, isValid := new(big.Int).SetString(text, 10)
	if !isValid {
		return errors.New("expected a decimal integer")
	}
	return v.Value.Set(number.String())
}

// durationValue is a duration flag that also takes days.
type durationValue struct{ pflag.Value }

// Set implements pflag.Value.
func (v durationValue) Set(text string) error {
	duration, err := request.ParseDuration(text)
	if err != nil {
		return err
	}
	return v.Value.Set(duration.String())
}

// convertNumberFlags converts the integer and duration flags of command and of its descendants.
func convertNumberFlags(command *cobra.Command) {
	convertFlag := func(flag *pflag.Flag) {
		if integerType.MatchString(flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		} else if flag.Value.Type() == "duration" {
			flag.Value = durationValue{flag.Value}
			// The help omits the default "0" of any type, but "0s" only of pflag's own duration type.
			if flag.DefValue == "0s" {
				flag.DefValue = "0"
			}
		}
	}
	command.Flags().VisitAll(convertFlag)
	command.PersistentFlags().VisitAll(convertFlag)
	for _, child := range command.Commands() {
		convertNumberFlags(child)
	}
}
