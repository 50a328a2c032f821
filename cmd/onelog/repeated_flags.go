package main

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// requestFlagNames decide what a request does. A second value would silently drop the first condition, bound or key.
var requestFlagNames = []string{
	"idempotency-key", "retention", "consistency", "if-version", "expected-value", "expected-version", "ttl", "file", "delta", "min", "max",
	"if-absent", "if-present", "start-after", "limit", "check", "restart", "checkpoint",
	"backup", "accept-data-loss", "accept-unidentified-backup", "accept-unfenced-nodes", "discard-damaged",
}

// clusterFlagNames are the persistent flags that select the cluster of a request. The server's --cluster-name can be overridden.
var clusterFlagNames = []string{"cluster-name", "cluster-id"}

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
	requireSingleValues(command.Flags(), requestFlagNames)
	requireSingleValues(command.PersistentFlags(), clusterFlagNames)
	for _, child := range command.Commands() {
		refuseRepeatedFlags(child)
	}
}

func requireSingleValues(set *pflag.FlagSet, names []string) {
	for _, name := range names {
		if flag := set.Lookup(name); flag != nil {
			flag.Value = &singleValue{Value: flag.Value}
		}
	}
}
