package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/format"
)

func init() { rootCommand.AddCommand(newStatusCommand()) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show nodes, shard health, lag, log use and the hottest shards",
		Long:  "Poll every node of the cluster. This works without a quorum of any shard. Shard 0 is the metadata group.",
		Args:  cobra.NoArgs,
	}
	flags := addAdminFlags(command, reportTimeout)
	listShards := command.Flags().Bool("shards", false, "also list every shard")
	check := command.Flags().Bool("check", false, "exit with status 1 unless the cluster is healthy")
	command.RunE = func(command *cobra.Command, _ []string) error {
		admin, err := connectAdmin(command, flags)
		if err != nil {
			return err
		}
		defer admin.Close()
		status, err := admin.SampleStatus(command.Context())
		if err != nil {
			return err
		}
		if !*listShards {
			status.Shards = nil
		}
		if flags.json {
			err = printJSON(command.OutOrStdout(), status)
		} else {
			err = printStatus(command.OutOrStdout(), status)
		}
		if err == nil && *check && !status.Healthy {
			return errors.New("cluster is not healthy")
		}
		return err
	}
	return command
}

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

func printStatus(output io.Writer, status *cluster.Status) error {
	health := "healthy"
	switch {
	case len(status.DivergedReplicas) > 0:
		health = "replicas have diverged"
	case !status.AllShardsHaveLeader:
		health = "partly unavailable"
	case len(status.DiskFullShards) > 0:
		health = "disks are full, and writes that add data are refused"
	case len(status.DamagedReplicas) > 0:
		health = "some replicas are damaged"
	case len(status.TimeAheadShards) > 0:
		health = "shard time is ahead of the clocks"
	case slices.ContainsFunc(status.Nodes, func(node cluster.NodeStatus) bool { return node.LacksClusterTime }):
		health = "some nodes do not know cluster time"
	case slices.ContainsFunc(status.Nodes, func(node cluster.NodeStatus) bool { return node.IsDiskFull }):
		health = "available, with full disks"
	case slices.ContainsFunc(status.Nodes, cluster.NodeStatus.CannotServe):
		health = "available, but some nodes have problems"
	case !status.Healthy:
		health = "available, not at its placement"
	case slices.ContainsFunc(status.Nodes, func(node cluster.NodeStatus) bool { return node.SlowReason != "" }):
		health = "healthy, with slow nodes"
	}
	fmt.Fprintf(output, "Cluster %q: %d nodes, %d shards, %d replicas each: %s\nCluster ID: %d\n\n",
		status.ClusterName, len(status.Nodes), status.ShardCount, status.ReplicaCount, health, status.ClusterID)
	if err := printNodes(output, status.Nodes); err != nil {
		return err
	}
	printShardProblems(output, status.DivergedReplicas)
	printShardProblems(output, status.DamagedReplicas)
	if printShardProblems(output, status.WaitingReplicas); len(status.WaitingReplicas) > 0 {
		fmt.Fprintln(output, `Start the nodes that have not answered. If they are lost, see "onelog trust-disks".`)
	}
	if printShardProblems(output, status.WaitingLearners); len(status.WaitingLearners) > 0 {
		fmt.Fprintln(output, "These new replicas cannot become voters. Start the nodes that have not answered, or restore the links to them.")
	}
	if printShardProblems(output, status.DisconnectedVoters); len(status.DisconnectedVoters) > 0 {
		fmt.Fprintln(output, "These voters receive no entries. If that lasts, restore the links between the peer addresses of those nodes.")
	}
	if printShardProblems(output, status.ReplacedVoters); len(status.ReplacedVoters) > 0 {
		fmt.Fprintf(output, "These shards have no majority: %s.\n", replacedVoterAdvice)
	}
	table := newTable(output)
	fmt.Fprintf(table, "\nFormat version:\t%s\n", describeFormatVersion(status))
	fmt.Fprintf(table, "Shards without a leader:\t%s\n", formatIDs(status.LeaderlessShards))
	fmt.Fprintf(table, "Shards short of replicas:\t%s\n", formatIDs(status.UnderReplicatedShards))
	fmt.Fprintf(table, "Shards changing members:\t%s\n", formatIDs(status.MovingShards))
	fmt.Fprintf(table, "Shards with spread leaders:\t%s\n", formatIDs(status.SpreadShards))
	fmt.Fprintf(table, "Shards pinning the log:\t%s\n", formatIDs(status.PinningShards))
	fmt.Fprintf(table, "Throttled shards:\t%s\n", formatIDs(status.ThrottledShards))
	fmt.Fprintf(table, "Shards without disk space:\t%s\n", formatIDs(status.DiskFullShards))
	fmt.Fprintf(table, "Shards ahead of the clocks:\t%s\n", formatList(status.TimeAheadShards, func(shard cluster.ShardStatus) string {
		return fmt.Sprintf("%d (%s)", shard.ID, (time.Duration(shard.TimeAheadMs) * time.Millisecond).Round(time.Second))
	}))
	printShards(table, "Hottest shards", status.HottestShards)
	printShards(table, "Shards with the highest lag", status.LaggingShards)
	printShards(table, "All shards", status.Shards)
	return table.Flush()
}

func describeFormatVersion(status *cluster.Status) string {
	var pendingIDs []uint32
	for _, node := range status.Nodes {
		if node.MaxFormatVersion < format.CurrentVersion {
			pendingIDs = append(pendingIDs, node.ID)
		}
	}
	if status.FormatVersion >= format.CurrentVersion || len(pendingIDs) == 0 {
		return fmt.Sprint(status.FormatVersion)
	}
	return fmt.Sprintf("%d (%d once these nodes run this release: %s)", status.FormatVersion, format.CurrentVersion, formatIDs(pendingIDs))
}

func printNodes(output io.Writer, nodes []cluster.NodeStatus) error {
	table := newTable(output)
	fmt.Fprintln(table, "NODE\tADDRESS\tZONE\tSTATE\tREPLICAS\tLEADERS\tLAG\tLOG\tREPLAY\tTABLES")
	for _, node := range nodes {
		state := node.State
		if state == "active" && node.CannotServe() && !node.Ready {
			state = "not serving"
		} else if state == "active" && !node.Ready {
			state = "catching up"
		}
		if node.SlowReason != "" {
			state += ", slow"
		}
		if node.IsDiskFull {
			state += ", disk full"
		}
		if node.PlacementState != "active" {
			state += ", " + node.PlacementState
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%d\t%d\t%d\t%s\t%s\t%s\n", node.ID, escapeText(node.ClientAddress), escapeText(node.Zone), state,
			node.ReplicaCount, node.LeaderCount, node.MaxLag, humanize.IBytes(node.LogBytes), humanize.IBytes(node.ReplayBytes), humanize.IBytes(node.TableBytes))
	}
	for _, node := range nodes {
		if node.Problem != "" {
			fmt.Fprintf(table, "Node %d (%s): %s\n", node.ID, node.State, escapeText(node.Problem))
		}
		if node.SlowReason != "" {
			fmt.Fprintf(table, "Node %d is slow and yields its leaderships: %s\n", node.ID, escapeText(node.SlowReason))
		}
		if !clock.IsAgreement(node.WallClockAheadMs, 0) {
			fmt.Fprintf(table, "Node %d: its wall clock differs from cluster time by %s; correct it, or run \"onelog accept-clock\"\n",
				node.ID, (time.Duration(node.WallClockAheadMs) * time.Millisecond).Round(time.Second))
		}
		if len(node.PinningShards) > 0 {
			fmt.Fprintf(table, "Node %d: log pinned by shards %s\n", node.ID, formatIDs(node.PinningShards))
		}
	}
	return table.Flush()
}

func printShards(table io.Writer, title string, shards []cluster.ShardStatus) {
	if len(shards) == 0 {
		return
	}
	fmt.Fprintf(table, "\n%s:\nSHARD\tLEADER\tVOTERS\tLIVE\tLEARNERS\tLAG\tREQUESTS/S\tWRITES\tREADS\n", title)
	for _, shard := range shards {
		leader := "none"
		if shard.LeaderNodeID != 0 {
			leader = fmt.Sprint(shard.LeaderNodeID)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%s\t%d\t%d\t%d\t%d\n", shard.ID, leader, formatIDs(shard.Voters), shard.LiveVoterCount,
			formatIDs(shard.Learners), shard.Lag, shard.RequestsPerSecond, shard.WriteCount, shard.ReadCount)
	}
}

func formatIDs(ids []uint32) string {
	return formatList(ids, func(id uint32) string { return fmt.Sprint(id) })
}

// formatList lists the first few elements.
func formatList[T any](elements []T, formatElement func(T) string) string {
	const limit = 20
	if len(elements) == 0 {
		return "none"
	}
	var texts []string
	for _, element := range elements[:min(len(elements), limit)] {
		texts = append(texts, formatElement(element))
	}
	if len(elements) > limit {
		texts = append(texts, fmt.Sprintf("and %d more", len(elements)-limit))
	}
	return strings.Join(texts, " ")
}

// escapeText escapes the control characters in text that came from a node.
func escapeText(text string) string {
	quoted := strconv.Quote(text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}
