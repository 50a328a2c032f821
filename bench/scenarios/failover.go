package main

import (
	"time"

	"github.com/dorellpay/onelog/internal/faultnode"
)

// A fault acts on the target node, and returns the function that ends it.
type fault func(*run) (undo func())

func killNode(r *run) func() {
	requireSuccess(r.nodes.Kill(r.targetNodeID))
	return func() { requireSuccess(r.nodes.Restart(r.targetNodeID)) }
}

func pauseNode(r *run) func() {
	requireSuccess(r.nodes.Pause(r.targetNodeID))
	return func() { requireSuccess(r.nodes.Resume(r.targetNodeID)) }
}

func restartGracefully(r *run) func() {
	start := time.Now()
	requireSuccess(r.nodes.Terminate(r.targetNodeID))
	r.addFigure("stop_seconds", time.Since(start).Seconds())
	requireSuccess(r.nodes.Restart(r.targetNodeID))
	return func() {}
}

func injectFaults(faults faultnode.Faults) fault {
	return func(r *run) func() {
		r.setFaults(r.targetNodeID, faults)
		return func() { r.setFaults(r.targetNodeID, faultnode.Faults{}) }
	}
}

func failSyncs(r *run) func() {
	undo := injectFaults(faultnode.Faults{FailSync: true})(r)
	return func() {
		r.addCondition("exits_after_failed_sync", !r.nodes.IsRunning(r.targetNodeID))
		r.Messages["end_of_log"] = r.getTargetNode().ReadLogTail(300)
		undo()
		requireSuccess(r.nodes.Restart(r.targetNodeID))
	}
}

func newFailover(inject fault) func(*run) {
	return func(r *run) {
		r.startCluster()
		r.startLoad()
		r.selectShardsNotLedByTargetNode()
		r.runPhase(phaseBefore, r.baseline)
		r.beginPhase(phaseFault)
		undo := inject(r)
		r.sleepFor(r.load.Duration)
		r.beginPhase(phaseRecovery)
		undo()
		r.addFigure("rebalance_seconds", r.waitBalanced())
		r.finishLoad()

		during, recovery := r.Load.GetPhase(phaseFault), r.Load.GetPhase(phaseRecovery)
		r.addUpperTarget("longest_write_gap_ms", during.LongestWriteGap.Milliseconds, 1000)
		r.addUpperTarget("other_shards_p99_ms", during.SubsetWriteLatency.P99, 20)
		r.addUpperTarget("error_count", r.countErrors(), 0)
		r.addUpperTarget("elections_without_fault", r.getCounter(phaseBefore, "elections")+r.getCounter(phaseAfter, "elections"), 0)
		r.addFigure("normal_longest_write_gap_ms", r.Load.GetPhase(phaseBefore).LongestWriteGap.Milliseconds)
		r.addFigure("other_shards_normal_p99_ms", r.Load.GetPhase(phaseBefore).SubsetWriteLatency.P99)
		r.addFigure("write_p999_ms", during.WriteLatency.P999)
		r.addFigure("write_max_ms", during.WriteLatency.Max)
		r.addFigure("over_2s_percent", 100*during.SlowShare)
		r.addFigure("recovery_write_max_ms", recovery.WriteLatency.Max)
	}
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
	problem := r.getTargetNodeStatus().Problem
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
