package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/bench"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/router"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	phaseBefore   = "before"
	phaseFault    = "fault"
	phaseRecovery = "recovery"
	phaseAfter    = "after"

	statusInterval = 250 * time.Millisecond
	// sideFirstKey keeps a second load off the accounts of the first.
	sideFirstKey = 1_000_000_000_000
	bytesPerMB   = 1e6
)

// run is one execution of a scenario. A failed step ends it through requireSuccess.
type run struct {
	options
	result
	ctx        context.Context
	nodes      *devcluster.Cluster
	connection *bench.Connection
	generator  *bench.Load
	// phasedLoad is nil, or a side load that has the phases of generator.
	phasedLoad *bench.Load
	// stopCluster closes these.
	sideLoads   []*bench.Load
	connections []*bench.Connection
}

// stepFailure carries the error of a step up to runScenario.
type stepFailure struct{ error }

// requireSuccess ends the scenario if err is not nil.
func requireSuccess(err error) {
	if err != nil {
		panic(stepFailure{err})
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func runScenario(ctx context.Context, selected scenario, o options) (output *result, err error) {
	directory, err := os.MkdirTemp("", "onelog-scenario-")
	if err != nil {
		return nil, err
	}
	if o.keepsData {
		fmt.Fprintln(os.Stderr, "data directory:", directory)
	} else {
		defer os.RemoveAll(directory)
	}
	r := &run{options: o, ctx: ctx, result: result{
		Scenario: selected.name, NodeCount: o.cluster.NodeCount, ShardCount: o.cluster.ShardCount,
		Figures: map[string]float64{}, Messages: map[string]string{},
	}}
	r.cluster.DataDirectory, r.cluster.Logger = directory, slog.Default()
	defer r.stopCluster()
	defer func() {
		if recovered := recover(); recovered != nil {
			failure, isStep := recovered.(stepFailure)
			if !isStep {
				panic(recovered)
			}
			if err = failure.error; r.nodes != nil {
				err = errors.Join(err, r.nodes.CheckProcesses())
			}
		}
	}()
	selected.runSteps(r)
	err = errors.Join(r.Load.CheckVerified(), r.nodes.CheckProcesses())
	r.Verified = err == nil
	return &r.result, err
}

// startCluster starts fault nodes. The command line overrides serverArguments.
func (r *run) startCluster(serverArguments ...string) {
	if r.cluster.Binary == "" {
		r.cluster.Binary = filepath.Join(r.cluster.DataDirectory, "faultnode")
		if output, err := exec.CommandContext(r.ctx, "go", "build", "-o", r.cluster.Binary, faultnode.MainPackage).CombinedOutput(); err != nil {
			requireSuccess(fmt.Errorf("build the fault node: %w\n%s", err, output))
		}
	}
	r.cluster.ServerArguments = slices.Concat([]string{"--replacement-delay", "24h"}, serverArguments, r.cluster.ServerArguments)
	r.nodes = requireValue(devcluster.Start(r.ctx, r.cluster))
	r.pinNodes()
	r.connection = r.connectClients(r.clientCount)
	requireSuccess(r.connection.MonitorNodes(r.nodes.GetFilePath()))
}

// connectClients returns a connection that stopCluster closes.
func (r *run) connectClients(count int) *bench.Connection {
	config := client.Config{
		Endpoints: r.nodes.GetEndpoints(), ClusterID: r.nodes.GetShape().ClusterID,
		TLS: r.nodes.GetDialer().TLS, MaxOutstandingBytes: router.DefaultMaxOutstandingBytes,
	}
	options := bench.ConnectOptions{Client: config, Interface: r.overload.interfaceName, ClientCount: count, PoolSize: r.overload.poolSize, Timeout: r.stepTimeout}
	if options.Interface != "stream" {
		options.ClientCount = 1
	}
	connection := requireValue(bench.Connect(r.ctx, options))
	r.connections = append(r.connections, connection)
	return connection
}

func (r *run) stopCluster() {
	for _, load := range append(r.sideLoads, r.generator) {
		if load != nil {
			load.Close()
		}
	}
	for _, connection := range r.connections {
		connection.Close()
	}
	if r.nodes != nil {
		for _, node := range r.nodes.GetNodes() {
			_ = r.nodes.Kill(node.ID) // Stop reports what matters
		}
		if err := r.nodes.Stop(); err != nil {
			slog.Warn("stop the cluster", "error", err)
		}
	}
}

// startLoad preloads the accounts and runs the warm-up.
func (r *run) startLoad() {
	r.generator = requireValue(bench.Prepare(r.ctx, r.load, r.connection.Target))
	requireSuccess(r.generator.Start(r.ctx, "warm-up"))
	r.sleepFor(r.load.Warmup)
}

// startSideLoad starts a second load with its own client and accounts.
func (r *run) startSideLoad(config bench.Config) *bench.Load {
	return r.startLoadOn(r.connectClients(1).Target, config)
}

func (r *run) startLoadOn(target bench.Target, config bench.Config) *bench.Load {
	config.FirstKey = sideFirstKey
	load := requireValue(bench.Prepare(r.ctx, config, target))
	r.sideLoads = append(r.sideLoads, load)
	requireSuccess(load.Start(r.ctx, "side"))
	return load
}

func (r *run) finishSideLoad(load *bench.Load) *bench.Report {
	report := load.Finish(r.ctx)
	requireSuccess(report.CheckVerified())
	return report
}

// finishLoad measures the phase after the recovery, and verifies the data.
func (r *run) finishLoad() {
	r.runPhase(phaseAfter, r.baseline)
	r.Load = r.generator.Finish(r.ctx)
	requireSuccess(r.ctx.Err())
}

// beginPhase also prints name, so that a script can start a profiler.
func (r *run) beginPhase(name string) {
	fmt.Fprintln(os.Stderr, "phase:", name)
	r.generator.BeginPhase(r.ctx, name)
	if r.phasedLoad != nil {
		r.phasedLoad.BeginPhase(r.ctx, name)
	}
}

func (r *run) runPhase(name string, duration time.Duration) {
	r.beginPhase(name)
	r.sleepFor(duration)
}

func (r *run) sleepFor(duration time.Duration) { requireSuccess(clock.Sleep(r.ctx, duration)) }

// waitUntil polls isDone and returns the seconds that it waited.
func (r *run) waitUntil(description string, interval time.Duration, isDone func() bool) float64 {
	start := time.Now()
	for !isDone() {
		if time.Since(start) > r.stepTimeout {
			requireSuccess(fmt.Errorf("waited %s until %s", r.stepTimeout, description))
		}
		requireSuccess(r.nodes.CheckProcesses())
		r.sleepFor(interval)
	}
	return time.Since(start).Seconds()
}

// retryStep repeats step until it succeeds, and returns its last error after the step timeout.
func (r *run) retryStep(step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(r.ctx, r.stepTimeout)
	defer cancel()
	return clock.WaitUntil(ctx, statusInterval, func() error { return step(ctx) })
}

// collectStatus returns what "onelog status" shows.
func (r *run) collectStatus() (status *cluster.Status) {
	running := slices.DeleteFunc(r.nodes.GetNodes(), func(node devcluster.Node) bool { return !r.nodes.IsRunning(node.ID) })
	requireSuccess(r.retryStep(func(ctx context.Context) (err error) {
		status, err = cluster.CollectStatus(ctx, r.nodes.GetDialer().Dial, devcluster.ListEndpoints(running))
		return err
	}))
	return status
}

// waitHealthy waits until all replicas are in place and have caught up.
func (r *run) waitHealthy() float64 {
	return r.waitUntil("the cluster is healthy", statusInterval, func() bool { return r.collectStatus().Healthy })
}

// waitBalanced waits until every shard is also led by its preferred leader.
func (r *run) waitBalanced() float64 {
	return r.waitUntil("leadership is balanced", statusInterval, func() bool {
		status := r.collectStatus()
		return status.Healthy && !slices.ContainsFunc(status.Shards, func(shard cluster.ShardStatus) bool { return shard.LeaderNodeID != shard.Placement[0] })
	})
}

func (r *run) getTargetNode() devcluster.Node { return r.nodes.GetNodes()[r.targetNodeID-1] }

func (r *run) getNodeStatus(nodeID uint32) (status *nodev1.NodeStatus) {
	requireSuccess(r.retryStep(func(ctx context.Context) (err error) {
		status, err = r.nodes.GetNodeStatus(ctx, nodeID)
		return err
	}))
	return status
}

func (r *run) setFaults(id uint32, faults faultnode.Faults) {
	requireSuccess(faultnode.SetFaults(r.nodes, id, faults))
}

func (r *run) setAllFaults(faults faultnode.Faults) {
	for _, node := range r.nodes.GetNodes() {
		r.setFaults(node.ID, faults)
	}
}

// selectSubset makes the matching shards the subset, which must not be empty.
func (r *run) selectSubset(matches func(shard uint32, nodeIDs []uint32) bool) {
	shards := r.connection.FindShards(matches)
	if len(shards) == 0 {
		requireSuccess(errors.New("the fault affects every shard: use more nodes or shards"))
	}
	r.addFigure("other_shard_count", float64(len(shards)))
	requireSuccess(r.generator.SetSubset(shards))
}

// selectShardsNotLedBy selects all shards if there are none, as in a cluster of one copyset.
func (r *run) selectShardsNotLedBy(leaderIDs ...uint32) (hasAny bool) {
	isLedByOther := func(_ uint32, nodeIDs []uint32) bool { return !slices.Contains(leaderIDs, nodeIDs[0]) }
	hasAny = len(r.connection.FindShards(isLedByOther)) > 0
	r.selectSubset(func(shard uint32, nodeIDs []uint32) bool { return !hasAny || isLedByOther(shard, nodeIDs) })
	return hasAny
}

// getSizeFlag returns the effective value of a size flag in the nodes' command.
func (r *run) getSizeFlag(name string) float64 {
	var value string
	command := r.getTargetNode().Command
	for index, argument := range command {
		if argument == name {
			value = command[index+1]
		} else if inline, found := strings.CutPrefix(argument, name+"="); found {
			value = inline
		}
	}
	return float64(requireValue(humanize.ParseBytes(value)))
}
