package admission

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// CreditLifetime is the time for which a client without unanswered requests obeys its credits.
	CreditLifetime = time.Second
	// advertisedTime is the time after a request for which the node repeats its client's credits. A busy loop can write that late.
	advertisedTime = 3 * time.Second
	// maxShedCount bounds the count that one batch can report.
	maxShedCount = 1 << 20
	// minWindow bounds a pause to 99 latencies, and maxPause to a time. maxWindow is beyond every other limit.
	minWindow, maxWindow, maxPause = 0.01, 1 << 20, CreditLifetime
	// targetQueueDelay is the latency that the window adds to the lowest one.
	targetQueueDelay = 18 * time.Millisecond
	// One round changes the window by the root of the latency's error, within these factors.
	minWindowStep, maxWindowStep = 0.5, 1.5
	// A latency counts with at most maxLatencyFactor times the target, so that a few long waits do not decide a round.
	maxLatencyFactor = 4
	// A node that is not busy waits for a disk, a peer or the scheduler, and fewer requests would only lower its throughput.
	// Below fullUtilization a growing share of the time in the node is therefore no queue, up to maxIdleShare.
	fullUtilization, maxIdleShare = 0.95, 2.0 / 3
	// Cuts are futile once minCutCount of them, over overloadTime, have taken an eighth of the window and of the throughput.
	// If the node is then idle, its latency is no queue, and becomes part of the target.
	minCutCount = 4
	// extraLatencyTime is the time constant with which such a latency is forgotten.
	extraLatencyTime = 4 * time.Second
)

// Credits is what a client may send. The zero value allows everything.
type Credits struct {
	// Count bounds the unanswered requests.
	Count uint32
	// Pause is the time before the next request.
	Pause time.Duration
}

// creditWindow limits the unanswered requests of each client under overload. See journal/credits.md.
//
// By Little's law, the latency is the sum of the windows over the throughput, wherever the requests wait: in a socket, an
// inbox or the log. A stall or a loss of capacity slows the clients at once, without any estimate. All clients have the
// same window, which only the largest fill, so the shares are max-min fair. Once per round trip, the window
// moves toward the value at which the latency meets the target.
//
// Thousands of clients need a window below 1. A client then has one credit, and pauses after each response for long
// enough that its mean of unanswered requests is the window at the target latency. No credit costs a message of its own.
//
// Invariant: the window is 0, which limits nothing, unless a client has used all its credits within overloadTime.
type creditWindow struct {
	// isPublished is isActive for readers without the lock.
	isPublished atomic.Bool
	window      float64
	round       round
	random      rand.PCG
	cuts        cutSeries
	// highestRate is the requests per second of the largest client, and clientRate what it was allowed in the last round that has met the target.
	highestRate, clientRate float64
	// idleShare is the part of a request's time in the node that does not count.
	idleShare float64
	// previousLatency is that of the last round.
	previousLatency time.Duration
	// limitedAt is the last time at which a client had used all its credits.
	limitedAt time.Duration
	// baseLatency is the lowest recent latency. extraLatency is what all requests take beyond it, however few they are.
	baseLatency, extraLatency time.Duration
}

func (w *creditWindow) isActive() bool { return w.window != 0 }

func (w *creditWindow) getTargetLatency() time.Duration {
	return w.baseLatency + w.extraLatency + targetQueueDelay
}

// drawFraction returns a number from 0 to below 1.
func (w *creditWindow) drawFraction() float64 { return float64(w.random.Uint64()>>11) / (1 << 53) }

func (w *creditWindow) setUtilization(utilization float64) {
	w.idleShare = min(1-math.Pow(min(utilization/fullUtilization, 1), 4), maxIdleShare)
}

func (w *creditWindow) setWindow(window float64, now time.Duration) {
	w.window, w.round = window, round{startAt: now}
	w.isPublished.Store(window != 0)
}

// startLimiting takes the largest client's rate per second.
func (w *creditWindow) startLimiting(clientRate float64, now time.Duration) {
	w.cuts, w.extraLatency, w.previousLatency, w.limitedAt, w.clientRate = cutSeries{}, 0, math.MaxInt64, now, clientRate
	w.setWindow(max(clientRate*w.getTargetLatency().Seconds(), minWindow), now)
}

// isExceededBy allows for the requests that a client has sent before it learned of a smaller window.
func (w *creditWindow) isExceededBy(client *Client, now time.Duration) bool {
	return w.isActive() && float64(client.countRecent(now)) >= 1.5*w.window+1
}

// recordResult takes a request of client that was sent at sentAt.
func (w *creditWindow) recordResult(client *Client, isServed bool, sentAt, admittedAt, now time.Duration) {
	if !w.isActive() {
		return
	}
	target := w.getTargetLatency()
	if w.window < 1 {
		// A pause from the request's own latency would idle the node after each slow round, and then return all clients together.
		pause := float64(target) * (1/w.window - 1) * 2 * w.drawFraction()
		client.resumeAt = now + min(time.Duration(pause), maxPause)
	}
	if float64(client.countRecent(now)+1) >= w.window {
		// A client without credit sends no batch, and so cannot report what it sheds.
		w.limitedAt = now
	}
	if isServed && w.isExceededBy(client, now) {
		// The latency says nothing about this window until the backlog from before it has drained.
		w.round = round{startAt: now}
	}
	if !isServed {
		return
	}
	w.round.servedCount, w.round.totalLatency = w.round.servedCount+1, w.round.totalLatency+now-sentAt
	if sentAt < w.round.startAt {
		return
	}
	idleTime := time.Duration(float64(max(now-admittedAt-w.extraLatency, 0)) * w.idleShare)
	w.round.latency.addLatency(min(now-sentAt-idleTime, maxLatencyFactor*target))
	w.round.nodeLatency.addLatency(min(now-admittedAt, maxExpectedLatency))
	// A client needs its pause to take up a new window.
	if sentAt-w.round.startAt >= max(updateInterval, min(time.Duration(float64(target)/w.window), maxPause)) {
		w.finishRound(now)
	}
}

func (w *creditWindow) finishRound(now time.Duration) {
	duration, target := now-w.round.startAt, w.getTargetLatency()
	// The window itself has slowed the clients during a stall, so one slow round needs no cut.
	latency := min(w.round.latency.getLatency(), max(w.previousLatency, target))
	w.previousLatency = w.round.latency.getLatency()
	w.extraLatency = min(time.Duration(float64(w.extraLatency)*math.Exp(-float64(duration)/float64(extraLatencyTime))), 2*latency)
	// A pause is many latencies long, and each change of it adds to the latency in full, so it needs smaller steps.
	exponent := min(max(w.window, 0.25), 1) / 2
	step := min(max(math.Pow(float64(target)/float64(max(latency, 1)), exponent), minWindowStep), maxWindowStep)
	window := w.window
	if latency > target {
		// A cut of a window that no client fills would have no effect.
		meanLatency := w.round.totalLatency / time.Duration(w.round.servedCount)
		window = min(window, 2*w.highestRate*max(meanLatency, latency).Seconds())
	}
	switch {
	case latency <= target:
		w.cuts, w.clientRate, window = cutSeries{}, min(window/target.Seconds(), w.highestRate), window*step
	case w.cuts.addRound(window, float64(w.round.servedCount)/duration.Seconds(), now) && w.idleShare > maxIdleShare/2:
		// The margin lasts for some rounds. Then smaller windows test whether the latency is still no queue.
		remaining := min(max(w.round.nodeLatency.getLatency(), latency), maxExpectedLatency)
		w.extraLatency = max(remaining*5/4-w.baseLatency-targetQueueDelay, 0)
		w.cuts, window = cutSeries{}, w.clientRate*remaining.Seconds()
	default:
		window *= step
	}
	w.setWindow(min(max(window, minWindow), maxWindow), now)
}

func (w *creditWindow) getCredits(client *Client, now time.Duration) Credits {
	if !w.isActive() || now-client.demand.decayedAt > advertisedTime && client.requestCount == 0 {
		return Credits{}
	}
	// Random rounding makes the mean of the counts the window.
	count := max(int(w.window+w.drawFraction()), 1) + client.requestCount - client.countRecent(now) + int(client.WaitingCount.Load())
	return Credits{Count: uint32(count), Pause: max(client.resumeAt-now, 0)}
}
