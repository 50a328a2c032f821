package main

import (
	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/settings"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

// pathArgumentCommands are the commands whose first argument is a local path. The value is true if that may be standardStream.
var pathArgumentCommands = map[string]bool{"revoke": false, "export": true, "import": true}

// requireLocalPaths makes command and its descendants check their paths before they have any effect.
func requireLocalPaths(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			if err := checkPaths(command, arguments); err != nil {
				return err
			}
			return run(command, arguments)
		}
	}
	for _, child := range command.Commands() {
		requireLocalPaths(child)
	}
}

func checkPaths(command *cobra.Command, arguments []string) error {
	if err := settings.CheckPathFlags(command.Flags()); err != nil {
		return err
	}
	allowsStream, hasPath := pathArgumentCommands[command.Name()]
	if !hasPath || allowsStream && arguments[0] == standardStream {
		return nil
	}
	return disk.CheckPath(arguments[0])
}
