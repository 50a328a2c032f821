package router

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// windowCallCount bounds a shard's calls that are sent. It is half of what a
// leader admits, so a burst waits here instead of being refused.
const windowCallCount = 8192

// shard holds the unanswered calls of one shard and what is known of its leader.
// Sequence numbers are per shard, so a shard without a quorum makes no other
// shard keep results.
type shard struct {
	router           *Router
	id               uint32
	outstandingBytes atomic.Int64

	readLimiter, writeLimiter callLimiter

	mutex sync.Mutex
	// The calls are in order of submission, and therefore of sequence number.
	head, tail *call
	// sweepCursor is the call at which the next sweep continues, or nil.
	sweepCursor *call
	// replayCursor is the oldest call that adoptLeader has delayed and no sweep has sent, or nil. It delayed none that started after replayStartedAt.
	replayCursor    *call
	replayStartedAt time.Duration
	// heldHead and the heldCount-1 calls after it wait for room in the window.
	heldHead     *call
	heldCount    int
	nextSequence uint64
	callCount    int
	// timeEpoch is the highest ShardTime.epoch that the shard has sent.
	timeEpoch uint64
	// renewedStartMs replaces Router.clusterStartMs while that is refusedStartMs, so that no call pairs the epoch with an earlier time.
	refusedStartMs, renewedStartMs int64
	// isActive is set while the shard is in Router.activeShards or being swept.
	isActive bool

	// leader is nil while unknown.
	leader *link
	// pushedLeader has won pushedTerm, the highest that a node has pushed. standby is nil or the last choice of keepStandby.
	pushedTerm            uint64
	pushedLeader, standby *link
	// relay forwards to a leader that is unreachable from here, until relayUntil.
	relay      *link
	relayUntil time.Duration

	// throttledRefusal is nil unless the leader is throttled. It then gets one write at nextWriteAt, and the others wait here.
	throttledRefusal *onelogv1.Response
	nextWriteAt      time.Duration

	// probeDueAt is the last time that a probe was due, even if another shard sent it.
	probeDueAt time.Duration
	// probeLatency is the lower latency of the last two probes.
	probedAt, probeLatency, lastProbeLatency time.Duration
	// probeCursor starts at the shard ID, so that the probes of a node's shards ask different replicas.
	probeCursor uint32
	// guessedFailureAt is the link.unusableSince for which guessSuccessor has last returned a link.
	guessedFailureAt int64
}

// addCall registers and dispatches a new call.
func (s *shard) addCall(c *call, now time.Duration) *onelogv1.Error {
	if err := c.ctx.Err(); err != nil {
		return request.NewError(onelogv1.ErrorCode_ERROR_CODE_TIMEOUT, "%v", err)
	}
	r := s.router
	s.mutex.Lock()
	if r.isClosed.Load() {
		s.mutex.Unlock()
		return request.NewRefusalError(request.ReasonClientClosed, errClosed.Error())
	}
	s.addOutstandingBytes(c.getCost())
	c.shard, c.previous, c.sequence = s, s.tail, s.nextSequence
	if s.tail == nil {
		s.head = c
	} else {
		s.tail.next = c
	}
	s.tail = c
	if s.callCount++; s.callCount-s.heldCount > windowCallCount {
		c.isHeld, s.heldHead = true, cmp.Or(s.heldHead, c)
		s.heldCount++
	}
	if c.expiresAt != 0 {
		s.nextSequence++
	}
	s.appendExpiry(c)
	if !s.isActive {
		s.isActive = true
		s.readLimiter.startWindow(now)
		s.writeLimiter.startWindow(now)
		r.activateShard(s, now)
	}
	s.getLimiter(c.isRead).recordCall(c)
	target, first := s.startAttempt(c, now)
	s.mutex.Unlock()
	// All callers of a hot shard share its mutex, and enqueue can wake a thread.
	// If the link fails meanwhile, a sweep withdraws the unsent attempt.
	if target != nil {
		target.enqueueAttempt(first)
	}
	return nil
}

// isFull applies MaxOutstandingBytes. Beyond it, only shards below an equal share
// of it are admitted, so that stalled shards exclude no other. It takes no lock and
// precedes encoding, because refusals must be cheap when they are frequent.
func (s *shard) isFull() bool {
	r := s.router
	limit, total := r.config.MaxOutstandingBytes, r.outstandingBytes.Load()
	return total >= limit && (total >= 2*limit || s.outstandingBytes.Load()*int64(len(r.shards)) >= limit)
}

// advanceWindow gives the room of a finished call to the oldest held one.
func (s *shard) advanceWindow(finished *call) {
	if finished.isHeld {
		if s.heldCount--; s.heldHead == finished {
			s.heldHead = finished.next
		}
	} else if c := s.heldHead; c != nil && !s.router.isClosed.Load() {
		c.isHeld, s.heldHead = false, c.next
		s.heldCount--
		// A sweep ends a call that has expired, which then stays "not applied".
		if now := s.router.getNow(); c.getEndReason(now) == nil {
			s.dispatchCall(c, now)
		}
	}
}

func (s *shard) addOutstandingBytes(delta int64) {
	s.outstandingBytes.Add(delta)
	s.router.outstandingBytes.Add(delta)
}

// dispatchCall starts an attempt of a waiting call if there is a node to send it to.
func (s *shard) dispatchCall(c *call, now time.Duration) {
	if target, next := s.startAttempt(c, now); target != nil {
		target.enqueueAttempt(next)
	}
}

// startAttempt returns a nil link, or the one on which the caller must enqueue the attempt.
func (s *shard) startAttempt(c *call, now time.Duration) (*link, attempt) {
	if now < c.retryAt || c.isHeld {
		return nil, attempt{}
	}
	next := attempt{call: c, number: c.state.Load() / 2, encoded: c.encoded, allowsForwarding: s.router.config.AllowsForwarding}
	if len(c.encoded) >= minLargeSize {
		next.largeSize = int32(len(c.encoded))
	}
	hasRelay := s.relay.isUsable() && now < s.relayUntil && !c.refusesRelay
	if c.acceptsFollower {
		c.link = s.selectReplica(c, hasRelay, now)
	}
	if !s.leader.isUsable() {
		s.leader.requestConnection()
		// A sweep moves a backlog, because that needs pacing.
		if s.callCount == 1 {
			s.leader = cmp.Or(s.guessSuccessor(), s.leader)
		}
	}
	switch {
	case c.link != nil:
	case s.leader.isUsable():
		c.link = s.leader
	case hasRelay:
		c.link, next.allowsForwarding = s.relay, true
	default:
		s.probeReplicas(now, true)
		return nil, attempt{}
	}
	if s.throttledRefusal != nil && !c.isRead {
		if now < s.nextWriteAt {
			c.link, c.response = nil, s.throttledRefusal
			return nil, attempt{}
		}
		s.nextWriteAt = now + throttledWriteInterval
	}
	c.dispatchedAt = now
	s.getLimiter(c.isRead).setLastLink(c.link)
	c.link.startLink()
	return c.link, next
}

// selectReplica returns the replica for the next attempt of a follower read, or nil for the way to the leader.
// Attempts alternate between the two, because only the leader can serve every read, and a stale one needs no leader.
func (s *shard) selectReplica(c *call, hasRelay bool, now time.Duration) *link {
	slowLink := c.slowLink
	if c.slowLink = nil; c.failureCount%2 == 1 {
		if !s.leader.isUsable() && !hasRelay {
			s.probeReplicas(now, true)
		} else if slowLink == nil || slowLink != s.leader {
			return nil
		}
	}
	table := s.router.table.Load()
	return table.findUsableLink(table.getReplicas(s.id), rand.Uint32(), func(l *link) bool { return l != slowLink })
}

// handleResponses processes the end of attempts, and overwrites their responses. A nil one means that the stream failed.
// It takes the mutex once, because the callers of a hot shard would otherwise compete for it at each response.
func (s *shard) handleResponses(attempts []attempt, source *link, responses []*onelogv1.Response, now time.Duration) {
	s.mutex.Lock()
	for index, a := range attempts {
		responses[index] = s.endAttempt(a, source, responses[index], now)
	}
	s.mutex.Unlock()
	for index, result := range responses {
		if result != nil {
			attempts[index].call.done(result)
		}
	}
}

// endAttempt returns the result of the call if that has finished, and otherwise nil.
func (s *shard) endAttempt(a attempt, source *link, response *onelogv1.Response, now time.Duration) *onelogv1.Response {
	c := a.call
	// A result that comes after its call has timed out still shows the shard's speed.
	if response != nil && !c.isProbe && !request.IsTransient(response) {
		s.getLimiter(c.isRead).RecordResult((now - c.startedAt).Milliseconds())
		if s.throttledRefusal != nil && !c.isRead {
			s.throttledRefusal = nil
		}
	}
	switch {
	case s.router.isClosed.Load():
	case !a.isCurrent():
		c.endWithdrawnAttempt(response)
		// Every attempt of a read lies within its call, so the first result counts.
		if c.isRead && !c.isFinished && response.GetOutcome() == request.Applied {
			c.withdrawAttempt()
			s.finishCall(c, response)
			return response
		}
	case c.isProbe:
		s.handleProbeResponse(c, source, response, now)
	default:
		if response == nil {
			c.withdrawUnanswered()
			c.endWithdrawnAttempt(nil)
			response = request.NewRefusal(0, source.getFailure())
		} else {
			c.withdrawAttempt()
		}
		if !s.retryCall(a, source, response, now) {
			s.finishCall(c, response)
			return response
		}
	}
	return nil
}

// retryCall schedules another attempt, unless response is the call's result.
func (s *shard) retryCall(a attempt, source *link, response *onelogv1.Response, now time.Duration) bool {
	c, r := a.call, s.router
	if !request.IsTransient(response) {
		// Either can mean that the session's expiry or the retry deadline was based on a wrong cluster time.
		if code := response.GetError().GetCode(); code == onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED || code == onelogv1.ErrorCode_ERROR_CODE_INVALID {
			r.reportStaleRouting()
			c.includeSuspension(now, time.Now().UnixMilli())
		}
		return s.renewExpiry(c, response.GetError().GetShardTime(), now) || s.renewEpoch(c, response, now) || s.repeatUndated(c, response, now) || c.delayRenewal(response, now)
	}
	if response.Outcome != request.NotApplied && !c.isRead {
		c.isUnknown, c.withdrawnCount = true, 0
	}
	if c.isUnknown && !c.isRepeatable {
		return false
	}
	switch {
	case c.deadline != 0 && now >= c.deadline:
		// Another attempt would be in vain, and a sweep ends the call.
		c.response, c.retryAt = response, math.MaxInt64
		return true
	case response.Error.Reason == request.ReasonAbandoned && c.deadline != 0:
		// The node overestimates the delay, because this machine's clock stood still while it was suspended.
		source.clockSteps.Add(1)
		c.retryAt = now + getBackoff(c.failureCount, maxRetryDelay)
	case response.Error.Code == onelogv1.ErrorCode_ERROR_CODE_OVERLOADED:
		r.overloadCount.Add(1)
		// A write whose outcome is unknown still needs its result.
		isLasting := s.getLimiter(c.isRead).GetLimit() != 0 || source.getShedder(c.isRead).permille.Load() != 0
		if !c.isUnknown && (c.overloadCount >= maxOverloadRetryCount || isLasting || !r.retryBudget.takeRetry()) {
			return false
		}
		c.retryAt = now + getBackoff(c.overloadCount, minRetryDelay<<maxOverloadRetryCount)
		c.overloadCount++
	case response.Error.Reason == request.ReasonThrottled:
		// The source still leads and serves reads.
		s.throttledRefusal, s.nextWriteAt = response, now+throttledWriteInterval
	default:
		// A failed read concerns only this call's keys.
		if response.Error.Reason != request.ReasonReadFailed {
			s.handleRefusal(a, source, response.Error.LeaderNodeId)
		}
		if c.failureCount >= immediateRetryCount {
			c.retryAt = now + getBackoff(c.failureCount-immediateRetryCount, maxRetryDelay)
		}
		c.failureCount++
	}
	c.response = response
	r.retryCount.Add(1)
	s.dispatchCall(c, now)
	return true
}

// handleRefusal updates the shard's leader after source could not serve a call.
// A hint is followed unverified only for a call's first failures, so that two
// nodes that name each other cause probes instead of a loop.
func (s *shard) handleRefusal(a attempt, source *link, hint uint32) {
	if s.relay == source && a.allowsForwarding {
		s.relay = nil
	}
	// A node that forwards every request stays the target, whichever node leads.
	if s.leader != source || s.router.config.AllowsForwarding {
		return
	}
	s.leader = nil
	if hint != 0 && hint != source.nodeID && a.call.failureCount < immediateRetryCount {
		s.leader = s.router.findLink(hint)
	}
}

// finishCall removes a call that has no current attempt, and sets its response.
func (s *shard) finishCall(c *call, response *onelogv1.Response) {
	if c.previous == nil {
		s.head = c.next
	} else {
		c.previous.next = c.next
	}
	if c.next == nil {
		s.tail = c.previous
	} else {
		c.next.previous = c.previous
	}
	if s.sweepCursor == c {
		s.sweepCursor = c.next
	}
	if s.replayCursor == c {
		s.replayCursor = c.next
	}
	s.callCount--
	s.getLimiter(c.isRead).callCount.Add(-1)
	s.advanceWindow(c)
	c.previous, c.next, c.isFinished, c.response = nil, nil, true, response
	s.addOutstandingBytes(-c.getCost())

	response.Id = c.callerID
	if c.isUnknown {
		KeepUnknown(response)
	} else if c.isRead && response.Outcome == request.Unknown {
		response.Outcome = request.NotApplied
	}
	// Byte fields alias one buffer per batch. An append must not overwrite it.
	for _, result := range response.Results {
		result.Key, result.Value = slices.Clip(result.Key), slices.Clip(result.Value)
	}
}

// abandonCall finishes a call without a result. The caller delivers the response.
func (s *shard) abandonCall(c *call, reason error) *call {
	const code = onelogv1.ErrorCode_ERROR_CODE_TIMEOUT
	failure := request.NewError(code, "%v: shard %d has no leader that serves requests", reason, s.id)
	if c.isHeld {
		failure = request.NewError(code, "%v: shard %d has %d earlier requests without a response", reason, s.id, windowCallCount)
	} else if c.link != nil {
		failure = request.NewError(code, "%v: no response for shard %d from node %d at %s", reason, s.id, c.link.nodeID, c.link.address)
	}
	if c.response != nil {
		failure.Message += "; last error: " + c.response.Error.Message
		failure.Reason = c.response.Error.Reason
	} else if c.link == nil && s.leader != nil && s.leader.failure.Load() != nil {
		failure.Message += "; last error: " + s.leader.getFailure().Message
		failure.Reason = request.ReasonConnectionFailed
	}
	if errors.Is(reason, errClosed) {
		failure = request.NewRefusalError(request.ReasonClientClosed, failure.Message)
	}
	c.withdrawUnanswered()
	s.finishCall(c, request.NewRefusal(0, failure))
	return c
}

// cancelCall ends a call whose context has ended, unless it has finished.
func (s *shard) cancelCall(c *call) {
	s.mutex.Lock()
	wasFinished := c.isFinished
	if !wasFinished {
		s.abandonCall(c, c.ctx.Err())
	}
	s.mutex.Unlock()
	if !wasFinished {
		c.done(c.response)
	}
}
