package main

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/cluster"
)

func init() { rootCommand.AddCommand(newVerifyCommand()) }

type verifyReport struct {
	Verified        bool `json:"verified"`
	ShardCount      int  `json:"shard_count"`
	ConsistentCount int  `json:"consistent_count"`
	DivergentCount  int  `json:"divergent_count"`
	IncompleteCount int  `json:"incomplete_count"`
	// Problems lists the shards that are not consistent.
	Problems []cluster.Verification `json:"problems"`
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [SHARD...]",
		Short: "Compare the replicas of each shard by checksum",
		Long: `Compare the voters of the given shards (default: all) at one log index per shard.
A replica that differs from a majority is removed, and the cluster copies a new one.
The exit status is 0 only if every voter answered and all agree.`,
	}
	flags := addAdminFlags(command, reportTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		shardIDs, err := parseIDs("shard", arguments)
		if err != nil {
			return err
		}
		tolerateOutputErrors(command)
		admin, err := connectAdmin(command, flags)
		if err != nil {
			return err
		}
		defer admin.Close()
		if len(shardIDs) == 0 {
			for id := range admin.GetTopology().Shards {
				shardIDs = append(shardIDs, uint32(id))
			}
		}
		slices.Sort(shardIDs)
		shardIDs = slices.Compact(shardIDs)
		results, err := admin.VerifyShards(command.Context(), shardIDs, newShardProgress(command, "verified"))
		if err != nil {
			return err
		}
		report := summarizeVerifications(results)
		if flags.json {
			err = printJSON(command.OutOrStdout(), report)
		} else {
			printVerifyReport(command.OutOrStdout(), report)
		}
		if err == nil && !report.Verified {
			return fmt.Errorf("%d shards are divergent and %d incomplete", report.DivergentCount, report.IncompleteCount)
		}
		return err
	}
	return command
}

// newShardProgress returns a callback that prints at most one line per second.
func newShardProgress(command *cobra.Command, verb string) cluster.ProgressFunc {
	limiter := rate.Sometimes{Interval: time.Second}
	return func(doneCount, totalCount int) {
		printLine := func() { fmt.Fprintf(command.ErrOrStderr(), "%s %d of %d shards\n", verb, doneCount, totalCount) }
		if doneCount == totalCount {
			printLine()
		} else {
			limiter.Do(printLine)
		}
	}
}

func summarizeVerifications(results []cluster.Verification) verifyReport {
	report := verifyReport{ShardCount: len(results), Problems: []cluster.Verification{}}
	for _, result := range results {
		switch result.Verdict {
		case cluster.VerdictConsistent:
			report.ConsistentCount++
			continue
		case cluster.VerdictDivergent:
			report.DivergentCount++
		case cluster.VerdictIncomplete:
			report.IncompleteCount++
		}
		report.Problems = append(report.Problems, result)
	}
	report.Verified = len(report.Problems) == 0
	return report
}

func printVerifyReport(output io.Writer, report verifyReport) {
	for _, shard := range report.Problems {
		fmt.Fprintf(output, "Shard %d is %s at index %d. %s\n", shard.ShardID, shard.Verdict, shard.Index, escapeText(shard.Error))
		for _, replica := range shard.Replicas {
			fmt.Fprintf(output, "  node %d:", replica.NodeID)
			if replica.Checksum != "" {
				fmt.Fprintf(output, " checksum %s, %d records", replica.Checksum, replica.RecordCount)
			}
			if replica.Divergent {
				fmt.Fprint(output, ", differs from the majority")
			}
			if replica.Removed {
				fmt.Fprint(output, ", being replaced")
			}
			fmt.Fprintln(output, "", escapeText(replica.Error))
		}
	}
	fmt.Fprintf(output, "%d of %d shards are consistent, %d divergent, %d incomplete.\n",
		report.ConsistentCount, report.ShardCount, report.DivergentCount, report.IncompleteCount)
}
