package logstore

import (
	"errors"
	"fmt"
	"io"
	"syscall"
	"time"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// AsyncWriter is an event loop that writes frames itself, which saves two handoffs
// between threads per sync. See journal/event-loop.md.
type AsyncWriter interface {
	// CanWrite reports whether StartWrite is available.
	CanWrite() bool
	// StartWrite calls done on the loop, once data is durable or the write has failed.
	StartWrite(fd uintptr, data []byte, offset int64, done func(error)) error
	// Wake makes the loop call SubmitAsync. Any goroutine may call it.
	Wake()
}

// SubmitAsync is Submit for the goroutine of a loop, which must call it in every cycle,
// also with an empty batch. It starts the next frame if none is being written.
func (s *Store) SubmitAsync(batch *Batch, loop AsyncWriter) (ticket uint64) {
	q, w := &s.queue, s.writer
	q.mutex.Lock()
	if !batch.IsEmpty() {
		q.addBatch(batch, loop)
	}
	ticket = q.lastTicket
	isTaken := !q.isWriting && !q.pending.IsEmpty()
	if isTaken {
		q.takePending(&w.batch)
	}
	q.mutex.Unlock()
	if isTaken {
		w.startFrame(loop)
	}
	return ticket
}

// startFrame leaves whatever may block, such as a rollover, to the writer goroutine.
func (w *writer) startFrame(loop AsyncWriter) {
	records, bodySize := w.batch.records, 0
	for index := range records {
		bodySize += records[index].bodySize
	}
	sizeBound := getFrameSizeBound(len(records), bodySize)
	file, isAsync := w.active.file.(disk.AsyncFile)
	if !isAsync || !file.AllowsAsyncWrite() || !loop.CanWrite() || sizeBound > w.getFrameSizeLimit() || !w.hasRoomFor(int(alignToBlock(int64(sizeBound))), len(records)) {
		w.handoffs <- w.writeBatch
		return
	}
	w.enableTruncation()
	remaining := w.batch
	frame, err := w.encodeFrame(&remaining, len(records), bodySize)
	if err != nil {
		w.endBatch(err)
		return
	}
	startTime := time.Now()
	finish := func(err error) {
		switch {
		case isOutOfSpace(err) || errors.Is(err, io.ErrShortWrite) || errors.Is(err, syscall.EINTR):
			// A blocking write continues after these errors too. A disk that fills up ends a write early.
			// All of the frame is written again, so this repeats no sync of data that the kernel has dropped.
			w.handoffs <- func() error { return w.writeFrame(frame, records, true) }
		case err != nil:
			w.endBatch(fmt.Errorf("write and sync segment %d: %w", w.active.sequence, err))
		default:
			w.endBatch(w.publishFrame(frame, records, time.Since(startTime), true))
		}
	}
	if loop.StartWrite(file.GetDescriptor(), w.sealFrame(frame), w.active.dataSize, finish) != nil {
		w.handoffs <- func() error { return w.writeFrame(frame, records, true) }
	}
}
