package logstore

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wakeup"
)

const (
	// Retention gives way to keep 1/freeSpaceDivisor of the disk free, up to
	// maxFreeSpace: with no room for the engine's flushes, the log would fill up.
	freeSpaceDivisor = 10
	maxFreeSpace     = 2 << 30
)

// GetFreeSpaceTarget returns the free bytes that the log leaves on a disk, before any margin.
func GetFreeSpaceTarget(totalBytes uint64) int64 {
	return int64(min(totalBytes/freeSpaceDivisor, maxFreeSpace))
}

// GetSegmentSize returns Options.SegmentSize, with its default and limits applied.
func (s *Store) GetSegmentSize() int64 { return s.options.SegmentSize }

// SetFreeSpaceMargin makes the log leave marginBytes more than GetFreeSpaceTarget. isMissed
// tells that less is free now, which the log would otherwise notice only at its next segment.
func (s *Store) SetFreeSpaceMargin(marginBytes int64, isMissed bool) {
	if s.maintainer.marginBytes.Store(marginBytes); isMissed || s.LacksSpace() {
		wakeup.Signal(s.maintainer.wake)
	}
}

// LacksSpace reports whether the log has dropped what it can, and still misses its target of free space.
func (s *Store) LacksSpace() bool { return s.maintainer.lacksSpace.Load() }

// GetDroppableSize returns the size of the segments that the log can drop once their shards have flushed.
func (s *Store) GetDroppableSize() (size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, retained := range s.index.segments[:max(len(s.index.segments)-2, 0)] {
		size += retained.size
	}
	return size
}

// canDrop reports whether a segment is free to go once its entries are. The
// newest sealed segment stays, because recovery starts from its checkpoint.
func (m *maintainer) canDrop(target *segment) bool {
	return m.store.isTruncationEnabled && !m.store.isReplaying && target.sequence < m.control.sealedSequence
}

// getMinLogOffset returns the logOffset below which segments exceed the retention
// budget. That also has to cover the active and spare segments and the moved files, the next one included.
func (s *Store) getMinLogOffset() int64 {
	budget := s.options.RetentionBudget - (1+spareSegmentCount)*s.options.SegmentSize - s.index.getMovedSize()
	if s.findSegmentToMove() != nil {
		budget -= s.options.SegmentSize
	}
	return s.index.getActiveSegment().logOffset - max(budget, s.getMaxUnflushedAge())
}

// getMaxUnflushedAge returns the age at which unflushed entries are moved aside.
// A replay reads the moved files too, so they take from the budget, as does the reserve.
func (s *Store) getMaxUnflushedAge() int64 {
	return max(s.getSegmentBudget()-s.getReserve(), 0)
}

// SetCurrent tells whether every replica of a shard keeps up with its leader. The log
// grows beyond the replay budget only for a retentionInterval, or a shard that is not current, which is the state after Open.
func (s *Store) SetCurrent(shard uint32, isCurrent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.currentShards[shard] = isCurrent
}

// isReusable reports whether a flushed segment should become a spare instead of a new file. That saves
// the zero fill, whose new blocks also slow every sync on some disks. See journal/log-bytes.md.
func (m *maintainer) isReusable(oldest *segment) bool {
	s := m.store
	if m.lastPreparedSequence+uint64(len(m.dropped)) >= m.lastSpareSequence || oldest.logOffset >= s.index.getActiveSegment().logOffset-s.getMaxUnflushedAge() {
		return false
	}
	for id, shard := range s.index.shards {
		if i, found := shard.findExtentIn(oldest); found && (!s.currentShards[id] || s.isNeededByReader(id, shard.getLastIndex(i))) {
			return false
		}
	}
	return true
}

// dropSegments removes the flushed segments beyond the retention budget from the
// index and the control, and more of them for reuse or while the disk is short of space.
func (m *maintainer) dropSegments() error {
	s := m.store
	usage, err := s.directory.fs.GetDiskUsage(s.directory.path)
	if err != nil {
		return fmt.Errorf("get disk usage of %s: %w", s.directory.path, err)
	}
	shortfall := GetFreeSpaceTarget(usage.TotalBytes) + m.marginBytes.Load() - int64(usage.AvailBytes)
	if m.isOutOfSpace || s.queue.getWriterSpaceError() != nil {
		shortfall = max(shortfall, 1)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	pinned, minLogOffset := s.index.findPinnedSegment(), s.getMinLogOffset()
	// During a start no segment is dropped, so a full log gets its missing spare only afterwards.
	if s.isTruncationEnabled && !s.isReplaying || s.index.segments[0].logOffset >= minLogOffset {
		m.lastSpareSequence = s.index.getActiveSegment().sequence + spareSegmentCount
	}
	for oldest := s.index.segments[0]; oldest != pinned && m.canDrop(oldest); oldest = s.index.segments[0] {
		if shortfall <= 0 && oldest.logOffset >= minLogOffset && oldest.sequence > s.purgeSequence && !m.isReusable(oldest) {
			break
		}
		for _, shard := range s.index.shards {
			if i, found := shard.findExtentIn(oldest); found && !shard.extents[i].isMoved() {
				shard.truncateThrough(i)
			}
		}
		oldest.isDropped, s.index.segments = true, s.index.segments[1:]
		s.counters.TruncatedSegmentCount++
		m.control.firstSequence, m.isControlDirty = oldest.sequence+1, true
		m.dropped, shortfall = append(m.dropped, oldest), shortfall-oldest.size
	}
	m.lacksSpace.Store(shortfall > 0)
	for _, moved := range slices.Clone(s.index.movedSegments) {
		if !s.isReplaying && !slices.ContainsFunc(moved.movedShards, func(id uint32) bool { return s.index.hasUnflushedEntries(id, moved) }) {
			m.releaseMovedFile(moved)
			m.obsoletePaths = append(m.obsoletePaths, s.directory.getPath(moved.sequence, movedSuffix))
		}
	}
	s.updateHeadroom()
	return nil
}

func (x *logIndex) hasUnflushedEntries(id uint32, target *segment) bool {
	shard, i := x.findExtent(id, target)
	return shard != nil && shard.getLastIndex(i) > shard.flushedIndex
}

// releaseMovedFile removes a moved file from the index. Its entries are read
// from the segment again or, if that was dropped, are truncated.
func (m *maintainer) releaseMovedFile(moved *segment) {
	x := &m.store.index
	for _, id := range moved.movedShards {
		if shard, i := x.findExtent(id, moved); shard != nil && moved.isDropped {
			shard.truncateThrough(i)
		} else if shard != nil {
			shard.extents[i].movedTable = span{}
		}
	}
	moved.movedShards, moved.movedSize = nil, 0
	x.movedSegments = slices.DeleteFunc(x.movedSegments, func(other *segment) bool { return other == moved })
	m.isControlDirty = m.isControlDirty || moved.isDropped
}

// moveEntries copies the unflushed extents of the oldest pinned segment to its
// moved file, if that segment would pass the replay budget before the next
// rollover. Only a purge copies the file again. One segment is moved per pass, so
// that a backlog does not delay the spares.
func (m *maintainer) moveEntries() error {
	s := m.store
	pinned, f, sources := m.planMove()
	if pinned == nil {
		return nil
	}
	data, err := s.directory.encodeMovedFile(f, sources, pinned.salt)
	if err != nil {
		return err
	}
	if err := disk.ReplaceFile(s.directory.fs, s.directory.getPath(pinned.sequence, movedSuffix), data); err != nil {
		return err
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setMovedFile(pinned, f, int64(len(data)))
	s.index.movedSegments = append(s.index.movedSegments, pinned)
	return nil
}

// encodeMovedFile reads the extents of f from sources, and completes f.
func (d directory) encodeMovedFile(f *footer, sources []extentSource, salt uint64) (data []byte, _ error) {
	for i, source := range sources {
		err := d.useFile(d.getPath(source.file.sequence, source.file.suffix), func(file vfs.File) (err error) {
			data, f.extents[i].locations, err = appendRecords(data, file, source)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("move entries of shard %d: %w", f.extents[i].shard, err)
		}
	}
	f.dataSize = int64(len(data))
	data = append(data, encodeFooter(f, salt)...)
	f.setTableOffsets(f.dataSize)
	return data, nil
}

// appendRecords copies the records of source with their checksums, and returns their locations in moved. So a damaged
// record stays damaged, and keeps no other shard's entries on the disk. A damaged location table becomes one such record.
func appendRecords(moved []byte, file vfs.File, source extentSource) (_ []byte, movedLocations []location, _ error) {
	locations, err := source.loadLocations(file, source.firstIndex, source.lastIndex)
	if errors.Is(err, ErrChecksum) {
		damaged := span{offset: uint32(len(moved)), size: 1, checksum: ^disk.UpdateChecksum(0, []byte{0})}
		return append(moved, 0), []location{{damaged, source.firstIndex}}, nil
	} else if err != nil {
		return nil, nil, err
	}
	err = readGroups(file, locations, func(start, end int, data []byte, offset int64) error {
		for _, l := range locations[start:end] {
			body := data[int64(l.offset)-offset:][:l.size]
			l.offset = uint32(len(moved))
			moved, movedLocations = append(moved, body...), append(movedLocations, l)
		}
		return nil
	})
	return moved, movedLocations, err
}

// setMovedFile indexes the moved file of a segment, which has f and size bytes. It requires s.mutex.
func (s *Store) setMovedFile(moved *segment, f *footer, size int64) {
	moved.movedShards, moved.movedSize = nil, size
	for _, stored := range f.extents {
		moved.movedShards = append(moved.movedShards, stored.shard)
		if shard, i := s.index.findExtent(stored.shard, moved); shard != nil {
			shard.extents[i].movedTable = stored.table
		}
	}
	s.counters.MovedBytes += uint64(size)
	wakeup.Signal(s.maintainer.wake)
}

// getNextAge returns the age of a segment at the next rollover. It must not be
// less, or the room could end before a move is due, and no rollover would follow.
func (s *Store) getNextAge(target *segment) int64 {
	active := s.index.getActiveSegment()
	return active.logOffset + max(s.getCapacity(active), active.dataSize) - target.logOffset
}

// AssumeFlushed is SetFlushedIndex for a shard whose flushed index cannot be read. It returns the last
// committed entry that is too old to replay and was not moved, and so keeps the shard within the replay budget.
func (s *Store) AssumeFlushed(id uint32) (index uint64) {
	s.mutex.Lock()
	shard := s.index.shards[id]
	index = shard.TruncatedIndex
	for i := range shard.extents {
		if e := &shard.extents[i]; !e.isMoved() && s.getNextAge(e.segment) > s.getMaxUnflushedAge() {
			index = max(index, min(shard.getLastIndex(i), shard.HardState.Commit))
		}
	}
	s.mutex.Unlock()
	s.SetFlushedIndex(id, index)
	return index
}

// findSegmentToMove returns nil if no move is due. During a flush lag a move frees only
// the frames without entries, which nothing throttles, so it waits until those have nearly exhausted the reserve.
func (s *Store) findSegmentToMove() *segment {
	s.updateFlushLag()
	pinned, active := s.index.findPinnedSegment(), s.index.getActiveSegment()
	if pinned == nil || pinned.sequence <= s.purgeMoves.sequence.Load() {
		return pinned
	} else if s.getNextAge(pinned) <= s.getMaxUnflushedAge() {
		return nil
	}
	growsWithoutEntries := alignToBlock(active.entrySize) < active.dataSize
	if s.GetFlushLag() != FlushLagNone && (s.getHeadroom(pinned) >= s.getReserve()/4 || !growsWithoutEntries) {
		return nil
	}
	return pinned
}

// planMove returns the segment to move from, or nil, and its unflushed extents.
func (m *maintainer) planMove() (pinned *segment, f *footer, sources []extentSource) {
	s := m.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// After a rollover, dropSegments has to make room first.
	if pinned = s.findSegmentToMove(); pinned == nil || !m.canDrop(pinned) || m.lastSpareSequence != s.index.getActiveSegment().sequence+spareSegmentCount {
		return nil, nil, nil
	}
	// A moved file lacks a shard only if its flushed index is lower than before a restart.
	m.releaseMovedFile(pinned)
	path := s.directory.getPath(pinned.sequence, movedSuffix)
	m.obsoletePaths = slices.DeleteFunc(m.obsoletePaths, func(other string) bool { return other == path })
	f, sources = s.index.listUnflushedExtents(pinned)
	return pinned, f, sources
}

// listUnflushedExtents returns the footer of a moved file, without its locations, and the source of each extent.
func (x *logIndex) listUnflushedExtents(target *segment) (f *footer, sources []extentSource) {
	f = &footer{}
	for _, id := range slices.Sorted(maps.Keys(x.shards)) {
		if x.hasUnflushedEntries(id, target) {
			shard, i := x.findExtent(id, target)
			f.extents = append(f.extents, footerExtent{shard: id, firstIndex: shard.extents[i].firstIndex, previousSequence: shard.getPreviousSequence(i)})
			sources = append(sources, shard.getSource(i))
		}
	}
	return f, sources
}
