package request

import (
	"math"
	"time"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// AddCallAge returns the Request.call_age_ms that follows ageMs after elapsed.
func AddCallAge(ageMs uint32, elapsed time.Duration) uint32 {
	return uint32(min(int64(ageMs)+max(elapsed.Milliseconds(), 0), math.MaxUint32))
}

// GetMaxResultAgeMs returns the age of a call from which a stored result can be that of a later write.
func GetMaxResultAgeMs(idempotency *onelogv1.Idempotency) uint64 {
	return GetRetentionMs(idempotency) + uint64(GetRetryDurationMs(idempotency))
}
