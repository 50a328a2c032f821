package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/txn/lock"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// The engine key of a timer is the shard's timer prefix, a big-endian time, and from timerKeyOffset on a user key.
	timerKeyOffset = keyspace.PrefixSize + 8
	// expiryRetryIntervalMs separates the attempts of an on_expiry that fails.
	expiryRetryIntervalMs = 5000
	// lockedRetryIntervalMs separates those of one that meets a lock.
	lockedRetryIntervalMs = 1000
	// Failed attempts are repeated in groups of maxExpiryCount, which are retrySpacingMs apart, so that other timers do not wait for all of them.
	// maxRetryDelayMs ends a sequence of groups that a step back of the time has left far ahead.
	retrySpacingMs, maxRetryDelayMs = 25, 600_000
	// minSweepLimit is the least that GetSweepLimit returns.
	minSweepLimit = 16
	// recentTimerAgeMs covers the timers that have become due during a change of leaders.
	recentTimerAgeMs = 5000
)

type sweepKind uint8

const (
	sweepOfTimers sweepKind = iota
	sweepOfErasure
	sweepOfCleanup
	sweepOfOldTimers
	sweepKindCount
)

// sweepState is the position of a leader in the shard's timers. A timer is a record that asks the leader to
// examine a key at a time. It is harmless if the key has changed, so no write of that key has to find it.
//
// Invariant: each timer that the term has not ended is at or after position, or in [oldPosition, oldEnd), or is covered by State.firstNewTimerMs,
// is not applied yet, or belongs to a suspended record. A term begins at the first key, because the entries that ended timers before may be lost.
type sweepState struct {
	// position is a timer's engine key without the prefix, or nil before the first sweep.
	position                 []byte
	blockedKey, suspendedKey []byte
	// A term that begins with a suspension passes the earlier timers separately, because any number may be suspended. oldEnd is nil after that.
	// Their sweeps alternate between both ends, so the timers that became due during an outage precede the older suspended ones.
	oldPosition, oldEnd []byte
	isReverseNext       bool
	// lastKind is that of the last sweep. The kinds that are due take turns.
	lastKind sweepKind
	// foundCount is the number of due timers that the last scan of them has found.
	foundCount int
	// Each retry interval has its own schedule, or the longer one would delay the attempts of the shorter.
	blockedRetries, stuckRetries retrySchedule
}

// retrySchedule is the last group of failed attempts: retryCount are repeated at retryTimeMs, and none later.
type retrySchedule struct {
	retryTimeMs uint64
	retryCount  int
}

// sweepRange is the engine keys [lower, upper) of one sweep, which ends the timers up to now.
type sweepRange struct {
	lower, upper []byte
	now          uint64
	// position is the field of the sweepState that a sweep of timers advances.
	position *[]byte
	// A sweep with isReverse descends, and its position is an exclusive upper bound.
	isReverse bool
	// scanTimers takes up to limit timers, and sets foundCount, hasMarker and nextPosition.
	limit, foundCount int
	hasMarker         bool
	nextPosition      []byte
	// lockedKeys are the due records whose expiry has met a lock, but none of a stuck holder.
	lockedKeys [][]byte
	// One of erasure and cleanup is set if the sweep is a step of that instead.
	erasure *erasureStep
	cleanup *timerCleanup
}

func encodeTimerTime(timeMs uint64) []byte { return binary.BigEndian.AppendUint64(nil, timeMs) }

func getTimerTime(timerKey []byte) uint64 {
	return binary.BigEndian.Uint64(timerKey[keyspace.PrefixSize:])
}

func getTimerSlot(timerKey []byte) uint16 { return binary.BigEndian.Uint16(timerKey) }

func getTimerEnd(prefix []byte) []byte { return slices.Concat(prefix, encodeTimerTime(math.MaxUint64)) }

// startTimer accompanies the put of a record with on_expiry.
func (e *Evaluator) startTimer(task *Task, key []byte, record keyspace.Record, scratch *Scratch) {
	extension := decodeExtension(record)
	deadline := extension.DeadlineMs
	e.suspendImport(extension.ImportId)
	e.lastExpiry = max(e.lastExpiry, deadline)
	// An earlier time would send the sweeps back over the timers of suspended records.
	e.logTimer(task.timerSlot, max(deadline, e.time.Deadline), key, scratch)
}

// cancelTimer follows the write that has read and replaced a record with on_expiry, so that no sweep has to examine its key.
func (e *Evaluator) cancelTimer(key []byte, replaced keyspace.Record, scratch *Scratch) {
	if prefix := e.state.timerPrefix; len(prefix) > 0 {
		scratch.key = append(binary.BigEndian.AppendUint64(append(scratch.key[:0], prefix...), GetVisibleExpiry(replaced)), key...)
		scratch.record = scratch.record[:0]
		e.logRecord(scratch)
	}
}

func (e *Evaluator) logTimer(slot uint16, timeMs uint64, key []byte, scratch *Scratch) {
	scratch.key = append(binary.BigEndian.AppendUint64(keyspace.AppendKey(scratch.key[:0], slot, keyspace.KindTimer, nil), timeMs), key...)
	scratch.record = keyspace.AppendRecord(scratch.record[:0], keyspace.Record{Version: 1})
	e.logRecord(scratch)
}

func (e *Evaluator) deleteTimer(timerKey []byte, now uint64, scratch *Scratch) {
	e.OpenEntry(now)
	scratch.key, scratch.record = append(scratch.key[:0], timerKey...), scratch.record[:0]
	e.logRecord(scratch)
}

// endTimer deletes a timer whose key was examined at now, and starts another unless retryIntervalMs is 0.
// The retries for an obstacle that isLasting take turns.
func (e *Evaluator) endTimer(timerKey []byte, retryIntervalMs uint64, isLasting bool, now uint64, scratch *Scratch) {
	if timeMs := getTimerTime(timerKey); timeMs > now {
		// The time has fallen since the sweep began.
		e.state.coverTimer(timeMs)
		return
	}
	e.deleteTimer(timerKey, now, scratch)
	if retryIntervalMs != 0 {
		// The rounding merges the timers of one key.
		retryTimeMs := (now/retryIntervalMs + 1) * retryIntervalMs
		if isLasting {
			schedule := &e.timers.blockedRetries
			if retryIntervalMs == lockedRetryIntervalMs {
				schedule = &e.timers.stuckRetries
			}
			retryTimeMs = schedule.scheduleRetry(retryTimeMs)
		}
		e.logTimer(getTimerSlot(timerKey), retryTimeMs, timerKey[timerKeyOffset:], scratch)
	}
}

// scheduleRetry returns the time of the first group from minTimeMs on that is not full.
func (s *retrySchedule) scheduleRetry(minTimeMs uint64) uint64 {
	if s.retryTimeMs < minTimeMs || s.retryTimeMs > minTimeMs+maxRetryDelayMs {
		s.retryTimeMs, s.retryCount = minTimeMs, 0
	} else if s.retryCount == maxExpiryCount {
		s.retryTimeMs, s.retryCount = s.retryTimeMs+retrySpacingMs, 0
	}
	s.retryCount++
	return s.retryTimeMs
}

// postponeTimer lets a sweep pass a record whose expiry has met a lock. scratch has the claims of that expiry.
func (e *Evaluator) postponeTimer(timerKey []byte, sweep *sweepRange, now uint64, scratch *Scratch) {
	isStuck := slices.ContainsFunc(scratch.claims, func(claim lock.Claim) bool { return e.locks.MeetsStuckHolder(&claim) })
	if !isStuck {
		sweep.lockedKeys = append(sweep.lockedKeys, timerKey[timerKeyOffset:])
	}
	e.endTimer(timerKey, lockedRetryIntervalMs, isStuck, now, scratch)
}

// GetLockedKeys returns the due records that a sweep has passed because of locks. A read of one
// waits for those locks and then runs its expiry, however busy its keys are.
func (t *Task) GetLockedKeys() [][]byte { return t.expiries.sweep.lockedKeys }

func (s *State) applyTimer(timerKey []byte) error {
	if len(timerKey) <= timerKeyOffset {
		return fmt.Errorf("timer key has %d bytes, expected more than %d: %w", len(timerKey), timerKeyOffset, wire.ErrMalformed)
	}
	if len(s.timerPrefix) == 0 {
		s.timerPrefix = bytes.Clone(timerKey[:keyspace.PrefixSize])
	}
	if isMarker(timerKey) {
		return nil
	}
	timeMs := getTimerTime(timerKey)
	s.coverTimer(timeMs)
	if timeMs > s.time.Deadline {
		s.expiries.addExpiry(timeMs)
	}
	return nil
}

func (s *State) coverTimer(timeMs uint64) {
	s.firstNewTimerMs = min(cmp.Or(s.firstNewTimerMs, timeMs), timeMs)
}

// MayNeedSweep reports whether the shard has ever had a record with on_expiry, or is erasing a partition.
func (s *State) MayNeedSweep() bool { return len(s.timerPrefix) > 0 || len(s.erasures) > 0 }

// BeginSweep prepares a zero task as a scan of the timers, or a step of an erasure or a cleanup, right after IsSweepDue. The caller
// takes the task's view before it applies another entry, and runs one sweep at a time.
func (e *Evaluator) BeginSweep(task *Task, now uint64) {
	task.expiries = &expiryWork{sweep: e.newSweep(now)}
	task.Request = &onelogv1.Request{Scan: &onelogv1.ScanRequest{Reverse: task.expiries.sweep.isReverse}}
}

func (e *Evaluator) newSweep(now uint64) *sweepRange {
	prefix := e.state.timerPrefix
	newTimerSweep := func(position *[]byte, upper []byte) *sweepRange {
		return &sweepRange{lower: slices.Concat(prefix, *position), upper: upper, position: position, now: now, limit: e.GetSweepLimit()}
	}
	for range sweepKindCount {
		e.timers.lastKind = (e.timers.lastKind + 1) % sweepKindCount
		switch kind := e.timers.lastKind; {
		case kind == sweepOfErasure && e.erasurePosition.partitionKey != nil:
			return e.newErasureSweep(e.host.GetEntrySizeLimit())
		case kind == sweepOfCleanup && e.isCleanupDue():
			return e.newCleanupSweep()
		case kind == sweepOfOldTimers && e.timers.isOldTimerDue(now):
			sweep := newTimerSweep(&e.timers.oldPosition, slices.Concat(prefix, e.timers.oldEnd))
			// After a step back of the time, the last timers may not be due.
			if e.timers.isReverseNext && binary.BigEndian.Uint64(e.timers.oldEnd) <= now {
				sweep.isReverse, sweep.position = true, &e.timers.oldEnd
			}
			e.timers.isReverseNext = !sweep.isReverse
			return sweep
		case kind == sweepOfTimers && e.isTimerDue(now):
			return newTimerSweep(&e.timers.position, getTimerEnd(prefix))
		}
	}
	return newTimerSweep(&e.timers.position, getTimerEnd(prefix))
}

// GetSweepLimit returns the most records that the next sweep expires. It doubles while sweeps reach it.
func (e *Evaluator) GetSweepLimit() int {
	return min(max(2*e.timers.foundCount, minSweepLimit), maxExpiryCount)
}

// IsSweepDue reports whether a timer may be due at now, or an erasure or a cleanup can continue. No sweep may be in progress.
func (e *Evaluator) IsSweepDue(now uint64) bool {
	hasErasure := e.findErasure()
	return e.isTimerDue(now) || hasErasure || e.isCleanupDue() || e.timers.isOldTimerDue(now)
}

func (s *sweepState) isOldTimerDue(now uint64) bool {
	return s.oldEnd != nil && binary.BigEndian.Uint64(s.oldPosition) <= now
}

func (e *Evaluator) isTimerDue(now uint64) bool {
	if len(e.state.timerPrefix) == 0 {
		return false
	}
	if e.timers.position == nil {
		if e.timers.position = encodeTimerTime(0); e.suspension != nil && now > recentTimerAgeMs {
			recent := encodeTimerTime(now - recentTimerAgeMs)
			// The two ranges cover every applied timer.
			e.timers.oldPosition, e.timers.oldEnd, e.timers.position, e.state.firstNewTimerMs = e.timers.position, recent, recent, 0
		}
	}
	if timeMs := e.state.firstNewTimerMs; timeMs != 0 && timeMs <= binary.BigEndian.Uint64(e.timers.position) {
		e.timers.position = encodeTimerTime(timeMs)
	}
	e.state.firstNewTimerMs = 0
	return binary.BigEndian.Uint64(e.timers.position) <= now
}

// FinishSweep follows the ExpireRecords that has left no record of a sweep.
func (e *Evaluator) FinishSweep(task *Task) {
	if sweep := task.expiries.sweep; sweep.cleanup != nil {
		e.finishCleanupStep(sweep)
	} else if sweep.erasure == nil {
		*sweep.position, e.timers.foundCount = sweep.nextPosition, sweep.foundCount
		if bytes.Equal(e.timers.oldPosition, e.timers.oldEnd) {
			e.timers.oldEnd = nil
		}
		e.cleanup.hasNewMarker = e.cleanup.hasNewMarker || sweep.hasMarker
	}
}

// IsSweep reports whether the task comes from BeginSweep.
func (t *Task) IsSweep() bool { return t.expiries != nil && t.expiries.sweep != nil }

// scanSweep runs outside the worker.
func (w *expiryWork) scanSweep(view RecordWalker, shardTime shardtime.Time) error {
	switch {
	case w.sweep.erasure != nil:
		return w.sweep.erasure.scanPartition(view, shardTime)
	case w.sweep.cleanup != nil:
		return w.scanStaleTimers(view, shardTime)
	default:
		return w.scanTimers(view, shardTime)
	}
}

// scanTimers makes the keys of the first due timers pending.
func (w *expiryWork) scanTimers(view RecordWalker, shardTime shardtime.Time) error {
	return w.sweep.walkTimers(view, shardTime, func(key []byte) bool {
		if getTimerTime(key) > w.sweep.now || len(w.pending) == w.sweep.limit {
			return false
		}
		if isMarker(key) {
			w.sweep.hasMarker = true
		} else {
			w.addTimer(key)
		}
		return true
	})
}

func (w *expiryWork) addTimer(key []byte) {
	timerKey := bytes.Clone(key)
	w.pending = append(w.pending, newExpiryTask(timerKey[timerKeyOffset:], timerKey))
	w.sweep.foundCount++
}

// walkTimers sets nextPosition so that the next sweep starts at the key for which visit returns false, or else after the view's step.
func (s *sweepRange) walkTimers(view RecordWalker, shardTime shardtime.Time, visit func(key []byte) bool) error {
	if s.nextPosition = s.upper[keyspace.PrefixSize:]; s.isReverse {
		s.nextPosition = s.lower[keyspace.PrefixSize:]
	}
	lastKey, err := view.WalkStep(shardTime, func(key, _ []byte) bool {
		isTaken := visit(key)
		if !isTaken {
			s.setNextPosition(key, true)
		}
		return isTaken
	})
	if lastKey != nil {
		s.setNextPosition(lastKey, false)
	}
	return err
}

// setNextPosition makes the next sweep start at timerKey if isIncluded, and otherwise after it in the sweep's order.
func (s *sweepRange) setNextPosition(timerKey []byte, isIncluded bool) {
	if s.nextPosition = bytes.Clone(timerKey[keyspace.PrefixSize:]); isIncluded == s.isReverse {
		s.nextPosition = append(s.nextPosition, 0)
	}
}
