package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/bench"
	"github.com/dorellpay/onelog/internal/keyspace"
)

const (
	overloadFactor = 3
	// overloadOnsetTime is the time after which latency must have adapted to a change of the rate.
	overloadOnsetTime = 2 * time.Second
	// overloadInFlight is above what the clients admit, so that they or the nodes refuse.
	overloadInFlight = 1 << 21
	refusalLimitMs   = 10
	overloadLimitMs  = 100
	// onsetRefusalLimitMs allows for refusals of the backlog that precedes the limit.
	onsetRefusalLimitMs = 250
	// isolationLimit is how much one shard's trouble may raise the others' p99.
	isolationLimit = 1.5
	// overloadGeneratorRate is the write rate of one generator, with slack.
	overloadGeneratorRate = 150_000
	// hotKeyRate is the required rate of increments on one key.
	hotKeyRate = 100_000
)

// runOverload gives each node one core, so that one host can generate three times their capacity.
func runOverload(r *run) {
	r.startCluster("--cpus", "1", "--workers", "1")
	saturation := r.load
	saturation.Rate, saturation.Duration = 0, r.baseline
	measured := requireValue(bench.Run(r.ctx, saturation, r.connection.Target))
	requireSuccess(measured.CheckVerified())
	capacity := measured.WritesPerSecond
	r.load.Rate = min(r.load.Rate, capacity/2)
	r.load.GeneratorCount = max(r.load.GeneratorCount, int(overloadFactor*capacity/overloadGeneratorRate)+1)
	r.load.MaxInFlight = cmp.Or(r.load.MaxInFlight, overloadInFlight)

	r.startLoad()
	r.runPhase(phaseBefore, r.baseline)
	r.generator.SetRate(overloadFactor * capacity)
	r.runPhase("onset", overloadOnsetTime)
	r.runPhase(phaseFault, r.load.Duration)
	r.generator.SetRate(r.load.Rate)
	r.runPhase(phaseRecovery, overloadOnsetTime)
	r.runPhase("recovered", overloadOnsetTime)
	r.finishLoad()

	onset, during := r.Load.GetPhase("onset"), r.Load.GetPhase(phaseFault)
	r.addFigure("capacity_writes_per_second", capacity)
	r.addFigure("refused_count", float64(during.RefusedCount))
	// Arrivals that the generator could not send mean less overload than intended.
	r.addUpperTarget("dropped_count", float64(onset.DroppedCount+during.DroppedCount), 0)
	r.addFigure("send_delay_p99_ms", during.SendDelay.P99)
	r.addFigure("refusal_p50_ms", during.RefusalLatency.P50)
	r.addUpperTarget("refusal_p99_ms", during.RefusalLatency.P99, refusalLimitMs)
	r.addFigure("node_refusal_count", r.getCounter(phaseFault, "refused_requests"))
	r.addFigure("onset_write_p99_ms", onset.WriteLatency.P99)
	r.addUpperTarget("onset_refusal_p99_ms", onset.RefusalLatency.P99, onsetRefusalLimitMs)
	r.addLowerTarget("onset_goodput_share", onset.WritesPerSecond/capacity, 0.8)
	r.addFigure("write_p50_ms", during.WriteLatency.P50)
	r.addUpperTarget("write_p99_ms", during.WriteLatency.P99, overloadLimitMs)
	r.addLowerTarget("goodput_share", during.WritesPerSecond/capacity, 0.9)
	r.addUpperTarget("peak_node_rss_bytes", float64(max(onset.Server.PeakNodeResidentBytes, during.Server.PeakNodeResidentBytes)), r.getSizeFlag("--memory-budget"))
	r.addUpperTarget("unknown_count", float64(onset.UnknownCount+during.UnknownCount), 0)
	r.addUpperTarget("elections", r.getCounter("onset", "elections")+r.getCounter(phaseFault, "elections"), 0)
	r.addSlowdownTarget("recovered", r.Load.GetPhase(phaseBefore).WriteLatency, r.Load.GetPhase("recovered").WriteLatency, isolationLimit)
}

func runHotShard(r *run) {
	r.startCluster()
	r.startLoad()
	hot := keyspace.GetShard(keyspace.GetSlot(fmt.Appendf(nil, "%s%d}", bench.KeyPrefix, sideFirstKey)), r.connection.ShardCount)
	r.selectSubset(func(shard uint32, _ []uint32) bool { return shard != hot })
	r.runPhase(phaseBefore, r.baseline)
	hotLoad := r.startSideLoad(bench.Config{Workload: "hot-key", GeneratorCount: 1, Rate: hotKeyRate})
	r.runPhase("hot", r.load.Duration)
	r.beginPhase("switch")
	r.finishSideLoad(hotLoad)
	hotLoad = r.startSideLoad(bench.Config{Workload: "hot-key", GeneratorCount: 1})
	r.runPhase(phaseFault, r.load.Duration)
	r.beginPhase(phaseRecovery)
	r.addFigure("hot_key_writes_per_second", r.finishSideLoad(hotLoad).WritesPerSecond)
	r.finishLoad()
	r.addSlowdownTarget("unsaturated", r.Load.GetPhase(phaseBefore).SubsetWriteLatency, r.Load.GetPhase("hot").SubsetWriteLatency, isolationLimit)
	r.addSubsetTarget(isolationLimit)
	r.addUpperTarget("elections", r.getCounter(phaseFault, "elections"), 0)
}

// runNoQuorum kills a majority of shard 1. The subset is the shards that keep
// their majority and their leader.
func runNoQuorum(r *run) {
	r.startCluster()
	r.startLoad()
	placement := r.connection.Routing.Shards[0].NodeIds
	victims := placement[len(placement)-len(placement)/2-1:]
	isTargetNode := func(id uint32) bool { return slices.Contains(victims, id) }
	r.selectSubset(func(_ uint32, nodeIDs []uint32) bool {
		return !isTargetNode(nodeIDs[0]) && 2*len(slices.DeleteFunc(slices.Clone(nodeIDs), isTargetNode)) > len(nodeIDs)
	})
	r.runPhase(phaseBefore, r.baseline)
	r.beginPhase(phaseFault)
	for _, id := range victims {
		requireSuccess(r.nodes.Kill(id))
	}
	r.sleepFor(r.load.Duration)
	r.addFigure("leaderless_shard_count", float64(len(r.collectStatus().LeaderlessShards)))
	r.beginPhase(phaseRecovery)
	for _, id := range victims {
		requireSuccess(r.nodes.Restart(id))
	}
	r.addFigure("recovery_seconds", r.waitBalanced())
	r.finishLoad()
	r.addFigure("errors_without_quorum", float64(r.Load.GetPhase(phaseFault).ErrorCount))
	r.addSubsetTarget(isolationLimit)
	r.addUpperTarget("errors_after_recovery", float64(r.Load.ErrorCount), 0)
}
