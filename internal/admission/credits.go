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
	targetQueueDelay = 25 * time.Millisecond
	// One round changes the window by the root of the latency's error, within these factors.
	// On a busy node a fast round is only a gap in the background work, so maxBusyStep applies.
	minWindowStep, maxBusyStep, maxWindowStep = 0.5, 1.2, 1.5
	// A latency counts with at most maxLatencyFactor times the target, so that a few long waits do not decide a round.
	maxLatencyFactor = 4
	// A node that is not busy waits for a disk, a peer or the scheduler, and fewer requests would only lower its throughput.
	// Below fullUtilization, the share of a latency that counts as a queue therefore falls with the power
	// utilizationExponent, until the target allows a third of the mean timeout, or of maxTargetTimeout.
	fullUtilization, utilizationExponent, maxTargetTimeout = 0.95, 10, time.Second
	// extraLatencyTime is the time constant with which a latency that is no queue is forgotten.
	extraLatencyTime = 8 * time.Second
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
// same window, in units of cost, which only the heaviest fill, so the shares are max-min fair. Once per round trip, the window
// moves toward the value at which the latency meets the target.
//
// Thousands of clients need a window below 1. A client then has one credit, and pauses after each response for long
// enough that its mean of unanswered requests is the window at the target latency. No credit costs a message of its own.
//
// A window of 0 limits nothing.
type creditWindow struct {
	// isPublished is isActive for readers without the lock.
	isPublished atomic.Bool
	window      float64
	round       round
	random      rand.PCG
	// highestRate is the cost per second of the heaviest client, and highestShare its share. meanCost is that of all requests.
	highestRate, highestShare, meanCost float64
	// queueShare is the part of a request's latency that counts.
	queueShare float64
	// previousLatency is that of the last round.
	previousLatency time.Duration
	// controlledAt is the end of the last round that has met the target, or that a smaller window could have made faster.
	controlledAt time.Duration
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

// getAllowedLatency returns the latency that meets the target at the present utilization.
func (w *creditWindow) getAllowedLatency() time.Duration {
	return time.Duration(float64(w.getTargetLatency()) / w.queueShare)
}

// getClientWindow returns the window in requests of client's mean size.
func (w *creditWindow) getClientWindow(client *Client) float64 {
	return w.window / client.demand.getMeanCost()
}

func (w *creditWindow) setUtilization(utilization float64, meanTimeout time.Duration) {
	idleTargetLatency := max(meanTimeout/3, 1)
	w.queueShare = max(math.Pow(min(utilization/fullUtilization, 1), utilizationExponent), min(float64(w.baseLatency+targetQueueDelay)/float64(idleTargetLatency), 1))
}

func (w *creditWindow) setWindow(window float64, now time.Duration) {
	w.window, w.round = window, round{startAt: now}
	w.isPublished.Store(window != 0)
}

// startLimiting leaves the heaviest client its present share of drainRate, which is in requests per second.
func (w *creditWindow) startLimiting(drainRate float64, now time.Duration) {
	w.extraLatency, w.previousLatency, w.limitedAt, w.controlledAt = 0, math.MaxInt64, now, now
	w.setWindow(max(w.highestShare*w.meanCost*max(drainRate*w.getTargetLatency().Seconds(), minBacklogCount), minWindow), now)
}

// isExceededBy allows for the requests that a client has sent before it learned of a smaller window.
func (w *creditWindow) isExceededBy(client *Client, now time.Duration) bool {
	return w.isActive() && float64(client.countRecent(now)) >= 1.5*w.getClientWindow(client)+1
}

// recordResult takes a request that was sent at sentAt.
func (w *creditWindow) recordResult(request *Request, isServed bool, sentAt, now time.Duration) {
	if !w.isActive() {
		return
	}
	client, target, window := request.Client, w.getTargetLatency(), w.getClientWindow(request.Client)
	if window < 1 {
		// A pause from the request's own latency would idle the node after each slow round, and then return all clients together.
		pause := float64(target) * (1/window - 1) * 2 * w.drawFraction()
		client.resumeAt = now + min(time.Duration(pause), maxPause)
	}
	if float64(client.countRecent(now)+1) >= window {
		// A client without credit sends no batch, and so cannot report what it sheds.
		w.limitedAt = now
	}
	if isServed && w.isExceededBy(client, now) {
		// The latency says nothing about this window until the backlog from before it has drained.
		w.round = round{startAt: now}
	}
	participantDelay := min(request.ParticipantDelay, now-sentAt)
	if !isServed {
		if now-sentAt <= target {
			return
		}
		// A queue has made it late, whatever the utilization and the votes show.
		participantDelay, w.round.hasLateRequest = now-sentAt, true
	}
	w.round.servedCount, w.round.totalLatency = w.round.servedCount+1, w.round.totalLatency+now-sentAt
	w.round.participantDelay += participantDelay
	if sentAt < w.round.startAt {
		return
	}
	// This node's utilization says nothing about another shard's queue.
	w.round.latency.addLatency(min(time.Duration(float64(now-sentAt-participantDelay)*w.queueShare)+participantDelay, maxLatencyFactor*target))
	// A client needs its pause to take up a new window.
	if sentAt-w.round.startAt >= max(updateInterval, min(time.Duration(float64(target)*w.meanCost/w.window), maxPause)) {
		w.finishRound(now)
	}
}

func (w *creditWindow) finishRound(now time.Duration) {
	duration := now - w.round.startAt
	w.extraLatency = time.Duration(float64(w.extraLatency) * math.Exp(-float64(duration)/float64(extraLatencyTime)))
	// By Little's law so few requests were in progress that they were no queue, and a smaller window could not meet the target.
	// Another shard's queue also has the requests of other nodes.
	isAtMinimum := w.round.totalLatency < minBacklogCount*duration && 2*w.round.participantDelay < w.round.totalLatency
	roundLatency := w.round.latency.getLatency(w.queueShare)
	if !isAtMinimum || roundLatency <= w.getTargetLatency() {
		w.controlledAt = now
	} else if now-w.controlledAt > lastingTime {
		w.extraLatency = min(roundLatency-w.baseLatency, minOverloadDelay)
	}
	target := w.getTargetLatency()
	// The window itself has slowed the clients during a stall, so one slow round needs no cut.
	latency := min(roundLatency, max(w.previousLatency, target))
	w.previousLatency = roundLatency
	w.extraLatency = min(w.extraLatency, 2*w.previousLatency)
	// A pause is many latencies long, and each change of it adds to the latency in full, so a busy node needs smaller steps.
	exponent := min(max(w.window/w.meanCost, 0.25, 1-2*w.queueShare), 1) / 2
	minStep, maxStep := minWindowStep, maxWindowStep-(maxWindowStep-maxBusyStep)*w.queueShare
	if isAtMinimum {
		// The largest step adds under minBacklogCount/2 requests, which are no queue on a busy node either.
		minStep, maxStep = 1, maxWindowStep
	}
	step := min(max(math.Pow(float64(target)/float64(max(latency, 1)), exponent), minStep), maxStep)
	if w.round.hasLateRequest {
		// The served requests are then only the fastest.
		step = min(step, 1)
	}
	window := w.window
	if isFilled := w.limitedAt > w.round.startAt; !isFilled && latency > target {
		// A cut of a window that no client fills would have no effect.
		meanLatency := w.round.totalLatency / time.Duration(w.round.servedCount)
		window = min(window, 2*w.highestRate*max(meanLatency, latency).Seconds())
	} else if !isFilled && w.queueShare == 1 {
		step = 1
	}
	w.setWindow(min(max(window*step, minWindow), maxWindow), now)
}

func (w *creditWindow) getCredits(client *Client, now time.Duration) Credits {
	if !w.isActive() || now-client.demand.decayedAt > advertisedTime && client.requestCount == 0 {
		return Credits{}
	}
	// Random rounding makes the mean of the counts the window.
	count := max(int(w.getClientWindow(client)+w.drawFraction()), 1) + client.requestCount - client.countRecent(now) + int(client.WaitingCount.Load())
	return Credits{Count: uint32(count), Pause: max(client.resumeAt-now, 0)}
}
