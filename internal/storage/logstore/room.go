package logstore

import (
	"cmp"
	"slices"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// Flushes and moves normally keep a reserve of the replay budget free. When they
// cannot, the caller must stop appending: after a quarter of the reserve it starts no
// writes, and after half it refuses those in flight. The rest is for what it cannot refuse.

// segmentOverhead is what a large append cannot use of each segment: the footer, and the padding of its frames.
const segmentOverhead = 3 * disk.BlockSize

// getElectionMargin returns the part of the replay budget for the frames of elections and of membership changes
// in progress. Nothing can refuse them, and each takes a block, so the reserve of a small segment holds too few.
func (s *Store) getElectionMargin() int64 { return min(16*disk.BlockSize, s.options.ReplayBudget/8) }

// getSegmentBudget returns the part of the replay budget for the segments, including the reserve. It requires s.mutex.
func (s *Store) getSegmentBudget() int64 {
	return s.options.ReplayBudget - s.getElectionMargin() - s.index.getMovedSize()
}

// getReserve returns the part of the replay budget that is kept for the appends during a move.
func (s *Store) getReserve() int64 { return s.options.SegmentSize / 2 }

// GetRoom returns the bytes that the caller may append after unsubmittedBytes, and
// whether it should start no further writes. It does not lock.
func (s *Store) GetRoom(unsubmittedBytes int64) (room int64, isLow bool) {
	reserve, headroom := s.getReserve(), s.headroom.Load()
	headroom -= max(headroom, 0) / s.options.SegmentSize * min(segmentOverhead, reserve)
	room = headroom - s.GetPendingBytes() - unsubmittedBytes - reserve/2
	return room, room < reserve/4
}

// LimitAppends lowers the room to about sizeBytes, until the next call.
func (s *Store) LimitAppends(sizeBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.appendLimit = sizeBytes + s.getReserve()
	s.updateHeadroom()
}

// getHeadroom returns the unused replay budget. It requires s.mutex.
func (s *Store) getHeadroom(pinned *segment) int64 {
	return s.getSegmentBudget() - s.index.getAge(pinned)
}

// updateHeadroom reports whether the reserve is in use. It requires s.mutex.
//
// Entries that are not committed leave the log only through further appends. So
// if neither a flush nor a move can free anything, the reserve is granted again.
func (s *Store) updateHeadroom() (usesReserve bool) {
	active := s.index.getActiveSegment()
	pinned := cmp.Or(s.index.findPinnedSegment(), active)
	headroom := s.getHeadroom(pinned)
	if usesReserve = headroom < s.getReserve(); usesReserve {
		canMove := s.isTruncationEnabled && pinned.sequence+1 < active.sequence
		if !canMove && !s.index.hasFlushableShard(pinned) && !slices.ContainsFunc(s.index.movedSegments, s.index.hasFlushableShard) {
			headroom = s.getReserve()
		}
	}
	s.headroom.Store(min(headroom, s.appendLimit))
	return usesReserve
}

// takeHeadroom follows a frame. It searches the shards only near the limit. It requires s.mutex.
func (s *Store) takeHeadroom(size int64) (usesReserve bool) {
	s.appendLimit -= size
	return s.headroom.Add(-size) < s.getReserve() && s.updateHeadroom()
}
