package logstore

import (
	"errors"
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wakeup"
)

const (
	// nodeStateDelay is how long a node state waits for a submission to share a sync with.
	nodeStateDelay = 50 * time.Millisecond
	// spaceRetryInterval is the time between attempts to get disk space.
	spaceRetryInterval = 100 * time.Millisecond
	// maxFrameSize bounds a frame, unless it has a single entry.
	maxFrameSize = maxIdleBufferSize
)

// errWriterStopped ends the writer without a failure of its own.
var errWriterStopped = errors.New("log writer stopped")

// shardTail is a shard's state after the last encoded record.
type shardTail struct{ term, vote, resetIndex, lastIndex uint64 }

// writer turns submissions into frames. It belongs to the goroutine or the loop that set
// queue.isWriting. Only it changes the active segment and the frame number, so it reads
// them without the mutex.
type writer struct {
	store  *Store
	active *segment
	tails  map[uint32]*shardTail
	// buffer is aligned for direct writes.
	buffer []byte
	batch  Batch
	// handoffs passes the rest of a loop's write, and the ownership, to the goroutine.
	handoffs chan func() error
}

func newWriter(s *Store) *writer {
	w := &writer{store: s, active: s.index.getActiveSegment(), tails: map[uint32]*shardTail{}, handoffs: make(chan func() error, 1)}
	for id, log := range s.initialShards {
		w.tails[id] = &shardTail{log.HardState.Term, log.HardState.Vote, log.TruncatedIndex, log.LastIndex}
	}
	return w
}

// run is the writer goroutine. It ends only while no loop is writing.
func (w *writer) run() {
	s := w.store
	defer close(s.writerDone)
	var nodeStateTimeout <-chan time.Time
	for isNodeStateDue, closing, failed := false, s.closing, s.failed; ; {
		isEnding := isClosed(s.closing) || isClosed(s.failed)
		isTaken, isFinished, hasNodeState := s.queue.takeForGoroutine(&w.batch, isNodeStateDue, isEnding)
		if !hasNodeState {
			nodeStateTimeout, isNodeStateDue = nil, false
		} else if nodeStateTimeout == nil {
			nodeStateTimeout = time.After(nodeStateDelay)
		}
		if isTaken {
			w.endBatch(w.writeBatch())
			continue
		}
		if isFinished {
			return
		}
		select {
		case write := <-w.handoffs:
			w.endBatch(write())
		case <-s.queue.wake:
		case <-nodeStateTimeout:
			isNodeStateDue = true
		case <-closing:
			closing = nil
		case <-failed:
			failed = nil
		}
	}
}

// endBatch follows the last frame of w.batch, or an error.
func (w *writer) endBatch(err error) {
	s := w.store
	if err != nil && !errors.Is(err, errWriterStopped) {
		s.fail(err)
	}
	if w.batch.clear(); len(w.buffer) > maxFrameSize {
		w.buffer = nil
	}
	s.queue.endWriting(s.closing)
}

func (w *writer) getFrameSizeLimit() int {
	return int(min(maxFrameSize, w.store.options.SegmentSize/2))
}

// writeBatch writes w.batch as one frame, unless it exceeds the size of one.
func (w *writer) writeBatch() error {
	remaining := w.batch
	if remaining.records[len(remaining.records)-1].kind != kindNodeState {
		w.enableTruncation()
	}
	for isRemainder := false; len(remaining.records) > 0; {
		// A frame above the segment size would take the log beyond its retention budget,
		// and so would segments that end early, because their whole size counts.
		sizeLimit := w.getFrameSizeLimit()
		if room := w.getSegmentRoom(len(remaining.records)); room >= disk.BlockSize {
			sizeLimit = min(sizeLimit, int(room))
		}
		// A record that fits in one frame stays atomic.
		if isRemainder || getFrameSizeBound(1, remaining.records[0].bodySize) > w.getFrameSizeLimit() {
			remaining.splitFirstRecord(sizeLimit - getFrameSizeBound(1, 0))
		}
		records := remaining.records
		count, bodySize := 1, records[0].bodySize
		for count < len(records) && getFrameSizeBound(count+1, bodySize+records[count].bodySize) <= sizeLimit {
			count, bodySize = count+1, bodySize+records[count].bodySize
		}
		isRemainder = records[count-1].isPartial
		frame, err := w.encodeFrame(&remaining, count, bodySize)
		if err == nil {
			err = w.writeFrame(frame, records[:count], count == len(records))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// enableTruncation runs at the first submission, when the node has set the
// flushed indexes, or earlier if node states need more space.
func (w *writer) enableTruncation() {
	if s := w.store; !s.isTruncationEnabled {
		s.mutex.Lock()
		s.isTruncationEnabled = true
		s.mutex.Unlock()
		wakeup.Signal(s.maintainer.wake)
	}
}

func getFrameSizeBound(recordCount, bodySize int) int {
	return frameHeaderSize + recordCount*maxRecordHeaderSize + bodySize + trailerSize
}

// encodeFrame moves recordCount records of batch to a frame in w.buffer, with room for its header.
func (w *writer) encodeFrame(batch *Batch, recordCount, bodySize int) ([]byte, error) {
	if size := int(alignToBlock(int64(getFrameSizeBound(recordCount, bodySize)))); size > len(w.buffer) {
		w.buffer = disk.NewAlignedBuffer(max(size, min(2*size, maxFrameSize)))
	}
	frame := w.buffer[:frameHeaderSize]
	for index := range recordCount {
		if err := w.advanceTail(&batch.records[index]); err != nil {
			return nil, err
		}
		// This pass only measures the records' headers.
		frame = appendRecordHeader(frame, &batch.records[index])
	}
	frame = appendFiller(frame[:frameHeaderSize], len(frame)+bodySize, &batch.records[0])
	for range recordCount {
		frame = batch.encodeRecord(frame)
	}
	return frame, nil
}

// advanceTail rejects a record that recovery could not apply, before it reaches
// the disk. It also selects the kind that an append is stored as.
func (w *writer) advanceTail(r *record) error {
	switch r.kind {
	case kindRemove:
		delete(w.tails, r.shard)
	case kindReset:
		w.tails[r.shard] = &shardTail{r.state.Term, r.state.Vote, r.index, r.index}
	case kindAppendWithVote:
		tail := w.tails[r.shard]
		if tail == nil {
			return fmt.Errorf("append to shard %d, which has no log", r.shard)
		}
		if r.entryCount > 0 {
			if r.index <= tail.resetIndex || r.index > tail.lastIndex+1 || r.bodySize > maxRecordSize {
				return fmt.Errorf("append to shard %d: %d bytes at entry index %d, expected at most %d bytes at index %d to %d",
					r.shard, r.bodySize, r.index, maxRecordSize, tail.resetIndex+1, tail.lastIndex+1)
			}
			if r.index <= tail.lastIndex {
				r.kind, r.previousSequence = kindOverwrite, w.store.findSequence(r.shard, r.index-1)
			}
			tail.lastIndex = r.index + r.entryCount - 1
		}
		if r.kind != kindOverwrite && tail.term == r.state.Term && tail.vote == r.state.Vote {
			r.kind = kindAppend
		}
		tail.term, tail.vote = r.state.Term, r.state.Vote
	}
	return nil
}

// findSequence returns the segment that holds a durable entry, or 0.
func (s *Store) findSequence(shard uint32, index uint64) uint64 {
	sources, err := s.planRead(shard, index, index+1)
	if err != nil {
		return 0
	}
	return sources[0].file.sequence
}

// writeFrame makes a frame durable and publishes it.
func (w *writer) writeFrame(frame []byte, records []record, isLastFrame bool) error {
	if !w.hasRoomFor(int(alignToBlock(int64(len(frame)))), len(records)) {
		if err := w.rollOver(); err != nil {
			return err
		}
	}
	padded, start := w.sealFrame(frame), time.Now()
	if err := w.writeWhenSpaceAllows(padded); err != nil {
		return fmt.Errorf("write segment %d: %w", w.active.sequence, err)
	}
	// A failed sync is never retried: the kernel may have dropped the data.
	if err := w.active.file.SyncData(); err != nil {
		return fmt.Errorf("sync segment %d: %w", w.active.sequence, err)
	}
	return w.publishFrame(frame, records, time.Since(start), isLastFrame)
}

// sealFrame fills the header and the trailer of a frame for the end of the active segment, and returns it with its padding.
func (w *writer) sealFrame(frame []byte) (padded []byte) {
	padded = frame[:alignToBlock(int64(len(frame)))]
	clear(padded[len(frame):])
	salt, number, offset := w.active.salt, w.store.index.frameNumber+1, w.active.dataSize
	putFrameHeader(frame, salt, number, offset)
	putTrailer(padded, getTrailerTag(salt, number, offset))
	return padded
}

// publishFrame indexes a durable frame, and completes its tickets.
func (w *writer) publishFrame(frame []byte, records []record, duration time.Duration, isLastFrame bool) error {
	s, payloadSize, frameOffset := w.store, len(frame)-frameHeaderSize, w.active.dataSize
	s.recentFrames.addFrame(w.active.sequence, frameOffset, frame)
	s.mutex.Lock()
	err := s.index.applyFrame(frame, records)
	usesReserve := s.takeHeadroom(w.active.dataSize - frameOffset)
	s.meanFrameSize += (w.active.dataSize - frameOffset - s.meanFrameSize) / recentFrameCount
	fillStep := s.getFillStep()
	s.counters.SyncCount++
	s.counters.PayloadBytes += uint64(payloadSize)
	s.counters.PaddingBytes += uint64(alignToBlock(int64(len(frame)))) - uint64(len(frame))
	s.counters.OverheadBytes += frameHeaderSize
	s.mutex.Unlock()
	s.offset.Store(s.index.shardFrameNumber)
	s.options.OnSync(duration, payloadSize)
	isFillDue := frameOffset/fillStep != w.active.dataSize/fillStep && s.maintainer.isFilling.Load()
	// The frame may have reset or removed the lagging shards, and no flush would follow.
	if isFillDue || usesReserve || s.GetFlushLag() != FlushLagNone {
		wakeup.Signal(s.maintainer.wake)
	}
	if err != nil {
		return err
	}
	if !s.queue.complete(records, isLastFrame) {
		return errWriterStopped
	}
	s.options.OnDurable()
	return nil
}

// hasRoomFor reports whether a frame belongs in the active segment.
func (w *writer) hasRoomFor(frameSize, recordCount int) bool {
	return w.active.dataSize == 0 || int64(frameSize) <= w.getSegmentRoom(recordCount) && w.active.sequence != w.store.endedSequence.Load()
}

// getSegmentRoom returns the size of the whole blocks that a frame may take in the active segment.
// It leaves room for the footer, so that sealing normally needs no free disk space.
func (w *writer) getSegmentRoom(recordCount int) int64 {
	footerSize := (w.active.recordCount+int64(recordCount))*footerBytesPerRecord +
		int64(len(w.tails)*footerBytesPerShard+2*len(w.store.index.nodeState))
	capacity := w.store.getCapacity(w.active)
	return (capacity - w.active.dataSize - min(footerSize+1, capacity/2)) &^ (disk.BlockSize - 1)
}

// getCapacity returns the size to which the active segment is filled. A large entry may have extended its file in an earlier use.
func (s *Store) getCapacity(active *segment) int64 {
	if s.isSuitableSize(active.size) {
		return active.size
	}
	// An entry's age counts from the start of its segment, which may be from a start with larger budgets.
	return min(active.size, s.options.SegmentSize)
}

func (w *writer) rollOver() error {
	s := w.store
	defer s.queue.setWriterSpaceError(nil)
	w.enableTruncation()
	for {
		select {
		case w.active = <-s.spares:
			s.mutex.Lock()
			s.spareBytes -= w.active.size
			s.index.rollOver(w.active)
			s.updateHeadroom()
			s.mutex.Unlock()
			wakeup.Signal(s.maintainer.wake)
			return nil
		case <-s.failed:
			return errWriterStopped
		case <-time.After(spaceRetryInterval):
		}
		if err := w.reportSpaceError(s.maintainer.getSpaceError()); err != nil {
			return err
		}
	}
}

// writeWhenSpaceAllows writes a padded frame. One that extends its segment may
// find the disk full. Unlike a sync, that write is safe to repeat.
func (w *writer) writeWhenSpaceAllows(padded []byte) error {
	s := w.store
	for attempt := 0; ; attempt++ {
		_, err := w.active.file.WriteAt(padded, w.active.dataSize)
		if !isOutOfSpace(err) {
			if attempt > 0 {
				s.queue.setWriterSpaceError(nil)
			}
			return err
		}
		if err := w.reportSpaceError(err); err != nil {
			return err
		}
		w.enableTruncation()
		wakeup.Signal(s.maintainer.wake)
		select {
		case <-time.After(spaceRetryInterval):
		case <-s.failed:
			return errWriterStopped
		}
	}
}

// reportSpaceError publishes err for GetStall. During Close it returns err,
// because Close does not wait for disk space.
func (w *writer) reportSpaceError(err error) error {
	w.store.queue.setWriterSpaceError(err)
	if isClosed(w.store.closing) {
		return err
	}
	return nil
}
