package kv

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/prefetch"
)

// maxPrefetchCount bounds the records for which one call prefetches.
const maxPrefetchCount = 64

// PrefetchEntries prepares the calls of ApplyEntry for entries.
func (s *State) PrefetchEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		prefetch.LoadValue(entry)
	}
	prefetch.LoadValue(s)
	prefetch.LoadValue(s.active)
	size := 0
	for _, entry := range entries {
		prefetch.LoadSlice(entry.Data)
		size += len(entry.Data)
	}
	s.active.PrefetchTail(size)
	hashes := make([]uint32, 0, maxPrefetchCount)
	var next effect
	for _, entry := range entries {
		reader := newEntryReader(GetEntryData(entry))
		for len(hashes) < maxPrefetchCount && reader.readEffect(&next) {
			if next.tag == tagRecord {
				hashes = append(hashes, s.active.PrefetchSlot(next.key))
			} else {
				s.transactions.prefetchEffect(&next)
			}
		}
	}
	for _, hash := range hashes {
		s.active.PrefetchEntry(hash)
	}
}

// TaskPrefetchDepth is the number of levels of Task.Prefetch.
const TaskPrefetchDepth = 4

// Prefetch prepares another evaluation of a task. Each level waits for the previous one.
func (t *Task) Prefetch(level int) {
	switch level {
	case 0:
		prefetch.LoadValue(t.Request)
		prefetch.LoadValue(t.Transaction)
		prefetch.LoadSlice(t.lookups)
	case 1:
		prefetch.LoadSlice(t.Request.Operations)
		prefetch.LoadValue(t.Request.Idempotency)
	case 2:
		prefetch.LoadSlice(t.Request.Idempotency.GetKey())
		for _, operation := range t.Request.Operations {
			prefetch.LoadValue(operation)
		}
	default:
		for _, operation := range t.Request.Operations {
			prefetch.LoadSlice(operation.Key)
			prefetch.LoadValue(operation.Min)
		}
	}
}
