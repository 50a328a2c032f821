package router

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxTimeoutShift lets timeouts grow to 16 times their normal length.
	maxTimeoutShift = 4
	// saturationLifetime is how long timeouts stay longer after a late answer.
	saturationLifetime = 3 * time.Second
	// promptLatency is the latency of a ping below which the node is not saturated.
	promptLatency = 10 * time.Millisecond
)

// saturationDetector lengthens the router's timeouts while different nodes answer
// pings late. That shows saturation, of the nodes or of this process, which probes
// and new connections would prolong. A single slow node changes nothing, so
// failover from it stays fast. See journal/many-clients.md.
type saturationDetector struct {
	// promptAt is the time of the latest answer within promptLatency.
	shift, expiresAt, promptAt atomic.Int64

	mutex      sync.Mutex
	lateNodeID uint32
	lateAt     time.Duration
}

func (d *saturationDetector) getShift(now time.Duration) int64 {
	if now >= time.Duration(d.expiresAt.Load()) {
		return 0
	}
	return d.shift.Load()
}

func (d *saturationDetector) scaleTimeout(timeout, now time.Duration) time.Duration {
	return timeout << d.getShift(now)
}

// recordPing notes the time that a node took to answer a ping.
func (d *saturationDetector) recordPing(nodeID uint32, latency, now time.Duration) {
	if latency < promptLatency {
		d.promptAt.Store(int64(now))
	}
	// Another node answered promptly meanwhile, so this one was paused or partitioned.
	if promptAt := time.Duration(d.promptAt.Load()); promptAt != 0 && now-promptAt < latency {
		return
	}
	shift := d.getShift(now)
	// An answer that a shorter timeout would have missed keeps the present one.
	if latency < pingTimeout<<max(shift-1, 0) {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.lateAt != 0 && nodeID != d.lateNodeID && now-d.lateAt < saturationLifetime {
		if latency >= pingTimeout<<shift {
			shift++
		}
		d.shift.Store(min(shift, maxTimeoutShift))
		d.expiresAt.Store(int64(now + saturationLifetime))
	}
	d.lateNodeID, d.lateAt = nodeID, now
}
