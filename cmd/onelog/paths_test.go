package main

import (
	"regexp"
	"slices"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/settings"
)

// A new flag or argument that is named like a path must join the lists. readInput checks --file and the FILE of txn.
// --identity is only read, and package objectstore checks the location of a backup.
func TestCheckPaths_CoversEveryPathFlagAndArgument(t *testing.T) {
	pathFlag, pathArgument := regexp.MustCompile(`(?i)\b(dir|directory|file|path)\b`), regexp.MustCompile(`^\S+ (FILE|DIRECTORY)`)
	flagCount := 0
	var visitCommand func(*cobra.Command)
	visitCommand = func(command *cobra.Command) {
		if pathArgument.MatchString(command.Use) {
			require.Contains(t, pathArgumentCommands, command.Name())
		}
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Type() != "string" || slices.Contains([]string{"file", "identity", "backup-location"}, flag.Name) || !pathFlag.MatchString(flag.Name+" "+flag.Usage) {
				return
			}
			flags := pflag.NewFlagSet("", pflag.ContinueOnError)
			flags.String(flag.Name, "s3://bucket/name", "")
			require.Error(t, settings.CheckPathFlags(flags), "%s --%s", command.Name(), flag.Name)
			flagCount++
		})
		for _, child := range command.Commands() {
			visitCommand(child)
		}
	}
	visitCommand(rootCommand)
	require.Positive(t, flagCount)
}
