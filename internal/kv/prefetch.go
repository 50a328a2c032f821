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

// maxPrefetchedLookupCount bounds the work for one task.
const maxPrefetchedLookupCount = 4

// PrefetchTask prepares the evaluation of task, which is in the CPU cache. See prefetch.LoadBatch.
func (s *State) PrefetchTask(task *Task, depth int, scratch *Scratch) {
	message := task.Request
	lookups := task.lookups[:min(len(task.lookups), maxPrefetchedLookupCount)]
	switch depth {
	case 0:
		prefetch.LoadValue(message)
		prefetch.LoadSlice(lookups)
	case 1:
		prefetch.LoadSlice(message.Operations)
		prefetch.LoadValue(message.Idempotency)
		prefetch.LoadValue(s.active)
	case 2:
		for _, operation := range message.Operations[:min(len(message.Operations), maxPrefetchedLookupCount)] {
			prefetch.LoadValue(operation)
		}
		prefetch.LoadSlice(message.Idempotency.GetKey())
	case 3:
		for _, operation := range message.Operations[:min(len(message.Operations), maxPrefetchedLookupCount)] {
			prefetch.LoadSlice(operation.Key)
			prefetch.LoadSlice(operation.Value)
		}
	case 4, 5:
		for index := range lookups {
			if !lookups[index].isBlind {
				scratch.key = task.appendKey(scratch.key[:0], index)
				if hash := s.active.PrefetchSlot(scratch.key); depth == 5 {
					s.active.PrefetchEntry(hash)
				}
			}
		}
	}
}
