// Command onelog runs, operates and queries a OneLog cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// rootCommand is the parent of all commands. Each command's file adds its own.
var rootCommand = &cobra.Command{
	Use:           "onelog",
	Short:         "A sharded, replicated key-value store whose Raft log is its only write-ahead log",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	// Files hold records or keys. The mask also covers those that Pebble and child processes create.
	syscall.Umask(0o077)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, a second one terminates the process at once.
	context.AfterFunc(ctx, stop)
	rootCommand.SetOut(os.Stdout)
	rootCommand.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see %s --help)", err, command.CommandPath())
	})
	convertNumberFlags(rootCommand)
	refuseRepeatedFlags(rootCommand)
	requireLocalPaths(rootCommand)
	rootCommand.SetArgs(protectNegativeNumbers(rootCommand, os.Args[1:]))
	if err := rootCommand.ExecuteContext(ctx); err != nil {
		rootCommand.PrintErrln("onelog:", err)
		if failure, ok := errors.AsType[exitError](err); ok {
			os.Exit(failure.status)
		}
		os.Exit(1)
	}
}

// exitError is an error with an exit status other than 1.
type exitError struct {
	error
	status int
}
