package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// MaxShedPermille leaves each client some requests, whose responses renew the ratio.
	MaxShedPermille = 990
	// overduePermille is asked of a client whose requests time out before they are read.
	overduePermille = 900
	// ShedLifetime is the time for which a client without unanswered requests applies a ratio.
	ShedLifetime = time.Second
	// advertisedTime is the time after a request for which the node repeats its ratio. A busy loop can write that late.
	advertisedTime = 3 * time.Second
	// maxShedCount bounds the count that one batch can report.
	maxShedCount = 1 << 20
	// demandTime is the time constant with which a client's demand decays.
	demandTime = 250 * time.Millisecond
	// Clients are asked for surplusFactor times what the node finishes. The surplus keeps the
	// node busy through their random variation, and lets the share grow when it has room.
	surplusFactor = 1.08
	// drainTime is the time in which the share is meant to empty the queue. A shorter one would oscillate.
	drainTime = 220 * time.Millisecond
	// maxShareStep bounds the factor by which one update raises the share.
	// minDemand keeps it above 0.
	maxShareStep, minDemand = 2, 0.1
	// rateSampleCount is about the number of updates that the moving averages cover.
	rateSampleCount = 8
	// Each update without a refusal raises the share by growthIncrement more than the previous one, so it triples in about a second.
	growthIncrement = 0.005
)

// Client is one Controller's state for a stream, or for all unary callers together. The zero value is usable.
type Client struct {
	// demand is the decayed count of requests, sent or shed, as of decayedAt. The Controller's mutex guards both.
	demand    float64
	decayedAt time.Duration
	// advertised has the time of the latest request in milliseconds, above 16 bits with the permille to shed.
	advertised atomic.Int64
}

// GetShedPermille returns the share of its new requests that the client should refuse itself.
func (c *Client) GetShedPermille(now time.Duration) uint32 {
	advertised := c.advertised.Load()
	if now.Milliseconds()-advertised>>16 > advertisedTime.Milliseconds() {
		return 0
	}
	return uint32(uint16(advertised))
}

func (c *Client) advertisePermille(permille int64, now time.Duration) {
	if advertised := now.Milliseconds()<<16 | permille; advertised != c.advertised.Load() {
		c.advertised.Store(advertised)
	}
}

// fairShare divides what the node admits among its clients by max-min fairness: each may send up to
// maxDemand, so a flood is shed before any request of a smaller client.
type fairShare struct {
	// maxDemand is in the unit of Client.demand. It is 0 while no client needs to shed.
	maxDemand, minGrowth float64
	// These are moving averages, per second. allowedRate is scaled to the present maxDemand.
	finishedRate, allowedRate float64
	// allowedCount is the part of the interval's demand that is within maxDemand, and highestDemand that of its largest client.
	allowedCount, highestDemand float64
}

// recordDemand counts requests of client, renews its ratio, and reports whether it is within a share that others exceed.
// Demand is a rate in the time of sending, because a node that is behind reads only at its own rate.
func (s *fairShare) recordDemand(client *Client, count int, sentAt, now time.Duration) (isLight bool) {
	if elapsed := sentAt - client.decayedAt; elapsed >= time.Millisecond {
		client.demand, client.decayedAt = client.demand*math.Exp(-float64(elapsed)/float64(demandTime)), sentAt
	}
	client.demand += float64(count)
	ratio := 1.0
	if s.maxDemand != 0 {
		ratio = min(s.maxDemand/client.demand, 1)
	}
	s.allowedCount, s.highestDemand = s.allowedCount+ratio*float64(count), max(s.highestDemand, client.demand)
	client.advertisePermille(min(int64(1000*(1-ratio)), MaxShedPermille), now)
	return s.maxDemand != 0 && ratio == 1 && 2*client.demand <= s.maxDemand
}

// updateShare moves maxDemand to the value at which the clients send what the node finishes, plus the surplus. It uses
// the allowed demand, not the requests that have arrived, so neither late nor ignored ratios make it oscillate.
// Half of backlogRate holds while refusals or a stall leave the node no time to finish requests. queueDelay
// lowers the value by up to half, so that the queue drains. readShare is that of socketQueue.
func (s *fairShare) updateShare(ended interval, queueDelay time.Duration, backlogRate, readShare float64) {
	duration := ended.duration
	allowedRate, highestDemand := s.allowedCount/duration.Seconds()/readShare, s.highestDemand
	s.allowedCount, s.highestDemand = 0, 0
	// While clients shed and nothing is queued, a lower rate shows the share and not the capacity.
	finishedRate := float64(ended.finishedCount) / duration.Seconds()
	if s.maxDemand == 0 || queueDelay > QueueDelay/4 || finishedRate > s.finishedRate {
		s.finishedRate += (finishedRate - s.finishedRate) / rateSampleCount
	}
	s.allowedRate += (allowedRate - s.allowedRate) / rateSampleCount
	if allowedRate == 0 {
		return
	}
	// Refusals beside prompt results show only that the limit has followed a low rate.
	hasQueue := ended.latency >= time.Duration(ended.servedCount)*QueueDelay/4
	isCongested := ended.refusedCount > 0 && hasQueue || queueDelay > QueueDelay/4
	if s.maxDemand == 0 || s.maxDemand > highestDemand {
		if !isCongested {
			s.maxDemand = 0
			return
		}
		// The averages still include the time before the overload.
		s.maxDemand, s.finishedRate, s.allowedRate = highestDemand, max(s.finishedRate, backlogRate), max(s.allowedRate, allowedRate)
	}
	rate := max(s.finishedRate, backlogRate/2)
	factor := max(surplusFactor-float64(queueDelay)/float64(drainTime), 0.5)
	step := (factor*rate + math.Sqrt(rate/duration.Seconds())) / s.allowedRate
	if isCongested {
		s.minGrowth = 0
	} else {
		// The node finishes only what the clients send, so that rate says nothing about its capacity.
		s.minGrowth += growthIncrement
		step = max(step, 1+s.minGrowth)
	}
	step = max(min(step, maxShareStep), minDemand/s.maxDemand)
	s.maxDemand, s.allowedRate = s.maxDemand*step, s.allowedRate*step
}
