package logstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/disk"
)

// recovery rebuilds the index from a log directory. Only repairTail writes.
type recovery struct {
	logIndex
	directory directory
	control   *controlFile
	// spares are the segments after the active one.
	spares []*segment
	// obsoletePaths are files that an interrupted operation left behind.
	obsoletePaths []string
	// lastFrame is a padded, aligned copy of the last frame, unless that is known to be durable.
	lastFrame    []byte
	hasTornFrame bool
}

func recoverLog(d directory) (*recovery, error) {
	control, err := readControlFile(d)
	if err != nil {
		return nil, err
	}
	files, err := d.listFiles()
	if err != nil {
		return nil, err
	}
	r := &recovery{logIndex: logIndex{shards: map[uint32]*shardState{}}, directory: d, control: control, obsoletePaths: files.temporaryPaths}
	for _, sequence := range files.segments {
		if sequence < control.firstSequence || sequence > control.lastSequence {
			r.obsoletePaths = append(r.obsoletePaths, d.getPath(sequence, segmentSuffix))
		}
	}
	if err := r.loadFooters(files.moved); err != nil {
		return nil, err
	}
	if err := r.scanUnsealedSegments(); err != nil {
		return nil, err
	}
	for _, shard := range r.shards {
		if len(shard.extents) > 0 && shard.extents[0].segment.isDropped && !shard.extents[0].isMoved() {
			shard.truncateThrough(0)
		}
		shard.flushedIndex = shard.TruncatedIndex
	}
	return r, nil
}

func (r *recovery) newSegment(sequence uint64) *segment {
	return &segment{sequence: sequence, salt: r.control.getSalt(sequence), isDropped: sequence < r.control.firstSequence}
}

// loadFooters restores the newest checkpoint, and then each shard's extents by
// following previousSequence from newest to oldest. An extent that was
// overwritten or reset is in no chain.
func (r *recovery) loadFooters(moved []uint64) error {
	droppedCount, _ := slices.BinarySearch(moved, r.control.firstSequence)
	if uint64(droppedCount) < r.control.movedFileCount {
		return fmt.Errorf("%d moved files in %s, expected %d: %w", droppedCount, r.directory.path, r.control.movedFileCount, disk.ErrCorrupt)
	}
	sealedCount, _ := slices.BinarySearch(moved, r.control.sealedSequence+1)
	for _, sequence := range moved[sealedCount:] {
		r.obsoletePaths = append(r.obsoletePaths, r.directory.getPath(sequence, movedSuffix))
	}
	var cursors map[uint32]uint64
	var sealed []*segment
	for sequence := r.control.sealedSequence; sequence >= r.control.firstSequence; sequence-- {
		s := r.newSegment(sequence)
		f, size, err := readFooter(r.directory, r.directory.getPath(sequence, segmentSuffix), s.salt)
		if err == nil && cursors == nil {
			cursors, err = r.loadCheckpoint(f.checkpoint)
		}
		if err != nil {
			return err
		}
		s.size, s.dataSize, sealed = size, f.dataSize, append(sealed, s)
		for _, e := range f.extents {
			r.linkExtent(cursors, e, extent{segment: s, firstIndex: e.firstIndex, table: e.table})
		}
		if _, found := slices.BinarySearch(moved, sequence); found {
			if err := r.loadMovedFile(cursors, s); err != nil {
				return err
			}
		}
	}
	for _, sequence := range slices.Backward(moved[:droppedCount]) {
		if err := r.loadMovedFile(cursors, r.newSegment(sequence)); err != nil {
			return err
		}
	}
	for _, s := range slices.Backward(sealed) {
		r.addSegment(s)
	}
	return r.finishChains(cursors)
}

// linkExtent adds an extent if it is next in its shard's chain. Until
// finishChains, extents are in descending order.
func (r *recovery) linkExtent(cursors map[uint32]uint64, stored footerExtent, e extent) {
	if shard := r.shards[stored.shard]; cursors[stored.shard] == e.segment.sequence && e.firstIndex > shard.TruncatedIndex {
		shard.extents, cursors[stored.shard] = append(shard.extents, e), stored.previousSequence
	}
}

func (r *recovery) loadMovedFile(cursors map[uint32]uint64, s *segment) error {
	f, size, err := readFooter(r.directory, r.directory.getPath(s.sequence, movedSuffix), s.salt)
	if err != nil {
		return err
	}
	s.movedSize, r.movedSegments = size, append(r.movedSegments, s)
	for _, e := range f.extents {
		s.movedShards = append(s.movedShards, e.shard)
		if s.isDropped {
			r.linkExtent(cursors, e, extent{segment: s, firstIndex: e.firstIndex})
		}
		if shard := r.shards[e.shard]; shard != nil && len(shard.extents) > 0 {
			if oldest := &shard.extents[len(shard.extents)-1]; oldest.segment == s {
				oldest.movedTable = e.table
			}
		}
	}
	return nil
}

// finishChains puts the extents in ascending order. Entries that were dropped
// after the checkpoint get a placeholder extent until the scan has ended,
// because later frames may have overwritten some of them before the drop.
func (r *recovery) finishChains(cursors map[uint32]uint64) error {
	for id, shard := range r.shards {
		firstIndex := shard.LastIndex + 1
		if len(shard.extents) > 0 {
			firstIndex = shard.extents[len(shard.extents)-1].firstIndex
		}
		if firstIndex > shard.TruncatedIndex+1 {
			if cursors[id] == 0 || cursors[id] >= r.control.firstSequence {
				return fmt.Errorf("shard %d: entry %d is missing from segment %d: %w", id, firstIndex-1, cursors[id], disk.ErrCorrupt)
			}
			shard.extents = append(shard.extents, extent{segment: r.newSegment(cursors[id]), firstIndex: shard.TruncatedIndex + 1})
		}
		slices.Reverse(shard.extents)
	}
	return nil
}

func (r *recovery) scanUnsealedSegments() error {
	var data []byte
	for sequence := r.control.sealedSequence + 1; sequence <= r.control.lastSequence; sequence++ {
		path := r.directory.getPath(sequence, segmentSuffix)
		var err error
		if data, err = r.directory.readFile(path, data); err != nil {
			return err
		}
		s := r.newSegment(sequence)
		s.size = int64(len(data))
		if sequence == r.control.sealedSequence+1 {
			r.addSegment(s)
		} else {
			r.spares = append(r.spares, s)
		}
		if err := r.scanSegment(s, data); err != nil {
			return fmt.Errorf("recover %s: %w: %w", path, err, disk.ErrCorrupt)
		}
	}
	if r.frameNumber < r.control.durableFrameNumber {
		return fmt.Errorf("recover %s: last intact frame %d, expected at least %d: %w", r.directory.path, r.frameNumber, r.control.durableFrameNumber, disk.ErrCorrupt)
	}
	return nil
}

// scanSegment applies the frames of s. The writer starts a frame only after it
// has synced the previous one. A damaged frame is therefore torn only if no
// later frame has a header.
func (r *recovery) scanSegment(s *segment, data []byte) (err error) {
	var records []record
	var lastFrame []byte
	for {
		frame, number := decodeFrame(data, s.salt, s.dataSize)
		if frame == nil || number != r.frameNumber+1 {
			break
		}
		for len(r.spares) > 0 {
			r.rollOver(r.spares[0])
			r.spares = r.spares[1:]
		}
		if records, err = decodeRecords(records[:0], frame); err == nil {
			err = r.applyFrame(frame, records)
		}
		if err != nil {
			return fmt.Errorf("frame %d: %w", number, err)
		}
		lastFrame = frame
	}
	if lastFrame != nil && r.frameNumber > r.control.durableFrameNumber {
		r.lastFrame = disk.NewAlignedBuffer(int(alignToBlock(int64(len(lastFrame)))))
		copy(r.lastFrame, lastFrame)
	}
	for offset := s.dataSize; offset < int64(len(data)); offset += disk.BlockSize {
		if header, found := decodeFrameHeader(data, s.salt, offset); found {
			if offset != s.dataSize || header.number != r.frameNumber+1 {
				return fmt.Errorf("frame %d is damaged, but frame %d follows at offset %d", r.frameNumber+1, header.number, offset)
			}
			r.hasTornFrame = true
		}
	}
	return nil
}

// getUnsealedSegments returns the full, active and spare segments.
func (r *recovery) getUnsealedSegments() []*segment {
	return slices.Concat(r.segments[r.control.sealedSequence+1-r.control.firstSequence:], r.spares)
}

// repairTail opens the unsealed segments and makes what recovery saw durable,
// without allocating disk space. It writes the last frame again, because after
// a failed sync the page cache may hold a frame that the disk lacks. It erases
// each block where a torn frame may start, so that no later write completes one.
func (r *recovery) repairTail() error {
	zeros := disk.NewAlignedBuffer(disk.BlockSize)
	for _, s := range r.getUnsealedSegments() {
		file, err := r.directory.openForWrite(r.directory.getPath(s.sequence, segmentSuffix))
		if err != nil {
			return err
		}
		s.file = file
		if s == r.getActiveSegment() && r.lastFrame != nil {
			err = writeDurably(file, r.lastFrame, s.dataSize-int64(len(r.lastFrame)))
		}
		if err == nil && s.footer == nil && s.dataSize < s.size {
			err, s.size = writeDurably(file, zeros, s.dataSize), max(s.size, s.dataSize+disk.BlockSize)
		}
		if err != nil {
			return fmt.Errorf("repair segment %d: %w", s.sequence, err)
		}
	}
	return disk.SyncDirectory(r.directory.fs, r.directory.path)
}

func closeSegments(segments []*segment) (err error) {
	for _, s := range segments {
		if s.file != nil {
			err, s.file = errors.Join(err, s.file.Close()), nil
		}
	}
	return err
}
