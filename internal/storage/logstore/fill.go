package logstore

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

const (
	// zeroFillSize is the size of each write that fills a new segment. A commit
	// may queue behind one such write in the device.
	zeroFillSize = 256 << 10
	// syncMetadataSize is what the file system adds to a sync of blocks that are reserved but were never written.
	syncMetadataSize = 2 * disk.BlockSize
	// recentFrameCount is about the number of frames in Store.meanFrameSize.
	recentFrameCount = 16
)

// zeroFill is a new segment file whose blocks are reserved, and read as zeros.
//
// Writing the zeros costs each later frame its own size, and saves it syncMetadataSize. So they are written
// only while frames are smaller than that, which is at a low load. See journal/zero-fill.md.
type zeroFill struct {
	path   string
	file   disk.DirectFile
	offset int64
}

// getFillLimit returns how much of a new segment is due. While the writer has a spare, the fill keeps
// pace with the active segment and ends with four fifths of it, because a burst would delay the syncs.
func (m *maintainer) getFillLimit() int64 {
	s := m.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.index.segments) == 0 || m.lastPreparedSequence <= s.index.getActiveSegment().sequence {
		return s.options.SegmentSize
	}
	return min(zeroFillSize+s.index.getActiveSegment().dataSize*5/4, s.options.SegmentSize)
}

// hasLargeFrames reports whether writing zeros would cost more bytes than it saves.
func (s *Store) hasLargeFrames() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.meanFrameSize > syncMetadataSize
}

// getFillStep returns the growth of the active segment between two wakeups of a fill. One that
// writes no zeros needs few. It requires s.mutex.
func (s *Store) getFillStep() int64 {
	if s.meanFrameSize > syncMetadataSize {
		return max(s.options.SegmentSize/16, zeroFillSize)
	}
	return zeroFillSize
}

// continueFill creates or extends the file at path, and reports whether it is complete and synced.
// After an error the file does not exist.
func (m *maintainer) continueFill(path string) (isComplete bool, err error) {
	s, size := m.store, m.store.options.SegmentSize
	if m.fill == nil {
		// Without this check, each retry on a full disk would take its last free bytes.
		if usage, err := s.directory.fs.GetDiskUsage(s.directory.path); err != nil {
			return false, err
		} else if usage.AvailBytes < uint64(size) {
			return false, syscall.ENOSPC
		}
		empty, err := s.directory.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return false, err
		}
		m.fill = &zeroFill{path: path}
		// This reserves the blocks that the fill may skip. If it fails, their first write waits for space.
		_ = empty.Preallocate(0, size)
		if err = empty.Close(); err == nil {
			m.fill.file, err = s.directory.openForWrite(path)
		}
		if err != nil {
			m.fill = nil
			return false, errors.Join(err, s.directory.fs.Remove(path))
		}
	}
	for fill := m.fill; err == nil && fill.offset < size && min(fill.offset+zeroFillSize, size) <= m.getFillLimit(); {
		// The last write sets the file's size.
		if s.hasLargeFrames() && fill.offset+zeroFillSize < size {
			fill.offset += zeroFillSize
			continue
		}
		var count int
		count, err = fill.file.WriteAt(m.getZeros(size-fill.offset), fill.offset)
		fill.offset += int64(count)
		s.addOverheadBytes(int64(count))
	}
	if isComplete = err == nil && m.fill.offset == size; isComplete {
		err = m.fill.file.SyncData()
	}
	if err != nil {
		return false, errors.Join(err, m.cancelFill())
	}
	if isComplete {
		err, m.fill = m.fill.file.Close(), nil
	}
	return isComplete, err
}

// getZeros returns an aligned buffer of size zeros, or of zeroFillSize if that is less.
func (m *maintainer) getZeros(size int64) []byte {
	if size = min(size, zeroFillSize); int64(len(m.zeros)) < size {
		m.zeros = disk.NewAlignedBuffer(int(size))
	}
	return m.zeros[:size]
}

// cancelFill deletes the incomplete file, if there is one.
func (m *maintainer) cancelFill() error {
	fill := m.fill
	if fill == nil {
		return nil
	}
	m.fill = nil
	return errors.Join(fill.file.Close(), m.store.directory.fs.Remove(fill.path))
}
