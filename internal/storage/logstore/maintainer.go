package logstore

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// spareSegmentCount is the number of segments kept ready for the writer.
const spareSegmentCount = 2

// maintainer is the state of the goroutine that does every write but the frames.
//
// Ordering constraints:
//  1. A footer is synced before the control file calls its segment sealed.
//  2. A moved file is durable before the control file drops its segment.
//  3. The control file drops a file before that file is reused or deleted.
//  4. A segment's name is durable before the control file lists it, and it is
//     listed before the writer uses it. A missing file is thus always damage.
type maintainer struct {
	store      *Store
	wake, done chan struct{}
	// spaceError is the last ENOSPC that dropping a segment did not resolve.
	spaceError atomic.Pointer[error]
	// isOutOfSpace reports whether the previous pass met ENOSPC.
	isOutOfSpace bool
	// See Store.SetFreeSpaceMargin and Store.LacksSpace.
	marginBytes atomic.Int64
	lacksSpace  atomic.Bool
	// sealedSequence is the last segment that this process has sealed.
	sealedSequence atomic.Uint64

	// control may be ahead of its file, while isControlDirty.
	control        *controlFile
	controlHandle  disk.DirectFile
	isControlDirty bool
	// dropped and obsoletePaths await reuse or deletion.
	dropped       []*segment
	obsoletePaths []string
	// prepared await constraint 4. The last has lastPreparedSequence.
	prepared             []*segment
	lastPreparedSequence uint64
	// lastSpareSequence is the last segment that dropSegments has made room for.
	lastSpareSequence uint64
	// fill is nil, or the segment after the last prepared one. isFilling mirrors that for the writer.
	fill      *zeroFill
	isFilling atomic.Bool
	zeros     []byte
}

func newMaintainer(s *Store, r *recovery) *maintainer {
	return &maintainer{
		store: s, wake: make(chan struct{}, 1), done: make(chan struct{}),
		control: r.control, obsoletePaths: r.obsoletePaths, prepared: r.spares, lastPreparedSequence: r.control.lastSequence,
	}
}

// initialize records the new boot and, in a new log, creates the first segment.
func (m *maintainer) initialize() (err error) {
	s := m.store
	if err := s.options.OnBoot(s.boots); err != nil {
		return err
	}
	if m.controlHandle, err = s.directory.openForWrite(s.directory.getControlPath()); err != nil {
		return err
	}
	if len(s.index.segments) == 0 {
		m.obsoletePaths = nil // The only possible leftover is the first segment, which is created again.
		if err := m.prepareSegment(); err != nil {
			return err
		}
	}
	m.isControlDirty = true
	if err := m.publishSegments(); err != nil {
		return err
	}
	if len(s.index.segments) == 0 {
		s.index.addSegment(<-s.spares)
		s.spareBytes = 0
	}
	return m.deleteObsoleteFiles()
}

func (m *maintainer) run() {
	s := m.store
	defer close(m.done)
	for !isClosed(s.writerDone) {
		err := m.runPass()
		if err != nil && !isOutOfSpace(err) {
			s.fail(err)
			return
		}
		wasOutOfSpace := m.isOutOfSpace
		m.isOutOfSpace = err != nil
		if m.isOutOfSpace && !wasOutOfSpace {
			continue // The next pass drops a flushed segment early, if there is one.
		}
		if err != nil && m.getSpaceError() == nil {
			s.options.Logger.Warn("log store is waiting for disk space", "error", err)
		}
		m.spaceError.Store(&err)
		var retry <-chan time.Time
		if m.isOutOfSpace {
			retry = time.After(spaceRetryInterval)
		}
		select {
		case <-m.wake:
		case <-retry:
		case <-s.writerDone:
		}
	}
}

func (m *maintainer) getSpaceError() error {
	if err := m.spaceError.Load(); err != nil {
		return *err
	}
	return nil
}

// runPass runs every step. A step that finds the disk full does not stop the
// later ones, which may free space.
func (m *maintainer) runPass() (spaceError error) {
	for _, step := range []func() error{m.sealSegments, m.dropSegments, m.prepareSegments, m.publishSegments, m.deleteObsoleteFiles, m.moveEntries, m.trimMovedFile} {
		if err := step(); isOutOfSpace(err) {
			spaceError = err
		} else if err != nil {
			return err
		}
	}
	return spaceError
}

// sealSegments writes the footer of each full segment.
func (m *maintainer) sealSegments() error {
	s := m.store
	for {
		s.mutex.Lock()
		full := s.index.segments[m.control.sealedSequence+1-m.control.firstSequence]
		f := full.footer
		s.mutex.Unlock()
		if f == nil {
			return nil
		}
		encoded := encodeFooter(f, full.salt)
		padded := disk.NewAlignedBuffer(int(alignToBlock(int64(len(encoded)))))
		copy(padded[len(padded)-len(encoded):], encoded)
		size := alignToBlock(max(full.size, full.dataSize+int64(len(padded))))
		f.setTableOffsets(size - int64(len(encoded)))
		footerOffset := size - int64(len(padded))
		err := m.clearGap(full, footerOffset)
		if err == nil {
			err = writeDurably(full.file, padded, footerOffset)
		}
		if err != nil {
			return fmt.Errorf("seal segment %d: %w", full.sequence, err)
		}

		s.mutex.Lock()
		full.footer, full.size = nil, size
		for _, stored := range f.extents {
			if shard, i := s.index.findExtent(stored.shard, full); shard != nil {
				shard.extents[i].locations, shard.extents[i].table = nil, stored.table
			}
		}
		s.counters.OverheadBytes += uint64(len(padded))
		s.mutex.Unlock()
		m.control.sealedSequence, m.isControlDirty = full.sequence, true
		m.sealedSequence.Store(full.sequence)
		if err := closeSegments([]*segment{full}); err != nil {
			return err
		}
	}
}

// prepareSegments replenishes the spares, and leaves other dropped segments for deletion.
func (m *maintainer) prepareSegments() (err error) {
	s := m.store
	if len(m.dropped) > 0 {
		if err := m.commitControl(); err != nil {
			return err
		}
	}
	for m.lastPreparedSequence < m.lastSpareSequence && err == nil {
		if err = m.prepareSegment(); m.fill != nil {
			break
		}
	}
	m.isFilling.Store(m.fill != nil)
	for _, dropped := range m.dropped {
		m.obsoletePaths = append(m.obsoletePaths, s.directory.getPath(dropped.sequence, segmentSuffix))
	}
	m.dropped = nil
	return err
}

// isSuitableSize reports whether a file of size bytes can serve as a whole segment.
func (s *Store) isSuitableSize(size int64) bool {
	return size >= s.options.SegmentSize && size <= 2*s.options.SegmentSize
}

// prepareSegment renames a dropped segment of a suitable size, or fills a new one as far as is due.
func (m *maintainer) prepareSegment() (err error) {
	s, sequence := m.store, m.lastPreparedSequence+1
	next := &segment{sequence: sequence, salt: m.control.getSalt(sequence), size: s.options.SegmentSize}
	path := s.directory.getPath(sequence, segmentSuffix)
	s.mutex.Lock()
	purgeSequence := s.purgeSequence
	s.mutex.Unlock()
	var old *segment
	if len(m.dropped) > 0 {
		err = m.cancelFill()
	}
	for len(m.dropped) > 0 && old == nil && err == nil {
		old, m.dropped = m.dropped[0], m.dropped[1:]
		if !s.isSuitableSize(old.size) || old.sequence <= purgeSequence {
			if err = s.directory.fs.Remove(s.directory.getPath(old.sequence, segmentSuffix)); err != nil {
				m.dropped = append(m.dropped, old)
			}
			old = nil
		}
	}
	if old != nil {
		next.size = old.size
		if err = s.directory.fs.Rename(s.directory.getPath(old.sequence, segmentSuffix), path); err != nil {
			m.dropped = append(m.dropped, old)
		}
	} else if err == nil {
		if next.isNewFile, err = m.continueFill(path); !next.isNewFile && err == nil {
			return nil
		}
	}
	if err == nil {
		next.file, err = s.directory.openForWrite(path)
	}
	if err != nil {
		return fmt.Errorf("prepare %s: %w", path, err)
	}
	m.prepared, m.lastPreparedSequence = append(m.prepared, next), sequence
	return nil
}

// publishSegments commits the control file and gives the prepared segments to the writer.
func (m *maintainer) publishSegments() error {
	s := m.store
	if m.control.lastSequence < m.lastPreparedSequence {
		if err := disk.SyncDirectory(s.directory.fs, s.directory.path); err != nil {
			return err
		}
		m.control.lastSequence, m.isControlDirty = m.lastPreparedSequence, true
	}
	if err := m.commitControl(); err != nil {
		return err
	}
	for _, spare := range m.prepared {
		s.mutex.Lock()
		s.spareBytes += spare.size
		s.mutex.Unlock()
		s.spares <- spare
	}
	m.prepared = nil
	return nil
}

func (m *maintainer) deleteObsoleteFiles() error {
	if err := m.commitControl(); err != nil {
		return err
	}
	for ; len(m.obsoletePaths) > 0; m.obsoletePaths = m.obsoletePaths[1:] {
		if err := m.store.directory.fs.Remove(m.obsoletePaths[0]); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (m *maintainer) commitControl() error {
	if !m.isControlDirty && m.control.tailLoss == m.store.GetTailLoss() && !m.store.hasChangedReaders.Load() {
		return nil
	}
	return m.writeControl()
}

func (m *maintainer) writeControl() error {
	s := m.store
	s.mutex.Lock()
	m.control.durableFrameNumber, m.control.movedFileCount = s.index.frameNumber, 0
	s.hasChangedReaders.Store(false)
	m.control.readerKind, m.isControlDirty = s.updateRetention(), true
	for _, moved := range s.index.movedSegments {
		if moved.isDropped {
			m.control.movedFileCount++
		}
	}
	s.mutex.Unlock()
	m.control.tailLoss = s.GetTailLoss()
	if err := m.control.write(m.controlHandle); err != nil {
		return err
	}
	m.isControlDirty = false
	s.addOverheadBytes(2 * disk.BlockSize)
	return nil
}
