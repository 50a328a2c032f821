package main

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// tolerateOutputErrors makes the exit status of command independent of its output
// streams. A command calls it before it changes anything: status 1 after a full
// device or a closed pipe would make the caller repeat an applied change.
func tolerateOutputErrors(command *cobra.Command) {
	// A write to a closed pipe then returns EPIPE. Child processes would inherit signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	command.SetOut(&tolerantWriter{output: command.OutOrStdout(), diagnostics: command.ErrOrStderr()})
}

// tolerantWriter reports the first error of output to diagnostics, and discards later writes.
type tolerantWriter struct {
	output, diagnostics io.Writer
}

func (w *tolerantWriter) Write(data []byte) (int, error) {
	if _, err := w.output.Write(data); err != nil {
		fmt.Fprintf(w.diagnostics, "onelog: the output is incomplete, but the exit status reports the outcome: %v\n", err)
		w.output = io.Discard
	}
	return len(data), nil
}
