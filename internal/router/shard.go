package router

import (
	"cmp"
	"context"
	"errors"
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
	// These are nil, or have the latest attempt. New calls are shed by the credits of its node.
	lastReadLink, lastWriteLink atomic.Pointer[link]

	mutex sync.Mutex
	// The calls are in order of submission, and therefore of sequence number.
	head, tail *call
	// sweepCursor is the call at which the next sweep continues, or nil.
	sweepCursor *call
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

	route

	// throttledRefusal is nil unless the leader is throttled. It then gets one write at nextWriteAt, and the others wait here.
	throttledRefusal *onelogv1.Response
	nextWriteAt      time.Duration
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
	c.credits.addCalls(1)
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
		r.activateShard(s, now)
	}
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

// addOutstandingBytes changes the router's sum only in whole units, because all cores would compete for it at each call.
func (s *shard) addOutstandingBytes(delta int64) {
	total, shift := s.outstandingBytes.Add(delta), s.router.outstandingUnitShift
	if unitCount := (total-1)>>shift - (total-delta-1)>>shift; unitCount != 0 {
		s.router.outstandingBytes.Add(unitCount << shift)
	}
}

// dispatchCall starts an attempt of a waiting call if there is a node to send it to.
func (s *shard) dispatchCall(c *call, now time.Duration) {
	if target, next := s.startAttempt(c, now); target != nil {
		target.enqueueAttempt(next)
	}
}

func (s *shard) newAttempt(c *call) attempt {
	a := attempt{call: c, number: c.state.Load() / 2, encoded: c.encoded, allowsForwarding: s.router.config.AllowsForwarding}
	if len(c.encoded) >= minLargeSize {
		a.largeSize = int32(len(c.encoded))
	}
	return a
}

// startAttempt returns a nil link, or the one on which the caller must enqueue the attempt.
func (s *shard) startAttempt(c *call, now time.Duration) (*link, attempt) {
	s.requestVisit()
	if !c.acceptsFollower && (c.failureCount > 0 || !s.leader.isUsable() || !c.isRead && now < s.nextWriteAt) {
		// A call that waits for a failed or throttled shard is no load of the node whose credit it has, and would exclude the other shards.
		c.credits.addCalls(-1)
		c.credits = nil
	}
	if now < c.retryAt || c.isHeld {
		return nil, attempt{}
	}
	next := s.newAttempt(c)
	relay := s.leader.getRelay(now)
	hasRelay := relay.isUsable() && !c.refusesRelay
	if c.acceptsFollower {
		c.link = s.selectReplica(c, hasRelay, now)
	}
	switch {
	case c.link != nil:
	case s.leader.isUsable():
		c.link, s.searchCount = s.leader, 0
	case hasRelay:
		s.leader.requestConnection()
		c.link, next.allowsForwarding = relay, true
	default:
		s.leader.requestConnection()
		if c.link, next.isSearch = s.takeSearchTurn(c, now), true; c.link == nil {
			return nil, attempt{}
		}
	}
	if s.throttledRefusal != nil && !c.isRead {
		if now < s.nextWriteAt {
			c.link, c.response = nil, s.throttledRefusal
			return nil, attempt{}
		}
		s.nextWriteAt = now + throttledWriteInterval
	}
	c.dispatchedAt = now
	if last := s.getLastLink(c.isRead); last.Load() != c.link {
		last.Store(c.link)
	}
	c.link.startLink()
	return c.link, next
}

// selectReplica returns the replica for the next attempt of a follower read, or nil for the way to the leader.
// Attempts alternate between the two, because only the leader can serve every read, and a stale one needs no leader.
func (s *shard) selectReplica(c *call, hasRelay bool, now time.Duration) *link {
	slowLink := c.slowLink
	if c.slowLink = nil; c.failureCount%2 == 1 {
		if s.leader.isUsable() && slowLink != s.leader || !s.leader.isUsable() && (hasRelay || now >= s.readSearchAt) {
			return nil
		}
	}
	table := s.router.table.Load()
	return table.findUsableLink(table.getReplicas(s.id), rand.Uint32(), func(l *link) bool { return l != slowLink && l.isResponsive() })
}

// handleResponses processes the end of attempts, and overwrites their responses. A nil one means that the stream failed.
// It takes the mutex once, because the callers of a hot shard would otherwise compete for it at each response.
func (s *shard) handleResponses(attempts []attempt, source *link, responses []*onelogv1.Response, now time.Duration) {
	s.mutex.Lock()
	leader := s.leader
	for index, a := range attempts {
		responses[index] = s.endAttempt(a, source, responses[index], now)
		if responses[index] == nil || s.leader != leader {
			s.requestVisit()
		}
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
	if s.throttledRefusal != nil && !c.isRead && response != nil && !request.IsTransient(response) {
		s.throttledRefusal = nil
	}
	switch {
	case s.router.isClosed.Load():
	case !a.isCurrent():
		c.endWithdrawnAttempt(response)
		// Every attempt of a read lies within its call, and every attempt of a write has its identity, so the first result counts.
		if !c.isFinished && response != nil && response.Error == nil {
			c.withdrawUnanswered()
			s.finishCall(c, response)
			return response
		}
	default:
		if response == nil {
			c.withdrawUnanswered()
			c.endWithdrawnAttempt(nil)
			response = request.NewRefusal(0, source.getFailure())
		} else {
			c.withdrawAttempt()
		}
		var result *onelogv1.Response
		if !s.retryCall(a, source, response, now) {
			s.finishCall(c, response)
			result = response
		}
		if a.isSearch && !c.acceptsFollower && !s.leader.isUsable() {
			s.confirmLeader(source, response, now)
		}
		return result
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
	if c.isUnknown && !c.isRepeatable || c.isStep && response.Error.Reason == request.ReasonKeyLocked {
		return false
	}
	if s.heldCount > 0 && !c.isUnknown && concernsOnlyItsCall(response.Error) {
		// Its repeats would keep the window from the calls for other keys until its deadline.
		return false
	}
	var hinted *link
	switch {
	case c.deadline != 0 && now >= c.deadline:
		// Another attempt would be in vain, and a sweep ends the call.
		c.response, c.retryAt = response, never
		return true
	case response.Error.Reason == request.ReasonAbandoned && c.deadline != 0:
		// The node overestimates the delay, because this machine's clock stood still while it was suspended.
		source.clockSteps.Add(1)
		c.retryAt = now + getBackoff(c.failureCount, maxRetryDelay)
	case response.Error.Code == onelogv1.ErrorCode_ERROR_CODE_OVERLOADED:
		r.overloadCount.Add(1)
		// A write whose outcome is unknown still needs its result.
		isLasting := source.isShedding() || response.Error.Reason == request.ReasonShardBacklog
		if !c.isUnknown && (c.overloadCount >= maxOverloadRetryCount || isLasting || !r.retryBudget.takeRetry()) {
			return false
		}
		c.retryAt = now + getBackoff(c.overloadCount, minRetryDelay<<maxOverloadRetryCount)
		c.overloadCount++
	case response.Error.Reason == request.ReasonThrottled:
		// The source still leads and serves reads.
		s.throttledRefusal, s.nextWriteAt = response, now+throttledWriteInterval
	default:
		if !concernsOnlyItsCall(response.Error) {
			hinted = s.handleRefusal(a, source, response.Error.LeaderNodeId, now)
		}
		// The search has a backoff of its own.
		if c.failureCount >= immediateRetryCount && (!a.isSearch || c.acceptsFollower || concernsOnlyItsCall(response.Error)) {
			c.retryAt = now + getBackoff(c.failureCount-immediateRetryCount, maxRetryDelay)
		}
		if response.Error.Reason == request.ReasonKeyLocked {
			// A wait in the node is part of that backoff.
			c.retryAt = max(c.retryAt, c.dispatchedAt+r.recordLockedCall(c))
		}
		c.failureCount++
	}
	c.response = response
	r.retryCount.Add(1)
	switch {
	case c.link != nil:
		// handleRefusal has sent it through a relay.
	case hinted != nil:
		next := s.newAttempt(c)
		c.link, c.dispatchedAt, next.isSearch, next.followsHint = hinted, now, true, true
		hinted.startLink()
		hinted.enqueueAttempt(next)
	default:
		s.dispatchCall(c, now)
	}
	return true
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
	if c.hasMetLock {
		s.router.lockedCallCount.Add(-1)
	}
	s.callCount--
	s.advanceWindow(c)
	c.previous, c.next, c.isFinished, c.response = nil, nil, true, response
	s.addOutstandingBytes(-c.getCost())
	c.credits.addCalls(-1)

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
	} else if errors.Is(reason, errHoldsMemory) {
		failure = request.NewRefusalError(request.ReasonNodeMemory, failure.Message)
	} else if refusal := s.findCertificateRefusal(); refusal != nil && !errors.Is(reason, context.Canceled) {
		failure = refusal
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
