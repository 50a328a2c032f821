package logstore

import (
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// chain collects one shard's sealed extents during recovery, from newest to
// oldest. Each stored extent names the segment of its predecessor, so an extent
// that was overwritten or reset is in no chain, even if its file still exists.
type chain struct {
	// nextSequence is the segment that holds entry nextIndex, or 0 if that
	// entry is truncated.
	nextSequence, nextIndex uint64
	truncatedIndex          uint64
	extents                 []extent
}

type chains map[uint32]*chain

// linkExtent adds e if it is next in its shard's chain.
func (c chains) linkExtent(stored footerExtent, e extent) {
	if next := c[stored.shard]; next != nil && next.nextSequence == e.segment.sequence && e.firstIndex > next.truncatedIndex && e.firstIndex <= next.nextIndex {
		next.extents, next.nextSequence, next.nextIndex = append(next.extents, e), stored.previousSequence, e.firstIndex-1
	}
}

// loadSealedExtents replaces each placeholder with the extents in the footers.
// It runs after the scan, because an overwrite since the checkpoint may have
// freed the file in which the checkpoint's chain starts.
func (r *recovery) loadSealedExtents(moved []uint64) error {
	pending := chains{}
	for id, shard := range r.shards {
		if len(shard.extents) > 0 && shard.extents[0].segment.isPlaceholder {
			pending[id] = &chain{nextSequence: shard.extents[0].segment.sequence, nextIndex: shard.getLastIndex(0), truncatedIndex: shard.TruncatedIndex}
		}
	}
	if err := r.loadFooters(pending, moved); err != nil {
		return err
	}
	for id, c := range pending {
		if c.nextIndex > c.truncatedIndex && c.nextSequence >= r.control.firstSequence {
			return fmt.Errorf("shard %d: entry %d is missing from segment %d: %w", id, c.nextIndex, c.nextSequence, disk.ErrCorrupt)
		}
		shard := r.shards[id]
		slices.Reverse(c.extents)
		shard.extents = slices.Insert(shard.extents, 1, c.extents...)
		// The placeholder now covers the entries that were truncated after the checkpoint.
		if c.nextIndex > c.truncatedIndex {
			shard.truncateThrough(0)
		} else {
			shard.extents = shard.extents[1:]
		}
	}
	for _, shard := range r.shards {
		shard.flushedIndex = shard.TruncatedIndex
	}
	return nil
}

// loadFooters reads the summary of each sealed segment and moved file, newest first.
func (r *recovery) loadFooters(pending chains, moved []uint64) error {
	droppedCount, _ := slices.BinarySearch(moved, r.control.firstSequence)
	if uint64(droppedCount) < r.control.movedFileCount {
		return fmt.Errorf("%d moved files in %s, expected %d: %w", droppedCount, r.directory.path, r.control.movedFileCount, disk.ErrCorrupt)
	}
	sealedCount, _ := slices.BinarySearch(moved, r.control.sealedSequence+1)
	for _, sequence := range moved[sealedCount:] {
		r.obsoletePaths = append(r.obsoletePaths, r.directory.getPath(sequence, movedSuffix))
	}
	descending := r.segments
	slices.Reverse(descending)
	for sequence := r.control.sealedSequence; sequence >= r.control.firstSequence; sequence-- {
		s := r.newSegment(sequence)
		f, size, err := r.readFooter(r.directory.getPath(sequence, segmentSuffix), s.salt)
		if err != nil {
			return err
		}
		s.size, s.dataSize, descending = size, f.dataSize, append(descending, s)
		if len(f.extents) > 0 {
			s.entrySize = f.dataSize
		}
		for _, e := range f.extents {
			pending.linkExtent(e, extent{segment: s, firstIndex: e.firstIndex, table: e.table})
		}
		if _, found := slices.BinarySearch(moved, sequence); found {
			if err := r.loadMovedFooter(pending, s); err != nil {
				return err
			}
		}
	}
	for _, sequence := range slices.Backward(moved[:droppedCount]) {
		if err := r.loadMovedFooter(pending, r.newSegment(sequence)); err != nil {
			return err
		}
	}
	r.segments = nil
	for _, s := range slices.Backward(descending) {
		r.addSegment(s)
	}
	return nil
}

func (r *recovery) loadMovedFooter(pending chains, s *segment) error {
	f, size, err := r.readFooter(r.directory.getPath(s.sequence, movedSuffix), s.salt)
	if err != nil {
		return err
	}
	s.movedSize, r.movedSegments = size, append(r.movedSegments, s)
	for _, e := range f.extents {
		s.movedShards = append(s.movedShards, e.shard)
		if s.isDropped {
			pending.linkExtent(e, extent{segment: s, firstIndex: e.firstIndex})
		}
		if c := pending[e.shard]; c != nil && len(c.extents) > 0 && c.extents[len(c.extents)-1].segment == s {
			c.extents[len(c.extents)-1].movedTable = e.table
		}
	}
	return nil
}
