package health

import (
	"fmt"
	"slices"
	"time"
)

// The policy that decides whether a node is slow (journal/slow-nodes.md).
const (
	// A latency is an outlier above outlierFactor times the peers' median, plus outlierMargin.
	outlierFactor = 2
	outlierMargin = 5 * time.Millisecond
	// A node compares its mean with its peers' highest in the last one or two peakWindow. The stalls
	// of a shared disk or host reach the nodes at different times, and with different lengths.
	peakWindow = 1500 * time.Millisecond
	// minComparedCount peers must have measured it, because one cannot show which of two nodes deviates.
	minComparedCount = 2
	// Above bulkSendRate, in bytes per second, a node can fill its own network link.
	bulkSendRate = 100e6
	// slowDelay with outliers makes a node slow. It exceeds what one stall or pause of any length adds.
	slowDelay = 1500 * time.Millisecond
	// Time without an outlier counts against that, divided by outlierDecayDivisor, so intermittent faults add up.
	outlierDecayDivisor = 4
	maxOutlierTime      = 2 * time.Second
	// A node stays slow for minRecoveryDelay after that. The delay doubles with each recovery that lasts less than
	// the maximum, because a node that leads nothing may not show its fault.
	minRecoveryDelay = 10 * time.Second
	maxRecoveryDelay = 64 * minRecoveryDelay
)

// latencyKind indexes a latencyReport. A kind can cause the later ones, so it explains them.
type latencyKind int

const (
	schedulingLatency latencyKind = iota
	syncLatency
	readLatency
	roundTripLatency
	// throttlingLatency is the time for which a worker has been unable to propose, for lack of flushes, or the compactions have been behind. A throttlingDetector compares it.
	throttlingLatency
	latencyKindCount
)

var latencyNames = [throttlingLatency]string{"scheduling delay", "log sync time", "table read time", "round trip time"}

// latencyValues has 0 for a latency that the node has not measured.
type latencyValues [latencyKindCount]time.Duration

// latencyPeaks keeps the highest values of the current and the previous peakWindow.
type latencyPeaks struct {
	current, previous latencyValues
	elapsed           time.Duration
}

// addSample returns the highest values, including the new ones.
func (p *latencyPeaks) addSample(duration time.Duration, values latencyValues) latencyValues {
	if p.elapsed += duration; p.elapsed > peakWindow {
		*p = latencyPeaks{previous: p.current}
	}
	for kind, value := range values {
		p.current[kind] = max(p.current[kind], value)
		values[kind] = max(p.current[kind], p.previous[kind])
	}
	return values
}

// latencyReport is what a node tells its peers about its latest samples.
type latencyReport struct {
	// means has the result of latencyPeaks in a report that is sent.
	means  latencyValues
	isSlow bool
	// needsReports asks the recipient to send its own, although it may have no requests.
	needsReports bool
}

// ownLoad is the load that can explain a node's latencies. That is no fault, because it would move with the leadership.
type ownLoad struct {
	// loopDelay is the mean wait for the slowest worker.
	loopDelay                 time.Duration
	coreUtilization, sendRate float64
	hasBacklog                bool
}

func (l ownLoad) explainsLatency(kind latencyKind) bool {
	switch kind {
	case schedulingLatency:
		return l.coreUtilization >= backlogUtilization
	case syncLatency:
		return l.hasBacklog
	case roundTripLatency:
		// A ping waits behind the batches that precede it.
		return l.hasBacklog || l.sendRate > bulkSendRate
	default:
		// The read latency has no wait in a queue.
		return false
	}
}

// findMedian sorts durations, and returns the higher middle one, or 0.
func findMedian(durations []time.Duration) time.Duration {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[len(durations)/2]
}

// describeOutlier returns the first of the node's latencies that is far above its peers', or "".
func describeOutlier(own *latencyReport, peers []latencyReport, load ownLoad) string {
	for kind := range throttlingLatency {
		var means []time.Duration
		for _, peer := range peers {
			mean := peer.means[kind]
			if kind == readLatency && mean > 0 {
				// A peer's few reads can miss a shared stall, which its syncs show.
				mean = max(mean, peer.means[syncLatency])
			}
			if mean > 0 {
				means = append(means, mean)
			}
		}
		if len(means) < minComparedCount || load.explainsLatency(kind) {
			continue
		}
		median := findMedian(means)
		limit := outlierFactor*median + outlierMargin
		if kind != schedulingLatency {
			// A loop notices a completion at the end of its cycle, and loopDelay is about half of one.
			limit += 2 * load.loopDelay
		}
		if own.means[kind] > limit {
			const precision = 100 * time.Microsecond
			return fmt.Sprintf("its %s was %v, and the median of its peers %v", latencyNames[kind], own.means[kind].Round(precision), median.Round(precision))
		}
	}
	return ""
}

// leavesFitMajority reports whether the slow nodes would be a minority with this one.
func leavesFitMajority(peers []latencyReport) bool {
	slowCount := 1
	for _, peer := range peers {
		if peer.isSlow {
			slowCount++
		}
	}
	return 2*slowCount <= len(peers)
}

// slownessDetector is a leaky bucket of the time with an outlier. The zero value is a normal node.
type slownessDetector struct {
	outlierTime time.Duration
	// reason is "" unless the node is slow.
	reason string
	// normalTime is the time since the bucket last reached slowDelay, or since the recovery.
	normalTime, recoveryDelay time.Duration
}

// addSample takes the result of describeOutlier for a sample. Only a minority becomes slow, so a successor remains.
func (d *slownessDetector) addSample(duration time.Duration, outlier string, peers []latencyReport) {
	if d.normalTime += duration; outlier == "" {
		d.outlierTime = max(d.outlierTime-duration/outlierDecayDivisor, 0)
	} else {
		d.outlierTime = min(d.outlierTime+min(duration, maxSampleWeight), maxOutlierTime)
	}
	switch isConfirmed := outlier != "" && d.outlierTime >= slowDelay; {
	case d.reason != "" && isConfirmed:
		d.reason, d.normalTime = outlier, 0
	case d.reason != "" && d.normalTime >= d.recoveryDelay:
		d.reason, d.normalTime = "", 0
	case isConfirmed && leavesFitMajority(peers):
		if d.normalTime >= maxRecoveryDelay {
			d.recoveryDelay = 0
		}
		d.reason, d.normalTime, d.recoveryDelay = outlier, 0, min(max(2*d.recoveryDelay, minRecoveryDelay), maxRecoveryDelay)
	}
}
