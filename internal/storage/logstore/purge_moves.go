package logstore

import (
	"slices"
	"sync/atomic"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wakeup"
)

// purgeMoves lets a purge pass the shards that do not flush.
//
// Invariant: outside a replacement, the index has the offsets of the moved file that is at the path.
// So a reader whose read has failed waits for the replacement before it takes that for damage.
type purgeMoves struct {
	// sequence is the last segment whose unflushed entries are moved whatever their age.
	sequence atomic.Uint64
	// replacement is nil, or is closed at the end of the last replacement of a moved file.
	replacement atomic.Pointer[chan struct{}]
}

func (p *purgeMoves) waitForReplacement() {
	if done := p.replacement.Load(); done != nil {
		<-*done
	}
}

// needsTrim reports whether a purge covers a moved file that has a flushed shard. It requires s.mutex.
func (s *Store) needsTrim(moved *segment) bool {
	return moved.sequence <= s.purgeSequence &&
		slices.ContainsFunc(moved.movedShards, func(id uint32) bool { return !s.index.hasUnflushedEntries(id, moved) })
}

// planTrim returns a moved file for trimMovedFile, or nil, and its unflushed extents. It truncates the others.
func (m *maintainer) planTrim() (moved *segment, f *footer, sources []extentSource) {
	s := m.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position := slices.IndexFunc(s.index.movedSegments, func(moved *segment) bool { return moved.isDropped && s.needsTrim(moved) })
	if position < 0 || s.isReplaying || m.isControlDirty {
		return nil, nil, nil
	}
	moved = s.index.movedSegments[position]
	for _, id := range moved.movedShards {
		if shard, i := s.index.findExtent(id, moved); shard != nil && !s.index.hasUnflushedEntries(id, moved) {
			shard.truncateThrough(i)
		}
	}
	f, sources = s.index.listUnflushedExtents(moved)
	return moved, f, sources
}

// trimMovedFile replaces one moved file with a copy that lacks its flushed shards.
func (m *maintainer) trimMovedFile() error {
	s := m.store
	moved, f, sources := m.planTrim()
	if moved == nil {
		return nil
	}
	if len(sources) == 0 {
		wakeup.Signal(m.wake) // The next pass deletes the file.
		return nil
	}
	data, err := s.directory.encodeMovedFile(f, sources, moved.salt)
	if err != nil {
		return err
	}
	// An error of ReplaceFile would not tell which file is at the path.
	path := s.directory.getPath(moved.sequence, movedSuffix)
	if err := disk.ReplaceFile(s.directory.fs, path+disk.TemporarySuffix, data); err != nil {
		return err
	}
	done := make(chan struct{})
	defer close(done)
	s.purgeMoves.replacement.Store(&done)
	if err := s.directory.fs.Rename(path+disk.TemporarySuffix, path); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setMovedFile(moved, f, int64(len(data)))
	return nil
}
