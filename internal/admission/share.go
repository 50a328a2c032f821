package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// MaxShedPermille leaves each client some requests, whose responses renew the ratio.
	MaxShedPermille = 990
	// ShedLifetime is the time for which a ratio holds without renewal.
	ShedLifetime = time.Second
	// maxShedCount bounds the count that one batch can report.
	maxShedCount = 1 << 20
	// demandTime is the time constant with which a client's demand decays.
	demandTime = 250 * time.Millisecond
	// Clients are asked for surplusFactor times what the node admits. The surplus keeps the
	// node busy through their random variation, and lets the share grow when it has room.
	surplusFactor = 1.15
	// maxShareStep bounds the factor by which one update changes the share.
	maxShareStep = 2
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
	if now.Milliseconds()-advertised>>16 > ShedLifetime.Milliseconds() {
		return 0
	}
	return uint32(uint16(advertised))
}

// fairShare divides what the node admits among its clients by max-min fairness: each may send up to
// maxDemand, so a flood is shed before any request of a smaller client.
type fairShare struct {
	// maxDemand is in the unit of Client.demand. It is 0 while no client needs to shed.
	maxDemand float64
	// admittedRate is a moving average, per second.
	admittedRate float64
	// allowedCount is the part of the interval's demand that is within maxDemand, and highestDemand that of its largest client.
	allowedCount, highestDemand float64
}

// recordDemand counts requests of client, renews its ratio, and reports whether it is within a share that others exceed.
func (s *fairShare) recordDemand(client *Client, count int, now time.Duration) (isLight bool) {
	if elapsed := now - client.decayedAt; elapsed >= time.Millisecond {
		client.demand, client.decayedAt = client.demand*math.Exp(-float64(elapsed)/float64(demandTime)), now
	}
	client.demand += float64(count)
	ratio := 1.0
	if s.maxDemand != 0 {
		ratio = min(s.maxDemand/client.demand, 1)
	}
	s.allowedCount, s.highestDemand = s.allowedCount+ratio*float64(count), max(s.highestDemand, client.demand)
	if advertised := now.Milliseconds()<<16 | min(int64(1000*(1-ratio)), MaxShedPermille); advertised != client.advertised.Load() {
		client.advertised.Store(advertised)
	}
	return s.maxDemand != 0 && ratio == 1 && 2*client.demand <= s.maxDemand
}

// updateShare moves maxDemand toward the value at which the clients send what the node admits, plus the surplus.
// It uses the allowed demand, not the requests that have arrived, so neither late nor ignored ratios make it oscillate.
func (s *fairShare) updateShare(ended interval, duration time.Duration) {
	allowedCount, highestDemand := s.allowedCount, s.highestDemand
	s.allowedCount, s.highestDemand = 0, 0
	// A stall says nothing about the capacity.
	if ended.servedCount == 0 || allowedCount == 0 {
		return
	}
	s.admittedRate = (s.admittedRate + float64(max(ended.admittedCount, ended.servedCount))/duration.Seconds()) / 2
	if ended.admittedCount == ended.readCount && (s.maxDemand == 0 || s.maxDemand >= highestDemand) {
		s.maxDemand = 0
		return
	}
	if s.maxDemand == 0 || s.maxDemand > highestDemand {
		s.maxDemand = highestDemand
	}
	admittedCount := s.admittedRate * duration.Seconds()
	step := (surplusFactor*admittedCount + math.Sqrt(admittedCount)) / allowedCount
	s.maxDemand *= min(max(step, 1.0/maxShareStep), maxShareStep)
}
