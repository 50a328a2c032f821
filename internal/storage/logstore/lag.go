package logstore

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

// updateFlushLag requires s.mutex.
func (s *Store) updateFlushLag() {
	lag, maxAge := FlushLagNone, s.getMaxUnflushedAge()
	if pinned := s.index.findPinnedSegment(); pinned != nil && s.getNextAge(pinned) > maxAge &&
		s.index.countFlushableShards(pinned) > max(len(s.index.shards)/laggingShardDivisor, minLaggingShardCount) {
		if lag = FlushLagHigh; s.getNextAge(pinned)-s.options.SegmentSize > maxAge {
			lag = FlushLagFull
		}
	}
	s.flushLag.Store(uint32(lag))
}

// countFlushableShards leaves out the shards whose unflushed entries are all
// uncommitted, because no flush releases those.
func (x *logIndex) countFlushableShards(target *segment) (count int) {
	for id, shard := range x.shards {
		if shard.HardState.Commit > shard.flushedIndex && x.hasUnflushedEntries(id, target) {
			count++
		}
	}
	return count
}
