package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/cluster"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
)

func init() { rootCommand.AddCommand(newNodeCommand()) }

// adminCall is one call of the Admin service.
type adminCall = func(context.Context, adminv1.AdminClient) (*adminv1.Plan, error)

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "node",
		Short: "List, add, drain, remove, replace or readdress nodes",
		Long: `Change the fleet. The cluster carries out a change by itself once it is accepted:
interrupting a command only stops its progress output, and repeating it resumes that.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	flags := addAdminFlags(command, changeTimeout)
	var noWait bool
	add := &cobra.Command{
		Use:   "add ADDRESS...",
		Short: "Add empty, running nodes and rebalance, or cancel the drain of known ones",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, addresses []string) error {
			return changeFleet(command, flags, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
				return admin.AddNodes(ctx, &adminv1.AddNodesRequest{ClientAddresses: addresses})
			}, func(ctx context.Context, admin *cluster.Client) error {
				if noWait {
					return nil
				}
				if err := admin.WaitForAdoption(ctx, addresses); err != nil {
					return err
				}
				return waitForMoves(command, admin, false)
			})
		},
	}
	drain := &cobra.Command{
		Use:   "drain ID...",
		Short: "Move all replicas off nodes",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, ids []string) error {
			return drainNodes(command, flags, ids, !noWait, false)
		},
	}
	for _, subcommand := range []*cobra.Command{add, drain} {
		subcommand.Flags().BoolVar(&noWait, "no-wait", false, "return once the change is accepted")
	}
	command.AddCommand(add, drain, &cobra.Command{
		Use:   "remove ID...",
		Short: "Drain nodes, running or not, and delete them from the cluster",
		Args:  cobra.MinimumNArgs(1),
		RunE:  func(command *cobra.Command, ids []string) error { return drainNodes(command, flags, ids, true, true) },
	}, &cobra.Command{
		Use:   "set-address ID ADDRESS",
		Short: "Point a node ID at a new client address: the same store, or an empty replacement",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			ids, err := parseIDs("node", arguments[:1])
			if err != nil {
				return err
			}
			return changeFleet(command, flags, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
				return admin.SetNodeAddress(ctx, &adminv1.SetNodeAddressRequest{NodeId: ids[0], ClientAddress: arguments[1]})
			}, nil)
		},
	}, &cobra.Command{
		Use:   "replace ID",
		Short: "Rebuild a node in an empty or damaged data directory that the cluster does not accept by itself",
		Long: `Rebuild a node in the empty or damaged data directory that it runs with. Check first that its
volumes are mounted: the node's previous store is outdated from then on. The command ends once
the node has joined with a new store, and the cluster then copies its replicas.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return replaceNode(command, flags, arguments) },
	}, &cobra.Command{
		Use:   "list",
		Short: "List the nodes",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			admin, err := connectForStatus(command, flags)
			if err != nil {
				return err
			}
			defer admin.Close()
			return printNodeList(command, flags, admin.TakeSurvey(command.Context()).GetStatus())
		},
	})
	return command
}

func replaceNode(command *cobra.Command, flags *clientFlags, arguments []string) error {
	ids, err := parseIDs("node", arguments)
	if err != nil {
		return err
	}
	tolerateOutputErrors(command)
	admin, err := connectAdmin(command, flags)
	if err != nil {
		return err
	}
	defer admin.Close()
	if err := admin.AcceptReplacement(command.Context(), ids[0]); err != nil {
		return err
	}
	return printNodeList(command, flags, admin.WaitForTopology(command.Context()).GetStatus())
}

func drainNodes(command *cobra.Command, flags *clientFlags, arguments []string, wait, remove bool) error {
	ids, err := parseIDs("node", arguments)
	if err != nil {
		return err
	}
	selection := &adminv1.NodeSelection{NodeIds: ids}
	return changeFleet(command, flags, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.DrainNodes(ctx, selection)
	}, func(ctx context.Context, admin *cluster.Client) error {
		if !wait {
			return nil
		}
		if err := waitForMoves(command, admin, true); err != nil {
			return err
		}
		if !remove {
			return admin.CheckDrained(ctx, ids)
		}
		_, err := admin.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.RemoveNodes(ctx, selection)
		})
		return err
	})
}

// changeFleet calls start, then finish unless it is nil, and lists the nodes.
func changeFleet(command *cobra.Command, flags *clientFlags, start adminCall, finish func(context.Context, *cluster.Client) error) error {
	tolerateOutputErrors(command)
	ctx := command.Context()
	admin, err := connectAdmin(command, flags)
	if err != nil {
		return err
	}
	defer admin.Close()
	if _, err := admin.CallAdmin(ctx, start); err != nil {
		return err
	}
	if finish != nil {
		if err := finish(ctx, admin); err != nil {
			return err
		}
	}
	return printNodeList(command, flags, admin.WaitForTopology(ctx).GetStatus())
}

// waitForMoves leaves the moves that only wait for readers to the cluster, unless awaitsReaders is set.
func waitForMoves(command *cobra.Command, admin *cluster.Client, awaitsReaders bool) error {
	start, previous := time.Now(), ""
	if err := admin.WaitForProgress(command.Context(), func(progress cluster.Progress) bool {
		line := fmt.Sprintf("%d replicas to copy, %d shards to finish", progress.ReplicaCount, progress.ShardCount)
		if len(progress.DownNodeIDs) > 0 {
			line += ", waiting for unreachable nodes " + formatIDs(progress.DownNodeIDs)
		}
		if progress.RetainedShardCount > 0 {
			line += fmt.Sprintf(", of which %d continue within about 5 minutes, once feeds and archives no longer need their old log", progress.RetainedShardCount)
		}
		if line != previous {
			fmt.Fprintf(command.ErrOrStderr(), "%8s  %s\n", time.Since(start).Round(time.Second), line)
		}
		previous = line
		return progress.ShardCount == 0 || !awaitsReaders && progress.AwaitsOnlyReaders()
	}); err != nil {
		return fmt.Errorf("the change was accepted and continues in the cluster, but waiting for it failed: %w", err)
	}
	return nil
}

func printNodeList(command *cobra.Command, flags *clientFlags, status *cluster.Status) error {
	if flags.json {
		return printJSON(command.OutOrStdout(), struct {
			Nodes []cluster.NodeStatus `json:"nodes"`
		}{status.Nodes})
	}
	return printNodes(command.OutOrStdout(), status.Nodes)
}

// parseIDs parses node or shard IDs; noun says which.
func parseIDs(noun string, arguments []string) ([]uint32, error) {
	ids := make([]uint32, len(arguments))
	for index, argument := range arguments {
		id, err := strconv.ParseUint(argument, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("%s ID %q is not an unsigned 32-bit integer", noun, argument)
		}
		ids[index] = uint32(id)
	}
	return ids, nil
}
