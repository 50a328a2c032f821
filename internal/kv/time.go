package kv

import (
	"fmt"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shardtime"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxRewindCount bounds a shard's state. At the limit, deadline time stands still instead.
const maxRewindCount = 16

// minOutageMs tells an outage from the jitter of cluster time.
const minOutageMs = 1000

// Host is the node of an Evaluator.
type Host interface {
	// GetFormatVersion returns the format version that this node may write. The log may already have a higher one: see package format.
	GetFormatVersion() uint32
	// GetElapsedMilli returns monotonic milliseconds.
	GetElapsedMilli() int64
	// GetServiceMilli returns monotonic milliseconds that stand still while the shard cannot answer.
	GetServiceMilli() int64
	// GetEntrySizeLimit returns the size at which the open entry is full.
	GetEntrySizeLimit() int
	// GetSessionBudget returns the bytes that the node can afford for the session table of one replica.
	GetSessionBudget() int
}

// CanRewind reports whether a leader may set deadline time back.
func CanRewind(time *shardtime.Time) bool { return len(time.Rewinds) < maxRewindCount }

// getMeasuredTime returns the present measured time, which is later than e.measuredTime while an entry stays open.
func (e *Evaluator) getMeasuredTime() uint64 {
	return e.measuredTime + uint64(e.host.GetServiceMilli()-e.measuredAt)
}

// SetClockBounds sets the bounds that belong to the time of the next request.
func (e *Evaluator) SetClockBounds(bounds *clock.Bounds) { e.requestTime.bounds = bounds }

// requestTime is the time of one request.
type requestTime struct {
	// Records expire by deadline. TTLs count from now, which may be later than the time of the open entry.
	deadline, now uint64
	bounds        *clock.Bounds
}

func (t requestTime) getExpiry(ttlMs uint64) uint64 {
	return max(t.now+t.bounds.GetTTLMargin(ttlMs), t.deadline) + ttlMs
}

// isDelayedExpiry reports whether only an expiry delay keeps a record that expires at expiresAt.
func (t requestTime) isDelayedExpiry(expiresAt uint64) bool {
	return t.bounds != nil && expiresAt > max(t.deadline, t.now) && expiresAt <= t.now+uint64(t.bounds.ExpiryDelay)
}

// isRewindDue reports whether an entry that opens at now sets deadline time back.
func (e *Evaluator) isRewindDue(now uint64) bool {
	return now != 0 && now+clock.MaxDeviationMs < e.time.Deadline && CanRewind(&e.time)
}

// advanceTime sets the time of a new entry. now is cluster time, or 0 if that is
// unknown. It reports whether the entry must carry the retention lag.
//
// Retention time never passes e.measuredTime. It may stay behind, so that jitter of
// cluster time does not change the lag in every entry.
func (e *Evaluator) advanceTime(now uint64) (setsLag bool) {
	time, elapsed := &e.time, e.host.GetServiceMilli()
	e.measuredTime, e.measuredAt = e.getMeasuredTime(), elapsed
	previous, isFirstEntry := *time, time.Deadline == 0
	rewinds := e.isRewindDue(now)
	if rewinds {
		e.lastVersion++
		if e.overflowExpiry <= time.Deadline {
			e.overflowExpiry = 0
		}
	}
	if now > time.Deadline || rewinds {
		time.SetDeadline(now, e.lastVersion)
	}
	if isFirstEntry {
		e.measuredTime = time.Deadline
		return false
	}
	lag := int64(time.Deadline - e.measuredTime)
	if rewinds {
		e.beforeOutage = shardtime.Time{}
	} else if lag >= time.RetentionLag+minOutageMs {
		e.beforeOutage = previous
	}
	if setsLag = rewinds || lag > time.RetentionLag; setsLag {
		time.RetentionLag = lag
	}
	return setsLag
}

// applyTime repeats the effect of advanceTime.
func (s *State) applyTime(reader *entryReader) {
	if reader.flags&flagLag != 0 {
		s.time.RetentionLag = reader.retentionLag
	} else if reader.shardTime <= s.time.Deadline {
		return
	}
	if reader.shardTime < s.time.Deadline {
		s.lastVersion++
		// Replicas sweep at different times, and an expired session must not return on some.
		s.sessions.nextSweep = 0
		s.sessions.sweepExpired(s.time.Deadline)
		s.sessions.nextSweep = 0
	}
	s.time.SetDeadline(reader.shardTime, s.lastVersion)
	if end := s.foreignResults.retentionEndMs; reader.flags&flagLag != 0 && end > s.time.GetRetention() {
		s.extendErasureEnd(s.time.ToDeadline(end))
	}
}

// getTimeEpoch returns a version that every later rewind covers, and no earlier
// one, because a rewind takes a version for itself.
func (e *Evaluator) getTimeEpoch() uint64 { return e.lastVersion + 1 }

// checkSessionExpiry refuses a session whose result the shard may have dropped, or
// would have to keep too long.
func (e *Evaluator) checkSessionExpiry(identity *onelogv1.Session) *onelogv1.Response {
	isRewound := e.time.HasExpired(keyspace.KindSession, keyspace.Record{Version: identity.TimeEpoch, ExpiresAt: identity.ExpiresAtMs})
	return e.checkExpiry("session expires_at_ms", identity.ExpiresAtMs, identity.TimeEpoch, isRewound)
}

// checkRetryDeadline refuses an attempt that has found no idempotency record, if one that counts
// for its call may have expired. Such a record outlasts the retry deadline,
// because only a rewind lets retention time gain on deadline time.
func (e *Evaluator) checkRetryDeadline(message *onelogv1.Request) *onelogv1.Response {
	if message.RetryDeadlineMs == 0 {
		return nil
	}
	refusal := e.checkExpiry("retry_deadline_ms", message.RetryDeadlineMs, message.RetryTimeEpoch, e.precedesRewind(message))
	if refusal == nil && e.precedesUnloggedStep(message) {
		return e.addShardTime(NewUnknown(onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED, fmt.Sprintf(
			"retry_deadline_ms %d dates the call after shard time %d, so cluster time may have been set back since", message.RetryDeadlineMs, e.time.Deadline)))
	}
	return refusal
}

// precedesUnloggedStep reports whether the call of message starts in the future, and no rewind explains that.
// A shard that had no entry at the wrong time logs no rewind if all nodes restart with earlier clocks.
func (e *Evaluator) precedesUnloggedStep(message *onelogv1.Request) bool {
	if bound := e.time.RewindBound; bound != nil && message.RetryDeadlineMs <= bound.TimeMs+maxSessionLifetimeMs {
		return false
	}
	return message.RetryDeadlineMs > max(e.time.Deadline, e.requestTime.now)+uint64(request.GetRetryDurationMs(message.Idempotency))+maxDatingErrorMs
}

// precedesRewind reports whether shard time may have been set back since the retry deadline of message was chosen.
func (e *Evaluator) precedesRewind(message *onelogv1.Request) bool {
	bound := e.time.RewindBound
	return bound != nil && message.RetryTimeEpoch <= bound.LastVersion && message.RetryDeadlineMs <= bound.TimeMs+maxSessionLifetimeMs
}

// ObservedRewind is a replica's latest applied rewind, and a monotonic time by which it had been proposed.
type ObservedRewind struct {
	LastVersion uint64
	Elapsed     int64
}

// SetObservedRewind sets the rewind from which the age of the time epoch counts.
func (e *Evaluator) SetObservedRewind(rewind ObservedRewind) { e.observedRewind = rewind }

// getEpochAge returns a lower bound of the milliseconds since the latest rewind, proposals included.
func (e *Evaluator) getEpochAge() uint64 {
	if e.time.RewindBound == nil || e.time.RewindBound.LastVersion != e.observedRewind.LastVersion {
		return 0
	}
	return uint64(e.host.GetElapsedMilli() - e.observedRewind.Elapsed)
}

func (e *Evaluator) checkExpiry(field string, expiresAt, epoch uint64, isRewound bool) (response *onelogv1.Response) {
	deadline := e.time.Deadline
	switch {
	case expiresAt <= deadline:
		response = NewUnknown(onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED,
			fmt.Sprintf("%s %d is behind shard time %d, so the result of an earlier attempt may have expired", field, expiresAt, deadline))
	case expiresAt > deadline+maxSessionLifetimeMs:
		response = NewRefusal(onelogv1.ErrorCode_ERROR_CODE_INVALID,
			fmt.Sprintf("%s %d is more than one hour after shard time %d", field, expiresAt, deadline))
	case isRewound:
		response = NewUnknown(onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED,
			fmt.Sprintf("shard time was set back after time_epoch %d, so %s %d may have passed", epoch, field, expiresAt))
		response.Error.TimeEpoch = &onelogv1.TimeEpoch{Epoch: e.getTimeEpoch(), AgeMs: e.getEpochAge()}
	default:
		return nil
	}
	return e.addShardTime(response)
}

// addShardTime lets a call without an unanswered attempt renew its expiry.
func (e *Evaluator) addShardTime(response *onelogv1.Response) *onelogv1.Response {
	response.Error.ShardTime = &onelogv1.ShardTime{TimeMs: e.time.Deadline, Epoch: e.getTimeEpoch()}
	return response
}

// clearRewoundRecords removes the data records that had expired before a rewind,
// so that deadline time alone decides about the others.
func clearRewoundRecords(time *shardtime.Time, task *Task, records []keyspace.Record) {
	if len(time.Rewinds) == 0 {
		return
	}
	for index, operation := range task.Request.Operations {
		if len(operation.Imported.GetIdempotencyKey()) == 0 && time.HasExpired(keyspace.KindData, records[index]) {
			records[index] = keyspace.Record{}
		}
	}
}
