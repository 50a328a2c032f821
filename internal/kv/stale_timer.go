package kv

import (
	"bytes"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
)

const (
	// markerFormatVersion is the first format version with markers.
	markerFormatVersion = 6
	// markerTimeMs is the time in the key of a marker. No record with on_expiry has that deadline.
	markerTimeMs = 0
	// cleanupIntervalMs separates two cleanups of a term, unless the first has left markers because of maxMarkerCount.
	cleanupIntervalMs, maxMarkerCount = 10_000, 4096
	// maxCleanupReadSize bounds the timers that one step of a cleanup reads, because erasures and expiries wait for it.
	maxCleanupReadSize = 1 << 20
)

// timerCleanup deletes the timers of erased partitions, which have their keys. Only a scan of all timers of the shard finds
// them, because a write that does not read its record leaves that record's timer. So an erasure ends with a marker, which is
// a record of the timer kind with its partition key, and one scan serves all markers while requests and cuts go on.
//
// Invariants:
//   - A cleanup deletes a timer only if its key has no record with on_expiry, because the partition may have been written again.
//   - It deletes a marker only after a scan of all timers that began after the last put of that marker.
//   - A new term finds the remaining markers with its first sweep.
type timerCleanup struct {
	// hasNewMarker is set if a marker may exist that the present cleanup does not cover.
	hasNewMarker bool
	// startTime is the Host.GetServiceMilli from which the next cleanup may begin.
	startTime int64
	// partitionKeys are those of the markers that the cleanup covers. It is nil between cleanups.
	partitionKeys map[string]bool
	// position is an engine key without the prefix. The cleanup passes the markers, the timers, and with isEnding the markers again.
	position []byte
	isEnding bool
	// hasSkippedMarker is set if partitionKeys had no room for a marker.
	hasSkippedMarker bool
}

func isMarker(timerKey []byte) bool {
	return len(timerKey) > timerKeyOffset && getTimerTime(timerKey) == markerTimeMs
}

// logMarker accompanies the end of an erasure.
func (e *Evaluator) logMarker(partitionKey []byte, scratch *Scratch) {
	e.logTimer(getTimerSlot(e.state.timerPrefix), markerTimeMs, partitionKey, scratch)
	delete(e.cleanup.partitionKeys, string(partitionKey))
	e.cleanup.hasNewMarker = true
}

func (e *Evaluator) isCleanupDue() bool {
	c := &e.cleanup
	return c.partitionKeys != nil || c.hasNewMarker && e.host.GetServiceMilli() >= c.startTime
}

func (e *Evaluator) newCleanupSweep() *sweepRange {
	c, prefix := &e.cleanup, e.state.timerPrefix
	if c.partitionKeys == nil {
		*c = timerCleanup{partitionKeys: map[string]bool{}, position: encodeTimerTime(markerTimeMs)}
	}
	sweep := &sweepRange{lower: slices.Concat(prefix, c.position), upper: getTimerEnd(prefix), cleanup: c}
	if c.isEnding {
		sweep.upper = slices.Concat(prefix, encodeTimerTime(markerTimeMs+1))
	}
	return sweep
}

// scanStaleTimers makes the next timers of the covered partitions pending, or their markers. It runs outside
// the worker, which uses the timerCleanup only between sweeps.
func (w *expiryWork) scanStaleTimers(view RecordWalker, shardTime shardtime.Time) error {
	step, readSize := w.sweep.cleanup, 0
	return w.sweep.walkTimers(view, shardTime, func(key []byte) bool {
		if readSize += len(key); readSize > maxCleanupReadSize || len(w.pending) == maxExpiryCount {
			return false
		}
		partitionKey := keyspace.GetPartitionKey(key[timerKeyOffset:])
		switch {
		case step.isEnding || !isMarker(key):
			if step.partitionKeys[string(partitionKey)] {
				w.addTimer(key)
			}
		case len(step.partitionKeys) < maxMarkerCount:
			step.partitionKeys[string(partitionKey)] = true
		default:
			step.hasSkippedMarker = true
		}
		return true
	})
}

// deleteStaleTimer takes a timer or a marker that a cleanup has found, and the present record of its key.
func (e *Evaluator) deleteStaleTimer(timerKey []byte, current keyspace.Record, now uint64, scratch *Scratch) {
	if len(current.Extension) == 0 || isMarker(timerKey) {
		e.deleteTimer(timerKey, now, scratch)
	}
}

func (e *Evaluator) finishCleanupStep(sweep *sweepRange) {
	c := &e.cleanup
	switch {
	case !bytes.Equal(sweep.nextPosition, sweep.upper[keyspace.PrefixSize:]):
		c.position = sweep.nextPosition
	case !c.isEnding:
		c.position, c.isEnding = encodeTimerTime(markerTimeMs), true
	case c.hasSkippedMarker:
		*c = timerCleanup{hasNewMarker: true}
	default:
		*c = timerCleanup{hasNewMarker: c.hasNewMarker, startTime: e.host.GetServiceMilli() + cleanupIntervalMs}
	}
}
