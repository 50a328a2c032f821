package logstore

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/wakeup"
)

// queue passes submissions to the writer and its progress back. Callers bound
// its size with GetPendingBytes.
type queue struct {
	durableTicket atomic.Uint64
	pendingBytes  atomic.Int64
	wake          chan struct{}

	mutex      sync.Mutex
	pending    Batch
	lastTicket uint64
	// pendingLoop made the last submission and will take pending, or is nil.
	pendingLoop AsyncWriter
	// isWriting is set while a goroutine or a loop owns the writer's state.
	isWriting bool
	// The times of the first submission in pending, and in what the writer took, or of the last sync since.
	pendingSince, writingSince time.Time
	nodeState                  []byte
	hasNodeState               bool
	// progress is closed when durableTicket grows. It is nil without waiters.
	progress chan struct{}
	// writerSpaceError is set while the writer waits for disk space.
	writerSpaceError error
	isStopped        bool
}

// Submit queues the batch's records and empties the batch. It never waits for
// I/O. Tickets increase from 1 and become durable in order; an empty batch gets
// the last ticket. A crash keeps a prefix of the records that are not durable.
func (s *Store) Submit(batch *Batch) (ticket uint64) {
	q := &s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !batch.IsEmpty() {
		q.addBatch(batch, nil)
		wakeup.Signal(q.wake)
	}
	return q.lastTicket
}

// addBatch requires q.mutex.
func (q *queue) addBatch(batch *Batch, loop AsyncWriter) {
	q.lastTicket++
	q.pendingBytes.Add(batch.GetSize())
	if q.pendingSince.IsZero() {
		q.pendingSince = time.Now()
	}
	if !q.isStopped {
		if q.hasNodeState {
			q.pending.addNodeState(q.nodeState)
			q.hasNodeState = false
		}
		batch.records[len(batch.records)-1].ticket = q.lastTicket
		q.pending.takeRecords(batch)
		q.pendingLoop = loop
	}
	batch.clear()
}

// SetNodeState replaces an opaque value of under 64 KiB. It is durable before the
// next submission, or within 100 ms, and does not advance the position.
func (s *Store) SetNodeState(state []byte) {
	q := &s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.nodeState, q.hasNodeState = bytes.Clone(state), true
	wakeup.Signal(q.wake)
}

// GetDurableTicket returns the highest durable ticket.
func (s *Store) GetDurableTicket() uint64 { return s.queue.durableTicket.Load() }

// GetPendingBytes returns the approximate size of the submissions that are not durable.
func (s *Store) GetPendingBytes() int64 { return s.queue.pendingBytes.Load() }

// WaitDurable waits until ticket is durable, ctx ends, or the store fails or closes.
func (s *Store) WaitDurable(ctx context.Context, ticket uint64) error {
	var err error
	for {
		progress := s.queue.subscribe()
		if s.GetDurableTicket() >= ticket {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case <-progress:
		case <-ctx.Done():
			err = ctx.Err()
		case <-s.failed:
			err = s.failure
		case <-s.writerDone:
			err = cmp.Or(s.getFailure(), ErrClosed)
		}
	}
}

// GetStall returns the time for which submissions have waited without a sync
// completing, and an error that wraps ENOSPC while the store waits for disk space.
func (s *Store) GetStall() (time.Duration, error) {
	q := &s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, since := range []time.Time{q.writingSince, q.pendingSince} {
		if !since.IsZero() {
			return time.Since(since), q.writerSpaceError
		}
	}
	return 0, q.writerSpaceError
}

func (q *queue) subscribe() <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.progress == nil {
		q.progress = make(chan struct{})
	}
	return q.progress
}

// takeForGoroutine fills the writer's batch, unless a loop is writing or will. A due node state,
// or the end of the store, does not wait for a loop. hasNodeState reports one that was left behind.
// With isEnding and nothing left to write, it stops the queue, so that no loop starts another write.
func (q *queue) takeForGoroutine(batch *Batch, isDue, isEnding bool) (isTaken, isFinished, hasNodeState bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isDue = (isDue || isEnding) && !q.isStopped
	if isTaken = !q.isWriting && ((!q.pending.IsEmpty() && (q.pendingLoop == nil || isDue)) || (q.hasNodeState && isDue)); isTaken {
		q.takePending(batch)
	}
	isFinished = isEnding && !q.isWriting
	q.isStopped = q.isStopped || isFinished
	return isTaken, isFinished, q.hasNodeState
}

// takePending exchanges the empty batch for the pending one, or else the node state. It requires q.mutex.
func (q *queue) takePending(batch *Batch) {
	*batch, q.pending, q.isWriting = q.pending, *batch, true
	q.writingSince, q.pendingSince = q.pendingSince, time.Time{}
	if q.hasNodeState && batch.IsEmpty() {
		batch.addNodeState(q.nodeState)
		q.hasNodeState = false
	}
}

// endWriting releases the writer's state, and wakes whoever has to take it next. It tests
// closing under the mutex, because the goroutine waits for this call if it has seen isWriting.
func (q *queue) endWriting(closing <-chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isWriting = false
	if !q.pending.IsEmpty() && q.pendingLoop != nil {
		q.pendingLoop.Wake()
	}
	if isClosed(closing) || q.isStopped || q.hasNodeState || (!q.pending.IsEmpty() && q.pendingLoop == nil) {
		wakeup.Signal(q.wake)
	}
}

// complete publishes durable records. It reports false after stop.
func (q *queue) complete(records []record, isLastFrame bool) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isStopped {
		return false
	}
	ticket, size := q.durableTicket.Load(), 0
	for i := range records {
		if r := &records[i]; r.isPartial {
			size += r.bodySize
		} else if r.kind != kindNodeState {
			ticket, size = max(ticket, r.ticket), size+r.bodySize+typicalRecordHeaderSize
		}
	}
	q.pendingBytes.Add(-int64(size))
	q.durableTicket.Store(ticket)
	// A log that works through a backlog is not stalled.
	if q.writingSince = time.Now(); isLastFrame {
		q.writingSince = time.Time{}
	}
	if !q.pendingSince.IsZero() {
		q.pendingSince = time.Now()
	}
	if q.progress != nil {
		close(q.progress)
		q.progress = nil
	}
	return true
}

// stop discards current and future submissions.
func (q *queue) stop() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isStopped, q.pending = true, Batch{}
}

func (q *queue) setWriterSpaceError(err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.writerSpaceError = err
}

func (q *queue) getWriterSpaceError() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.writerSpaceError
}
