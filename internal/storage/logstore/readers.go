package logstore

import (
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/wakeup"
)

const (
	// readerLease is how long a reader's positions last, and so the time in which an interrupted one can continue.
	readerLease = 5 * time.Minute
	// retentionIntervalLength is the time whose positions are merged.
	retentionIntervalLength = 10 * time.Second
)

// ReaderKind tells what a reader outside the cluster loses with its entries. The zero value is no reader.
type ReaderKind uint8

const (
	// ReaderOfCopy is a backup or an export, which can copy a shard again.
	ReaderOfCopy ReaderKind = 1
	// ReaderOfStream is a feed or an archive, which needs every entry.
	ReaderOfStream ReaderKind = 2
)

// retentionInterval has the positions that readers outside the cluster have named within retentionIntervalLength.
// Like a lagging follower, they make the log grow toward the retention budget, and never beyond that.
//
// Invariants:
//   - A position is retained for at least readerLease. It has no owner, so no other reader can replace or evict it.
//   - A store has at most readerLease/retentionIntervalLength + 2 intervals of each kind, whatever the number of readers.
type retentionInterval struct {
	// indexes has, by shard, the last entry that no reader needs. It is nil for the readers of an earlier boot, which may need any entry.
	indexes map[uint32]uint64
	kind    ReaderKind
	endTime time.Time
}

// restoreRetention starts a new lease, because a restart of the cluster interrupts all readers.
func restoreRetention(kind ReaderKind) []retentionInterval {
	if kind == 0 {
		return nil
	}
	return []retentionInterval{{kind: kind, endTime: time.Now().Add(readerLease)}}
}

// updateRetention removes the intervals that have ended, and returns the highest kind of the others. The caller holds the mutex.
func (s *Store) updateRetention() (highestKind ReaderKind) {
	now := time.Now()
	s.retention = slices.DeleteFunc(s.retention, func(interval retentionInterval) bool { return !now.Before(interval.endTime) })
	for _, interval := range s.retention {
		highestKind = max(highestKind, interval.kind)
	}
	return highestKind
}

// RetainEntries keeps the entries after indexes, which are by shard, for readerLease. It ignores a position that the log lacks.
func (s *Store) RetainEntries(kind ReaderKind, indexes map[uint32]uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.updateRetention() < kind {
		s.hasChangedReaders.Store(true)
		wakeup.Signal(s.maintainer.wake)
	}
	endTime := time.Now().Add(readerLease)
	current := slices.IndexFunc(s.retention, func(interval retentionInterval) bool {
		return interval.kind == kind && interval.indexes != nil && !interval.endTime.Before(endTime)
	})
	if current < 0 {
		current, s.retention = len(s.retention), append(s.retention, retentionInterval{map[uint32]uint64{}, kind, endTime.Add(retentionIntervalLength)})
	}
	retained := s.retention[current].indexes
	for id, index := range indexes {
		earlierIndex, isRetained := retained[id]
		if shard := s.index.shards[id]; (shard == nil || index >= shard.TruncatedIndex) && (!isRetained || index < earlierIndex) {
			retained[id] = index
		}
	}
}

// findRetainedIndex returns the first entry of a shard that a reader of at least minKind may need, or 0. The caller holds the mutex.
func (s *Store) findRetainedIndex(shard uint32, minKind ReaderKind) (firstIndex uint64) {
	s.updateRetention()
	for _, interval := range s.retention {
		if index, found := interval.indexes[shard]; (found || interval.indexes == nil) && interval.kind >= minKind && (firstIndex == 0 || index < firstIndex) {
			firstIndex = index + 1
		}
	}
	return firstIndex
}

// isNeededByReader reports whether a reader lacks an entry of shard up to lastIndex. The caller holds the mutex.
func (s *Store) isNeededByReader(shard uint32, lastIndex uint64) bool {
	firstIndex := s.findRetainedIndex(shard, ReaderOfCopy)
	return firstIndex != 0 && firstIndex <= lastIndex
}

// GetRetainedRange returns the first entry that the log has of a shard, and the first that it keeps for a ReaderOfStream or else 0.
func (s *Store) GetRetainedRange(id uint32) (firstIndex, firstRetainedIndex uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if shard := s.index.shards[id]; shard != nil {
		if firstIndex, firstRetainedIndex = shard.TruncatedIndex+1, s.findRetainedIndex(id, ReaderOfStream); firstRetainedIndex != 0 {
			firstRetainedIndex = max(firstRetainedIndex, firstIndex)
		}
	}
	return firstIndex, firstRetainedIndex
}
