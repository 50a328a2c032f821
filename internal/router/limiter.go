package router

import (
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/admission"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// hotVoteCount is the lead in calls over all other slots that makes a slot hot.
const hotVoteCount = 16

// callLimiter limits a shard's reads, or its writes. They are separate, because
// a shard that takes no writes still serves reads.
//
// Callers check the limit without the shard's mutex: a flood of refusals would
// keep responses from it. See journal/overload.md.
type callLimiter struct {
	// The shard's mutex guards Limiter.
	admission.Limiter
	// callLimit is the published GetLimit. refusedCount counts the arrivals that Limiter has not seen.
	callCount, callLimit, refusedCount atomic.Int64
	// hotSlot is 0, or 1 more than the slot that has most of the recent calls.
	hotSlot atomic.Int32
	// lastLink is nil, or the link of the latest attempt. New calls are shed at the ratio of its node.
	lastLink atomic.Pointer[link]
	// The shard's mutex guards the majority vote that finds it.
	candidateSlot, voteCount uint16
}

// recordCall counts an admitted call.
func (l *callLimiter) recordCall(c *call) {
	l.callCount.Add(1)
	var timeoutMs uint32
	if c.deadline != 0 {
		timeoutMs = request.ConvertTimeout(c.deadline - c.startedAt)
	}
	l.RecordTimeout(timeoutMs)
	switch l.RecordArrivals(1); {
	case l.voteCount == 0:
		l.candidateSlot, l.voteCount = c.slot, 1
	case c.slot == l.candidateSlot:
		l.voteCount = min(l.voteCount+1, 2*hotVoteCount)
	default:
		l.voteCount--
	}
}

// isBesideHotSlot reports whether another slot of the shard causes the overload.
func (l *callLimiter) isBesideHotSlot(slot uint16) bool {
	hotSlot := l.hotSlot.Load()
	return hotSlot != 0 && hotSlot != int32(slot)+1
}

// getSlotLimit leaves a margin for the keys that share their shard with a hot one.
func (l *callLimiter) getSlotLimit(slot uint16) int {
	limit := int(l.callLimit.Load())
	if l.isBesideHotSlot(slot) {
		return limit * 5 / 4
	}
	return limit
}

func (s *shard) getLimiter(isRead bool) *callLimiter {
	if isRead {
		return &s.readLimiter
	}
	return &s.writeLimiter
}

func newBacklogError() *onelogv1.Error {
	return request.NewRefusalError(request.ReasonClientBacklog, "requests arrive faster than the shard answers them")
}

// admitCall returns the refusal of a new call, or nil.
func (s *shard) admitCall(slot uint16, isRead bool) (failure *onelogv1.Error) {
	l := s.getLimiter(isRead)
	switch {
	case s.isFull():
		failure = request.NewRefusalError(request.ReasonClientMemory, s.router.fullMessage)
	case !admission.IsWithinLimit(int(l.callCount.Load())+1, l.getSlotLimit(slot)):
		failure = newBacklogError()
	case l.lastLink.Load().shedCall(isRead):
		// The node's controller counts this arrival. Here it would look like an overload of the shard.
		s.router.overloadCount.Add(1)
		return newShedError()
	default:
		return nil
	}
	l.refusedCount.Add(1)
	s.router.overloadCount.Add(1)
	return failure
}

// shedCall refuses a call that no node has, if the shard's calls far exceed their limit. That is
// so when an overload is detected, and their backlog would otherwise take seconds.
func (s *shard) shedCall(c *call) (isShed bool) {
	l := s.getLimiter(c.isRead)
	if !l.IsFarExceeded(int(l.callCount.Load())) || l.isBesideHotSlot(c.slot) || c.isUnknown || c.link != nil && !c.withdrawUnsent() {
		return false
	}
	s.router.overloadCount.Add(1)
	s.finishCall(c, request.NewRefusal(0, newBacklogError()))
	return true
}

func (l *callLimiter) startWindow(now time.Duration) {
	l.Restart(now.Milliseconds())
	l.refusedCount.Store(0)
}

func (l *callLimiter) publishLimit(now time.Duration) {
	l.RecordArrivals(int(l.refusedCount.Swap(0)))
	l.UpdateLimit(now.Milliseconds(), int(l.callCount.Load()))
	l.callLimit.Store(int64(l.GetLimit()))
	hotSlot := int32(0)
	if l.voteCount >= hotVoteCount {
		hotSlot = int32(l.candidateSlot) + 1
	}
	l.hotSlot.Store(hotSlot)
}
