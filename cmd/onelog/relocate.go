package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/cluster"
)

func newRelocateCommand(flags *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "relocate ADDRESS...",
		Short: "Register new addresses after most nodes have moved, under a new cluster ID",
		Long: `Register new addresses after a majority of the metadata group, or a cluster's only node, has moved.
Name the present client address of every node, moved or not. The nodes keep their data and get a new
cluster ID, because they cannot tell whether they are copies. An interrupted command can be repeated.`,
		Args: cobra.MinimumNArgs(1),
	}
	var options cluster.RelocationOptions
	var lostNodes []string
	command.Flags().StringSliceVar(&lostNodes, "lost-nodes", nil, "`IDs` of the nodes that cannot be started with their stores")
	command.Flags().BoolVar(&options.AcceptsNewClusterID, "accept-new-cluster-id", false, "confirm that no copy of the nodes runs, and change them; without it, only check")
	command.RunE = func(command *cobra.Command, addresses []string) error {
		tolerateOutputErrors(command)
		// The default endpoints must not be probed.
		flags.endpoints = addresses
		config, err := flags.getClientConfig()
		if err != nil {
			return err
		}
		dialer, err := flags.getDialer()
		if err != nil {
			return err
		}
		if options.LostNodeIDs, err = parseIDs("node", lostNodes); err != nil {
			return err
		}
		options.Addresses, options.Dial, options.ClusterName, options.ClusterID = addresses, dialer.Dial, config.ClusterName, config.ClusterID
		admin, err := cluster.Relocate(command.Context(), options)
		if err != nil {
			return err
		}
		defer admin.Close()
		fmt.Fprintf(command.ErrOrStderr(), "The cluster ID is %d.\n", admin.GetTopology().ClusterId)
		return printNodeList(command, flags, admin.WaitForTopology(command.Context()).GetStatus())
	}
	return command
}
