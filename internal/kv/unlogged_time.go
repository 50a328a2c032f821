package kv

import (
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A rewind keeps a record expired only if the log has a time after its expiry. An idle shard
// therefore logs the time when records expire, and every shard logs it before a rewind.

// expiryLogIntervalMs bounds the rate of the entries that only log an expiry.
const expiryLogIntervalMs = 1000

// noInheritedExpiry is the State.lastInheritedExpiry of a shard whose expiryRange is complete.
const noInheritedExpiry = 1

// expiryRange covers the data records that expire after deadline time. It is zero if there is none.
type expiryRange struct{ first, last uint64 }

func (r *expiryRange) addExpiry(expiresAt uint64) {
	if r.last == 0 || expiresAt < r.first {
		r.first = expiresAt
	}
	r.last = max(r.last, expiresAt)
}

func (r *expiryRange) dropExpired(deadline uint64) {
	if r.last <= deadline {
		*r = expiryRange{}
	}
}

// HasUnloggedExpiry reports whether an entry at cluster time now is due, because a record may have expired since the last one.
func (s *State) HasUnloggedExpiry(now uint64) bool {
	return s.expiries.last != 0 && now >= max(s.expiries.first, s.time.Deadline+expiryLogIntervalMs)
}

// GetLastExpiry returns a time by which every TTL has ended, proposals and intents included.
func (e *Evaluator) GetLastExpiry() uint64 {
	if lastExpiry := max(e.lastExpiry, e.state.expiries.last, e.state.lastInheritedExpiry, GetLastIntentExpiry(e.state.ListIntents())); lastExpiry != noInheritedExpiry {
		return lastExpiry
	}
	return 0
}

// GetLastIntentExpiry returns the latest expiry of the records that intents would store, or 0. Their TTLs run from the prepare.
func GetLastIntentExpiry(intents []*nodev1.Intent) (lastExpiry uint64) {
	for _, intent := range intents {
		for _, write := range intent.Writes {
			// A write without a record, and a malformed one, which cannot commit, have no expiry.
			record, _ := keyspace.DecodeRecord(write.Record)
			lastExpiry = max(lastExpiry, GetVisibleExpiry(record))
		}
	}
	return lastExpiry
}

// CoverStoredRecords takes a retention time by which the engine's records have expired, or 0 if none expires.
// That includes idempotency records, so it counts only for a state that an earlier release has written.
func (s *State) CoverStoredRecords(lastExpiry uint64) {
	switch {
	case s.lastInheritedExpiry != 0:
	case lastExpiry > s.time.GetRetention():
		s.lastInheritedExpiry = s.time.ToDeadline(lastExpiry)
	default:
		s.lastInheritedExpiry = noInheritedExpiry
	}
}

// timeSample is a reading of cluster time at a monotonic time.
type timeSample struct {
	time    uint64
	elapsed int64
}

// ObserveClusterTime notes now, which is 0 if unknown. If cluster time was set back, it instead returns the time
// that the shard would have reached without the step, until ConfirmStepBack. That time continues from this term's
// last observation, which precedes every entry. So no other leader has started a TTL by the new time.
func (e *Evaluator) ObserveClusterTime(now uint64) (reachedTime uint64) {
	if now == 0 {
		return 0
	}
	last, elapsed := &e.lastObservation, e.host.GetElapsedMilli()
	reachedTime = last.time + uint64(elapsed-last.elapsed)
	if last.time != 0 && now+clock.MaxDeviationMs < reachedTime && CanRewind(&e.time) {
		return reachedTime
	}
	*last = timeSample{time: now, elapsed: elapsed}
	return 0
}

// ConfirmStepBack follows the entry with the result of ObserveClusterTime.
func (e *Evaluator) ConfirmStepBack() { e.lastObservation = timeSample{} }
