package kv

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxErasureCount bounds the partitions that a shard erases at once, and maxRunnableErasureCount those of them that wait for no
// transaction. Their steps run in sequence, and a cut waits for all of them. Further requests wait.
const maxErasureCount, maxRunnableErasureCount = 16, 2

// erasureKeyFormatVersion is the first format version with tagKeyedErasure.
const erasureKeyFormatVersion = 6

// erasureList holds the partition keys that a shard is erasing, oldest first. It is immutable.
//
// An erase request only adds its partition key to the list. The leader, whichever replica that is, then deletes the
// partition's records and the values in its stored results in steps of bounded size, and removes the key from the list.
//
// Invariants:
//   - While a partition key is listed, no request reads or writes a record of it, and no on_expiry runs in it. So
//     an erasure of any size is atomic, and its steps need no overlay.
//   - The first step follows the end of the partition's intents and read locks, which precede the erasure.
//   - The erase request is answered after the last step, at which it takes effect.
//   - The list is part of the applied state, so an erasure that has begun ends after any crash.
type erasureList [][]byte

func (l erasureList) containsKey(key []byte) bool {
	return len(l) > 0 && l.findPartition(keyspace.GetPartitionKey(key)) >= 0
}

func (l erasureList) findPartition(partitionKey []byte) int {
	return slices.IndexFunc(l, func(listed []byte) bool { return bytes.Equal(listed, partitionKey) })
}

// containsRequest reports whether message names a key of a listed partition.
func (l erasureList) containsRequest(message *onelogv1.Request) bool {
	if len(l) == 0 {
		return false
	} else if message.Scan != nil {
		return l.containsKey(message.Scan.Prefix)
	}
	return slices.ContainsFunc(message.Operations, func(operation *onelogv1.Operation) bool { return l.containsKey(operation.Key) })
}

// applyEffect returns the list after an effect with tagErasure or tagNoErasure.
func (l erasureList) applyEffect(tag byte, partitionKey []byte) (erasureList, error) {
	index := l.findPartition(partitionKey)
	switch {
	case tag == tagErasure && index < 0:
		return append(slices.Clip(l), bytes.Clone(partitionKey)), nil
	case tag == tagNoErasure && index >= 0:
		return slices.Concat(l[:index], l[index+1:]), nil
	default:
		return nil, fmt.Errorf("tag %d names the erasure at index %d of %d: %w", tag, index, len(l), wire.ErrMalformed)
	}
}

func (s *State) applyErasure(next *effect) (err error) {
	s.erasures, err = s.erasures.applyEffect(next.tag, next.key)
	if len(next.message) > 0 {
		s.erasureKeys = append(slices.Clip(s.erasureKeys), &nodev1.ErasureKey{PartitionKey: bytes.Clone(next.key), IdempotencyKey: bytes.Clone(next.message)})
	}
	if next.tag == tagNoErasure {
		s.erasureKeys = slices.DeleteFunc(slices.Clone(s.erasureKeys), func(key *nodev1.ErasureKey) bool { return bytes.Equal(key.PartitionKey, next.key) })
		// The results of sessions name no partition, so they keep its values until they expire.
		s.advanceErasureEnd(max(s.time.Deadline, s.sessions.getLastExpiry()))
	}
	return err
}

// advanceErasureEnd moves the erasure end beyond both its present value and timeMs, which starts another purge.
func (s *State) advanceErasureEnd(timeMs uint64) {
	previousEnd := s.erasureEndMs
	s.extendErasureEnd(timeMs + 1)
	s.extendErasureEnd(previousEnd + 1)
}

// findErasureKey returns the idempotency key of a listed partition's erasure, or nil.
func (s *State) findErasureKey(partitionKey []byte) []byte {
	for _, key := range s.erasureKeys {
		if bytes.Equal(key.PartitionKey, partitionKey) {
			return key.IdempotencyKey
		}
	}
	return nil
}

// extendErasureEnd takes a deadline time at which values to purge expire. An idle leader logs that time.
func (s *State) extendErasureEnd(expiresAt uint64) {
	if s.erasureEndMs = max(s.erasureEndMs, expiresAt); expiresAt > s.time.Deadline {
		s.expiries.addExpiry(expiresAt)
	}
}

func (t *sessionTable) getLastExpiry() (lastExpiry uint64) {
	for _, current := range t.sessions {
		lastExpiry = max(lastExpiry, current.expiresAt)
	}
	return lastExpiry
}

// GetErasureEnd returns a deadline time from which the state has no value of the partitions that
// were erased so far, and none of the foreign results so far. It grows with each erasure, and is 0 before the first of either.
func (s *State) GetErasureEnd() uint64 { return s.erasureEndMs }

// IsErasing reports whether the task has a key of a partition whose erasure has not been applied completely.
func (s *State) IsErasing(task *Task) bool { return s.erasures.containsRequest(task.Request) }

// HasErasure reports whether an erasure has been evaluated, and has not been applied completely.
func (e *Evaluator) HasErasure() bool { return len(e.erasures) > 0 || len(e.state.erasures) > 0 }

// MustAwaitErasure reports whether the task cannot be evaluated before an erasure has ended.
func (e *Evaluator) MustAwaitErasure(task *Task) bool {
	isFull := len(e.erasures) >= min(maxRunnableErasureCount+e.waitingErasureCount, maxErasureCount)
	return e.erasures.containsRequest(task.Request) || isFull && request.IsErase(task.Request)
}

func (e *Evaluator) executeErase(task *Task) *onelogv1.Response {
	var idempotencyKey []byte
	if e.host.GetFormatVersion() >= erasureKeyFormatVersion {
		idempotencyKey = getStoredIdempotencyKey(task.Request.Idempotency)
	}
	e.logErasure(tagErasure, keyspace.GetPartitionKey(task.Request.Operations[0].Key), idempotencyKey)
	return newResponse(request.Applied, 1)
}

func (e *Evaluator) logErasure(tag byte, partitionKey, idempotencyKey []byte) {
	erasures, err := e.erasures.applyEffect(tag, partitionKey)
	if err != nil {
		panic(fmt.Sprintf("log an erasure: %v", err))
	}
	if e.erasures = erasures; len(idempotencyKey) == 0 {
		e.entry = wire.AppendBytes(append(e.entry, tag), partitionKey)
	} else {
		e.entry = wire.AppendBytes(wire.AppendBytes(append(e.entry, tagKeyedErasure), partitionKey), idempotencyKey)
	}
}

// eraseResult returns the value of an idempotency record without anything that the response has of a record. It
// keeps the fingerprint, the outcome, the error code and the number of results.
func eraseResult(value []byte) []byte {
	var stored onelogv1.Response
	if len(value) < fingerprintSize || stored.UnmarshalVTUnsafe(value[fingerprintSize:]) != nil {
		// Only a damaged import stores such a record, which then matches no request.
		stored.Reset()
	}
	erased := &onelogv1.Response{
		Outcome: stored.Outcome, FailedIndex: stored.FailedIndex, Results: slices.Repeat([]*onelogv1.Result{{IsErased: true}}, len(stored.Results)),
		Decision: stored.Decision,
	}
	if stored.Error != nil {
		erased.Error = &onelogv1.Error{Code: stored.Error.Code, Message: request.FormatCode(stored.Error.Code) + ": the partition was erased since"}
	}
	encoded := make([]byte, fingerprintSize)
	copy(encoded, value)
	return appendResponse(encoded, erased)
}
