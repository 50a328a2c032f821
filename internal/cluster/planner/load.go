package planner

import (
	"math"
	"time"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// nodeLoad is a node's load in its latest sample. The zero value is no sample.
type nodeLoad struct {
	// counters end the sample, and begin the next one.
	counters  *nodev1.Load
	hasSample bool
	// isRegular is false if the sample is too short for the machine's counters, or may include an idle time before the load.
	isRegular bool
	// utilization is that of the busiest resource, from 0 to about 1.
	utilization, requestRate float64
	readerUtilization        float64
	// machineUtilization includes the work of other processes.
	machineUtilization, coreUtilization float64
	callRate                            float64
	// peakRate is the highest requestRate since the node was last saturated. It decays with peakRateHalfLife.
	peakRate float64
}

func (l *nodeLoad) isSaturated() bool { return l.counters.GetSaturationRate() > 0 }

func (l *nodeLoad) isMachineShared() bool {
	return l.machineUtilization-l.coreUtilization > minForeignUtilization
}

func (l *nodeLoad) mayShareMachine() bool { return !l.isRegular || l.isMachineShared() }

func (l *nodeLoad) isBusyWithCalls() bool {
	return l.utilization > fittingUtilization && l.callRate > minCallShare*l.requestRate
}

// hasSpareCPU reports whether the node's machine can bear the cost of spreading a leader with clientSocketCount connections.
func (l *nodeLoad) hasSpareCPU(clientSocketCount uint32) bool {
	if l.isMachineShared() && clientSocketCount >= minCostlySocketCount {
		return spreadCostFactor*l.machineUtilization <= fullMachineUtilization
	}
	return l.machineUtilization <= fullMachineUtilization
}

// getCapacity returns the request rate that a saturated node can serve. A node that
// is slowed for a moment saturates below a rate that it has just served.
func (l *nodeLoad) getCapacity() uint64 { return max(l.counters.SaturationRate, uint64(l.peakRate)) }

// observeCounters ends a sample, unless it would be too short and shows no new saturation. It forgets the
// load if counters is nil or shows a restart.
func (l *nodeLoad) observeCounters(counters *nodev1.Load) {
	previous := l.counters
	if previous == nil || counters == nil || len(counters.WorkerBusyNs) != len(previous.WorkerBusyNs) {
		*l = nodeLoad{counters: counters}
		return
	}
	hasRestarted := false
	getIncrease := func(current, earlier uint64) uint64 {
		hasRestarted = hasRestarted || current < earlier
		return current - earlier
	}
	elapsed, requestCount := time.Duration(getIncrease(counters.ElapsedNs, previous.ElapsedNs)), getIncrease(counters.RequestCount, previous.RequestCount)
	readerBusyNs := getIncrease(counters.ReaderBusyNs, previous.ReaderBusyNs)
	coreBusyNs, callCount := getIncrease(counters.CoreBusyNs, previous.CoreBusyNs), getIncrease(counters.CallCount, previous.CallCount)
	busyNs := max(readerBusyNs, coreBusyNs)
	for index, current := range counters.WorkerBusyNs {
		busyNs = max(busyNs, getIncrease(current, previous.WorkerBusyNs[index]))
	}
	machineBusyNs := getIncrease(counters.MachineBusyNs, previous.MachineBusyNs)
	switch {
	case hasRestarted:
		*l = nodeLoad{counters: counters}
	case elapsed >= minSampleTime || elapsed > 0 && previous.SaturationRate == 0 && counters.SaturationRate > 0:
		l.counters, l.hasSample, l.machineUtilization = counters, true, float64(machineBusyNs)/float64(elapsed)
		l.isRegular = elapsed >= minSampleTime && elapsed <= 2*LoadPollInterval
		l.utilization, l.requestRate = float64(busyNs)/float64(elapsed), float64(requestCount)/elapsed.Seconds()
		l.coreUtilization, l.callRate = float64(coreBusyNs)/float64(elapsed), float64(callCount)/elapsed.Seconds()
		l.readerUtilization = float64(readerBusyNs) / float64(elapsed)
		l.peakRate = max(l.requestRate, l.peakRate*math.Exp2(-elapsed.Seconds()/peakRateHalfLife.Seconds()))
		if previous.SaturationRate > 0 && !l.isSaturated() {
			l.peakRate = 0
		}
	}
}

// observeLoad records the load in the node's latest status.
func (p *Planner) observeLoad(node *nodeState) {
	node.shardRates.observeStatus(node.full.Status)
	wasSaturated, wasBusy := node.load.isSaturated(), node.load.isBusyWithCalls()
	if node.load.observeCounters(node.status.GetLoad()); node.load.isSaturated() && !wasSaturated || node.load.isBusyWithCalls() && !wasBusy {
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
		if node.load.utilization > watchedUtilization {
			return true
		}
	}
	return false
}
