package router

import (
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/admission"
)

// callLimiter limits a shard's reads, or its writes. They are separate, because
// a shard that takes no writes still serves reads.
//
// Callers check the limit without the shard's mutex: a flood of refusals would
// keep responses from it. See journal/overload.md.
type callLimiter struct {
	// The shard's mutex guards Limiter.
	admission.Limiter
	// callLimit is 0 while there is no limit.
	callCount, callLimit atomic.Int64
	hasRefused           atomic.Bool
}

func (s *shard) getLimiter(isRead bool) *callLimiter {
	if isRead {
		return &s.readLimiter
	}
	return &s.writeLimiter
}

// admitCall records a refusal if it returns false.
func (l *callLimiter) admitCall() bool {
	limit := l.callLimit.Load()
	isAdmitted := limit == 0 || l.callCount.Load() < limit
	if !isAdmitted && !l.hasRefused.Load() {
		l.hasRefused.Store(true)
	}
	return isAdmitted
}

func (l *callLimiter) startWindow(now time.Duration) {
	l.Limiter = admission.Limiter{}
	l.UpdateLimit(now.Milliseconds(), 0)
}

func (l *callLimiter) publishLimit(now time.Duration) {
	if l.hasRefused.Swap(false) {
		l.RecordRefusal()
	}
	limit := 0
	if l.UpdateLimit(now.Milliseconds(), int(l.callCount.Load())); l.IsOverloaded() {
		limit = l.GetLimit()
	}
	l.callLimit.Store(int64(limit))
}
