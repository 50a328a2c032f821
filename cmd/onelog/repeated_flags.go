package main

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// requestFlagNames decide what a request does. A second value would silently drop the first condition, bound or key.
var requestFlagNames = []string{
	"idempotency-key", "retention", "consistency", "if-version", "expected-value", "expected-version", "ttl", "file", "delta", "min", "max",
}

// singleValue is a flag that may be repeated only with the same text.
type singleValue struct {
	pflag.Value
	firstText *string
}

// Set implements pflag.Value.
func (v *singleValue) Set(text string) error {
	if v.firstText != nil && *v.firstText != text {
		return errors.New("the flag is repeated with another value")
	}
	v.firstText = &text
	return v.Value.Set(text)
}

// refuseRepeatedFlags converts the request flags of command and of its descendants.
func refuseRepeatedFlags(command *cobra.Command) {
	for _, name := range requestFlagNames {
		if flag := command.Flags().Lookup(name); flag != nil {
			flag.Value = &singleValue{Value: flag.Value}
		}
	}
	for _, child := range command.Commands() {
		refuseRepeatedFlags(child)
	}
}
