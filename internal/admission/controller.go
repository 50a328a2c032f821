package admission

import (
	"sync"
	"time"
)

// spreadingDelay is the queue that starts the credits while clients are limited by other nodes.
const spreadingDelay = 2 * targetQueueDelay

// Request describes a request that the node has just read.
type Request struct {
	Client *Client
	Shard  uint32
	IsRead bool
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

// Controller admits a node's requests, from all clients and for all shards. See journal/credits.md.
//
// A backlog detects the overload of reads or writes, and a creditWindow then tells each client how much to send.
// The Controller refuses a request in two cases:
//   - Its client has exceeded its credits.
//   - While a backlog grows, its expected latency exceeds half of its timeout, or in a surge maxExpectedLatency.
//
// Invariants:
//   - A refusal precedes the request's first attempt, so it is definite.
//   - Each admitted request ends with one FinishRequest.
//   - Without a growing backlog or an overload nothing is refused or shed.
//
// The zero value is usable, and is safe for concurrent use. All times are of one monotonic clock.
type Controller struct {
	// GetUtilization is nil, or returns that of the node's busiest processor, from 0 to 1. It is set before the first request.
	GetUtilization func() float64

	mutex sync.Mutex
	// Reads have a backlog of their own, because a node that takes no writes still serves them.
	reads, writes backlog
	credits       creditWindow
	updatedAt     time.Duration
	// expectsOverloadUntil follows the latest ExpectOverload.
	expectsOverloadUntil time.Duration
	// demand is that of all clients, and highestDemand the count of the largest one in this interval and in the previous.
	demand        demand
	highestDemand [2]float64
}

func (c *Controller) getBacklog(isRead bool) *backlog {
	if isRead {
		return &c.reads
	}
	return &c.writes
}

// GetCredits returns what client may send. It takes a lock only under overload.
func (c *Controller) GetCredits(client *Client, now time.Duration) Credits {
	if !c.credits.isPublished.Load() {
		return Credits{}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.credits.getCredits(client, now)
}

// HasCredits reports whether clients have credits. It takes no lock.
func (c *Controller) HasCredits() bool { return c.credits.isPublished.Load() }

// IsLimiting reports whether clients have credits, and still send requests.
func (c *Controller) IsLimiting() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.credits.isActive() && c.reads.requestCount+c.writes.requestCount > 0
}

// RecordShed counts the requests that a client has refused itself.
func (c *Controller) RecordShed(readCount, writeCount uint32, now time.Duration) {
	if readCount|writeCount == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateBacklogs(now)
	c.reads.current.shedCount += int(min(readCount, maxShedCount))
	c.writes.current.shedCount += int(min(writeCount, maxShedCount))
	c.credits.limitedAt = now
}

// ExpectOverload takes a client's report that another node limits it.
func (c *Controller) ExpectOverload(now time.Duration) {
	if !c.credits.isPublished.Load() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.expectsOverloadUntil = now + overloadTime
	}
}

// RecordOverdue counts a request whose timeout has passed before it was read.
func (c *Controller) RecordOverdue(request Request, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordArrival(&request, now)
}

func (c *Controller) recordArrival(request *Request, now time.Duration) {
	c.updateBacklogs(now)
	c.getBacklog(request.IsRead).recordArrival(request)
	client := request.Client
	c.demand.addRequest(now)
	client.demand.addRequest(now)
	c.highestDemand[0] = max(c.highestDemand[0], client.demand.count)
}

// AdmitRequest reports whether the request may start.
func (c *Controller) AdmitRequest(request Request, now time.Duration) (isAdmitted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordArrival(&request, now)
	selected := c.getBacklog(request.IsRead)
	if isLate := selected.wouldMissDeadline(&request); isLate || c.credits.isExceededBy(request.Client, now) {
		if isLate {
			// The refusal returns the credit, which would otherwise cause another refusal in each round trip.
			request.Client.resumeAt = now + targetQueueDelay
		}
		c.startLimiting(now)
		c.credits.limitedAt = now
		c.credits.recordResult(request.Client, false, now, now)
		return false
	}
	selected.addRequests(request.Shard, 1)
	request.Client.addRequests(1, now, now)
	return true
}

// FinishRequest ends a request that was admitted at admittedAt.
func (c *Controller) FinishRequest(request Request, result Result, admittedAt, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	request.Client.addRequests(-1, admittedAt, now)
	c.getBacklog(request.IsRead).recordResult(request.Shard, result, now-admittedAt)
	if result != ResultRedirected {
		c.credits.recordResult(request.Client, result == ResultServed, admittedAt-request.TransitDelay, now)
	}
	c.updateBacklogs(now)
}

func (c *Controller) startLimiting(now time.Duration) {
	c.credits.startLimiting(c.reads.finishedRate+c.writes.finishedRate, now)
}

// updateBacklogs ends the interval if it is long enough. Requests drive it, so an idle node needs no timer.
func (c *Controller) updateBacklogs(now time.Duration) {
	duration := now - c.updatedAt
	if duration < updateInterval {
		return
	}
	c.updatedAt = now
	c.reads.finishInterval(duration, now)
	c.writes.finishInterval(duration, now)
	// The lowest latency rises with time, and under credits it would follow their own queue.
	baseLatency := time.Duration(max(c.reads.limiter.baseLatencyMs, c.writes.limiter.baseLatencyMs)) * time.Millisecond
	if !c.credits.isActive() || baseLatency < c.credits.baseLatency {
		c.credits.baseLatency = baseLatency
	}
	highestCount, utilization := max(c.highestDemand[0], c.highestDemand[1]), 1.0
	c.credits.highestRate, c.credits.highestShare = highestCount/demandTime.Seconds(), min(highestCount/max(c.demand.count, 1), 1)
	if c.GetUtilization != nil {
		utilization = c.GetUtilization()
	}
	c.credits.setUtilization(utilization)
	// The leaders of an overloaded node move to others, which must not build a backlog of their own first.
	isSpreading := now < c.expectsOverloadUntil && c.writes.getRecentLatency() > c.credits.baseLatency+spreadingDelay
	if c.reads.isOverloaded() || c.writes.isOverloaded() || isSpreading {
		c.startLimiting(now)
	} else if c.credits.isActive() && now-c.credits.limitedAt > overloadTime {
		c.credits.setWindow(0, now)
	}
	c.highestDemand = [2]float64{0, c.highestDemand[0]}
}

func (c *Controller) adoptBaseLatency(source *Controller) {
	source.mutex.Lock()
	baseLatencyMs := source.writes.limiter.baseLatencyMs
	source.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writes.limiter.baseLatencyMs = baseLatencyMs
}
