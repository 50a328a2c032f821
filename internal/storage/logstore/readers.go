package logstore

import (
	"fmt"
	"maps"
	"time"
)

const (
	// readerLease is how long a reader's positions last, and so the time in which an interrupted one can continue.
	readerLease    = 5 * time.Minute
	maxReaderCount = 256
)

// externalReader copies the log from outside the cluster. Like a lagging follower, it makes the log
// grow toward the retention budget while it needs the oldest segment, and never beyond that.
type externalReader struct {
	// indexes has, by shard, the last entry that the reader no longer needs.
	indexes map[uint32]uint64
	endTime time.Time
}

// SetReaderIndexes keeps indexes, which replace those of the same readerID. Empty indexes remove the reader.
func (s *Store) SetReaderIndexes(readerID uint64, indexes map[uint32]uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(s.readers, func(id uint64, reader externalReader) bool { return id == readerID || now.After(reader.endTime) })
	switch {
	case len(indexes) == 0:
	case len(s.readers) >= maxReaderCount:
		return fmt.Errorf("the log has %d readers, which is its limit", len(s.readers))
	default:
		s.readers[readerID] = externalReader{indexes, now.Add(readerLease)}
	}
	return nil
}

// isNeededByReader reports whether a reader lacks an entry of shard up to lastIndex. The caller holds the mutex.
func (s *Store) isNeededByReader(shard uint32, lastIndex uint64) bool {
	for _, reader := range s.readers {
		if index, found := reader.indexes[shard]; found && index < lastIndex && time.Now().Before(reader.endTime) {
			return true
		}
	}
	return false
}
