package logstore

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wakeup"
)

// A purge removes the bytes of old entries from the disk. Those are in their own segments, in the moved files
// of those, and in the part of a reused file that its new segment has not overwritten yet.
//
// Invariant: a sealed segment has no byte of its file's earlier use, because the seal clears the space before the footer.
// So a purge deletes the old segments instead of reusing them, and seals each segment that may have reused one already.
//
// The entries of a shard that does not flush are moved aside, and such a moved file loses each shard that has flushed.

const (
	// purgePollInterval is the time between two checks of the progress of a rollover or a purge.
	purgePollInterval = 100 * time.Millisecond
	// purgeFlushTimeout is how long a purge waits for the next flush. A move before that would copy entries in vain.
	purgeFlushTimeout = 2 * time.Second
)

// RollOver ends the active segment and returns its sequence. No later segment has an entry that is durable at the call.
func (s *Store) RollOver(ctx context.Context) (sequence uint64, err error) {
	sequence = s.getActiveSequence()
	return sequence, s.pollUntil(ctx, func() (bool, error) { return s.leaveSegment(sequence), nil })
}

// Purge returns once no file has a byte of an entry from the segments up to sequence, a result of RollOver, except for the shards that
// have not flushed theirs: see CheckPurged. It keeps the later entries. It overrides the retention for lagging followers and readers,
// and GetFlushCandidates lists the shards that it awaits.
// After an error or a restart the caller repeats it.
func (s *Store) Purge(ctx context.Context, sequence uint64) error {
	s.mutex.Lock()
	activeSequence := s.index.getActiveSegment().sequence
	sequence = min(sequence, activeSequence)
	s.purgeSequence = max(s.purgeSequence, sequence)
	s.mutex.Unlock()
	// No segment after this one has been prepared yet.
	lastSequence := activeSequence + uint64(cap(s.spares))
	minUnflushedCount, flushTime := math.MaxInt, time.Now()
	err := s.pollUntil(ctx, func() (bool, error) {
		if count := s.countUnflushedShards(sequence); count < minUnflushedCount {
			minUnflushedCount, flushTime = count, time.Now()
		}
		isStalled := time.Since(flushTime) >= purgeFlushTimeout
		if isStalled {
			s.purgeMoves.sequence.Store(sequence)
		}
		wakeup.Signal(s.maintainer.wake)
		// A rollover ages the unflushed entries by a segment, so the flushes get their time.
		if active := s.getActiveSequence(); active <= lastSequence && (active == sequence || isStalled || len(s.GetFlushCandidates()) == 0) {
			s.leaveSegment(active)
		}
		if s.maintainer.sealedSequence.Load() < lastSequence {
			return false, nil
		}
		return s.isPurged(sequence, func(moved *segment) bool { return !s.needsTrim(moved) })
	})
	if err == nil {
		err = disk.SyncDirectory(s.directory.fs, s.directory.path)
	}
	if err != nil {
		return fmt.Errorf("purge the log up to segment %d: %w", sequence, err)
	}
	return nil
}

// CheckPurged follows Purge. It returns nil if no file has an entry of shard from the segments up to sequence.
func (s *Store) CheckPurged(shard uint32, sequence uint64) error {
	isPurged, err := s.isPurged(sequence, func(moved *segment) bool { return !slices.Contains(moved.movedShards, shard) })
	if err != nil {
		return err
	} else if !isPurged {
		return fmt.Errorf("the log keeps its entries up to segment %d until it has committed and flushed them", sequence)
	}
	return disk.SyncDirectory(s.directory.fs, s.directory.path)
}

// isPurged reports whether the only files up to sequence are moved files that mayRemain accepts. That runs under s.mutex.
func (s *Store) isPurged(sequence uint64, mayRemain func(moved *segment) bool) (bool, error) {
	files, err := s.directory.listFiles()
	if err != nil || files.segments[0] <= sequence {
		return false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !slices.ContainsFunc(files.moved, func(fileSequence uint64) bool {
		return fileSequence <= sequence && !slices.ContainsFunc(s.index.movedSegments, func(moved *segment) bool { return moved.sequence == fileSequence && mayRemain(moved) })
	}), nil
}

// countUnflushedShards returns the number of shards with an unflushed entry in the segments up to sequence.
func (s *Store) countUnflushedShards(sequence uint64) (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, shard := range s.index.shards {
		if index := shard.findExtentAfter(shard.flushedIndex); index < len(shard.extents) && shard.extents[index].segment.sequence <= sequence {
			count++
		}
	}
	return count
}

func (s *Store) getActiveSequence() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.index.getActiveSegment().sequence
}

// leaveSegment reports whether the writer has left a segment. Otherwise it makes the next frame do so, and requests one.
func (s *Store) leaveSegment(sequence uint64) (hasLeft bool) {
	if s.getActiveSequence() > sequence {
		return true
	}
	s.endedSequence.Store(sequence)
	q := &s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hasNodeState = true; q.nodeState == nil {
		q.nodeState = s.initialNodeState
	}
	wakeup.Signal(q.wake)
	return false
}

func (s *Store) pollUntil(ctx context.Context, isDone func() (bool, error)) error {
	for {
		if hasEnded, err := isDone(); hasEnded || err != nil {
			return err
		}
		select {
		case <-time.After(purgePollInterval):
		case <-ctx.Done():
			return ctx.Err()
		case <-s.writerDone:
			return cmp.Or(s.getFailure(), ErrClosed)
		}
	}
}

// getPurgeAge returns an age that only the segments of a purge exceed. It requires s.mutex.
func (s *Store) getPurgeAge() (age int64, isPurging bool) {
	first := s.index.segments[0]
	if s.purgeSequence < first.sequence {
		return 0, false
	}
	return s.index.getAge(s.index.segments[s.purgeSequence-first.sequence]) - 1, true
}

// clearGap overwrites what an earlier use of a full segment's file may have left between its frames and footerOffset.
func (m *maintainer) clearGap(full *segment, footerOffset int64) error {
	for offset := full.dataSize; offset < min(footerOffset, full.size) && !full.isNewFile; offset += zeroFillSize {
		count, err := full.file.WriteAt(m.getZeros(footerOffset-offset), offset)
		if m.store.addOverheadBytes(int64(count)); err != nil {
			return err
		}
	}
	return nil
}
