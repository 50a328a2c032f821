package logstore

import (
	"maps"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/wakeup"
)

const (
	// readerLease is how long a reader's positions last, and so the time in which an interrupted one can continue.
	readerLease    = 5 * time.Minute
	maxReaderCount = 256
)

// externalReader copies the log from outside the cluster. Like a lagging follower, it makes the log
// grow toward the retention budget while it needs the oldest segment, and never beyond that.
type externalReader struct {
	// indexes has, by shard, the last entry that the reader no longer needs. It is nil for a
	// reader of an earlier boot, which may need any entry until it renews its indexes.
	indexes map[uint32]uint64
	endTime time.Time
}

// restoreReaders starts a new lease for each reader, because a restart of the cluster interrupts all of them.
func restoreReaders(readerIDs []uint64) map[uint64]externalReader {
	readers := map[uint64]externalReader{}
	for _, readerID := range readerIDs {
		readers[readerID] = externalReader{endTime: time.Now().Add(readerLease)}
	}
	return readers
}

// takeReaderIDs returns the readers for the control file, which are those with the latest renewals. The caller holds the mutex.
func (s *Store) takeReaderIDs() []uint64 {
	s.hasChangedReaders.Store(false)
	readerIDs := slices.SortedFunc(maps.Keys(s.readers), func(a, b uint64) int { return s.readers[b].endTime.Compare(s.readers[a].endTime) })
	readerIDs = slices.DeleteFunc(readerIDs, func(readerID uint64) bool { return time.Now().After(s.readers[readerID].endTime) })
	return readerIDs[:min(len(readerIDs), maxStoredReaderCount)]
}

// SetReaderIndexes keeps indexes, which replace those of the same readerID. Empty indexes remove the reader.
func (s *Store) SetReaderIndexes(readerID uint64, indexes map[uint32]uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if wasKnown := now.Before(s.readers[readerID].endTime); wasKnown != (len(indexes) > 0) {
		s.hasChangedReaders.Store(true)
		wakeup.Signal(s.maintainer.wake)
	}
	maps.DeleteFunc(s.readers, func(id uint64, reader externalReader) bool { return id == readerID || now.After(reader.endTime) })
	if len(indexes) == 0 {
		return
	}
	if len(s.readers) >= maxReaderCount {
		// A running reader renews its indexes every few seconds, so this one has most likely ended.
		delete(s.readers, slices.MinFunc(slices.Collect(maps.Keys(s.readers)), func(a, b uint64) int {
			return s.readers[a].endTime.Compare(s.readers[b].endTime)
		}))
	}
	s.readers[readerID] = externalReader{indexes, now.Add(readerLease)}
}

// isNeededByReader reports whether a reader lacks an entry of shard up to lastIndex. The caller holds the mutex.
func (s *Store) isNeededByReader(shard uint32, lastIndex uint64) bool {
	for _, reader := range s.readers {
		if index, found := reader.indexes[shard]; (reader.indexes == nil || found && index < lastIndex) && time.Now().Before(reader.endTime) {
			return true
		}
	}
	return false
}
