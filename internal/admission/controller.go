package admission

import (
	"cmp"
	"sync"
	"time"
)

// costUnitSize bytes cost a node about as much as a further request, and operationSize bytes as much as a further operation.
const costUnitSize, operationSize = 2 << 10, 512

// Request describes a request that the node has just read.
type Request struct {
	Client *Client
	Shard  uint32
	IsRead bool
	// TransitDelay is the time that it has waited in sockets, because the node was too busy to read it.
	TransitDelay time.Duration
	// Timeout includes TransitDelay. It is 0 if the caller waits indefinitely.
	Timeout time.Duration
	// Size is that of its keys and values, in bytes.
	Size, OperationCount int
	// ParticipantDelay is the time that it has waited in the queues of other shards. Only FinishRequest uses it.
	ParticipantDelay time.Duration
}

func (r *Request) getCost() float64 {
	return 1 + float64(r.Size+max(r.OperationCount-1, 0)*operationSize)/costUnitSize
}

// Load describes the requests that a node has not served.
type Load struct {
	// WaitingCount counts those in progress and in sockets, without those of stalled shards.
	WaitingCount int
	// RefusedCount counts those that were refused for overload, or that clients have shed, since the start.
	RefusedCount uint64
}

// review has the costs of the requests since the credits were last found necessary.
type review struct {
	startAt                 time.Duration
	servedCost, refusedCost float64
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

// Controller admits a node's requests, from all clients and for all shards. See journal/one-admission-rule.md.
//
// A detector finds the overload of reads or writes, and a creditWindow then tells each client how much to send.
// The credits end once the backlog has, and they hold back hardly any request.
//
// Invariants:
//   - Without credits nothing is refused or shed, and only this node's own backlog starts them.
//   - With credits a request is refused only if its client has exceeded them, or if it would be late.
//   - A refusal precedes the request's first attempt, so it is definite.
//   - Each admitted request ends with one FinishRequest.
//
// The zero value is usable, and is safe for concurrent use. All times are of one monotonic clock.
type Controller struct {
	// GetUtilization is nil, or returns that of the node's busiest processor, from 0 to 1. It is set before the first request.
	GetUtilization func() float64

	mutex sync.Mutex
	// Reads have a backlog of their own, because a node that takes no writes still serves them.
	reads, writes backlog
	credits       creditWindow
	review        review
	refusedCount  uint64
	updatedAt     time.Duration
	// timeoutSum is over the arrivals since updatedAt, each up to maxTargetTimeout.
	timeoutSum time.Duration
	// demand is that of all clients, and highestDemand the cost of the heaviest one in this interval and in the previous.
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

// GetLoad returns the figures of the latest update.
func (c *Controller) GetLoad(now time.Duration) Load {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateBacklogs(now)
	return Load{int(c.reads.getWaitingCount() + c.writes.getWaitingCount()), c.refusedCount}
}

// RecordShed counts the requests that client has refused itself.
func (c *Controller) RecordShed(client *Client, count uint64, now time.Duration) {
	if count == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordRefusals(client, min(count, maxShedCount))
	c.credits.limitedAt = now
}

func (c *Controller) recordRefusals(client *Client, count uint64) {
	c.refusedCount += count
	c.review.refusedCost += float64(count) * client.demand.getMeanCost()
}

// RecordOverdue counts a request whose timeout has passed before it was read, if this node has delayed it.
func (c *Controller) RecordOverdue(request Request, now time.Duration) {
	if request.TransitDelay < queueDelay {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordArrival(&request, now)
	c.recordRefusals(request.Client, 1)
	c.getBacklog(request.IsRead).current.lostCount++
	c.credits.recordResult(&request, false, now-request.TransitDelay, now)
}

func (c *Controller) recordArrival(request *Request, now time.Duration) {
	c.updateBacklogs(now)
	c.getBacklog(request.IsRead).recordArrival(request)
	c.timeoutSum += min(cmp.Or(request.Timeout, maxTargetTimeout), maxTargetTimeout)
	c.demand.addRequest(request.getCost(), now)
	request.Client.demand.addRequest(request.getCost(), now)
	c.highestDemand[0] = max(c.highestDemand[0], request.Client.demand.cost)
}

// AdmitRequest reports whether the request may start.
func (c *Controller) AdmitRequest(request Request, now time.Duration) (isAdmitted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordArrival(&request, now)
	selected := c.getBacklog(request.IsRead)
	if isLate := c.credits.isActive() && selected.isLate(&request); isLate || c.credits.isExceededBy(request.Client, now) {
		if isLate {
			// The refusal returns the credit, which would otherwise cause another refusal in each round trip.
			request.Client.resumeAt = now + targetQueueDelay
		}
		c.recordRefusals(request.Client, 1)
		c.credits.limitedAt = now
		c.credits.recordResult(&request, false, now-request.TransitDelay, now)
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
	switch result {
	case ResultServed:
		c.review.servedCost += request.getCost()
	case ResultRefused:
		c.refusedCount++
	case ResultRedirected:
	}
	if result != ResultRedirected {
		c.credits.recordResult(&request, result == ResultServed, admittedAt-request.TransitDelay, now)
	}
	c.updateBacklogs(now)
}

// updateBacklogs ends the interval if it is long enough. Requests drive it, so an idle node needs no timer.
func (c *Controller) updateBacklogs(now time.Duration) {
	duration := now - c.updatedAt
	if duration < updateInterval {
		return
	}
	c.updatedAt = now
	c.updateCreditInputs()
	hasCredits := c.credits.isActive()
	hasReadOverload, hasWriteOverload := c.reads.finishInterval(duration, hasCredits), c.writes.finishInterval(duration, hasCredits)
	switch {
	case hasReadOverload || hasWriteOverload:
		c.credits.startLimiting(c.reads.detector.getDrainRate()+c.writes.detector.getDrainRate(), now)
		c.review = review{startAt: now}
	case hasCredits && now-c.review.startAt >= lastingTime:
		if c.hasQueueEnded() {
			c.credits.setWindow(0, now)
		}
		c.review = review{startAt: now}
	}
}

func (c *Controller) updateCreditInputs() {
	w, highestCost, utilization := &c.credits, max(c.highestDemand[0], c.highestDemand[1]), 1.0
	w.baseLatency, w.meanCost = max(c.reads.baseLatency, c.writes.baseLatency), c.demand.getMeanCost()
	w.highestRate, w.highestShare = highestCost/demandTime.Seconds(), min(highestCost/max(c.demand.cost, 1), 1)
	if c.GetUtilization != nil {
		utilization = c.GetUtilization()
	}
	if readCount := c.reads.readCount + c.writes.readCount; readCount > 0 {
		w.setUtilization(utilization, c.timeoutSum/time.Duration(readCount))
	}
	c.highestDemand, c.timeoutSum = [2]float64{0, c.highestDemand[0]}, 0
}

// hasQueueEnded also checks the backlog, because a client without credit sends no batch, and so reports nothing that it sheds.
func (c *Controller) hasQueueEnded() bool {
	servedRate := c.reads.servedRate + c.writes.servedRate
	isShort := c.reads.getWaitingCount()+c.writes.getWaitingCount() <= minBacklogCount+servedRate*c.credits.getAllowedLatency().Seconds()
	return isShort && c.review.refusedCost <= c.review.servedCost/marginDivisor
}

// adoptWrites takes over share of source's writes, whose queue would otherwise seem the base latency, and whose usual rate a surge.
func (c *Controller) adoptWrites(source *Controller, share float64) {
	source.mutex.Lock()
	updatedAt, baseLatency := source.updatedAt, source.writes.baseLatency
	adopted := detector{usualRate: share * source.writes.detector.usualRate, growth: growth{adoptedAge: source.writes.detector.growth.getAge()}}
	adopted.growth.addTimeout(source.writes.detector.growth.minTimeout)
	adopted.growth.addTimeout(source.writes.current.minTimeout)
	source.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updatedAt = max(c.updatedAt, updatedAt)
	c.writes.baseLatency, c.writes.current, c.writes.detector = baseLatency, period{}, adopted
}
