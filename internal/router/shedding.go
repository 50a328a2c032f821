package router

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dorellpay/onelog/internal/admission"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// sheddingBatchDelay bounds the wait of a call for the rest of its batch, in a client that sheds.
const sheddingBatchDelay = 10 * time.Millisecond

// credits bound the unfinished calls that were started for a link's node. They take no lock.
type credits struct {
	// count is 0 without a bound. It holds until shedder.expiresAt, and then for as long as the link has unanswered attempts.
	count atomic.Uint32
	// resumeAt is the end of the node's pause.
	resumeAt  atomic.Int64
	callCount atomic.Int64
}

// shedder refuses the new calls of a link for which its node has given no credit.
type shedder struct {
	// hot replaces shared for the writes with any key in hotSlots, while it has a count. hotSlots is set before the first count.
	shared, hot credits
	hotSlots    atomic.Pointer[[]uint32]
	expiresAt   atomic.Int64
	// shedsUntil is admission.CreditLifetime after the first shed call of the latest report.
	shedsUntil atomic.Int64
	// These count the calls that were shed since the last batch.
	shedReadCount, shedWriteCount, shedHotCount atomic.Uint32
}

func newShedError() *onelogv1.Error {
	return request.NewRefusalError(request.ReasonClientBacklog, "requests arrive faster than the node finishes them, so it has asked this client to send fewer")
}

// selectCredits also returns the counter of shed calls.
func (s *shedder) selectCredits(isRead bool, message *onelogv1.Request) (*credits, *atomic.Uint32) {
	switch {
	case isRead:
		return &s.shared, &s.shedReadCount
	case s.hot.count.Load() != 0 && request.HasSlot(message, *s.hotSlots.Load()):
		return &s.hot, &s.shedHotCount
	}
	return &s.shared, &s.shedWriteCount
}

func (l *link) adoptCredits(batch *onelogv1.ResponseBatch) {
	s := &l.shedder
	if batch.CreditCount|batch.HotCreditCount|s.shared.count.Load()|s.hot.count.Load() == 0 {
		return
	}
	now := l.router.getNow()
	s.expiresAt.Store(int64(now + admission.CreditLifetime))
	if batch.HotCreditCount != 0 {
		s.hotSlots.Store(new(append([]uint32{batch.HotSlot}, batch.OtherHotSlots...)))
	}
	s.shared.setCredits(batch.CreditCount, batch.PauseMs, now)
	s.hot.setCredits(batch.HotCreditCount, batch.HotPauseMs, now)
}

func (c *credits) setCredits(count, pauseMs uint32, now time.Duration) {
	c.resumeAt.Store(int64(now + time.Duration(pauseMs)*time.Millisecond))
	c.count.Store(count)
}

// admitCall returns the credits that a new call counts for, or nil if it must be shed.
func (l *link) admitCall(ctx context.Context, isRead bool, message *onelogv1.Request) *credits {
	selected, shedCount := l.shedder.selectCredits(isRead, message)
	count := selected.count.Load()
	if count == 0 {
		return selected
	}
	now := l.router.getNow()
	switch {
	case l.inFlight.count.Load() == 0 && now >= time.Duration(l.shedder.expiresAt.Load()):
		// A node that owes responses will renew the credits, and needs them most when those are late.
		selected.count.CompareAndSwap(count, 0)
	case selected.callCount.Load() < int64(count) && now >= time.Duration(selected.resumeAt.Load()):
	case l.router.config.IsForwarder && ctx.Value(lightKey{}) != nil:
	default:
		if shedCount.Add(1) == 1 {
			l.shedder.shedsUntil.Store(int64(now + admission.CreditLifetime))
		}
		return nil
	}
	return selected
}

// updateTrigger requires l.mutex. A message costs an overloaded node more than its request does, and the calls would
// wait in that node anyway. So a client that sheds sends a batch only when it has used its credits, or after sheddingBatchDelay.
func (l *link) updateTrigger() (mustFire bool) {
	s := &l.shedder
	count := s.shared.count.Load()
	if count == 0 || l.router.getNow() > time.Duration(s.shedsUntil.Load()) {
		pendingCount := int(l.inFlight.count.Load())
		if delay := l.router.getBatchDelay(); delay > 0 && pendingCount > 0 {
			return l.trigger.UpdateWithLimits(len(l.queue), math.MaxInt, delay)
		}
		return l.trigger.Update(len(l.queue), pendingCount)
	}
	return l.trigger.UpdateWithLimits(len(l.queue), len(l.queue)+int(count)-int(s.shared.callCount.Load()), sheddingBatchDelay)
}

// isShedding omits a hot slot.
func (l *link) isShedding() bool { return l.shedder.shared.count.Load() != 0 }

func (s *shedder) appendShedCounts(buffer []byte) []byte {
	buffer = appendCount(buffer, rpc.BatchShedWriteCountField, &s.shedWriteCount)
	buffer = appendCount(buffer, rpc.BatchShedReadCountField, &s.shedReadCount)
	return appendCount(buffer, rpc.BatchShedHotCountField, &s.shedHotCount)
}

func appendCount(buffer []byte, field protowire.Number, count *atomic.Uint32) []byte {
	if count.Load() != 0 {
		buffer = appendVarintField(buffer, field, uint64(count.Swap(0)))
	}
	return buffer
}

func (s *shard) getLastLink(isRead bool) *atomic.Pointer[link] {
	if isRead {
		return &s.lastReadLink
	}
	return &s.lastWriteLink
}

// admitCall returns the refusal of a new call, or else its credits, which are nil if the shard has no link.
// It takes no lock: a flood of refusals would keep responses from it.
func (s *shard) admitCall(ctx context.Context, isRead bool, message *onelogv1.Request) (selected *credits, failure *onelogv1.Error) {
	switch target := s.getLastLink(isRead).Load(); {
	case s.isFull():
		failure = request.NewRefusalError(request.ReasonClientMemory, s.router.fullMessage)
	case target != nil:
		if selected = target.admitCall(ctx, isRead, message); selected == nil {
			failure = newShedError()
		}
	}
	if failure != nil {
		s.router.overloadCount.Add(1)
	}
	return selected, failure
}

// addCalls does nothing for nil credits.
func (c *credits) addCalls(count int64) {
	if c != nil {
		c.callCount.Add(count)
	}
}
