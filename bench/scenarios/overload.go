package main

import (
	"cmp"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"github.com/dorellpay/onelog/internal/bench"
	"github.com/dorellpay/onelog/internal/keyspace"
)

const (
	overloadFactor = 3
	// overloadOnsetTime is the time after which latency must have adapted to a change of the rate.
	overloadOnsetTime = 2 * time.Second
	// overloadInFlight is above what the clients admit, so that they or the nodes refuse.
	overloadInFlight = 1 << 21
	// capacityInFlight is the concurrency at which the capacity is measured.
	capacityInFlight    = 8192
	maxCapacityDuration = 20 * time.Second
	// unrefusedPoolSize is a concurrency of HTTP callers that saturates five cores, below the latency at which nodes refuse.
	unrefusedPoolSize = 768
	overloadLimitMs   = 100
	// waitLimitMs bounds the wait for a refusal, and unknownShareLimit the unknown outcomes among all requests.
	waitLimitMs, unknownShareLimit = 1000, 0.001
	// recoveryTime follows an overload, and precedes the phase that must be normal.
	recoveryTime = 5 * time.Second
	// isolationLimit is how much one shard's trouble may raise the others' p99.
	isolationLimit = 1.5
	// overloadGeneratorRate is the write rate of one generator, with slack.
	overloadGeneratorRate = 150_000
	// otherKeysLimit replaces isolationLimit for transfers beside an overload of transactions, with which they share every node.
	otherKeysLimit, otherTransferRate = 2, 300
	// hotKeyRate is the required rate of increments on one key.
	hotKeyRate = 100_000
)

// overloadOptions shape the callers and the nodes, so that one host can generate three times their capacity.
type overloadOptions struct {
	interfaceName        string
	poolSize, retryCount int
	nodeCores            []int
	attemptTimeout       time.Duration
}

func (o *overloadOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.interfaceName, "interface", "stream", fmt.Sprintf("one of %v", bench.Interfaces))
	flags.IntVar(&o.poolSize, "pool-size", 0, "concurrency of the unary and HTTP callers, beyond which they fail a request at once; 0 means 1024 and a queue")
	flags.IntVar(&o.retryCount, "caller-retries", 0, "in overload, how often a caller repeats a refused request")
	flags.DurationVar(&o.attemptTimeout, "attempt-timeout", 0, "with --caller-retries, the time after which a caller repeats an unanswered request; needs idempotency keys")
	flags.IntSliceVar(&o.nodeCores, "node-cores", nil, "cores to which the nodes are pinned, one each, in turn; needs taskset")
}

func (r *run) pinNodes() {
	for index, node := range r.nodes.GetNodes() {
		if cores := r.overload.nodeCores; len(cores) > 0 {
			command := exec.CommandContext(r.ctx, "taskset", "-acp", strconv.Itoa(cores[index%len(cores)]), strconv.Itoa(node.PID))
			if output, err := command.CombinedOutput(); err != nil {
				requireSuccess(fmt.Errorf("pin node %d: %w: %s", node.ID, err, output))
			}
		}
	}
}

// measureCapacity repeats a run with refusals once, because the limits of the nodes may have lowered its rate.
func (r *run) measureCapacity() (highest *bench.Report) {
	saturation := r.load
	saturation.Rate, saturation.Timeout, saturation.Duration = 0, bench.DefaultTimeout, min(saturation.Duration, maxCapacityDuration)
	saturation.MaxInFlight = cmp.Or(min(r.overload.poolSize, capacityInFlight), capacityInFlight)
	for range 2 {
		measured := requireValue(bench.Run(r.ctx, saturation, r.connection.Target))
		requireSuccess(measured.CheckVerified())
		if highest == nil || measured.WritesPerSecond > highest.WritesPerSecond {
			highest = measured
		}
		if measured.RetriedRefusalCount == 0 {
			break
		}
		if r.overload.poolSize != 0 {
			saturation.MaxInFlight = min(saturation.MaxInFlight, unrefusedPoolSize)
		}
	}
	return highest
}

// startSmallCluster gives each node one core, and returns the capacity: the rate of the same callers in a closed loop, over as long a time, up to maxCapacityDuration.
func (r *run) startSmallCluster() (measured *bench.Report) {
	r.startCluster("--cpus", "1", "--workers", "1")
	return r.measureCapacity()
}

func runOverload(r *run) { r.applyOverload(r.startSmallCluster()) }

// runSharedAccount sends the other transfers through the same clients.
func runSharedAccount(r *run) {
	measured := r.startSmallCluster()
	target := r.connection.Target
	target.Monitor = nil
	other := r.startLoadOn(target, bench.Config{Workload: "transfer", KeyCount: r.load.KeyCount, Rate: otherTransferRate, Timeout: r.load.Timeout})
	r.phasedLoad = other
	r.applyOverload(measured)
	report := r.finishSideLoad(other)
	during := report.GetPhase(phaseFault)
	r.addSlowdownTarget("other_keys", report.GetPhase(phaseBefore).WriteLatency, during.WriteLatency, otherKeysLimit)
	r.addFigure("other_keys_p50_ms", during.WriteLatency.P50)
	r.addUpperTarget("other_keys_error_count", float64(during.ErrorCount), 0)
}

func (r *run) applyOverload(measured *bench.Report) {
	capacity := measured.WritesPerSecond
	r.load.Rate = min(r.load.Rate, capacity/4)
	r.load.GeneratorCount = max(r.load.GeneratorCount, int(overloadFactor*capacity/overloadGeneratorRate)+1+r.overload.retryCount)
	r.load.MaxInFlight = cmp.Or(r.load.MaxInFlight, overloadInFlight)
	if r.overload.retryCount > 0 {
		drivers, timers := slices.Clone(r.connection.Drivers), startRetryTimers()
		for index, driver := range drivers {
			drivers[index] = retryingDriver{driver, r.overload.retryCount, r.overload.attemptTimeout, timers}
		}
		r.connection.Drivers = drivers
	}

	r.startLoad()
	r.runPhase(phaseBefore, r.baseline)
	// The phase begins first, because that takes long under overload.
	r.beginPhase("onset")
	r.generator.SetRate(overloadFactor * capacity)
	r.sleepFor(overloadOnsetTime)
	r.runPhase(phaseFault, r.load.Duration)
	r.generator.SetRate(r.load.Rate)
	r.runPhase(phaseRecovery, recoveryTime)
	r.finishLoad()

	onset, during, after := r.Load.GetPhase("onset"), r.Load.GetPhase(phaseFault), r.Load.GetPhase(phaseAfter)
	r.addFigure("capacity_writes_per_second", capacity)
	r.addFigure("capacity_write_p99_ms", measured.WriteLatency.P99)
	r.addFigure("capacity_refusal_count", float64(measured.RetriedRefusalCount))
	r.addFigure("refused_count", float64(during.RefusedCount))
	// Arrivals that the generator could not send mean less overload than intended.
	r.addUpperTarget("dropped_count", float64(onset.DroppedCount+during.DroppedCount), 0)
	r.addFigure("send_delay_p99_ms", during.SendDelay.P99)
	r.addFigure("refusal_p99_ms", during.RefusalLatency.P99)
	r.addFigure("node_refusal_count", r.getCounter(phaseFault, "refused_requests"))
	r.addFigure("onset_write_p99_ms", onset.WriteLatency.P99)
	r.addFigure("onset_goodput_share", onset.WritesPerSecond/capacity)
	r.addFigure("write_p50_ms", during.WriteLatency.P50)
	r.addUpperTarget("write_p99_ms", during.WriteLatency.P99, overloadLimitMs)
	r.addLowerTarget("goodput_share", during.WritesPerSecond/capacity, 0.9)
	r.addUpperTarget("longest_wait_ms", max(onset.WriteLatency.Max, onset.RefusalLatency.Max, during.WriteLatency.Max, during.RefusalLatency.Max), waitLimitMs)
	r.addUpperTarget("peak_node_rss_bytes", float64(max(onset.Server.PeakNodeResidentBytes, during.Server.PeakNodeResidentBytes)), r.getSizeFlag("--memory-budget"))
	offeredCount := overloadFactor * capacity * (onset.DurationSeconds + during.DurationSeconds)
	r.addFigure("unknown_count", float64(onset.UnknownCount+during.UnknownCount))
	r.addUpperTarget("unknown_share", float64(onset.UnknownCount+during.UnknownCount)/offeredCount, unknownShareLimit)
	r.addUpperTarget("elections", r.getCounter("onset", "elections")+r.getCounter(phaseFault, "elections"), 0)
	r.addUpperTarget("errors_after_recovery", float64(after.ErrorCount), 0)
	r.addSlowdownTarget("recovered", r.Load.GetPhase(phaseBefore).WriteLatency, after.WriteLatency, isolationLimit)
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
