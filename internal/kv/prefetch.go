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
