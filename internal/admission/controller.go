package admission

import (
	"cmp"
	"math"
	"sync"
	"time"
)

const (
	// updateInterval is half of a Limiter's window.
	updateInterval = (windowMs + 1) / 2 * time.Millisecond
	// The limit for a client beyond its fair share, and for one within it, in percent of the Limiter's.
	heavyLimitPercent, lightLimitPercent = 150, 250
	// A shard counts with at most 1/hotShardDivisor of the limit, and may itself have hotLimitPercent of the Limiter's.
	hotShardDivisor, hotLimitPercent = 4, 125
	// An interval with under 1/stallDivisor of the usual results is a stall, which counts for stallLifetime.
	stallDivisor, stallLifetime = 3, time.Second
	// After one, a queue that has recently been shorter than minStandingDelay is not limited.
	// The mean delay of a queue is taken to be at most standingFactor times its minimum.
	minStandingDelay, standingFactor = QueueDelay / 3, 2
	// maxExpectedLatency bounds the wait of the requests that are admitted at the start of an overload.
	maxExpectedLatency = 500 * time.Millisecond
	// lateDelay is the longest burst that the sockets may hold without causing any shedding.
	lateDelay = 400 * time.Millisecond
	// QueueDelay is the time in sockets that counts as a queue.
	QueueDelay = queueDelayMs * time.Millisecond
	// A request that has waited for longer gets a lower limit, down to 1/lateLimitDivisor.
	lateLimitDivisor = 4
	// maxTransitDelay bounds the effect of one client's wrong clock on the estimate of the unread requests.
	maxTransitDelay = time.Minute
	// minGrowthWindowCount windows of a growing backlog are more than one burst or one short stall.
	minGrowthWindowCount = 3
	// stallUpdateCount updates without a result for a shard, but with results for others, mark that shard as stalled.
	stallUpdateCount = 4
)

// Request describes a request that the node has just read.
type Request struct {
	Client *Client
	Shard  uint32
	// TransitDelay is the time that it has waited in sockets, because the node was too busy to read it.
	TransitDelay time.Duration
	// Timeout includes TransitDelay. It is 0 if the caller waits indefinitely.
	Timeout time.Duration
}

// Result is the end of an admitted request.
type Result uint8

const (
	// ResultServed is a request that its shard has executed.
	ResultServed Result = iota
	// ResultRefused is a request that a later limit has refused, or that has timed out in a queue.
	ResultRefused
	// ResultRedirected is a request that this node cannot serve at any load.
	ResultRedirected
)

// shardLoad counts a shard's admitted requests without a result.
type shardLoad struct {
	requestCount int32
	// idleUpdateCount counts the updates since the shard last had a result or no request, up to stallUpdateCount.
	idleUpdateCount uint8
}

// interval has the sums since the last update.
type interval struct {
	readCount, refusedCount, shedCount int
	// lateCount counts the requests whose expected latency exceeds a quarter of their timeout, or lateDelay.
	lateCount int
	// requestCountSum is the sum of the requests in progress that each arrival has found.
	requestCountSum int
	// finishedCount includes servedCount and redirectedCount.
	finishedCount, servedCount, redirectedCount int
	duration, transitDelay, latency             time.Duration
	// minLatency is the lowest latency of the served requests.
	minLatency time.Duration
}

// Controller admits a node's reads, or its writes, from all clients and for all shards. See journal/node-admission.md.
//
// No client or shard among thousands has enough requests to observe an overload, so the Controller applies a Limiter to
// their sum. That sum includes the requests that clients have shed, and those still in sockets.
// It refuses a request in two cases:
//   - Under lasting overload, the requests in progress, or those of its shard, have reached their limit.
//   - While a backlog grows, its expected latency exceeds half of its timeout, or in a surge maxExpectedLatency.
//
// Invariants:
//   - A refusal precedes the request's first attempt, so it is definite.
//   - Each admitted request ends with one FinishRequest.
//   - sharedCount is the sum of getSharedCount over all shards, so hot and stalled shards cause no refusal for others.
//   - Without a growing backlog or an overload nothing is refused. Clients shed only then, or after timeouts.
//
// The zero value is usable, and is safe for concurrent use. All times are of one monotonic clock.
type Controller struct {
	mutex   sync.Mutex
	limiter Limiter
	share   fairShare
	// shards is indexed by shard ID.
	shards                    []shardLoad
	requestCount, sharedCount int
	// shardCap is the most that one shard adds to sharedCount, or 0 for no bound.
	shardCap  int
	updatedAt time.Duration
	current   interval
	sockets   socketQueue
	// overdueSince and overdueAt are the first and the latest time of a series of RecordOverdue.
	overdueSince, overdueAt time.Duration
	// meanLatency is that of the latest results, from their admission.
	meanLatency time.Duration
	// standingDelay is what every recent request has spent in the node's queues, or maxTransitDelay without a recent stall.
	standingDelay, stalledAt time.Duration
}

// RecordShed counts the requests that client has refused itself.
func (c *Controller) RecordShed(client *Client, count uint32, transitDelay, now time.Duration) {
	if count == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateLimits(now)
	shedCount := int(min(count, maxShedCount))
	c.current.shedCount += shedCount
	c.share.recordDemand(client, shedCount, now-transitDelay, now)
}

// RecordOverdue counts a request whose timeout has passed before it was read. If that goes on, its client is asked to shed.
// Other clients are not, because the delay may be in the network.
func (c *Controller) RecordOverdue(request Request, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordArrival(request, now)
	if c.overdueAt == 0 || now-c.overdueAt > minGrowthTime {
		c.overdueSince = now
	}
	if c.overdueAt = now; now-c.overdueSince > minGrowthTime {
		request.Client.advertisePermille(overduePermille, now)
	}
}

func (c *Controller) recordArrival(request Request, now time.Duration) (isLight bool) {
	c.updateLimits(now)
	c.current.readCount++
	c.current.transitDelay += min(request.TransitDelay, maxTransitDelay)
	if request.TransitDelay+c.meanLatency > min(cmp.Or(request.Timeout/4, lateDelay), lateDelay) {
		c.current.lateCount++
	}
	if c.limiter.HasBacklog() {
		c.limiter.RecordTimeout(uint32(min(request.Timeout.Milliseconds(), math.MaxUint32)))
	}
	return c.share.recordDemand(request.Client, 1, now-request.TransitDelay, now)
}

// AdmitRequest reports whether the request may start.
func (c *Controller) AdmitRequest(request Request, now time.Duration) (isAdmitted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isLight := c.recordArrival(request, now)
	if missingCount := int(request.Shard) + 1 - len(c.shards); missingCount > 0 {
		c.shards = append(c.shards, make([]shardLoad, missingCount)...)
	}
	load, limit := &c.shards[request.Shard], c.getLimit(request, isLight)
	ownCount := int(load.requestCount)
	if load.idleUpdateCount == stallUpdateCount {
		ownCount = 0
	}
	requestCount := max(c.sharedCount, ownCount)
	c.current.requestCountSum += requestCount
	if !isWithinLimit(c.sharedCount+1, limit) || !isWithinLimit(ownCount+1, limit*hotLimitPercent/heavyLimitPercent) || c.wouldMissDeadline(request, requestCount) {
		c.current.refusedCount++
		return false
	}
	c.addRequests(load, 1)
	return true
}

func (c *Controller) adoptBaseLatency(source *Controller) {
	source.mutex.Lock()
	baseLatencyMs := source.limiter.baseLatencyMs
	source.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limiter.baseLatencyMs = baseLatencyMs
}

// IsShedding reports whether clients are asked to shed, and still send requests.
func (c *Controller) IsShedding() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.share.maxDemand != 0 && c.requestCount > 0
}

// getLimit returns 0 without overload, and while the queue keeps draining: the requests in progress then wait for stalls of a disk,
// which refusals do not shorten. The lower limit for late requests leaves the CPU to the reading of sockets.
func (c *Controller) getLimit(request Request, isLight bool) int {
	limit := c.limiter.GetLimit()
	switch {
	case limit == 0, c.standingDelay+request.TransitDelay < minStandingDelay:
		return 0
	case isLight:
		return limit * lightLimitPercent / 100
	}
	delay := min(max(request.TransitDelay, QueueDelay), lateLimitDivisor*QueueDelay)
	return max(limit*heavyLimitPercent/100*queueDelayMs/int(delay.Milliseconds()), 2)
}

// wouldMissDeadline expects the time for requestCount at the present rate. A slowdown can end at any
// moment, so without a surge of arrivals it expects at most the latency of the latest results.
func (c *Controller) wouldMissDeadline(request Request, requestCount int) bool {
	rate := c.limiter.getBacklogRate()
	if c.sockets.isOverloaded {
		rate = cmp.Or(rate, c.share.finishedRate)
	}
	if rate == 0 || requestCount < minBacklogCount {
		return false
	}
	latency, allowed := time.Duration(float64(requestCount)/rate*float64(time.Second)), cmp.Or(request.Timeout/2, math.MaxInt64)
	if c.sockets.isOverloaded || c.limiter.growth.isSurgeOver(c.limiter.usual) {
		allowed = min(allowed, maxExpectedLatency)
	} else {
		latency = min(latency, c.meanLatency)
	}
	return request.TransitDelay+latency > allowed
}

// FinishRequest ends a request for shard that was admitted at admittedAt.
func (c *Controller) FinishRequest(shard uint32, result Result, admittedAt, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	load := &c.shards[shard]
	if load.requestCount == 0 {
		panic("admission: FinishRequest for a shard without an admitted request")
	}
	c.addRequests(load, -1)
	c.current.finishedCount++
	switch result {
	case ResultServed:
		c.sharedCount -= c.getSharedCount(load)
		load.idleUpdateCount = 0
		c.sharedCount += c.getSharedCount(load)
		if c.current.servedCount++; c.current.servedCount == 1 || now-admittedAt < c.current.minLatency {
			c.current.minLatency = now - admittedAt
		}
		c.current.latency += now - admittedAt
		c.limiter.RecordResult((now - admittedAt).Milliseconds())
	case ResultRedirected:
		c.current.redirectedCount++
	case ResultRefused:
	}
	c.updateLimits(now)
}

func (c *Controller) addRequests(load *shardLoad, count int32) {
	c.sharedCount -= c.getSharedCount(load)
	load.requestCount += count
	c.requestCount += int(count)
	c.sharedCount += c.getSharedCount(load)
}

func (c *Controller) getSharedCount(load *shardLoad) int {
	switch {
	case load.idleUpdateCount == stallUpdateCount:
		return 0
	case c.shardCap == 0:
		return int(load.requestCount)
	}
	return min(int(load.requestCount), c.shardCap)
}

// updateLimits ends the interval if it is long enough. Requests drive it, so an idle node needs no timer.
func (c *Controller) updateLimits(now time.Duration) {
	duration := now - c.updatedAt
	if duration < updateInterval {
		return
	}
	ended, previousUnreadCount := c.current, c.sockets.unreadCount
	ended.duration, c.current, c.updatedAt = duration, interval{}, now
	if c.requestCount == 0 && duration > overloadTime {
		c.limiter.Restart(now.Milliseconds())
		c.share, c.sockets, c.shardCap = fairShare{}, socketQueue{}, 0
		return
	}
	c.sockets.addInterval(ended)
	c.updateStandingDelay(ended, now)
	if ended.servedCount > 0 {
		c.meanLatency = ended.latency / time.Duration(ended.servedCount)
	}
	c.limiter.RecordArrivals(max(ended.readCount+ended.shedCount-ended.redirectedCount+c.sockets.unreadCount-previousUnreadCount, 0))
	c.limiter.UpdateLimit(now.Milliseconds(), c.markStalledShards(ended.servedCount > 0)+c.sockets.unreadCount)
	c.shardCap = (c.limiter.GetLimit()*heavyLimitPercent/100 + hotShardDivisor - 1) / hotShardDivisor
	c.sharedCount = 0
	for index := range c.shards {
		c.sharedCount += c.getSharedCount(&c.shards[index])
	}
	// Without overload, a delay is that of a burst or a pause.
	var queueDelay time.Duration
	if c.limiter.GetLimit() != 0 || c.sockets.isOverloaded || c.share.maxDemand != 0 {
		queueDelay = ended.getMeanTransitDelay()
	}
	// A disk that is always slow raises the standing delay at any rate, and one that often stalls raises the requests in progress.
	if limit := c.limiter.GetLimit(); limit != 0 && ended.readCount > 0 {
		baseLatency := time.Duration(c.limiter.baseLatencyMs) * time.Millisecond
		latency := (baseLatency + QueueDelay) * time.Duration(ended.requestCountSum/ended.readCount) / time.Duration(limit)
		queueDelay += min(max(latency-baseLatency, 0), standingFactor*c.standingDelay)
	}
	c.share.updateShare(ended, queueDelay, c.limiter.getBacklogRate(), c.sockets.readShare)
}

// updateStandingDelay lets the requests in progress exceed the limit while commits often stall, unless they also queue.
// A limit from the lowest latency would otherwise leave the node idle between the stalls.
func (c *Controller) updateStandingDelay(ended interval, now time.Duration) {
	if c.requestCount >= minBacklogCount && float64(stallDivisor*ended.finishedCount) < c.share.finishedRate*ended.duration.Seconds() {
		c.stalledAt = now
	}
	minLatency, hasResults := c.sockets.getMinLatency()
	switch {
	case c.stalledAt == 0 || now-c.stalledAt > stallLifetime:
		c.standingDelay = maxTransitDelay
	case hasResults:
		c.standingDelay = max(minLatency-time.Duration(c.limiter.baseLatencyMs)*time.Millisecond, 0)
	}
}

// markStalledShards returns the number of requests in progress in the other shards.
func (c *Controller) markStalledShards(hasResults bool) (requestCount int) {
	for index := range c.shards {
		load := &c.shards[index]
		if load.requestCount == 0 {
			load.idleUpdateCount = 0
		} else if hasResults {
			load.idleUpdateCount = min(load.idleUpdateCount+1, stallUpdateCount)
		}
		if load.idleUpdateCount < stallUpdateCount {
			requestCount += int(load.requestCount)
		}
	}
	return requestCount
}
