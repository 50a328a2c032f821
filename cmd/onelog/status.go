package main

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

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
		admin, err := connectForStatus(command, flags)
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
		if err != nil || !*check {
			return err
		}
		return checkHealth(command.ErrOrStderr(), status)
	}
	return command
}

// checkHealth writes the problems that pass the check to diagnostics, because a script often discards the report.
func checkHealth(diagnostics io.Writer, status *cluster.Status) error {
	if !status.Healthy {
		return errors.New("cluster is not healthy")
	}
	for _, problem := range status.Health.Problems {
		fmt.Fprintln(diagnostics, "Warning:", escapeText(problem.Summary))
	}
	return nil
}

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

func printStatus(output io.Writer, status *cluster.Status) error {
	verdict := string(status.Health.Severity)
	if status.Healthy {
		verdict = "healthy"
	}
	fmt.Fprintf(output, "Cluster %q: %d nodes, %d shards, %d replicas each: %s\nCluster ID: %d\n\n%s\n\n",
		status.ClusterName, len(status.Nodes), status.ShardCount, status.ReplicaCount, verdict, status.ClusterID, escapeText(status.Health.Headline))
	for _, problem := range status.Health.Problems {
		printProblem(output, problem)
	}
	if err := printNodes(output, status.Nodes); err != nil {
		return err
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
	fmt.Fprintf(table, "Shards ahead of the clocks:\t%s\n", cluster.FormatList(status.TimeAheadShards, func(shard cluster.ShardStatus) string {
		return fmt.Sprintf("%d (%s)", shard.ID, (time.Duration(shard.TimeAheadMs) * time.Millisecond).Round(time.Second))
	}))
	printShards(table, "Hottest shards", status.HottestShards)
	printShards(table, "Shards with the highest lag", status.LaggingShards)
	printShards(table, "All shards", status.Shards)
	return table.Flush()
}

func printProblem(output io.Writer, problem cluster.Problem) {
	label := "Warning"
	if problem.Severity == cluster.SeverityDegraded {
		label = "Problem"
	}
	fmt.Fprintf(output, "%s: %s\n", label, escapeText(problem.Summary))
	for _, line := range problem.Details {
		fmt.Fprintf(output, "  %s\n", escapeText(line))
	}
	if problem.Advice != "" {
		fmt.Fprintf(output, "  %s\n", problem.Advice)
	}
	fmt.Fprintln(output)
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
	fmt.Fprintln(table, "NODE\tADDRESS\tZONE\tSTATE\tREPLICAS\tLEADERS\tLAG\tLOG\tREPLAY\tTABLES\tDISK USED")
	for _, node := range nodes {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%d\t%d\t%d\t%s\t%s\t%s\t%s\n", node.ID, escapeText(node.ClientAddress), escapeText(node.Zone),
			node.DescribeState(), node.ReplicaCount, node.LeaderCount, node.MaxLag,
			humanize.IBytes(node.LogBytes), humanize.IBytes(node.ReplayBytes), humanize.IBytes(node.TableBytes), node.DescribeDiskUse())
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

func formatIDs(ids []uint32) string { return cluster.FormatIDs(ids) }

// escapeText escapes the control characters in text that came from a node.
func escapeText(text string) string {
	quoted := strconv.Quote(text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}
