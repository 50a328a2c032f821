package health

import (
	"fmt"
	"time"
)

const (
	// maxThrottledTime is the time after which waiting writes are refused.
	maxThrottledTime = time.Second
	// throttlingRecoveryDelay does not grow with relapses, because a follower shows its throttling too.
	throttlingRecoveryDelay = 3 * time.Second
)

// throttlingDetector finds a node whose own writes starve. A follower takes entries beyond the limit at which a
// leader stops, so the other leaders use the room that each of its flushes frees (journal/starved-leader.md).
type throttlingDetector struct {
	// One of these is 0.
	throttledTime, normalTime time.Duration
	// debtTime is how long the compactions have been behind without interruption.
	debtTime time.Duration
	// reason is "" unless the node is slow.
	reason string
}

// addDebtSample returns a lower bound of the throttlingLatency. Nodes with the same compaction debt are throttled
// at different times, so each would take the others for faster, and hand them its leaders (journal/compaction-debt.md).
func (d *throttlingDetector) addDebtSample(duration time.Duration, hasDebt bool) time.Duration {
	if d.debtTime += min(duration, maxSampleWeight); !hasDebt {
		d.debtTime = 0
	}
	return d.debtTime
}

// addSample returns the throttlingLatency. mayStarve is set if a worker leads some shards, and follows most.
func (d *throttlingDetector) addSample(duration time.Duration, isThrottled, mayStarve bool, peers []latencyReport) time.Duration {
	if !isThrottled {
		if d.throttledTime, d.normalTime = 0, d.normalTime+duration; d.normalTime >= throttlingRecoveryDelay {
			d.reason = ""
		}
		// 0 would tell the peers that it is not measured.
		return 1
	}
	d.throttledTime, d.normalTime = d.throttledTime+min(duration, maxSampleWeight), 0
	var peerTimes []time.Duration
	for _, peer := range peers {
		if peerTime := peer.means[throttlingLatency]; peerTime > 0 {
			peerTimes = append(peerTimes, peerTime)
		}
	}
	median := findMedian(peerTimes)
	if mayStarve && len(peerTimes) >= minComparedCount && d.throttledTime > max(maxThrottledTime, outlierFactor*median) && leavesFitMajority(peers) {
		d.reason = fmt.Sprintf("its time of throttling was %v, and the median of its peers %v", d.throttledTime.Round(time.Millisecond), median.Round(time.Millisecond))
	}
	return d.throttledTime
}
