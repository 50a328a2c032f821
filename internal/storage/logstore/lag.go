package logstore

import "github.com/dorellpay/onelog/internal/wakeup"

// FlushLag tells whether flushes in general are slower than the log. Moving entries
// aside would then copy most of the log, which frees nothing and slows the flushes
// further. So nothing is moved, and the caller must slow its appends instead.
type FlushLag uint32

const (
	// FlushLagNone means that few shards, or none, hold old entries.
	FlushLagNone FlushLag = iota
	// FlushLagHigh means that many shards hold entries that pass the age limit at the next rollover.
	FlushLagHigh
	// FlushLagFull means that these entries have passed the age limit.
	FlushLagFull
)

const (
	// "Many" is more than 1/laggingShardDivisor of the shards, and more than minLaggingShardCount.
	laggingShardDivisor  = 8
	minLaggingShardCount = 8
)

// GetFlushLag returns the lag at the latest rollover or flush, without locking.
func (s *Store) GetFlushLag() FlushLag { return FlushLag(s.flushLag.Load()) }

// RecordFlushFailure excludes a shard from the flush lag until its next SetFlushedIndex.
// Slower appends would not help its flush, so its entries are moved aside.
func (s *Store) RecordFlushFailure(shard uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state := s.index.shards[shard]; state != nil && !state.hasFailedFlush {
		state.hasFailedFlush = true
		wakeup.Signal(s.maintainer.wake)
	}
}

// updateFlushLag requires s.mutex.
func (s *Store) updateFlushLag() {
	lag, maxAge := FlushLagNone, s.getMaxUnflushedAge()
	if pinned := s.index.findPinnedSegment(); pinned != nil && s.getNextAge(pinned) > maxAge &&
		s.index.countLaggingShards(pinned) > max(len(s.index.shards)/laggingShardDivisor, minLaggingShardCount) {
		if lag = FlushLagHigh; s.index.getActiveSegment().logOffset-pinned.logOffset > maxAge {
			lag = FlushLagFull
		}
	}
	s.flushLag.Store(uint32(lag))
}

func (x *logIndex) countLaggingShards(target *segment) (count int) {
	for id, shard := range x.shards {
		if !shard.hasFailedFlush && x.isFlushable(id, target) {
			count++
		}
	}
	return count
}

func (x *logIndex) hasFlushableShard(target *segment) bool {
	for id := range x.shards {
		if x.isFlushable(id, target) {
			return true
		}
	}
	return false
}

// isFlushable is false for a shard whose unflushed entries are all uncommitted, because no flush releases those.
func (x *logIndex) isFlushable(id uint32, target *segment) bool {
	shard := x.shards[id]
	return shard.HardState.Commit > shard.flushedIndex && x.hasUnflushedEntries(id, target)
}
