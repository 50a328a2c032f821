// Package chaos checks the store's promises on real processes. Run injects a
// seeded schedule of faults into a cluster of its own. Observe only records and
// checks, while something else injects faults into an existing cluster.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/rpc"
)

const (
	// ReplicaCount is also the minimum number of nodes.
	ReplicaCount = 5
	maxNodeCount = 64
	// maxDuration plus the final retries stays within the workload's session lifetime.
	maxDuration = 30 * time.Minute
	// maxOperationCount bounds the memory of the history to a few GB.
	maxOperationCount = 4_000_000
)

// serverArguments are so small that flushes, truncation and snapshots happen within seconds.
var serverArguments = []string{
	"--cpus", "2", "--workers", "2", "--memory-budget", "300MiB", "--memtable-budget", "1MiB",
	"--log-segment-size", "256KiB", "--log-replay-budget", "2MiB", "--log-retention-budget", "4MiB",
}

// Options configures the load and the checks.
type Options struct {
	// Seed selects the requests and is part of every key, so two runs on one
	// cluster need different seeds.
	Seed uint64
	// Duration is the time after which no further fault starts. The first one always does.
	Duration time.Duration
	// Rate is the upper bound of recorded operations per second.
	Rate int
	// RecoveryTimeout bounds each wait for a healthy cluster, excluding stalls of this host. Reaching it is a violation.
	RecoveryTimeout time.Duration
	// OutputDirectory receives the history and visualizations after a violation.
	OutputDirectory string
	// Progress receives one line per fault and phase.
	Progress io.Writer
}

func (o Options) validateLimits() error {
	switch {
	case o.Duration <= 0 || o.Duration > maxDuration:
		return fmt.Errorf("duration is %v, expected more than 0 and at most %v", o.Duration, maxDuration)
	case o.Rate < 1 || float64(o.Rate)*o.Duration.Seconds() > maxOperationCount:
		return fmt.Errorf("rate is %d, expected 1 to %.0f: the history holds at most %d operations", o.Rate, maxOperationCount/o.Duration.Seconds(), maxOperationCount)
	case o.RecoveryTimeout <= 0:
		return fmt.Errorf("recovery timeout is %v, expected more than 0", o.RecoveryTimeout)
	}
	return nil
}

// Run starts a cluster of shape.NodeCount nodes in the empty shape.DataDirectory,
// and injects the faults of schedule under load until it or options.Duration ends.
// A violation is in the report and is not an error.
func Run(ctx context.Context, options Options, shape devcluster.Options, schedule iter.Seq[Fault]) (*Report, error) {
	if err := options.validateLimits(); err != nil {
		return nil, err
	}
	if shape.NodeCount < ReplicaCount || shape.NodeCount > maxNodeCount {
		return nil, fmt.Errorf("node count is %d, expected %d to %d", shape.NodeCount, ReplicaCount, maxNodeCount)
	}
	network, err := NewNetwork(shape.NodeCount)
	if err != nil {
		return nil, err
	}
	defer network.Close()
	shape.ReplicaCount, shape.GetNodeArguments = ReplicaCount, network.StartProxy
	shape.ServerArguments = slices.Concat(serverArguments, []string{"--" + FullDiskFlag}, shape.ServerArguments)
	nodes, err := devcluster.Start(ctx, shape)
	if err != nil {
		return nil, err
	}
	defer func() { _ = nodes.Stop() }() // the checks are complete, and the data is temporary
	o, err := startObserver(ctx, options, nodes.GetDialer(), nodes.GetEndpoints(), nodes.GetShape().ClusterID)
	if err != nil {
		return nil, err
	}
	defer o.closeConnections()
	syncFile, err := os.Create(filepath.Join(shape.DataDirectory, "sync-probe"))
	if err != nil {
		return nil, err
	}
	defer syncFile.Close()
	o.host = clock.NewHost(syncFile)

	faults, faultCounts := &injector{o, nodes, network, map[uint32]uint64{}}, map[Kind]int{}
	err = faults.checkRecovery(ctx, Fault{})
	for fault := range schedule {
		if err != nil || len(faultCounts) > 0 && o.workload.GetElapsedTime() >= options.Duration {
			break
		}
		fmt.Fprintf(options.Progress, "%6.1fs %v\n", o.workload.GetElapsedTime().Seconds(), fault)
		faultCounts[fault.Kind]++
		err = errors.Join(faults.runFault(ctx, fault), clock.Sleep(ctx, fault.Interval))
		o.results.recordResult(checkProcesses, nodes.CheckProcesses())
	}
	if err != nil && !errors.Is(err, errViolation) {
		// A node that fails a restart or a graceful stop is a finding too.
		o.results.recordResult(checkProgress, err)
	}
	report, err := o.finishRun(ctx, options)
	if report != nil {
		report.FaultCounts = faultCounts
		for _, count := range faultCounts {
			report.FaultCount += count
		}
	}
	return report, err
}

// Observe records a history against an existing cluster for options.Duration,
// waits until the cluster is healthy, and checks the history and the replicas.
// It leaves its keys in the cluster. dialer needs an administrator's certificate.
func Observe(ctx context.Context, options Options, dialer rpc.Dialer, endpoints []string, clusterID uint64) (*Report, error) {
	if err := options.validateLimits(); err != nil {
		return nil, err
	}
	o, err := startObserver(ctx, options, dialer, endpoints, clusterID)
	if err != nil {
		return nil, err
	}
	defer o.closeConnections()
	fmt.Fprintf(options.Progress, "Recording for %v\n", options.Duration)
	if err := clock.Sleep(ctx, options.Duration); err != nil {
		return nil, err
	}
	fmt.Fprintln(options.Progress, "Waiting for a healthy cluster")
	_ = o.waitForRecovery(ctx) // a timeout is recorded as a violation
	return o.finishRun(ctx, options)
}

func (o *observer) finishRun(ctx context.Context, options Options) (*Report, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	fmt.Fprintln(options.Progress, "Checking the replicas and the history")
	if err := o.finishChecks(ctx); ctx.Err() != nil {
		return nil, errors.Join(err, ctx.Err())
	}
	return o.checkHistory(options)
}
