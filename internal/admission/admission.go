// Package admission bounds the queueing delay of requests. A Controller does so for a node, with a Limiter.
// See journal/credits.md and journal/overload-delay.md.
package admission

import (
	"cmp"
	"math"
	"math/rand/v2"
)

const (
	// queueDelayMs is the delay that a limit allows beyond the shard's lowest latency.
	queueDelayMs = 33
	windowMs     = 3 * queueDelayMs
	// A backlog is overload once it has grown or lingered in overloadWindowCount windows in a row, and
	// is as many windows of work.
	overloadWindowCount = 6
	// slowdownMs must pass too if fewer requests finish than usually arrive, unless the arrivals have risen by half.
	// When a disk is slow, a commit takes as long for few requests as for many. See journal/overload-delay.md.
	slowdownMs = 3000
	// A slowdown may end in time for all requests, so it must also last for half of their shortest timeout, up to maxSlowdownMs.
	maxSlowdownMs = 30_000
	// minBacklogCount requests are no overload at any speed.
	minBacklogCount = 32
	// Overload lasts while the excess of arrivals is above 1/marginDivisor of the results, plus their random variation.
	marginDivisor = 16
)

// window counts the requests of a period. The arrivals include refused requests.
type window struct {
	durationMs                  int64
	arrivalCount, finishedCount int
	// minTimeoutMs is the shortest recorded timeout, or 0.
	minTimeoutMs uint32
}

// addTimeout ignores a timeoutMs of 0.
func (w *window) addTimeout(timeoutMs uint32) {
	w.minTimeoutMs = cmp.Or(min(w.minTimeoutMs, timeoutMs), w.minTimeoutMs, timeoutMs)
}

func (w window) isLastingSlowdown() bool {
	return w.durationMs >= min(max(int64(w.minTimeoutMs/2), slowdownMs), maxSlowdownMs)
}

// getFinishedIn returns the number of requests that finish in durationMs at the window's rate.
func (w window) getFinishedIn(durationMs int64) float64 {
	return float64(w.finishedCount) * float64(durationMs) / float64(w.durationMs)
}

func (w window) getArrivalsIn(durationMs int64) float64 {
	return float64(w.arrivalCount) * float64(durationMs) / float64(max(w.durationMs, 1))
}

func (w window) isLongBacklog(requestCount int) bool {
	return float64(requestCount-minBacklogCount) > w.getFinishedIn(overloadWindowCount*windowMs)
}

func (w *window) addWindow(other window) {
	*w = window{w.durationMs + other.durationMs, w.arrivalCount + other.arrivalCount, w.finishedCount + other.finishedCount, w.minTimeoutMs}
	w.addTimeout(other.minTimeoutMs)
}

func (w window) getExcessCount() int { return w.arrivalCount - w.finishedCount }

// isSurgeOver reports whether the arrivals exceed the rate of usual by half, beyond their random variation.
func (w window) isSurgeOver(usual window) bool {
	expectedCount := usual.getArrivalsIn(w.durationMs)
	return float64(w.arrivalCount) > 1.5*expectedCount+2*math.Sqrt(expectedCount)
}

// Limiter admits any burst. Under lasting overload its limit is what finishes in the lowest latency plus
// queueDelayMs, which by Little's law is then the latency. The zero value is usable. It is not concurrent.
type Limiter struct {
	windowStart int64
	current     window
	// usual has the arrivals of about the last slowdownMs without a growing or long backlog.
	usual window
	// growth is the sum of the windows in which the backlog has grown or lingered. Under overload
	// it is constant, and its rate is the shard's capacity.
	growth window
	// backlogPeriod is the sum of the windows, except stalls, since the backlog was last short and not growing.
	// Unlike growth, it spans gaps in the arrivals. maxExcessCount is its highest excess so far.
	backlogPeriod  window
	maxExcessCount int
	// recent is the sum of the windows since the overload was last confirmed.
	recent window
	// windowCount counts the windows of growth up to overloadWindowCount, and under overload those of recent down from it.
	windowCount int
	// baseLatencyMs exceeds the lowest recent latency by 1, or is 0 before the first result.
	baseLatencyMs int64
	// meanCount is a moving average of the requests that finish in the base latency plus queueDelayMs.
	meanCount float64
	// resumeDeadlineMs is the time before which a slowdown continues the one that was last limited.
	// It is resumeTimeoutMs after the end of that limit.
	resumeDeadlineMs, resumeTimeoutMs int64
	// limit is 0 without overload.
	limit int
}

// Restart begins a window after a time without requests.
func (l *Limiter) Restart(nowMs int64) {
	l.recordUsualArrivals(window{durationMs: nowMs - l.windowStart, arrivalCount: l.current.arrivalCount})
	l.endOverload()
	l.windowStart = nowMs
}

func (l *Limiter) endOverload() {
	if l.limit != 0 {
		// A gap in the arrivals ends the limit but not the slowdown, whose backlog must not form again.
		l.resumeDeadlineMs = l.windowStart + l.resumeTimeoutMs
	}
	*l = Limiter{usual: l.usual, baseLatencyMs: l.baseLatencyMs, resumeDeadlineMs: l.resumeDeadlineMs, resumeTimeoutMs: l.resumeTimeoutMs}
}

func (l *Limiter) recordUsualArrivals(ended window) {
	l.usual.addWindow(ended)
	for l.usual.durationMs > slowdownMs {
		l.usual = window{durationMs: l.usual.durationMs / 2, arrivalCount: l.usual.arrivalCount / 2}
	}
}

// isWithinLimit decides on a request that would make requestCount in progress. A limit of 0 admits all.
//
// The last slot is given at random. Otherwise the successor of a finished request
// would always take it at once, and a caller that retries after a delay would starve.
func isWithinLimit(requestCount, limit int) bool {
	return limit == 0 || requestCount < limit || requestCount == limit && rand.N(2) == 0
}

// GetLimit returns the most requests that may be in progress, or 0 without overload.
func (l *Limiter) GetLimit() int { return l.limit }

// RecordArrivals counts new requests, admitted or not.
func (l *Limiter) RecordArrivals(count int) { l.current.arrivalCount += count }

// RecordTimeout takes the timeout of a new request, which is 0 if it has none. It is needed only while HasBacklog.
func (l *Limiter) RecordTimeout(timeoutMs uint32) {
	l.current.addTimeout(cmp.Or(timeoutMs, math.MaxUint32))
}

// RecordResult counts a request that was served.
func (l *Limiter) RecordResult(latencyMs int64) {
	l.current.finishedCount++
	if l.baseLatencyMs == 0 || latencyMs < l.baseLatencyMs {
		l.baseLatencyMs = max(latencyMs, 0) + 1
	}
}

// UpdateLimit ends the window if it is long enough. A stall extends it, and a long one resets growth. The
// owner calls it several times per window, with monotonic milliseconds.
func (l *Limiter) UpdateLimit(nowMs int64, requestCount int) {
	ended := l.current
	ended.durationMs = nowMs - l.windowStart
	switch {
	case ended.durationMs < windowMs:
		return
	case ended.finishedCount == 0 && requestCount > 0:
		return
	case ended.finishedCount == 0:
		l.Restart(nowMs)
	case ended.durationMs > overloadWindowCount*windowMs && l.limit == 0:
		// A stall of the disks or of this process says nothing about the capacity or the usual arrivals.
		l.growth, l.windowCount = window{}, 0
	case l.limit == 0:
		l.detectOverload(ended, requestCount)
	default:
		l.continueOverload(ended, requestCount)
	}
	l.windowStart, l.current = nowMs, window{}
}

// computeLimit adds two standard deviations of a Poisson count. That favors the smaller
// of the shards and clients that share a bottleneck, and so moves them toward equal shares.
func computeLimit(meanCount float64) int { return int(meanCount+2*math.Sqrt(meanCount)) + 2 }

func (l *Limiter) detectOverload(ended window, requestCount int) {
	isGrowing := ended.getExcessCount() > 0 && requestCount > computeLimit(ended.getFinishedIn(l.baseLatencyMs+queueDelayMs))
	// The backlog of an outage would take many times that outage to drain beside so many arrivals.
	isLingering := 4*ended.arrivalCount >= 3*ended.finishedCount && ended.isLongBacklog(requestCount)
	l.backlogPeriod.addWindow(ended)
	if !isGrowing && !isLingering {
		if !l.backlogPeriod.isLongBacklog(requestCount) {
			l.backlogPeriod, l.maxExcessCount = window{}, 0
		}
		// The base latency rises slowly, so that it follows a disk or network that has become slower.
		l.growth, l.windowCount, l.baseLatencyMs = window{}, 0, l.baseLatencyMs+1
		// A long backlog fails to grow mostly in the windows with few arrivals, after which the usual ones would seem a surge.
		if float64(requestCount-minBacklogCount) <= ended.getArrivalsIn(overloadWindowCount*windowMs) {
			l.recordUsualArrivals(ended)
		}
		return
	}
	l.growth.addWindow(ended)
	l.windowCount = min(l.windowCount+1, overloadWindowCount)
	// A backlog that reaches a new maximum is still growing, whichever windows have interrupted that.
	if excessCount := l.backlogPeriod.getExcessCount(); excessCount > l.maxExcessCount {
		l.maxExcessCount = excessCount
		if l.backlogPeriod.isLastingSlowdown() {
			l.growth, l.windowCount = l.backlogPeriod, overloadWindowCount
		}
	}
	// Requests that timed out, or that a fixed limit has refused, are missing from requestCount.
	backlogCount := max(requestCount, l.growth.getExcessCount())
	isSlowdown := !l.growth.isSurgeOver(l.usual) && l.growth.getFinishedIn(l.usual.durationMs) < float64(l.usual.arrivalCount)
	isResumed := l.windowStart < l.resumeDeadlineMs
	isLasting := l.windowCount == overloadWindowCount && (!isSlowdown || l.growth.isLastingSlowdown() || isResumed)
	if isLasting && l.growth.isLongBacklog(backlogCount) {
		if l.growth.isLastingSlowdown() {
			l.resumeTimeoutMs = min(l.growth.durationMs, maxSlowdownMs)
		} else if !isResumed {
			l.resumeTimeoutMs = 0
		}
		l.meanCount = l.growth.getFinishedIn(l.baseLatencyMs + queueDelayMs)
		l.limit = computeLimit(l.meanCount)
	}
}

// continueOverload allows for a base latency that rises meanwhile, which looks like a queue. The limit then lowers
// the rate and causes refusals by itself. So it has a floor, and ends once the arrivals are within the capacity.
func (l *Limiter) continueOverload(ended window, requestCount int) {
	// Arrivals this far below the capacity, beyond their random variation, need no further window to confirm the end.
	capacityCount := l.growth.getFinishedIn(ended.durationMs)
	if float64(ended.arrivalCount)+2*math.Sqrt(capacityCount) < 0.75*capacityCount && requestCount <= l.limit {
		l.endOverload()
		return
	}
	latencyMs := l.baseLatencyMs + queueDelayMs
	l.meanCount = max(l.meanCount+ended.getFinishedIn(latencyMs), l.growth.getFinishedIn(latencyMs)) / 2
	l.limit = computeLimit(l.meanCount)
	l.recent.addWindow(ended)
	if l.windowCount--; l.windowCount > 0 {
		return
	}
	recent, finishedCount := l.recent, float64(l.recent.finishedCount)
	hasExcess := float64(recent.getExcessCount()) > finishedCount/marginDivisor+math.Sqrt(finishedCount)
	if hasExcess && float64(recent.arrivalCount) > l.growth.getFinishedIn(recent.durationMs) || requestCount > 2*l.limit {
		l.recent, l.windowCount = window{}, overloadWindowCount
	} else {
		l.endOverload()
	}
}

// HasBacklog reports whether UpdateLimit must run again, even if no request arrives.
func (l *Limiter) HasBacklog() bool { return l.windowCount > 0 || l.backlogPeriod.durationMs > 0 }

// getBacklogRate returns the results per second since the backlog began to grow, or 0 unless that is more than one burst or short stall.
func (l *Limiter) getBacklogRate() float64 {
	if l.limit == 0 && l.windowCount < minGrowthWindowCount {
		return 0
	}
	return l.growth.getFinishedIn(1000)
}
