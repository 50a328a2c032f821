package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/chaos"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
)

func init() { rootCommand.AddCommand(newChaosCommand()) }

func newChaosCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Inject faults under load and check the recorded history",
		Long: `Start a temporary local cluster, and run clients against it while a seeded schedule kills,
pauses and partitions nodes, fills, wipes or rolls back their disks, and flips bits in their tables.
Then check every recorded operation, compare the replicas, and print a summary per promise.

With --endpoints (ONELOG_ENDPOINTS is ignored), start no cluster and inject nothing: only
record and check, while you inject faults into an existing test cluster. It must be healthy
within --recovery-timeout after --duration. The keys "{history-*" and "probe-*" remain in it.

The exit status is 0 only without violations. A wait that times out, or a check that exceeds its step limit, is a violation.
Timeouts exclude stalls of this host.`,
		Example: "  onelog chaos --duration 2m --seed 7\n  onelog chaos --endpoints node1.example.com:7401 --duration 10m",
		Args:    cobra.NoArgs,
	}
	flags, set := addClientFlags(command), command.Flags()
	var options chaos.Options
	var shape devcluster.Options
	set.DurationVar(&options.Duration, "duration", time.Minute, "duration of the load")
	set.Uint64Var(&options.Seed, "seed", 0, "seed of the faults and requests (default: random)")
	set.IntVar(&options.Rate, "rate", 2000, "upper bound of recorded operations per second")
	set.DurationVar(&options.RecoveryTimeout, "recovery-timeout", 2*time.Minute, "time that the cluster has to become healthy after a fault")
	set.StringVar(&options.OutputDirectory, "output-dir", "", "directory for the history and visualizations of a failed run (default: onelog-chaos-SEED)")
	set.IntVar(&shape.NodeCount, "nodes", chaos.ReplicaCount, "number of nodes")
	set.IntVar(&shape.ShardCount, "shards", 8, "number of shards")
	set.IntVar(&shape.BasePort, "base-port", 0, "first port; each node uses three (0: free ports)")
	// A repeated seed would reuse the keys of an earlier run on the same cluster.
	for _, name := range []string{"seed", "nodes", "shards", "base-port"} {
		command.MarkFlagsMutuallyExclusive("endpoints", name)
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if !set.Changed("seed") {
			options.Seed = rand.Uint64N(1 << 53) // exact in every JSON parser
		}
		if options.OutputDirectory == "" {
			options.OutputDirectory = fmt.Sprint("onelog-chaos-", options.Seed)
		}
		options.Progress = command.ErrOrStderr()
		var report *chaos.Report
		if set.Changed("endpoints") {
			report, err = observeCluster(command.Context(), options, flags)
		} else {
			report, err = runLocalChaos(command.Context(), options, shape)
		}
		if report == nil {
			return err
		}
		if report.ViolationCount > 0 {
			err = errors.Join(fmt.Errorf("%d violations with seed %d", report.ViolationCount, options.Seed), err)
		}
		if flags.json {
			return errors.Join(err, printJSON(command.OutOrStdout(), report))
		}
		fmt.Fprint(command.OutOrStdout(), report)
		return err
	}
	return command
}

func observeCluster(ctx context.Context, options chaos.Options, flags *clientFlags) (*chaos.Report, error) {
	dialer, err := flags.getDialer()
	if err != nil {
		return nil, err
	}
	connectCtx, cancel := cluster.WithRunningTimeout(ctx, chaos.ConnectTimeout)
	defer cancel()
	routing, err := flags.findCluster(connectCtx)
	if err != nil {
		return nil, err
	}
	ctx = cluster.WithRetryPolicy(ctx, cluster.RetryPolicy{Timeout: options.RecoveryTimeout})
	return chaos.Observe(ctx, options, dialer, flags.getEndpoints(), routing.ClusterId)
}

// runLocalChaos keeps the nodes' data and logs only after a violation.
func runLocalChaos(ctx context.Context, options chaos.Options, shape devcluster.Options) (_ *chaos.Report, err error) {
	if shape.Binary, err = os.Executable(); err != nil {
		return nil, err
	}
	if shape.DataDirectory, err = os.MkdirTemp("", "onelog-chaos-"); err != nil {
		return nil, err
	}
	fmt.Fprintf(options.Progress, "Starting %d nodes in %s with seed %d\n", shape.NodeCount, shape.DataDirectory, options.Seed)
	report, err := chaos.Run(ctx, options, shape, chaos.GenerateSchedule(options.Seed, shape.NodeCount))
	if report != nil && report.ViolationCount > 0 {
		report.OutputFiles = append(report.OutputFiles, shape.DataDirectory)
		return report, err
	}
	return report, errors.Join(err, os.RemoveAll(shape.DataDirectory))
}
