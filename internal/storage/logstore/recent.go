package logstore

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxRecentSize holds about 250 ms of padded frames at a node's peak rate.
const maxRecentSize = 8 << 20

// recentFrames is a copy of the end of the log, for the readers that follow it. Frames are written past the page cache,
// so each such reader would otherwise read all of them from the device again. It is safe for concurrent use.
//
// A position counts the padded bytes of all frames since ring was allocated, and selects a byte of ring modulo its size.
//
// Invariants:
//   - For the last len(ring) positions before active.end, ring equals the durable frames, except in their padding.
//   - ring exists only from a read until the writer has filled it without a further one.
type recentFrames struct {
	mutex sync.Mutex
	ring  []byte
	// previous precedes active, or is empty.
	previous, active segmentCopy
	// readPosition is active.end at the last read.
	readPosition int64
}

// segmentCopy maps the positions from start to end to the bytes of a segment from offset on.
type segmentCopy struct {
	sequence           uint64
	offset, start, end int64
}

// addFrame takes each durable frame, in order.
func (r *recentFrames) addFrame(sequence uint64, offset int64, frame []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	position := r.active.end
	end := position + alignToBlock(int64(len(frame)))
	if end-r.readPosition > int64(len(r.ring)) {
		r.ring, r.previous, r.active, r.readPosition = nil, segmentCopy{}, segmentCopy{}, 0
		return
	}
	if sequence != r.active.sequence {
		r.previous, r.active = r.active, segmentCopy{sequence: sequence, offset: offset, start: position}
	}
	copy(r.ring, frame[copy(r.ring[position%int64(len(r.ring)):], frame):])
	r.active.end = end
}

// noteReader makes the writer copy its next size bytes, at least.
func (r *recentFrames) noteReader(size int64) {
	// The writer must not wait for the allocation.
	if !r.renewRing(nil) {
		r.renewRing(make([]byte, size))
	}
}

// renewRing uses spare if there is no ring, and reports whether there is one then.
func (r *recentFrames) renewRing(spare []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.readPosition = r.active.end; r.ring == nil {
		r.ring = spare
	}
	return r.ring != nil
}

// readBytes reports whether the ring has size bytes of a segment at offset, and then copies their start to data.
func (r *recentFrames) readBytes(sequence uint64, offset, size int64, data []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	part := r.active
	if sequence != part.sequence {
		part = r.previous
	}
	position := part.start + offset - part.offset
	if sequence != part.sequence || position < max(part.start, r.active.end-int64(len(r.ring))) || position+size > part.end || size == 0 {
		return false
	}
	copy(data[copy(data, r.ring[position%int64(len(r.ring)):]):], r.ring)
	return true
}

// recentFile is a segment whose reads use recentFrames where they can.
type recentFile struct {
	vfs.File
	sequence uint64
	frames   *recentFrames
}

func (f recentFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.frames.readBytes(f.sequence, offset, int64(len(data)), data) {
		return len(data), nil
	}
	return f.File.ReadAt(data, offset)
}

func (f recentFile) Prefetch(offset, size int64) error {
	if f.frames.readBytes(f.sequence, offset, size, nil) {
		return nil
	}
	return f.File.Prefetch(offset, size)
}
