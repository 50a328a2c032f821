// Package admission bounds the queueing delay of a node's requests. See journal/one-admission-rule.md.
package admission

import (
	"math"
	"time"
)

const (
	// updateInterval is the least time between two samples of a backlog.
	updateInterval = 50 * time.Millisecond
	// queueDelay is the least wait that counts as a queue.
	queueDelay = 33 * time.Millisecond
	// minBacklogCount requests are no queue at any speed.
	minBacklogCount = 32
	// A rise exceeds the backlog's maximum by 1/marginDivisor. A burst or a pause causes fewer than lastingRiseCount of them.
	marginDivisor, lastingRiseCount = 32, 5
	// lastingTime is the least time without a rise that ends a growth, and without refusals that ends the credits.
	lastingTime = 600 * time.Millisecond
	// minOverloadDelay and maxOverloadDelay bound the backlog from which a growth is overload.
	minOverloadDelay, maxOverloadDelay = 500 * time.Millisecond, 20 * time.Second
	// Arrivals of over surgeFactor times those of the last usualTime are a surge.
	surgeFactor, usualTime = 1.5, 3 * time.Second
	// All growth within 1/burstTimeDivisor of the allowed delay is one burst, such as a leader move or the start of a closed loop.
	burstTimeDivisor = 32
)

// period has the sums over one or more samples of a backlog.
type period struct {
	duration    time.Duration
	servedCount int
	// lostCount counts the requests that have timed out, or that a fixed limit has refused. They would otherwise be in the backlog.
	lostCount int
	// minTimeout is the shortest timeout of the arrivals, or 0.
	minTimeout time.Duration
}

// addTimeout ignores a timeout of 0.
func (p *period) addTimeout(timeout time.Duration) {
	if timeout != 0 && (p.minTimeout == 0 || timeout < p.minTimeout) {
		p.minTimeout = timeout
	}
}

func (p *period) addPeriod(other period) {
	p.duration, p.servedCount, p.lostCount = p.duration+other.duration, p.servedCount+other.servedCount, p.lostCount+other.lostCount
	p.addTimeout(other.minTimeout)
}

// depth is the size of a backlog. The requests in sockets show only as a delay.
type depth struct {
	requestCount int
	socketDelay  time.Duration
}

// getCount applies Little's law with a rate per second. Only counts at the same rate are comparable.
func (d depth) getCount(rate float64) float64 {
	return float64(d.requestCount) + rate*d.socketDelay.Seconds()
}

func (d depth) subtractDepth(other depth) depth {
	return depth{d.requestCount - other.requestCount, d.socketDelay - other.socketDelay}
}

// growth follows a backlog from the time at which it was last short or steady.
type growth struct {
	period
	// start precedes the period, peak follows the latest rise, and burst is the largest rise, or the sum of the first ones.
	start, peak, burst depth
	riseCount          int
	// risenAt is the duration at the latest rise.
	risenAt time.Duration
	// longestSample is the duration of the longest stall, because that is one sample.
	longestSample time.Duration
	// adoptedAge is 0, or the age of another Controller's growth that this one continues.
	adoptedAge time.Duration
}

// isNewlyAdopted holds until the first sample. One that precedes the first adopted request would end the growth.
func (g *growth) isNewlyAdopted() bool { return g.duration == 0 && g.adoptedAge > 0 }

func (g *growth) addSample(ended period) {
	if g.isNewlyAdopted() {
		// The first requests have waited behind those of the other Controller, which is no stall.
		g.adoptedAge += ended.duration
	}
	g.addPeriod(ended)
	g.longestSample = max(g.longestSample, ended.duration)
}

// getAge omits the longest stall.
func (g *growth) getAge() time.Duration { return g.adoptedAge + g.duration - g.longestSample }

// isLastingSlowdown reports whether the growth has taken allowedDelay, and needs twice as long to drain at its own rate.
func (g *growth) isLastingSlowdown(allowedDelay time.Duration) bool {
	rate := float64(g.servedCount) / max(g.duration-g.longestSample, updateInterval).Seconds()
	return g.getAge() > allowedDelay && g.peak.getCount(rate) > 2*rate*allowedDelay.Seconds()
}

// detector applies the one rule of admission: a node is overloaded if its backlog keeps growing while it is not stalled,
// and is more than it can expect to drain in time.
//
//   - A pause, a burst and a closed loop start at their highest backlog, and so do not keep growing. The largest burst does not count.
//   - A node that has become slower can regain its usual rate at any moment. So the backlog is measured at
//     that rate, and may reach half of the shortest timeout. After that time in the slowdown, it may not exceed the whole timeout at the slow rate.
//   - No recovery drains a surge, or serves a lost request, so those may only add minOverloadDelay.
//
// The zero value is usable. It is not concurrent.
type detector struct {
	growth growth
	// usualRate is a moving average of the arrivals per second, without those of the present growth or of an overload.
	usualRate float64
	// missingCount is the decaying count by which the latest arrivals were below usualRate. After a pause they follow, and are no surge.
	missingCount float64
}

// getDrainRate returns the requests per second that the node can be expected to serve.
func (d *detector) getDrainRate() float64 {
	return max(d.usualRate, float64(d.growth.servedCount)/max(d.growth.duration, updateInterval).Seconds())
}

func (d *detector) restartGrowth(start depth) { d.growth = growth{start: start, peak: start} }

// addSample takes a period that does not end in a stall, and the depth at its end. baseLatency is that without a queue.
func (d *detector) addSample(ended period, current depth, baseLatency time.Duration) (isOverloaded bool) {
	g := &d.growth
	g.addSample(ended)
	total, rate := depth{current.requestCount + g.lostCount, current.socketDelay}, max(d.getDrainRate(), 1)
	rise, allowedDelay := total.subtractDepth(g.peak), min(max(g.minTimeout/2, minOverloadDelay), maxOverloadDelay)
	hasRisen := rise.getCount(rate) > g.peak.getCount(rate)/marginDivisor
	if hasRisen {
		g.peak, g.riseCount, g.risenAt = total, g.riseCount+1, g.duration
		if g.duration <= allowedDelay/burstTimeDivisor {
			rise = total.subtractDepth(g.start)
		}
		if rise.getCount(rate) > g.burst.getCount(rate) {
			g.burst = rise
		}
	}
	seconds, arrivalCount := g.duration.Seconds(), max(float64(g.servedCount)+total.getCount(rate)-g.start.getCount(rate), 0)
	isShort := total.getCount(rate) <= minBacklogCount+rate*(baseLatency+queueDelay).Seconds()
	// An overload can arrive in batches, whose gaps are shorter than their backlog.
	if isShort || (g.duration-g.risenAt).Seconds() > max(lastingTime.Seconds(), g.peak.getCount(rate)/rate) {
		d.recordUsualArrivals(arrivalCount, seconds)
		d.restartGrowth(current)
		return false
	}
	isLastingSlowdown := g.isLastingSlowdown(allowedDelay)
	usualCount := d.usualRate*seconds + d.missingCount
	isSurge := arrivalCount > surgeFactor*usualCount+2*math.Sqrt(usualCount)
	if isSurge || float64(g.lostCount) > rate*minOverloadDelay.Seconds() {
		allowedDelay = min(allowedDelay, time.Duration(g.start.getCount(rate)/rate*float64(time.Second))+minOverloadDelay)
	}
	return hasRisen && g.riseCount >= lastingRiseCount && (isLastingSlowdown || g.peak.getCount(rate)-g.burst.getCount(rate) > rate*allowedDelay.Seconds())
}

func (d *detector) recordUsualArrivals(arrivalCount, seconds float64) {
	d.missingCount = max(d.missingCount*math.Exp(-seconds/lastingTime.Seconds())+d.usualRate*seconds-arrivalCount, 0)
	d.usualRate -= (arrivalCount/seconds - d.usualRate) * math.Expm1(-seconds/usualTime.Seconds())
}
