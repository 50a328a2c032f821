package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/chaos"
	"github.com/dorellpay/onelog/internal/daemon"
	"github.com/dorellpay/onelog/internal/server/statuspage"
	"github.com/dorellpay/onelog/internal/servercmd"
)

func init() { rootCommand.AddCommand(newServerCommand()) }

func newServerCommand() *cobra.Command {
	var simulatesFullDisk bool
	command := servercmd.NewCommand(func(config *daemon.Config) error {
		config.Node.Logger.Info("starting", "version", getVersion().Version, "pid", os.Getpid(), "data_dir", config.Node.DataDirectory)
		config.NewAdministrativeHandlers = statuspage.NewHandlers
		if simulatesFullDisk {
			config.Node.FS = chaos.NewFillableFS(config.Node.FS, config.Node.DataDirectory)
		}
		return nil
	})
	command.Flags().BoolVar(&simulatesFullDisk, chaos.FullDiskFlag, false, `let "onelog chaos" simulate a full disk`)
	command.Flags().Lookup(chaos.FullDiskFlag).Hidden = true
	return command
}
