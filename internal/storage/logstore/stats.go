package logstore

import (
	"cmp"
	"slices"
)

// Stats describes the log. The unsigned fields count from Open.
type Stats struct {
	// SizeBytes is the size of the segments, including spares, and the moved files.
	SizeBytes int64
	// ReplayBytes bounds what Replay would read after a restart.
	ReplayBytes int64
	// PinningShards have unflushed entries beyond the replay budget, oldest first.
	PinningShards []uint32
	// SyncCount counts frames. PayloadBytes are their records.
	SyncCount, PayloadBytes, PaddingBytes uint64
	// OverheadBytes are frame headers, footers, control blocks and zero fill.
	OverheadBytes                     uint64
	MovedBytes, TruncatedSegmentCount uint64
}

// GetStats returns the current statistics.
func (s *Store) GetStats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := s.counters
	stats.PinningShards = s.index.findShardsOlderThan(s.getMaxUnflushedAge())
	stats.ReplayBytes = s.index.getMovedSize()
	stats.SizeBytes = s.spareBytes + stats.ReplayBytes
	for _, retained := range s.index.segments {
		stats.SizeBytes += retained.size
	}
	if pinned := s.index.findPinnedSegment(); pinned != nil {
		for _, later := range s.index.segments[pinned.sequence-s.index.segments[0].sequence:] {
			stats.ReplayBytes += later.entrySize
		}
	}
	return stats
}

// GetAppendedBytes returns the sum of Stats.PayloadBytes and Stats.PaddingBytes, without a visit of each shard.
func (s *Store) GetAppendedBytes() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.counters.PayloadBytes + s.counters.PaddingBytes
}

// GetFlushCandidates returns the shards with unflushed entries that are older
// than 3/4 of the age limit or were moved aside, oldest first. While the
// disk is nearly full, it returns every shard whose flush can free a segment. It also returns those that Purge awaits.
func (s *Store) GetFlushCandidates() []uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The margin lowers the age limit, but must not shorten the time that a flush has before it.
	age := max(3*s.getMaxUnflushedAge()-s.getElectionMargin(), 0) / 4
	if s.GetFlushLag() != FlushLagNone {
		// The log may have stopped growing, so the shards that cause the lag must be among them.
		if pinned := s.index.findPinnedSegment(); pinned != nil {
			age = min(age, s.index.getAge(pinned)-1)
		}
	}
	if s.maintainer.getSpaceError() != nil || s.LacksSpace() {
		age = min(age, s.index.getActiveSegment().dataSize)
	}
	if purgeAge, isPurging := s.getPurgeAge(); isPurging {
		age = min(age, purgeAge)
	}
	return s.index.findShardsOlderThan(age)
}

func (x *logIndex) findShardsOlderThan(age int64) []uint32 {
	if x.unflushedBound != nil && x.getAge(x.unflushedBound) <= age && len(x.movedSegments) == 0 {
		return nil
	}
	var ids []uint32
	sequences := map[uint32]uint64{}
	x.unflushedBound = x.getActiveSegment()
	for id, shard := range x.shards {
		i := shard.findExtentAfter(shard.flushedIndex)
		if i == len(shard.extents) {
			continue
		}
		e := &shard.extents[i]
		if e.segment.sequence < x.unflushedBound.sequence {
			x.unflushedBound = e.segment
		}
		if e.isMoved() || x.getAge(e.segment) > age {
			ids, sequences[id] = append(ids, id), e.segment.sequence
		}
	}
	slices.SortFunc(ids, func(a, b uint32) int { return cmp.Or(cmp.Compare(sequences[a], sequences[b]), cmp.Compare(a, b)) })
	return ids
}

func (x *logIndex) getMovedSize() (size int64) {
	for _, moved := range x.movedSegments {
		size += moved.movedSize
	}
	return size
}

func (s *Store) addOverheadBytes(size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counters.OverheadBytes += uint64(size)
}
