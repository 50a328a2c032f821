package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// maxSleep bounds the reaction to a new rate and to the end of the load.
	maxSleep = 10 * time.Millisecond
	// maxBurstCount bounds the requests between two readings of the clock.
	maxBurstCount = 256
	// maxCatchUpCount bounds the arrivals that a late generator sends after the end of the load, to about
	// 2 s of work. A bound on their age would drop arrivals whenever the host stalls near the end.
	maxCatchUpCount = 2 * generatorRate
	// deadlineInterval is how long requests share one context.
	deadlineInterval = 50 * time.Millisecond
)

// deadlineSource gives each request a context with a timeout, without a timer
// per request. It is not safe for concurrent use.
type deadlineSource struct {
	parent    context.Context
	timeout   time.Duration
	current   context.Context
	refreshAt time.Duration
	// cancel is never called: each context ends by its timeout or with parent.
	cancel context.CancelFunc
}

func (d *deadlineSource) getContext(now time.Duration) context.Context {
	if now >= d.refreshAt {
		d.current, d.cancel = context.WithTimeout(d.parent, d.timeout+deadlineInterval)
		d.refreshAt = now + deadlineInterval
	}
	return d.current
}

// generator sends an equal share of the load from one goroutine.
type generator struct {
	load        *Load
	random      *rand.Rand
	ranks       zipf
	kinds       []callKind
	sleeper     sleeper
	deadlines   deadlineSource
	stampSource uint64
	driverIndex int
	maxInFlight int64
	buffer      requestBuffer
	freeCalls   *call

	_        [64]byte // callbacks write the fields below
	inFlight atomic.Int64
	// releasedCalls is a stack, which the generator takes whole.
	releasedCalls atomic.Pointer[call]
	_             [64]byte
}

func newGenerator(ctx context.Context, load *Load, index int) (*generator, error) {
	sleeper, err := load.newSleeper()
	return &generator{
		load:        load,
		random:      rand.New(rand.NewPCG(load.Seed, uint64(index))),
		ranks:       newZipf(load.KeyCount),
		kinds:       load.buildKindTable(),
		sleeper:     sleeper,
		deadlines:   deadlineSource{parent: ctx, timeout: load.Timeout},
		stampSource: load.dataset.runID + uint64(index)<<48,
		driverIndex: index % len(load.target.Drivers),
		maxInFlight: int64((load.MaxInFlight + index) / load.GeneratorCount),
	}, err
}

// generateLoad returns once the load has ended and all its answers have arrived.
func (g *generator) generateLoad() {
	defer g.sleeper.closeTimer()
	for g.load.getTime() < g.load.getEndTime() {
		if rate := g.load.getRate(); rate == 0 {
			g.saturateStore()
		} else {
			g.followSchedule(rate)
		}
	}
	for g.inFlight.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
}

// saturateStore refills the in-flight limit, or sleeps if it is reached.
func (g *generator) saturateStore() {
	count, now := min(g.maxInFlight-g.inFlight.Load(), maxBurstCount), g.load.getTime()
	for range count {
		g.sendRequest(g.drawKind(), now, now)
	}
	if count < maxBurstCount {
		g.sleeper.sleepFor(g.load.SendInterval)
	}
}

// followSchedule sends Poisson arrivals until the rate changes or the load ends.
// The schedule never waits for answers, so a slow store cannot hide its delay.
func (g *generator) followSchedule(rate float64) {
	load := g.load
	meanGap := float64(time.Second) * float64(load.GeneratorCount) / load.getArrivalRate(rate)
	// next is a float, because rounding each gap to nanoseconds would bias the rate.
	next := float64(load.getTime()) + g.random.ExpFloat64()*meanGap
	for {
		now, end := load.getTime(), load.getEndTime()
		limit := float64(min(now, end))
		for count := 0; count < maxBurstCount && next < limit; count++ {
			if kind := g.drawKind(); g.inFlight.Load() < g.maxInFlight {
				g.sendRequest(kind, time.Duration(next), now)
			} else {
				g.dropArrivals(droppedAtLimit, next, next, 1)
			}
			next += g.random.ExpFloat64() * meanGap
		}
		isFinished := now >= end || load.getRate() != rate
		switch {
		case next >= limit && isFinished:
			return
		case isFinished && (limit-next)/meanGap > maxCatchUpCount:
			g.dropArrivals(droppedLate, next, limit, uint64(math.Ceil((limit-next)/meanGap)))
			return
		case next >= limit:
			wait := time.Duration(min(next, float64(now+maxSleep)))
			g.sleeper.sleepFor(max(wait, now+load.SendInterval) - load.getTime())
		}
	}
}

func (g *generator) dropArrivals(kind string, start, end float64, count uint64) {
	writes, reads := g.load.sumWeights()
	g.load.recorder.addDropped(&droppedArrivals{
		kind: kind, start: time.Duration(start), end: time.Duration(end), count: count,
		writeShare: float64(writes) / float64(writes+reads), timeout: g.load.Timeout,
	})
}

func (g *generator) drawKind() callKind { return g.kinds[g.random.IntN(len(g.kinds))] }

func (g *generator) drawRank() uint32 {
	if g.load.uniform {
		return g.random.Uint32N(uint32(g.load.KeyCount))
	}
	return g.ranks.drawRank(g.random)
}

func (g *generator) sendRequest(kind callKind, scheduled, now time.Duration) {
	load, rank := g.load, g.drawRank()
	g.stampSource++
	c := g.acquireCall()
	c.callState = callState{
		generator: g, ctx: g.deadlines.getContext(now), driver: load.target.Drivers[g.driverIndex],
		kind: kind, rank: rank, stamp: mixBits(g.stampSource), scheduled: scheduled, sent: now,
	}
	if load.hasFlows {
		c.flow = flow{merchantRank: g.drawRank(), start: scheduled}
	}
	c.reserveState()
	if g.driverIndex++; g.driverIndex == len(load.target.Drivers) {
		g.driverIndex = 0
	}
	g.inFlight.Add(1)
	c.submitRequest(&g.buffer)
}

// acquireCall returns an unused call. A sync.Pool would take it from another
// processor's list each time, because callbacks release on other processors.
func (g *generator) acquireCall() *call {
	if g.freeCalls == nil {
		if g.freeCalls = g.releasedCalls.Swap(nil); g.freeCalls == nil {
			return newCall(g.load)
		}
	}
	c := g.freeCalls
	g.freeCalls = c.nextFree
	return c
}

// releaseCall ends the use of c. Any goroutine may call it.
func (g *generator) releaseCall(c *call) {
	for {
		if c.nextFree = g.releasedCalls.Load(); g.releasedCalls.CompareAndSwap(c.nextFree, c) {
			g.inFlight.Add(-1)
			return
		}
	}
}
