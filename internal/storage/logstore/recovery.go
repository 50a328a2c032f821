package logstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// recovery rebuilds the index from a log directory. Only recordTailLoss and repairTail write.
type recovery struct {
	logIndex
	directory directory
	control   *controlFile
	// spares are the segments after the active one.
	spares []*segment
	// obsoletePaths are files that an interrupted operation left behind.
	obsoletePaths []string
	// lastFrame is a padded, aligned copy of the last frame, unless that is known to be durable.
	lastFrame []byte
	// tailLoss is what the frame after the last intact one shows.
	tailLoss TailLoss
	// discardedTrailers are the last blocks of such frames, without data.
	discardedTrailers []blockWrite
	restoredFrames    []restoredFrame
	// damagedSummaryPaths are the files whose summary was read from its copy.
	damagedSummaryPaths []string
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
	if err := r.loadNewestCheckpoint(); err != nil {
		return nil, err
	}
	if err := r.scanUnsealedSegments(); err != nil {
		return nil, err
	}
	if err := r.loadSealedExtents(files.moved); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *recovery) newSegment(sequence uint64) *segment {
	return &segment{sequence: sequence, salt: r.control.getSalt(sequence), isDropped: sequence < r.control.firstSequence}
}

func (r *recovery) loadNewestCheckpoint() error {
	sequence := r.control.sealedSequence
	if sequence == 0 {
		return nil
	}
	f, _, err := r.readFooter(r.directory.getPath(sequence, segmentSuffix), r.control.getSalt(sequence))
	if err != nil {
		return err
	}
	return r.loadCheckpoint(f.checkpoint)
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
// later frame has a header or a trailer. A later start could restore a frame from either.
func (r *recovery) scanSegment(s *segment, data []byte) (err error) {
	var records []record
	var lastFrame []byte
	for {
		offset := s.dataSize
		frame, number := r.readNextFrame(s, data)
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
		lastFrame = data[offset:min(s.dataSize, int64(len(data)))]
	}
	if lastFrame != nil && r.frameNumber > r.control.durableFrameNumber {
		r.lastFrame = disk.NewAlignedBuffer(int(alignToBlock(int64(len(lastFrame)))))
		copy(r.lastFrame, lastFrame)
	}
	for offset := s.dataSize; offset < int64(len(data)); offset += disk.BlockSize {
		if header, found := decodeFrameHeader(data, s.salt, offset); found && (offset != s.dataSize || header.number != r.frameNumber+1) {
			return fmt.Errorf("frame %d is damaged, but frame %d follows at offset %d", r.frameNumber+1, header.number, offset)
		}
		if end := offset + disk.BlockSize; end <= int64(len(data)) {
			if number, found := decodeLaterTag(data, s.salt, r.frameNumber+1, end); found {
				return fmt.Errorf("frame %d is damaged, but frame %d ends at offset %d", r.frameNumber+1, number, end)
			}
		}
	}
	damaged := findDamagedFrame(data, s.salt, r.frameNumber+1, s.dataSize)
	if damaged.hasTag {
		r.discardedTrailers = append(r.discardedTrailers, blockWrite{segment: s, offset: s.dataSize + int64(len(damaged.padded)) - disk.BlockSize})
	}
	r.tailLoss = max(r.tailLoss, damaged.classifyLoss(), classifyInvalidFrame(data, s.salt, r.frameNumber+1, s.dataSize))
	return nil
}

// getUnsealedSegments returns the full, active and spare segments.
func (r *recovery) getUnsealedSegments() []*segment {
	return slices.Concat(r.segments[r.control.sealedSequence+1-r.control.firstSequence:], r.spares)
}

// repairTail opens the unsealed segments and makes what recovery saw durable,
// without allocating disk space. It writes the last frame again, because after
// a failed sync the page cache may hold a frame that the disk lacks. It erases
// each block where a torn frame may start, and its trailer, so that no later write completes one.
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
	blocks := r.discardedTrailers
	for _, restored := range r.restoredFrames {
		blocks = append(blocks, restored.blockWrite)
	}
	for _, block := range blocks {
		if err := block.writeBlock(); err != nil {
			return fmt.Errorf("repair segment %d: %w", block.segment.sequence, err)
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
