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
	// Beyond these means, delays grow in proportion, up to maxSlowdown times.
	normalSchedulingDelay = sweepInterval / 4
	normalLatency         = 6 * sweepInterval
	maxSlowdown           = 8
)

// saturationDetector lengthens the router's timeouts while different nodes answer
// pings late. That shows saturation, of the nodes or of this process, which probes
// and new connections would prolong. A single slow node changes nothing, so
// failover from it stays fast. Timeouts also grow with this process's scheduling delay,
// because the answers may have arrived and be unread. See journal/many-clients.md.
type saturationDetector struct {
	// promptAt is the time of the latest answer within promptLatency.
	shift, expiresAt, promptAt atomic.Int64
	// schedulingDelay is how late the sweeps run, and latency that of requests that succeed at once.
	schedulingDelay, latency slowdown
	// lateSweepCount is the number of sweep intervals by which the latest sweep was late.
	lateSweepCount atomic.Int64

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
	return timeout * max(1<<d.getShift(now), d.schedulingDelay.getFactor(), 1+time.Duration(d.lateSweepCount.Load()))
}

func (d *saturationDetector) recordSchedulingDelay(delay time.Duration) {
	d.schedulingDelay.addSample(delay, normalSchedulingDelay)
	d.lateSweepCount.Store(int64(min(delay/sweepInterval, 1<<maxTimeoutShift-1)))
}

// scaleByLatency lengthens a delay that is meant to exceed the latency of most requests.
func (d *saturationDetector) scaleByLatency(delay time.Duration) time.Duration {
	return delay * max(d.latency.getFactor(), d.schedulingDelay.getFactor())
}

// getPingDelay grows twice as fast as the latency, so that few of the slow requests cause a ping.
func (d *saturationDetector) getPingDelay() time.Duration {
	return 2*d.scaleByLatency(pingDelay) - pingDelay
}

// slowdown is a moving average of a duration over its normal value, in thousandths.
// One sample cannot raise the factor above 1. Concurrent samples may be lost.
type slowdown struct{ mean atomic.Int64 }

func (s *slowdown) addSample(duration, normal time.Duration) {
	mean := s.mean.Load()
	s.mean.Store(mean + (int64(min(duration, maxSlowdown*normal)*1000/normal)-mean)/maxSlowdown)
}

func (s *slowdown) getFactor() time.Duration { return time.Duration(max(s.mean.Load()/1000, 1)) }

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
