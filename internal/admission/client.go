package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// demandTime is the time constant with which a demand decays.
	demandTime = 250 * time.Millisecond
	// A request is recent in epochCount epochs, from that of its admission on. Short epochs return a stalled shard's credits evenly.
	epochDuration, epochCount = 100 * time.Millisecond, 6
)

// Client is one Controller's state for a stream, or for the unary callers of one host. The zero value is usable.
type Client struct {
	// WaitingCount counts the requests that the Controller has finished, but that still wait for a lock or another shard. They take no credit.
	WaitingCount atomic.Int32

	// The Controller's mutex guards the remaining fields.
	demand demand
	// resumeAt is the end of the client's pause.
	resumeAt time.Duration
	// requestCount counts the requests in progress, and recentCounts those from epoch and from each one before it.
	requestCount int
	recentCounts [epochCount]int
	epoch        int64
}

// countRecent returns the requests that take a credit. Older ones wait for a stalled shard, and must not exclude the other shards.
func (c *Client) countRecent(now time.Duration) (count int) {
	if epoch := int64(now / epochDuration); epoch > c.epoch {
		shift := min(epoch-c.epoch, epochCount)
		copy(c.recentCounts[shift:], c.recentCounts[:])
		clear(c.recentCounts[:shift])
		c.epoch = epoch
	}
	for _, epochRequestCount := range c.recentCounts {
		count += epochRequestCount
	}
	return count
}

func (c *Client) addRequests(count int, admittedAt, now time.Duration) {
	c.countRecent(max(now, admittedAt))
	if age := c.epoch - int64(admittedAt/epochDuration); age < int64(len(c.recentCounts)) {
		c.recentCounts[age] += count
	}
	c.requestCount += count
}

// demand is a decaying count of requests, with their cost.
type demand struct {
	count, cost float64
	decayedAt   time.Duration
}

func (d *demand) addRequest(cost float64, now time.Duration) {
	if elapsed := now - d.decayedAt; elapsed >= time.Millisecond {
		factor := math.Exp(-float64(elapsed) / float64(demandTime))
		d.count, d.cost, d.decayedAt = d.count*factor, d.cost*factor, now
	}
	d.count, d.cost = d.count+1, d.cost+cost
}

func (d *demand) getMeanCost() float64 { return max(d.cost/max(d.count, 1), 1) }
