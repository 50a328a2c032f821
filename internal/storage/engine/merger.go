package engine

import (
	"bytes"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
)

// recordsPerHit limits the added cost of operand lookups, 10 to 30 µs each, to
// 4 µs per written record.
const recordsPerHit = 8

// recordMerger lets compactions discard the values of expired records, although
// Pebble has no compaction filter. A flush writes such a record as a merge
// operand, and the newest operand is the key's value.
//
// The key stays, with an empty value, until a rewrite: it may hide an older
// record. journal/expiry.md has the measurements.
type recordMerger struct {
	// shard is nil if the key's shard is not registered yet.
	shard *shard
	// prefix has the key's kind.
	prefix [keyspace.PrefixSize]byte
	value  []byte
}

// isDiscardable reports whether a record has a TTL, and a value that is most of its size.
func isDiscardable(key, value []byte, expiresAt uint64) bool {
	return expiresAt != 0 && len(value) > len(key)
}

// chooseOperands reports whether a flush writes its recordCount discardable
// records as operands. The lookup of an operand continues through all older
// tables, so a shard that reads such records often is left to the rewrite.
func (s *shard) chooseOperands(recordCount uint64) bool {
	return s.discardableHitCount.Swap(0) <= recordCount/recordsPerHit
}

func (e *Engine) newRecordMerger(key, value []byte) (pebble.ValueMerger, error) {
	return &recordMerger{e.findShard(key), [keyspace.PrefixSize]byte(key), bytes.Clone(value)}, nil
}

func (m *recordMerger) MergeOlder([]byte) error { return nil }

func (m *recordMerger) MergeNewer(value []byte) error {
	m.value = bytes.Clone(value)
	return nil
}

// Finish keeps the value if includesBase is set. Every reader sets it, and a
// reader's shard time may be below the flushed one.
func (m *recordMerger) Finish(includesBase bool) ([]byte, io.Closer, error) {
	if includesBase || m.shard == nil {
		return m.value, nil, nil
	}
	if flushedTime := m.shard.flushedTime.Load(); flushedTime != nil {
		if _, isLive := getExpiry(m.prefix[:], m.value, flushedTime); !isLive {
			m.shard.discardedBytes.Add(uint64(len(m.value)))
			return nil, nil, nil
		}
	}
	return m.value, nil, nil
}
