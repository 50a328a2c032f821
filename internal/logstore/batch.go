package logstore

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/disk"
	"github.com/dorellpay/onelog/internal/wire"
)

// maxIdleBufferSize is the largest buffer that is kept for reuse.
const maxIdleBufferSize = 4 << 20

// Batch collects records for Submit. The zero value is ready for use. Methods
// copy their arguments. A Batch is not safe for concurrent use.
type Batch struct {
	records []record
	// bodies holds the body of each record, in order.
	bodies []byte
}

// Append records a shard's hard state and entries. The entries may be empty;
// otherwise they are consecutive and replace any from entries[0].Index on.
func (b *Batch) Append(shard uint32, state HardState, entries []*raftpb.Entry) {
	r := record{kind: kindAppendWithVote, shard: shard, state: state, index: state.Commit, entryCount: uint64(len(entries))}
	if len(entries) > 0 {
		r.index = entries[0].GetIndex()
	}
	start := len(b.bodies)
	for i, entry := range entries {
		if entry.GetIndex() != r.index+uint64(i) {
			panic(fmt.Sprintf("append to shard %d: entry index %d, expected %d", shard, entry.GetIndex(), r.index+uint64(i)))
		}
		b.bodies = wire.AppendEntry(b.bodies, entry)
	}
	r.bodySize, r.bodyChecksum = len(b.bodies)-start, disk.UpdateChecksum(0, b.bodies[start:])
	b.records = append(b.records, r)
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

// IsEmpty reports whether the batch has no records.
func (b *Batch) IsEmpty() bool { return len(b.records) == 0 }

func (b *Batch) addNodeState(state []byte) {
	b.records = append(b.records, record{kind: kindNodeState, bodySize: len(state)})
	b.bodies = append(b.bodies, state...)
}

func (b *Batch) clear() {
	b.records, b.bodies = b.records[:0], b.bodies[:0]
	if cap(b.bodies) > maxIdleBufferSize {
		*b = Batch{}
	}
}
