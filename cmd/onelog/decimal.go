package main

import (
	"errors"
	"math/big"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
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

// requireDecimalFlags converts the integer flags of command and of its descendants.
func requireDecimalFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if integerType.MatchString(flag.Value.Type()) {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, child := range command.Commands() {
		requireDecimalFlags(child)
	}
}
