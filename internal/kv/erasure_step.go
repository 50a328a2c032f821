package kv

import (
	"bytes"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// maxErasureReadSize bounds the records that one step of an erasure reads.
const maxErasureReadSize = 16 << 20

// erasedKinds are the kinds of records that an erasure passes, in this order. From markerFormatVersion, it leaves the timers to a timerCleanup.
var erasedKinds = [...]keyspace.Kind{keyspace.KindData, keyspace.KindIdempotency, keyspace.KindTimer}

// erasurePosition is how far the present term has come with an erasure. A new term starts again, and finds only what remains.
type erasurePosition struct {
	// partitionKey is nil between erasures.
	partitionKey []byte
	kindIndex    int
	// nextKey is an engine key, or nil at the start of a kind.
	nextKey []byte
}

// erasureStep is the part of a sweep that continues an erasure.
type erasureStep struct {
	// position is advanced by scanPartition.
	position erasurePosition
	// changes holds engine keys and their new records. The step ends when they reach maxSize bytes.
	maxSize int
	changes [][2][]byte
}

// findErasure reports whether an erasure can take a step, and sets the position to it. No step is unapplied.
func (e *Evaluator) findErasure() bool {
	if e.erasurePosition.partitionKey != nil {
		return true
	}
	e.waitingErasureCount = 0
	for _, partitionKey := range e.state.erasures {
		if e.erasures.findPartition(partitionKey) >= 0 && !e.hasTransactionIn(partitionKey) {
			e.erasurePosition = erasurePosition{partitionKey: partitionKey}
			return true
		}
		e.waitingErasureCount++
	}
	return false
}

// hasTransactionIn reports whether a transaction locks a key of a partition, or has a commit there that is not applied.
func (e *Evaluator) hasTransactionIn(partitionKey []byte) bool {
	isInPartition := func(key []byte) bool { return bytes.Equal(keyspace.GetPartitionKey(key), partitionKey) }
	for holder := range e.locks.ListHolders() {
		if holder.HasKey(isInPartition) {
			return true
		}
	}
	return e.state.HasIntentWith(func(write *nodev1.Intent_Write) bool { return isInPartition(write.Key) })
}

// newErasureSweep returns the next step. Any text can precede a partition key, so its data can be anywhere in its slot.
func (e *Evaluator) newErasureSweep(maxSize int) *sweepRange {
	position := e.erasurePosition
	slot := keyspace.GetSlot(position.partitionKey)
	var prefix []byte
	switch erasedKinds[position.kindIndex] {
	case keyspace.KindData:
		prefix = keyspace.AppendKey(nil, slot, keyspace.KindData, nil)
	case keyspace.KindIdempotency:
		prefix = appendResultKey(nil, slot, position.partitionKey, nil)
	default:
		prefix = e.state.timerPrefix
	}
	sweep := &sweepRange{lower: position.nextKey, upper: getPrefixEnd(prefix), erasure: &erasureStep{position: position, maxSize: maxSize}}
	if sweep.lower == nil {
		sweep.lower = prefix
	}
	return sweep
}

// scanPartition collects the changes of the step. It runs outside the worker.
func (s *erasureStep) scanPartition(view RecordWalker, shardTime shardtime.Time) error {
	var nextKey []byte
	changedSize, readSize := 0, 0
	lastKey, err := view.WalkStep(shardTime, func(key, encoded []byte) bool {
		if changedSize >= s.maxSize || readSize >= maxErasureReadSize {
			nextKey = bytes.Clone(key)
			return false
		}
		readSize += len(key) + len(encoded)
		if next, isChanged := eraseRecord(s.position.partitionKey, key, encoded); isChanged {
			s.changes, changedSize = append(s.changes, [2][]byte{bytes.Clone(key), next}), changedSize+len(key)+len(next)
		}
		return true
	})
	if lastKey != nil {
		nextKey = slices.Concat(lastKey, []byte{0})
	}
	if s.position.nextKey = nextKey; nextKey == nil {
		s.position.kindIndex++
	}
	return err
}

// eraseRecord returns what the erasure of a partition leaves of the record under an engine key, if it changes that.
func eraseRecord(partitionKey, key, encoded []byte) (next []byte, isChanged bool) {
	switch keyspace.GetKind(key) {
	case keyspace.KindData:
		return nil, bytes.Equal(keyspace.GetPartitionKey(key[keyspace.PrefixSize:]), partitionKey)
	case keyspace.KindTimer:
		return nil, bytes.Equal(keyspace.GetPartitionKey(key[timerKeyOffset:]), partitionKey)
	}
	record, err := keyspace.DecodeRecord(encoded)
	if err != nil || !bytes.HasPrefix(key, appendResultKey(nil, keyspace.GetSlot(partitionKey), partitionKey, nil)) {
		return nil, false
	}
	stored := record.Value
	if record.Value = eraseResult(stored); bytes.Equal(record.Value, stored) {
		return nil, false
	}
	// The engine takes the version with the latest expiry for the newest. The end of the retention stays: see evaluateIdempotent.
	if record.ExpiresAt++; record.Version > 1 {
		record.Version++
	}
	return keyspace.AppendRecord(nil, record), true
}

// logErasureStep adds the changes of a step to the open entry, and ends the erasure after its last.
func (e *Evaluator) logErasureStep(step *erasureStep, now uint64, scratch *Scratch) {
	position := step.position
	if len(step.changes) > 0 {
		e.OpenEntry(now)
		e.removeFence()
		e.beginRequest()
		e.summary.erasureKey = e.state.findErasureKey(position.partitionKey)
	}
	for _, change := range step.changes {
		scratch.key, scratch.record = append(scratch.key[:0], change[0]...), append(scratch.record[:0], change[1]...)
		e.logRecord(scratch)
	}
	isAtTimers := position.kindIndex < len(erasedKinds) && erasedKinds[position.kindIndex] == keyspace.KindTimer
	needsMarker := isAtTimers && len(e.state.timerPrefix) > 0 && e.host.GetFormatVersion() >= markerFormatVersion
	if position.kindIndex == len(erasedKinds) || isAtTimers && len(e.state.timerPrefix) == 0 || needsMarker {
		if bytes.Equal(keyspace.GetPartitionKey(e.timers.blockedKey), position.partitionKey) {
			e.timers.blockedKey = nil
		}
		e.OpenEntry(now)
		if needsMarker {
			e.logMarker(position.partitionKey, scratch)
		}
		e.logErasure(tagNoErasure, position.partitionKey, nil)
		position = erasurePosition{}
	}
	e.erasurePosition = position
}
