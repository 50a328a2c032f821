package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func init() {
	rootCommand.AddCommand(newVersionCommand())
	rootCommand.Version = getVersion().Version
}

type versionInfo struct {
	// Version is the module version that the Go command stamped: a tag or a pseudo-version.
	Version   string `json:"version"`
	Commit    string `json:"commit,omitempty"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func getVersion() versionInfo {
	version := versionInfo{Version: "(devel)", GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		version.Version = build.Main.Version
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				version.Commit = setting.Value
			}
		}
	}
	return version
}

func newVersionCommand() *cobra.Command {
	var printsJSON bool
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version := getVersion()
			if printsJSON {
				return printJSON(command.OutOrStdout(), version)
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), "onelog", version.Version, version.GoVersion, version.Platform)
			return err
		},
	}
	command.Flags().BoolVar(&printsJSON, "json", false, "print one JSON document on standard output")
	return command
}
