package logstore

import (
	"fmt"
	"slices"
	"sort"

	"github.com/dorellpay/onelog/internal/wire"
)

// HardState is the part of a Raft replica's state that survives a restart.
type HardState struct {
	Term   uint64 `json:"term"`
	Vote   uint64 `json:"vote"`
	Commit uint64 `json:"commit"`
}

// TermRun gives the term of the entries from FirstIndex up to the next run.
type TermRun struct {
	FirstIndex uint64 `json:"first_index"`
	Term       uint64 `json:"term"`
}

// ShardLog describes one shard's log, which holds (TruncatedIndex, LastIndex].
type ShardLog struct {
	ReplicaID      uint64    `json:"replica_id"`
	HardState      HardState `json:"hard_state"`
	TruncatedIndex uint64    `json:"truncated_index"`
	TruncatedTerm  uint64    `json:"truncated_term"`
	LastIndex      uint64    `json:"last_index"`
	Terms          []TermRun `json:"terms"`
}

// ContainsEntry requires an index from TruncatedIndex on.
func (l ShardLog) ContainsEntry(index, term uint64) bool {
	return index <= l.LastIndex && l.FindTerm(index) == term
}

// FindTerm requires an index from TruncatedIndex to LastIndex.
func (l ShardLog) FindTerm(index uint64) uint64 {
	foundTerm := l.TruncatedTerm
	for _, run := range l.Terms {
		if run.FirstIndex <= index {
			foundTerm = run.Term
		}
	}
	return foundTerm
}

// extent is the run of one shard's live entries that one segment received. It
// ends where the next extent starts.
type extent struct {
	segment    *segment
	firstIndex uint64
	// locations is set until the segment is sealed, and table afterwards. Readers
	// share locations, so its elements are never overwritten.
	locations []location
	table     span
	// movedTable is set while the segment's moved file holds a copy of the extent.
	movedTable span
}

func (e *extent) isMoved() bool { return e.movedTable.size > 0 }

// shardState is the in-memory index of one shard.
//
// Invariant: extents cover exactly (TruncatedIndex, LastIndex] and ascend in
// both index and segment sequence.
type shardState struct {
	ShardLog
	flushedIndex uint64
	extents      []extent
	// expectedLocationCount sizes the next extent, so that it rarely has to grow.
	expectedLocationCount int
	// hasFailedFlush is set from RecordFlushFailure until SetFlushedIndex.
	hasFailedFlush bool
}

// countExtentsBefore returns the number of extents that start before index.
func (s *shardState) countExtentsBefore(index uint64) int {
	return sort.Search(len(s.extents), func(i int) bool { return s.extents[i].firstIndex >= index })
}

// findExtentAfter returns the position of the extent that holds entry index+1:
// 0 if that entry is truncated, and len(extents) if it is beyond LastIndex.
func (s *shardState) findExtentAfter(index uint64) int {
	if index >= s.LastIndex {
		return len(s.extents)
	}
	return max(0, s.countExtentsBefore(index+2)-1)
}

// findExtentIn returns the position of the shard's extent in a segment.
func (s *shardState) findExtentIn(target *segment) (int, bool) {
	i := sort.Search(len(s.extents), func(i int) bool { return s.extents[i].segment.sequence >= target.sequence })
	return i, i < len(s.extents) && s.extents[i].segment == target
}

// getLastIndex returns the last live entry of extent i.
func (s *shardState) getLastIndex(i int) uint64 {
	if i+1 < len(s.extents) {
		return s.extents[i+1].firstIndex - 1
	}
	return s.LastIndex
}

// getPreviousSequence returns the segment of the extent before extent i, or 0.
func (s *shardState) getPreviousSequence(i int) uint64 {
	if i == 0 {
		return 0
	}
	return s.extents[i-1].segment.sequence
}

// appendEntries indexes an append record of a frame at frameOffset in active.
func (s *shardState) appendEntries(r *record, frame []byte, active *segment, frameOffset int64) error {
	if r.index <= s.TruncatedIndex || r.index > s.LastIndex+1 {
		return fmt.Errorf("append to shard %d: entry index %d, expected %d to %d", r.shard, r.index, s.TruncatedIndex+1, s.LastIndex+1)
	}
	if r.index <= s.LastIndex {
		s.discardFrom(r.index, r.previousSequence)
	}
	if count := len(s.extents); count == 0 || s.extents[count-1].segment != active {
		s.extents = append(s.extents, extent{segment: active, firstIndex: r.index, locations: make([]location, 0, s.expectedLocationCount)})
	}
	last := &s.extents[len(s.extents)-1]
	last.locations = append(last.locations, location{span{uint32(frameOffset) + uint32(r.bodyOffset), uint32(r.bodySize), r.bodyChecksum}, r.index})

	s.LastIndex = r.index - 1
	for decoder := wire.NewDecoder(r.getBody(frame)); decoder.Len() > 0; {
		s.LastIndex++
		if term, _, _ := decoder.ReadEntryFields(); len(s.Terms) == 0 || s.Terms[len(s.Terms)-1].Term != term {
			s.Terms = append(s.Terms, TermRun{FirstIndex: s.LastIndex, Term: term})
		}
	}
	return nil
}

// discardFrom removes the entries from index on. previousSequence holds entry index-1.
func (s *shardState) discardFrom(index, previousSequence uint64) {
	s.Terms = s.Terms[:s.countTermsBefore(index)]
	s.extents = slices.Delete(s.extents, s.countExtentsBefore(index), len(s.extents))
	if count := len(s.extents); count > 0 {
		last := &s.extents[count-1]
		last.locations = slices.Clip(last.locations[:countLocationsBefore(last.locations, index)])
		if last.segment.isPlaceholder {
			last.segment.sequence = previousSequence
		}
	}
}

// truncateThrough removes extent i and those before it.
func (s *shardState) truncateThrough(i int) {
	s.TruncatedIndex = s.getLastIndex(i)
	s.TruncatedTerm = s.Terms[s.countTermsBefore(s.TruncatedIndex+1)-1].Term
	s.extents = slices.Delete(s.extents, 0, i+1)
	if s.TruncatedIndex == s.LastIndex {
		s.Terms = nil
		return
	}
	s.Terms = s.Terms[s.countTermsBefore(s.TruncatedIndex+2)-1:]
	s.Terms[0].FirstIndex = s.TruncatedIndex + 1
}

func (s *shardState) countTermsBefore(index uint64) int {
	return sort.Search(len(s.Terms), func(i int) bool { return s.Terms[i].FirstIndex >= index })
}

func countLocationsBefore(locations []location, index uint64) int {
	return sort.Search(len(locations), func(i int) bool { return locations[i].firstIndex >= index })
}
