package planner

import (
	"math"
	"time"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// LoadPollInterval separates the rounds while a node is above watchedUtilization.
	LoadPollInterval   = time.Second
	watchedUtilization = 0.2
	// minSampleTime allows for the jitter of one such round.
	minSampleTime = LoadPollInterval * 9 / 10
	// peakRateHalfLife is how long a request rate that a node has served shows its capacity.
	peakRateHalfLife = time.Minute

	// A node withholds service if it refuses over maxRefusedShare of its requests, or if
	// more than minWaitingCount of them wait, and it needs over maxWaitingTime for those.
	maxRefusedShare = 0.001
	minWaitingCount = 16
	maxWaitingTime  = 250 * time.Millisecond
	// refusalLatency is the latency with which a refused request counts.
	refusalLatency = time.Second
	// Above fullMachineUtilization, a machine has no reserve for more work.
	fullMachineUtilization = 0.8
)

// nodeLoad is a node's load in its latest sample. The zero value is no sample.
type nodeLoad struct {
	// counters end the sample, and begin the next one.
	counters  *nodev1.Load
	hasSample bool
	// utilization is that of the busiest resource, from 0 to about 1.
	utilization, readerUtilization float64
	// machineUtilization includes the work of other processes, and the time that the host has withheld.
	machineUtilization, coreUtilization float64
	// stolenUtilization is that last part.
	stolenUtilization                  float64
	requestRate, callRate, refusedRate float64
	// latency is the geometric mean over the served and the refused requests, in seconds, or 0 if it is unknown. A node's
	// lack of capacity delays most of its requests. An arithmetic mean would follow the few that wait for a lock.
	latency float64
	// peakRate is the highest requestRate since the node was last saturated. It decays with peakRateHalfLife.
	peakRate float64
	// These count the consecutive samples that have ended in saturation, and those in which the node had no reserve.
	saturatedSampleCount, exhaustedSampleCount int
}

func (l *nodeLoad) isSaturated() bool { return l.counters.GetSaturationRate() > 0 }

// isOverloaded reports whether the node serves fewer requests than its clients would send.
func (l *nodeLoad) isOverloaded() bool {
	return l.isSaturated() || l.refusedRate > maxRefusedShare*l.requestRate ||
		float64(l.counters.GetWaitingCount()) > minWaitingCount+l.requestRate*maxWaitingTime.Seconds()
}

func (l *nodeLoad) isUnderLoad() bool { return l.utilization > watchedUtilization || l.isOverloaded() }

func (l *nodeLoad) isBusyWithCalls() bool {
	return l.utilization > fittingUtilization && l.callRate > minCallShare*l.requestRate
}

// getCapacity returns the request rate that a leader without a reserve can serve. A node that
// is slowed for a moment saturates below a rate that it has just served.
func (l *nodeLoad) getCapacity() uint64 { return max(l.counters.SaturationRate, uint64(l.peakRate)) }

// observeCounters ends a sample, unless it would be too short and shows no new saturation. It forgets the
// load if counters is nil or shows a restart.
func (l *nodeLoad) observeCounters(counters *nodev1.Load) (hasEndedSample bool) {
	previous := l.counters
	if previous == nil || counters == nil || len(counters.WorkerBusyNs) != len(previous.WorkerBusyNs) {
		*l = nodeLoad{counters: counters}
		return false
	}
	hasRestarted := false
	getIncrease := func(current, earlier uint64) float64 {
		hasRestarted = hasRestarted || current < earlier
		return float64(current) - float64(earlier)
	}
	elapsedNs := getIncrease(counters.ElapsedNs, previous.ElapsedNs)
	elapsed := time.Duration(elapsedNs)
	next := nodeLoad{
		counters: counters, hasSample: true,
		readerUtilization:  getIncrease(counters.ReaderBusyNs, previous.ReaderBusyNs) / elapsedNs,
		coreUtilization:    getIncrease(counters.CoreBusyNs, previous.CoreBusyNs) / elapsedNs,
		machineUtilization: getIncrease(counters.MachineBusyNs, previous.MachineBusyNs) / elapsedNs,
		stolenUtilization:  getIncrease(counters.MachineStolenNs, previous.MachineStolenNs) / elapsedNs,
		requestRate:        getIncrease(counters.RequestCount, previous.RequestCount) / elapsed.Seconds(),
		callRate:           getIncrease(counters.CallCount, previous.CallCount) / elapsed.Seconds(),
		refusedRate:        getIncrease(counters.RefusedCount, previous.RefusedCount) / elapsed.Seconds(),
	}
	next.utilization = max(next.readerUtilization, next.coreUtilization)
	for index, current := range counters.WorkerBusyNs {
		next.utilization = max(next.utilization, getIncrease(current, previous.WorkerBusyNs[index])/elapsedNs)
	}
	next.estimateLatency(getIncrease(counters.TraceCount, previous.TraceCount), getIncrease(counters.LogLatencySum, previous.LogLatencySum))
	if hasRestarted {
		*l = nodeLoad{counters: counters}
		return false
	}
	if elapsed < minSampleTime && (elapsed == 0 || l.isSaturated() || !next.isSaturated()) {
		return false
	}
	if next.isSaturated() || !l.isSaturated() {
		next.peakRate = max(next.requestRate, l.peakRate*math.Exp2(-elapsed.Seconds()/peakRateHalfLife.Seconds()))
	}
	if next.isSaturated() {
		next.saturatedSampleCount = l.saturatedSampleCount + 1
	}
	if next.isOverloaded() || next.machineUtilization > fullMachineUtilization && next.utilization > watchedUtilization {
		next.exhaustedSampleCount = l.exhaustedSampleCount + 1
	}
	*l = next
	return true
}

// estimateLatency takes the increases of Load.trace_count and log_latency_sum, and requires the rates.
func (l *nodeLoad) estimateLatency(traceCount, logLatencySum float64) {
	if traceCount > 0 && l.requestRate > 0 {
		servedLatency, refusedShare := math.Exp(logLatencySum/1000/traceCount)/1e6, l.refusedRate/(l.refusedRate+l.requestRate)
		l.latency = servedLatency * math.Pow(refusalLatency.Seconds()/servedLatency, refusedShare)
	} else if l.refusedRate > l.requestRate {
		l.latency = refusalLatency.Seconds()
	}
}

// observeLoad records the load in the node's latest status.
func (p *Planner) observeLoad(node *nodeState) {
	node.shardRates.observeStatus(node.full.Status)
	wasSaturated, wasBusy := node.load.isSaturated(), node.load.isBusyWithCalls()
	node.share.hasNewSample = node.load.observeCounters(node.status.GetLoad())
	if node.load.isSaturated() && !wasSaturated || node.load.isBusyWithCalls() && !wasBusy {
		// Only a poll with replicas shows which shards the node leads, and their rates.
		p.RequestFullPoll()
		p.awaitsShardRates = true
	}
}

// AwaitsShardRates reports whether a node has become so busy since the last StartRound that the next one should not wait.
func (p *Planner) AwaitsShardRates() bool { return p.awaitsShardRates }

// IsUnderLoad reports whether some node is so busy that the caller should poll every LoadPollInterval.
func (p *Planner) IsUnderLoad() bool {
	for _, node := range p.nodes {
		if node.load.isUnderLoad() {
			return true
		}
	}
	return false
}
