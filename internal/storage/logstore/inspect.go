package logstore

import (
	"bytes"
	"fmt"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// Report describes a log directory.
type Report struct {
	FormatVersion int `json:"format_version"`
	// Position is the end of the last boot.
	Position  Position            `json:"position"`
	SizeBytes int64               `json:"size_bytes"`
	Files     []FileReport        `json:"files"`
	Shards    map[uint32]ShardLog `json:"shards"`
	// Warnings name what the next start repairs or discards.
	Warnings []string `json:"warnings,omitempty"`
}

// FileReport describes a segment or a moved file.
type FileReport struct {
	Name string `json:"name"`
	// State is sealed, full, active, spare or moved.
	State     string `json:"state"`
	SizeBytes int64  `json:"size_bytes"`
	// DataBytes is the size of the frames, or of the moved entries.
	DataBytes int64 `json:"data_bytes"`
}

// Inspect verifies every checksum of a log that is not open, and changes nothing.
// Its errors include disk.ErrCorrupt and disk.ErrNewerFormat.
func Inspect(fs disk.FS, path string) (*Report, error) {
	d := directory{fs: fs, path: path}
	r, err := recoverLog(d)
	if err != nil {
		return nil, fmt.Errorf("inspect log: %w", err)
	}
	report := &Report{FormatVersion: formatVersion, Shards: r.copyShardLogs()}
	if boots := r.control.boots; len(boots) > 0 {
		report.Position = boots[len(boots)-1]
		report.Position.Offset = r.shardFrameNumber
	}
	switch {
	case r.tailLoss == TailLossCertain:
		return nil, fmt.Errorf("inspect log: final frame %d has flipped bits: %w", r.frameNumber+1, disk.ErrCorrupt)
	case r.control.tailLoss == TailLossCertain:
		return nil, fmt.Errorf("inspect log: a start has found synced frames missing, and not every replica has caught up since: %w", disk.ErrCorrupt)
	case len(r.damagedSummaryPaths) > 0:
		return nil, fmt.Errorf("inspect log: the summaries of %v are damaged, and a start reads their copies: %w", r.damagedSummaryPaths, disk.ErrCorrupt)
	case r.tailLoss == TailLossPossible:
		report.Warnings = append(report.Warnings, fmt.Sprintf("final frame %d is torn or damaged", r.frameNumber+1))
	}
	for _, restored := range r.restoredFrames {
		if restored.hasFlippedBits || restored.number < r.frameNumber || restored.number <= r.control.durableFrameNumber {
			return nil, fmt.Errorf("inspect log: frame %d is damaged, and the next start restores it from its parity: %w", restored.number, disk.ErrCorrupt)
		}
		report.Warnings = append(report.Warnings, fmt.Sprintf("final frame %d is torn or damaged, and its parity restores it", restored.number))
	}
	if r.control.copyError != nil {
		report.Warnings = append(report.Warnings, r.control.copyError.Error())
	}
	for _, s := range r.movedSegments {
		if err := report.addVerifiedFile(d, s, movedSuffix, "moved"); err != nil {
			return nil, err
		}
	}
	for _, s := range r.segments {
		switch {
		case s.sequence <= r.control.sealedSequence:
			if err := report.addVerifiedFile(d, s, segmentSuffix, "sealed"); err != nil {
				return nil, err
			}
		case s.footer != nil:
			report.addFile(d, fileID{s.sequence, segmentSuffix}, "full", s.size, s.dataSize)
		default:
			report.addFile(d, fileID{s.sequence, segmentSuffix}, "active", s.size, s.dataSize)
		}
	}
	for _, s := range r.spares {
		report.addFile(d, fileID{s.sequence, segmentSuffix}, "spare", s.size, 0)
	}
	return report, nil
}

func (r *Report) addFile(d directory, id fileID, state string, size, dataSize int64) {
	r.Files = append(r.Files, FileReport{d.fs.PathBase(d.getPath(id.sequence, id.suffix)), state, size, dataSize})
	r.SizeBytes += size
}

// addVerifiedFile verifies what recovery does not read of a file with a footer.
func (r *Report) addVerifiedFile(d directory, s *segment, suffix, state string) error {
	path := d.getPath(s.sequence, suffix)
	data, err := d.readFile(path, nil)
	if err != nil {
		return fmt.Errorf("inspect log: %w", err)
	}
	f, err := decodeFooter(bytes.NewReader(data), int64(len(data)), s.salt)
	if err == nil && suffix == segmentSuffix {
		err = verifyFrames(data[:f.dataSize], s.salt)
	}
	if err == nil {
		err = verifyExtents(data, f.extents)
	}
	if err != nil {
		return fmt.Errorf("inspect %s: %w", path, err)
	}
	r.addFile(d, fileID{s.sequence, suffix}, state, int64(len(data)), f.dataSize)
	return nil
}

func verifyFrames(data []byte, salt uint64) error {
	for offset := int64(0); offset < int64(len(data)); {
		frame, _ := decodeFrame(data, salt, offset)
		if frame == nil {
			return fmt.Errorf("damaged frame at offset %d: %w", offset, disk.ErrCorrupt)
		}
		offset += alignToBlock(int64(len(frame)))
	}
	return nil
}

func verifyExtents(data []byte, extents []footerExtent) error {
	for _, e := range extents {
		locations, err := readLocations(bytes.NewReader(data), e.table, e.firstIndex)
		for i := 0; i < len(locations) && err == nil; i++ {
			_, err = locations[i].slice(data, 0)
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", e.shard, err)
		}
	}
	return nil
}
