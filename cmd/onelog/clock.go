package main

import (
	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/cluster"
)

func init() { rootCommand.AddCommand(newAcceptClockCommand()) }

func newAcceptClockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-clock",
		Short: "Step cluster time to the nodes' wall clocks",
		Long: `Step cluster time to the nodes' wall clocks. A running cluster ignores a step of
more than 10 s, and "onelog status" shows the difference.

A step forward expires every record whose deadline it passes, for good. Idempotency
keys are not affected. The command changes nothing unless a majority of the nodes
is running and all their wall clocks agree.`,
		Args: cobra.NoArgs,
	}
	flags := addAdminFlags(command, changeTimeout)
	var options cluster.AcceptOptions
	command.Flags().BoolVar(&options.EndsEarlyTTLs, "end-early-ttls", false,
		"step although nodes with late wall clocks or of release 992f56b7 may have started TTLs too early; wait for your longest TTL first")
	command.RunE = func(command *cobra.Command, _ []string) error {
		tolerateOutputErrors(command)
		admin, err := connectAdmin(command, flags)
		if err != nil {
			return err
		}
		defer admin.Close()
		survey, err := admin.AcceptWallClocksWith(command.Context(), options)
		if err != nil {
			return err
		}
		return printNodeList(command, flags, survey.GetStatus())
	}
	return command
}
