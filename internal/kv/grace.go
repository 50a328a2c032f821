package kv

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// graceBounds is immutable, and covers a shard's idempotency records whose grace period is below the longest.
// A repeat with a longer retention has a retry deadline that such a record does not outlast.
type graceBounds []*nodev1.GraceBound

func getGraceClass(graceMs uint64) int {
	return bits.Len64(graceMs / uint64(request.MinRetryDuration.Milliseconds()))
}

// findClass returns the index of the bound for graceMs, or -1.
func (b graceBounds) findClass(graceMs uint64) int {
	return slices.IndexFunc(b, func(bound *nodev1.GraceBound) bool { return getGraceClass(bound.GraceMs) == getGraceClass(graceMs) })
}

// replaceBound returns a copy in which bound is that of its class.
func (b graceBounds) replaceBound(bound *nodev1.GraceBound) graceBounds {
	index := b.findClass(bound.GraceMs)
	if index < 0 {
		return append(slices.Clip(b), bound)
	}
	replaced := slices.Clone(b)
	replaced[index] = bound
	return replaced
}

// coverRecord makes the bounds cover a new idempotency record.
func (e *Evaluator) coverRecord(expiresAt, graceMs uint64) {
	if graceMs >= uint64(request.MaxRetryDuration.Milliseconds()) {
		return
	}
	// The new bound is a grace period ahead, so that few entries carry one.
	boundGraceMs, boundEnd := graceMs, expiresAt
	// No call can be retried that started within an older bound.
	if index := e.graceBounds.findClass(graceMs); index >= 0 && e.graceBounds[index].RetentionEndMs+maxSessionLifetimeMs > e.time.GetRetention() {
		current := e.graceBounds[index]
		if current.GraceMs <= graceMs && current.RetentionEndMs+graceMs >= expiresAt {
			return
		}
		boundGraceMs, boundEnd = min(graceMs, current.GraceMs), max(expiresAt, current.RetentionEndMs)
	}
	bound := &nodev1.GraceBound{GraceMs: boundGraceMs, RetentionEndMs: boundEnd}
	e.graceBounds, e.entry = e.graceBounds.replaceBound(bound), appendGraceEffect(e.entry, bound)
}

// coverImportedRecord infers the shortest grace period that a record can have from the time until its expiry.
func (e *Evaluator) coverImportedRecord(expiresAt uint64) {
	if now := e.time.GetRetention(); expiresAt > now {
		e.coverRecord(expiresAt, request.GetMinGraceMs(expiresAt-min(expiresAt, now+maxDatingErrorMs)))
	}
}

// checkGraceBounds refuses an attempt that has found no idempotency record, if its call may have
// started within the retention of one that has expired since. callStart is a retention time.
func (e *Evaluator) checkGraceBounds(callStart, graceMs uint64) *onelogv1.Response {
	for _, bound := range e.graceBounds {
		if now := e.time.GetRetention(); bound.GraceMs < graceMs && callStart <= bound.RetentionEndMs && callStart+bound.GraceMs <= now {
			response := NewUnknown(onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED, fmt.Sprintf(
				"the call started %d ms ago, and the shard had results with a grace period of %d ms, so an earlier one for this key may have expired", now-callStart, bound.GraceMs))
			response.Error.ShardTime = &onelogv1.ShardTime{TimeMs: e.time.Deadline, Epoch: e.getTimeEpoch()}
			return response
		}
	}
	return nil
}
