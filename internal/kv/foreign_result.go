package kv

import (
	"encoding/binary"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// foreignResults describes a shard's foreign results: stored results with a value of another partition than that of
// their first operation. Such a result names no partition, and its shard does not see the erasures in other shards.
// So the nodes purge each one after its expiry, as if its partition had been erased.
//
// Invariants:
//   - The entry that logs the record of a foreign result has tagForeignResult, which changes count.
//   - State.erasureEndMs is above deadline time while any such record has not expired.
type foreignResults struct {
	count uint64
	// retentionEndMs is the latest expiry of the idempotency records. Its deadline time moves with the retention lag.
	retentionEndMs uint64
}

func (s *State) applyForeignResult(kind keyspace.Kind, expiresAt uint64) {
	s.foreignResults.count++
	if kind.UsesRetentionTime() {
		s.foreignResults.retentionEndMs = max(s.foreignResults.retentionEndMs, expiresAt)
		expiresAt = s.time.ToDeadline(expiresAt)
	}
	s.extendErasureEnd(expiresAt)
}

// GetForeignResultCount returns the number of foreign results so far. One with an early expiry leaves GetErasureEnd unchanged.
func (s *State) GetForeignResultCount() uint64 { return s.foreignResults.count }

// isForeignResult takes the response to operations. If those are nil, each after the first counts as one in another partition.
func isForeignResult(response *onelogv1.Response, operations []*onelogv1.Operation) bool {
	for index, result := range response.Results {
		// A failure has only the result of its operation, and FailedIndex is 0 otherwise.
		index += int(response.FailedIndex)
		if index > 0 && len(result.Value) > 0 && (operations == nil || !request.IsInFirstPartition(operations, index)) {
			return true
		}
	}
	return false
}

func (e *Evaluator) logForeignResult(kind keyspace.Kind, expiresAt uint64) {
	e.entry = binary.AppendUvarint(append(e.entry, tagForeignResult, byte(kind)), expiresAt)
}

// coverCopiedResult takes an idempotency record that is logged without the operations of its request.
func (e *Evaluator) coverCopiedResult(record keyspace.Record) {
	var stored onelogv1.Response
	isValid := len(record.Value) >= fingerprintSize && stored.UnmarshalVTUnsafe(record.Value[fingerprintSize:]) == nil
	if isValid && isForeignResult(&stored, nil) {
		e.logForeignResult(keyspace.KindIdempotency, record.ExpiresAt)
	}
}
