package main

import (
	"os"

	"github.com/dorellpay/onelog/internal/daemon"
	"github.com/dorellpay/onelog/internal/server/statuspage"
	"github.com/dorellpay/onelog/internal/servercmd"
)

func init() { rootCommand.AddCommand(servercmd.NewCommand(prepareServer)) }

func prepareServer(config *daemon.Config) error {
	config.Node.Logger.Info("starting", "version", getVersion().Version, "pid", os.Getpid(), "data_dir", config.Node.DataDirectory)
	config.NewAdministrativeHandlers = statuspage.NewHandlers
	return nil
}
