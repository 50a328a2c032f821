package logstore

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wire"
)

const (
	// maxIdleBufferSize is the largest buffer that is kept for reuse.
	maxIdleBufferSize = 4 << 20
	// From minSharedSize bytes on, an append's entries are copied only once, by the writer.
	minSharedSize = 1 << 10
)

// Batch collects records for Submit. The zero value is ready for use. A Batch
// is not safe for concurrent use.
type Batch struct {
	records []record
	// bodies and sharedEntries hold the body of each record, in order.
	bodies        []byte
	sharedEntries []*raftpb.Entry
	// bodySize is the sum over the appends.
	bodySize int
}

// Append records a shard's hard state and entries. The entries may be empty;
// otherwise they are consecutive and replace any from entries[0].Index on.
// The caller may reuse the slice, but must not change an entry or its data.
func (b *Batch) Append(shard uint32, state HardState, entries []*raftpb.Entry) {
	r := record{kind: kindAppendWithVote, shard: shard, state: state, index: state.Commit, entryCount: uint64(len(entries))}
	if len(entries) > 0 {
		r.index = entries[0].GetIndex()
	}
	for i, entry := range entries {
		if entry.GetIndex() != r.index+uint64(i) {
			panic(fmt.Sprintf("append to shard %d: entry index %d, expected %d", shard, entry.GetIndex(), r.index+uint64(i)))
		}
		r.bodySize += wire.GetEntrySize(entry)
	}
	if r.isShared = r.bodySize >= minSharedSize; r.isShared {
		b.sharedEntries = append(b.sharedEntries, entries...)
	} else {
		b.bodies = appendEntries(b.bodies, entries)
	}
	b.bodySize += r.bodySize
	b.records = append(b.records, r)
}

func appendEntries(buffer []byte, entries []*raftpb.Entry) []byte {
	for _, entry := range entries {
		buffer = wire.AppendEntry(buffer, entry)
	}
	return buffer
}

// splitFirstRecord divides an append of several entries whose body exceeds maxBodySize. A crash
// between the parts leaves the same log as a shorter append, whose ticket was never durable.
func (b *Batch) splitFirstRecord(maxBodySize int) {
	if r := &b.records[0]; r.bodySize <= maxBodySize || !r.isShared || r.entryCount == 1 {
		return
	}
	head, tail := b.records[0], b.records[0]
	head.entryCount, head.bodySize, head.ticket = 0, 0, 0
	for _, entry := range b.sharedEntries[:tail.entryCount] {
		size := wire.GetEntrySize(entry)
		if head.entryCount > 0 && head.bodySize+size > maxBodySize {
			break
		}
		head.entryCount, head.bodySize = head.entryCount+1, head.bodySize+size
	}
	tail.index, tail.entryCount, tail.bodySize = head.index+head.entryCount, tail.entryCount-head.entryCount, tail.bodySize-head.bodySize
	head.state.Commit, head.isPartial = min(head.state.Commit, tail.index-1), true
	b.records = slices.Concat([]record{head, tail}, b.records[1:])
}

// encodeRecord appends the first record to frame, and removes it from the batch.
func (b *Batch) encodeRecord(frame []byte) []byte {
	r := &b.records[0]
	frame = appendRecordHeader(frame, r)
	if r.isShared {
		frame, b.sharedEntries = appendEntries(frame, b.sharedEntries[:r.entryCount]), b.sharedEntries[r.entryCount:]
	} else {
		frame, b.bodies = append(frame, b.bodies[:r.bodySize]...), b.bodies[r.bodySize:]
	}
	r.bodyChecksum = disk.UpdateChecksum(0, r.getBody(frame))
	b.records = b.records[1:]
	return frame
}

// Reset creates a shard's log, or discards all of it. The next entry is
// index+1, and index counts as flushed.
func (b *Batch) Reset(shard uint32, replicaID uint64, state HardState, index, term uint64) {
	b.records = append(b.records, record{kind: kindReset, shard: shard, replicaID: replicaID, state: state, index: index, term: term})
}

// Remove deletes a shard's log and hard state.
func (b *Batch) Remove(shard uint32) {
	b.records = append(b.records, record{kind: kindRemove, shard: shard})
}

// GetSize returns the approximate bytes that the batch adds to the log.
func (b *Batch) GetSize() int64 { return int64(b.bodySize + len(b.records)*typicalRecordHeaderSize) }

// IsEmpty reports whether the batch has no records.
func (b *Batch) IsEmpty() bool { return len(b.records) == 0 }

// takeRecords appends the records of other, which the caller must then clear. An empty batch exchanges its buffers instead.
func (b *Batch) takeRecords(other *Batch) {
	if b.IsEmpty() {
		*b, *other = *other, *b
		return
	}
	b.records, b.bodies = append(b.records, other.records...), append(b.bodies, other.bodies...)
	b.sharedEntries, b.bodySize = append(b.sharedEntries, other.sharedEntries...), b.bodySize+other.bodySize
}

func (b *Batch) addNodeState(state []byte) {
	b.records = append(b.records, record{kind: kindNodeState, bodySize: len(state)})
	b.bodies = append(b.bodies, state...)
}

func (b *Batch) clear() {
	clear(b.sharedEntries)
	*b = Batch{records: b.records[:0], bodies: b.bodies[:0], sharedEntries: b.sharedEntries[:0]}
	if cap(b.bodies) > maxIdleBufferSize {
		*b = Batch{}
	}
}
