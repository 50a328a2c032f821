package request

import (
	"cmp"
	"time"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// MaxRetryDuration bounds a session's lifetime and the time until a retry deadline.
	// The rest of MaxSessionLifetime covers the error of cluster time.
	MaxRetryDuration = MaxSessionLifetime - 5*time.Minute
	// MinRetryDuration is the shortest time until a retry deadline, which is otherwise 1/retentionDivisor of
	// the retention. That is also the grace period, by which an idempotency record outlasts its retention.
	MinRetryDuration = 30 * time.Second
	retentionDivisor = 4
	// MaxRenewalCount bounds the sessions or retry deadlines of one call while cluster time steps.
	MaxRenewalCount = 3
)

// GetRetentionMs returns the time for which the caller asks to keep a result.
func GetRetentionMs(identity *onelogv1.Idempotency) uint64 {
	return cmp.Or(identity.RetentionMs, uint64(DefaultRetention.Milliseconds()))
}

// GetRetryDurationMs returns the time from the start of a call to its Request.retry_deadline_ms.
func GetRetryDurationMs(identity *onelogv1.Idempotency) uint32 {
	return uint32(min(max(GetRetentionMs(identity)/retentionDivisor, uint64(MinRetryDuration.Milliseconds())), uint64(MaxRetryDuration.Milliseconds())))
}

// GetMinGraceMs returns the shortest grace period of an idempotency record that expires in remainingMs.
func GetMinGraceMs(remainingMs uint64) uint64 {
	return uint64(GetRetryDurationMs(&onelogv1.Idempotency{RetentionMs: max(remainingMs/(retentionDivisor+1)*retentionDivisor, 1)}))
}

// NeedsRetryDeadline reports whether message is a write with an idempotency key that has no retry deadline yet.
func NeedsRetryDeadline(message *onelogv1.Request) bool {
	return message.Idempotency != nil && message.RetryDeadlineMs == 0 && !IsRead(message)
}
