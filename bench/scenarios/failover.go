package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
)

// The limits are the longest time that a write may take, in milliseconds.
const silentFaultLimit, killLimit, plannedChangeLimit = 400, 100, 20

// toleratedStall is the longest pause of a node that must cause no election.
const toleratedStall = 300 * time.Millisecond

// A fault acts on a node, and returns the function that ends it.
type fault func(r *run, nodeID uint32) (undo func())

func killNode(r *run, nodeID uint32) func() {
	requireSuccess(r.nodes.Kill(nodeID))
	return func() { requireSuccess(r.nodes.Restart(nodeID)) }
}

func pauseNode(r *run, nodeID uint32) func() {
	requireSuccess(r.nodes.Pause(nodeID))
	return func() { requireSuccess(r.nodes.Resume(nodeID)) }
}

func restartGracefully(r *run, nodeID uint32) func() {
	start := time.Now()
	requireSuccess(r.nodes.Terminate(nodeID))
	r.addFigure("stop_seconds", time.Since(start).Seconds())
	requireSuccess(r.nodes.Restart(nodeID))
	return func() {}
}

func injectFaults(faults faultnode.Faults) fault {
	return func(r *run, nodeID uint32) func() {
		r.setFaults(nodeID, faults)
		return func() { r.setFaults(nodeID, faultnode.Faults{}) }
	}
}

func failSyncs(r *run, nodeID uint32) func() {
	undo := injectFaults(faultnode.Faults{FailSync: true})(r, nodeID)
	return func() {
		r.addCondition("exits_after_failed_sync", r.retryStep(func(context.Context) error {
			if r.nodes.IsRunning(nodeID) {
				return fmt.Errorf("node %d is running, expected an exit", nodeID)
			}
			return nil
		}) == nil)
		r.Messages["end_of_log"] = r.nodes.GetNodes()[nodeID-1].ReadLogTail(300)
		undo()
		requireSuccess(r.nodes.Restart(nodeID))
	}
}

// listFailingNodes returns the target node, or with --zone every node in the zone of the metadata leader.
func (r *run) listFailingNodes() (nodeIDs []uint32) {
	if !r.failsZone {
		return []uint32{r.targetNodeID}
	}
	nodes := r.nodes.GetNodes()
	zone := nodes[r.collectStatus().Shards[keyspace.MetadataShard].LeaderNodeID-1].Zone
	for _, node := range nodes {
		if node.Zone == zone {
			nodeIDs = append(nodeIDs, node.ID)
		}
	}
	return nodeIDs
}

func newFailover(inject fault, limit float64) func(*run) {
	return func(r *run) {
		r.startCluster()
		r.startLoad()
		r.waitBalanced()
		nodeIDs := r.listFailingNodes()
		hasOtherShards := r.selectShardsNotLedBy(nodeIDs...)
		r.runPhase(phaseBefore, r.baseline)
		var rebalanceSeconds float64
		for range r.faultCount {
			r.beginPhase(phaseFault)
			// A write belongs to the phase in which it was sent, and the fault delays those in flight most.
			r.sleepFor(statusInterval)
			var undos []func()
			for _, nodeID := range nodeIDs {
				undos = append(undos, inject(r, nodeID))
			}
			r.sleepFor(r.load.Duration)
			r.beginPhase(phaseRecovery)
			for _, undo := range undos {
				undo()
			}
			rebalanceSeconds = max(rebalanceSeconds, r.waitBalanced())
		}
		r.finishLoad()

		// Each figure is that of the worst fault.
		var longestWrites []float64
		var otherShardsP99, recoveryMax float64
		for _, phase := range r.Load.Phases {
			switch phase.Name {
			case phaseFault:
				longestWrites, otherShardsP99 = append(longestWrites, phase.WriteLatency.Max), max(otherShardsP99, phase.SubsetWriteLatency.P99)
			case phaseRecovery:
				recoveryMax = max(recoveryMax, phase.WriteLatency.Max)
			}
		}
		slices.Sort(longestWrites)
		r.addUpperTarget("write_max_ms", slices.Max(longestWrites), limit)
		r.addFigure("median_write_max_ms", longestWrites[len(longestWrites)/2])
		if hasOtherShards {
			r.addUpperTarget("other_shards_p99_ms", otherShardsP99, 20)
			r.addFigure("other_shards_normal_p99_ms", r.Load.GetPhase(phaseBefore).SubsetWriteLatency.P99)
		}
		r.addUpperTarget("error_count", r.countErrors(), 0)
		r.addUpperTarget("elections_without_fault", r.getCounter(phaseBefore, "elections")+r.getCounter(phaseAfter, "elections"), 0)
		r.addFigure("normal_write_max_ms", r.Load.GetPhase(phaseBefore).WriteLatency.Max)
		r.addFigure("recovery_write_max_ms", recoveryMax)
		r.addFigure("rebalance_seconds", rebalanceSeconds)
	}
}

func runStall(r *run) {
	r.startCluster()
	r.startLoad()
	r.beginPhase(phaseFault)
	for range r.faultCount {
		resume := pauseNode(r, r.targetNodeID)
		r.sleepFor(toleratedStall)
		resume()
		r.sleepFor(r.load.Duration)
	}
	r.finishLoad()
	r.addUpperTarget("elections", r.getCounter(phaseFault, "elections"), 0)
	r.addUpperTarget("error_count", r.countErrors(), 0)
	r.addFigure("write_max_ms", r.Load.GetPhase(phaseFault).WriteLatency.Max)
}

func runClockJump(r *run) {
	r.startCluster()
	r.startLoad()
	r.runPhase(phaseBefore, r.baseline)
	r.beginPhase(phaseFault)
	for _, offset := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		r.setFaults(r.targetNodeID, faultnode.Faults{ClockOffset: offset})
		r.sleepFor(r.load.Duration / 2)
	}
	r.setFaults(r.targetNodeID, faultnode.Faults{})
	r.finishLoad()
	r.addUpperTarget("error_count", r.countErrors(), 0)
	// The final check fails if one of these tokens has expired early.
	r.addLowerTarget("live_token_count", float64(r.Load.Verification.LiveTokenCount), 1)
}

func runFullDisk(r *run) {
	r.startCluster()
	r.startLoad()
	r.runPhase(phaseBefore, r.baseline)
	r.setAllFaults(faultnode.Faults{FillDisk: true})
	r.runPhase(phaseFault, r.load.Duration)
	problem := r.getNodeStatus(r.targetNodeID).Problem
	r.beginPhase(phaseRecovery)
	r.setAllFaults(faultnode.Faults{})
	r.addFigure("recovery_seconds", r.waitBalanced())
	r.sleepFor(2 * time.Second)
	r.finishLoad()

	r.Messages["problem"] = problem
	r.addCondition("status_reports_problem", problem != "")
	// The log reuses flushed segments, so a full disk need not stop writes at once.
	r.addFigure("writes_per_second_while_full", r.Load.GetPhase(phaseFault).WritesPerSecond)
	r.addFigure("errors_while_full", float64(r.Load.GetPhase(phaseFault).ErrorCount))
	r.addUpperTarget("errors_after_recovery", float64(r.Load.ErrorCount), 0)
}
