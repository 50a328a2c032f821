package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// demandTime is the time constant with which a demand decays.
	demandTime = 250 * time.Millisecond
	// A request is recent in the epoch of its admission, and in the next.
	epochDuration = 500 * time.Millisecond
)

// Client is one Controller's state for a stream, or for the unary callers of one host. The zero value is usable.
type Client struct {
	// WaitingCount counts the requests that the Controller has finished, but that still wait for a lock or another shard. They take no credit.
	WaitingCount atomic.Int32

	// The Controller's mutex guards the remaining fields.
	demand demand
	// resumeAt is the end of the client's pause.
	resumeAt time.Duration
	// requestCount counts the requests in progress, and recentCounts those from epoch and from the one before it.
	requestCount int
	recentCounts [2]int
	epoch        int64
}

// countRecent returns the requests that take a credit. Older ones wait for a stalled shard, and must not exclude the other shards.
func (c *Client) countRecent(now time.Duration) int {
	switch epoch := int64(now / epochDuration); {
	case epoch == c.epoch+1:
		c.epoch, c.recentCounts = epoch, [2]int{0, c.recentCounts[0]}
	case epoch > c.epoch:
		c.epoch, c.recentCounts = epoch, [2]int{}
	}
	return c.recentCounts[0] + c.recentCounts[1]
}

func (c *Client) addRequests(count int, admittedAt, now time.Duration) {
	c.countRecent(max(now, admittedAt))
	if age := c.epoch - int64(admittedAt/epochDuration); age < int64(len(c.recentCounts)) {
		c.recentCounts[age] += count
	}
	c.requestCount += count
}

// demand is a decaying count of requests.
type demand struct {
	count     float64
	decayedAt time.Duration
}

func (d *demand) addRequest(now time.Duration) {
	if elapsed := now - d.decayedAt; elapsed >= time.Millisecond {
		d.count, d.decayedAt = d.count*math.Exp(-float64(elapsed)/float64(demandTime)), now
	}
	d.count++
}
