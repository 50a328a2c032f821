// Command faultnode has the server command of onelog, with fault injection.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/daemon"
	"github.com/dorellpay/onelog/internal/server/statuspage"
	"github.com/dorellpay/onelog/internal/servercmd"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "faultnode", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(servercmd.NewCommand(func(config *daemon.Config) error {
		config.NewAdministrativeHandlers = statuspage.NewHandlers
		return faultnode.Install(ctx, config)
	}))
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "faultnode:", err)
		os.Exit(1)
	}
}
