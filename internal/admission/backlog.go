package admission

import (
	"cmp"
	"math"
	"time"
)

const (
	// updateInterval is half of a Limiter's window.
	updateInterval = (windowMs + 1) / 2 * time.Millisecond
	// maxExpectedLatency bounds the wait of the requests that are admitted at the start of an overload.
	maxExpectedLatency = 500 * time.Millisecond
	// lateDelay is the longest burst that the sockets may hold without causing any shedding.
	lateDelay = 400 * time.Millisecond
	// QueueDelay is the time in sockets that counts as a queue.
	QueueDelay = queueDelayMs * time.Millisecond
	// maxTransitDelay bounds the effect of one client's wrong clock on the estimate of the unread requests.
	maxTransitDelay = time.Minute
	// minGrowthWindowCount windows of a growing backlog are more than one burst or one short stall.
	minGrowthWindowCount = 3
	// stallUpdateCount updates without a result for a shard, but with results for others, mark that shard as stalled.
	stallUpdateCount = 4
	// rateSampleCount is about the number of updates that backlog.finishedRate covers.
	rateSampleCount = 4
)

// shardLoad counts a shard's admitted requests without a result.
type shardLoad struct {
	requestCount int32
	// idleUpdateCount counts the updates since the shard last had a result or no request, up to stallUpdateCount.
	idleUpdateCount uint8
}

// interval has the sums since the last update.
type interval struct {
	readCount, shedCount int
	// lateCount counts the requests whose expected latency exceeds a quarter of their timeout, or lateDelay.
	lateCount                       int
	servedCount, redirectedCount    int
	duration, transitDelay, latency time.Duration
}

// backlog decides whether a node's reads, or its writes, are under lasting overload.
//
// No client or shard among thousands has enough requests to observe that, so it applies a Limiter to
// their sum. That sum includes the requests that clients have shed, and those still in sockets.
//
// Invariant: activeCount is the sum over the shards that are not stalled, so those cause no refusal for others.
type backlog struct {
	limiter Limiter
	sockets socketQueue
	// shards is indexed by shard ID.
	shards                    []shardLoad
	requestCount, activeCount int
	current                   interval
	// meanLatency is that of the latest results, from their admission.
	meanLatency time.Duration
	// finishedRate is a moving average of the served requests per second.
	finishedRate float64
}

func (b *backlog) isOverloaded() bool { return b.limiter.GetLimit() != 0 || b.sockets.isOverloaded }

// getRecentLatency includes the sockets. It is 0 with too few requests for a queue.
func (b *backlog) getRecentLatency() time.Duration {
	if b.activeCount+b.sockets.unreadCount < minBacklogCount {
		return 0
	}
	return b.meanLatency + b.sockets.recent[0].getMeanTransitDelay()
}

func (b *backlog) recordArrival(request *Request) {
	b.current.readCount++
	b.current.transitDelay += min(request.TransitDelay, maxTransitDelay)
	if request.TransitDelay+b.meanLatency > min(cmp.Or(request.Timeout/4, lateDelay), lateDelay) {
		b.current.lateCount++
	}
	if b.limiter.HasBacklog() {
		b.limiter.RecordTimeout(uint32(min(request.Timeout.Milliseconds(), math.MaxUint32)))
	}
}

// wouldMissDeadline expects the time for the requests in progress at the present rate. A slowdown can end at any
// moment, so without a surge of arrivals it expects at most the latency of the latest results. With a surge it
// expects a multiple of that, because requests that others overtake wait for a lock or a failed shard, and are no queue.
func (b *backlog) wouldMissDeadline(request *Request) bool {
	rate := b.limiter.getBacklogRate()
	if b.isOverloaded() {
		rate = max(rate, b.finishedRate)
	}
	if rate == 0 || b.activeCount < minBacklogCount {
		return false
	}
	latency, allowed := time.Duration(float64(b.activeCount)/rate*float64(time.Second)), cmp.Or(request.Timeout/2, math.MaxInt64)
	if b.isOverloaded() || b.limiter.growth.isSurgeOver(b.limiter.usual) {
		allowed, latency = min(allowed, maxExpectedLatency), min(latency, maxLatencyFactor*b.meanLatency)
	} else {
		latency = min(latency, b.meanLatency)
	}
	return request.TransitDelay+latency > allowed
}

func (b *backlog) addRequests(shard uint32, count int) {
	if missingCount := int(shard) + 1 - len(b.shards); missingCount > 0 {
		b.shards = append(b.shards, make([]shardLoad, missingCount)...)
	}
	load := &b.shards[shard]
	if load.requestCount += int32(count); load.requestCount < 0 {
		panic("admission: a result for a shard without an admitted request")
	}
	if b.requestCount += count; load.idleUpdateCount < stallUpdateCount {
		b.activeCount += count
	}
}

// recordResult takes the latency since the admission.
func (b *backlog) recordResult(shard uint32, result Result, latency time.Duration) {
	b.addRequests(shard, -1)
	switch result {
	case ResultServed:
		load := &b.shards[shard]
		if load.idleUpdateCount >= stallUpdateCount {
			b.activeCount += int(load.requestCount)
		}
		load.idleUpdateCount = 0
		b.current.servedCount++
		b.current.latency += latency
		b.limiter.RecordResult(latency.Milliseconds())
	case ResultRedirected:
		b.current.redirectedCount++
	case ResultRefused:
	}
}

// finishInterval ends an interval of duration.
func (b *backlog) finishInterval(duration, now time.Duration) {
	ended, previousUnreadCount := b.current, b.sockets.unreadCount
	ended.duration, b.current = duration, interval{}
	if b.requestCount == 0 && duration > overloadTime {
		b.limiter.Restart(now.Milliseconds())
		b.sockets, b.finishedRate = socketQueue{}, 0
		return
	}
	b.sockets.addInterval(ended)
	b.finishedRate += (float64(ended.servedCount)/duration.Seconds() - b.finishedRate) / rateSampleCount
	if ended.servedCount > 0 {
		b.meanLatency = ended.latency / time.Duration(ended.servedCount)
	}
	b.markStalledShards(ended.servedCount > 0)
	b.limiter.RecordArrivals(max(ended.readCount+ended.shedCount-ended.redirectedCount+b.sockets.unreadCount-previousUnreadCount, 0))
	b.limiter.UpdateLimit(now.Milliseconds(), b.activeCount+b.sockets.unreadCount)
}

func (b *backlog) markStalledShards(hasResults bool) {
	b.activeCount = 0
	for index := range b.shards {
		load := &b.shards[index]
		if load.requestCount == 0 {
			load.idleUpdateCount = 0
		} else if hasResults {
			load.idleUpdateCount = min(load.idleUpdateCount+1, stallUpdateCount)
		}
		if load.idleUpdateCount < stallUpdateCount {
			b.activeCount += int(load.requestCount)
		}
	}
}
