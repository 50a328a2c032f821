package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/bench"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	readyInterval = 10 * time.Millisecond
	// fullReplayShare of the replay budget counts as full.
	fullReplayShare = 0.95
)

// replayBudgetArgument adds the default to the nodes' command, from which getSizeFlag reads the budget.
var replayBudgetArgument = fmt.Sprint("--log-replay-budget=", logstore.DefaultReplayBudget)

// runHeldFlush puts the main load on fewer accounts than there are shards, and a
// trickle on all shards.
func runHeldFlush(r *run) {
	shardCount := uint64(r.cluster.ShardCount)
	r.load.KeyCount = cmp.Or(r.load.KeyCount, shardCount/2+1)
	r.startCluster(replayBudgetArgument)
	trickle := r.startSideLoad(bench.Config{Workload: "uniform", KeyCount: 20 * shardCount, Rate: float64(shardCount) / 2, Timeout: r.load.Timeout})
	r.startLoad()
	held := slices.MaxFunc(r.collectStatus().Shards[1:], func(a, b cluster.ShardStatus) int { return cmp.Compare(a.WriteCount, b.WriteCount) })
	r.addFigure("held_shard", float64(held.ID))
	r.selectSubset(func(shard uint32, _ []uint32) bool { return shard != held.ID })
	r.targetNodeID = held.Placement[len(held.Placement)-1]
	restartFollower := killNode(r, r.targetNodeID)
	r.sleepFor(r.load.Warmup)
	r.runPhase(phaseBefore, r.baseline)

	r.setAllFaults(faultnode.Faults{HeldShards: []uint32{held.ID}})
	r.beginPhase(phaseFault)
	// The peaks are per node, in the first and in the second half of the phase.
	var peakLog, peakReplay [2]float64
	isNamed := false
	for start := time.Now(); time.Since(start) < r.load.Duration; r.sleepFor(time.Second) {
		half, status := min(2*time.Since(start)/r.load.Duration, 1), r.collectStatus()
		isNamed = isNamed || slices.Contains(status.PinningShards, held.ID)
		for _, node := range status.Nodes {
			peakLog[half], peakReplay[half] = max(peakLog[half], float64(node.LogBytes)), max(peakReplay[half], float64(node.ReplayBytes))
		}
	}
	r.beginPhase(phaseRecovery)
	r.setAllFaults(faultnode.Faults{})
	restartFollower()
	r.addFigure("recovery_seconds", r.waitBalanced())
	r.finishLoad()
	r.finishSideLoad(trickle)

	r.addFigure("first_half_log_bytes", peakLog[0])
	r.addFigure("first_half_replay_bytes", peakReplay[0])
	r.addFigure("error_count", float64(r.Load.GetPhase(phaseFault).ErrorCount))
	r.addUpperTarget("log_bytes", max(peakLog[0], peakLog[1]), r.getSizeFlag("--log-retention-budget"))
	r.addUpperTarget("replay_bytes", max(peakReplay[0], peakReplay[1]), r.getSizeFlag("--log-replay-budget"))
	r.addSubsetTarget(1.2)
	r.addCondition("status_names_shard", isNamed)
}

// runRestart holds the target node's flushes until it has the most that it can have to
// replay: its budget, or what it has when it starts to refuse writes.
func runRestart(r *run) {
	r.startCluster(replayBudgetArgument)
	r.startLoad()
	if r.cluster.NodeCount > 1 {
		r.selectShardsNotLedBy(r.targetNodeID)
	}
	r.runPhase(phaseBefore, r.load.Duration)
	r.beginPhase("fill")
	releaseFlushes := injectFaults(faultnode.Faults{HoldAllShards: true})(r, r.targetNodeID)
	budget := r.getSizeFlag("--log-replay-budget")
	var status *nodev1.NodeStatus
	r.waitUntil("the replay budget is full", statusInterval, func() bool {
		status = r.getNodeStatus(r.targetNodeID)
		return float64(status.ReplayBytes) >= fullReplayShare*budget || slices.ContainsFunc(status.Replicas, (*nodev1.ReplicaStatus).GetThrottled)
	})
	r.beginPhase(phaseFault)
	restart := killNode(r, r.targetNodeID)
	releaseFlushes()
	r.restartCold(restart, 10)
	var replayedCount uint64
	for _, replica := range r.getNodeStatus(r.targetNodeID).Replicas {
		replayedCount += replica.ReplayedEntryCount
	}
	r.waitBalanced()
	r.finishLoad()

	r.addFigure("replay_bytes", float64(status.ReplayBytes))
	r.addFigure("replay_budget_bytes", budget)
	r.addFigure("table_bytes", float64(status.TableBytes))
	r.addFigure("replica_count", float64(len(status.Replicas)))
	r.addFigure("replayed_entry_count", float64(replayedCount))
	r.addFigure("other_shards_p99_ms", r.Load.GetPhase(phaseRecovery).SubsetWriteLatency.P99)
}

// runRejoin measures the latency only until the target node is ready.
func runRejoin(r *run) {
	r.startCluster(fmt.Sprint("--log-retention-budget=", logstore.DefaultRetentionBudget))
	r.startLoad()
	r.runPhase(phaseBefore, r.baseline)
	r.beginPhase(phaseFault)
	restart := killNode(r, r.targetNodeID)
	r.sleepFor(r.load.Duration)
	var logBytes uint64
	for _, node := range r.nodes.GetNodes() {
		if node.ID != r.targetNodeID {
			logBytes = max(logBytes, r.getNodeStatus(node.ID).LogBytes)
			requireSuccess(evictDirectory(node.DataDirectory))
		}
	}
	r.restartCold(restart, 30)
	r.beginPhase("balance")
	r.waitBalanced()
	r.finishLoad()

	r.addFigure("log_bytes", float64(logBytes))
	r.addSlowdownTarget("write", r.Load.GetPhase(phaseBefore).WriteLatency, r.Load.GetPhase(phaseRecovery).WriteLatency, 2)
	r.addUpperTarget("snapshot_count", float64(r.collectStatus().Nodes[r.targetNodeID-1].Counters["snapshots_installed"]), 0)
	r.addUpperTarget("error_count", r.countErrors(), 0)
}

// restartCold starts the killed target node with its files out of the page cache, and times it until it is ready.
func (r *run) restartCold(restart func(), limitSeconds float64) {
	requireSuccess(evictDirectory(r.getTargetNode().DataDirectory))
	r.beginPhase(phaseRecovery)
	start := time.Now()
	restart()
	r.waitUntil("/readyz answers 200", readyInterval, func() bool { return r.nodes.CheckReadiness(r.ctx, r.targetNodeID) == nil })
	r.addUpperTarget("ready_seconds", time.Since(start).Seconds(), limitSeconds)
}

// visitFiles opens each regular file under directory for reading and writing, unless a running node deletes it first.
func visitFiles(directory string, visit func(*os.File) error) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var file *os.File
		if err == nil && entry.Type().IsRegular() {
			file, err = os.OpenFile(path, os.O_RDWR, 0)
		}
		if file != nil {
			return errors.Join(visit(file), file.Close())
		} else if errors.Is(err, fs.ErrNotExist) && path != directory {
			return nil
		}
		return err
	})
}

// evictDirectory drops the files from the page cache, which keeps dirty pages.
func evictDirectory(directory string) error {
	return visitFiles(directory, func(file *os.File) error { return errors.Join(file.Sync(), evictFile(file)) })
}
