package feed

import (
	"context"
	"slices"
	"sync"

	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/wakeup"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// maxQueuedBatchCount batches wait for the one that is being sent, so that a short delay of either side does not stop the other.
	maxQueuedBatchCount = 4
	// A new batch is merged only into a queue of minMergeQueueLength, because that copies it.
	minMergeQueueLength = 2
)

// sender encodes and sends batches, in order, while the next ones are built. It sends nothing after an error.
// While batches wait, it merges them and omits cuts, so the lag of a consumer with a constant cost per batch is bounded.
//
// Invariants:
//   - At most rpc.FeedWindow batches are unacknowledged, if the consumer sends acknowledgements.
//   - A merge joins neighbors, and keeps the later cursor. A cut stays a batch of its own, directly after the changes before it.
//   - A cut is omitted only for a later one at the same index of the queue, so cuts keep arriving.
//   - A queued batch aliases at most one response of the reader.
type sender struct {
	consumer Consumer
	// ctx ends with the sender's goroutine, and has any error of the consumer as its cause.
	ctx                context.Context
	hasBatch, hasSpace chan struct{}

	mutex    sync.Mutex
	queue    []*queuedBatch
	isClosed bool
	// deliveredCursor is that of the last acknowledged batch, or without acknowledgements of the last one sent.
	deliveredCursor string
}

type queuedBatch struct {
	*onelogv1.ChangeBatch
	isMergeable bool
	// sizeBytes is 0 until getSize.
	sizeBytes int
}

func (b *queuedBatch) getSize() int {
	if b.sizeBytes == 0 {
		b.sizeBytes = b.SizeVT() - len(b.Cursor)
	}
	return b.sizeBytes
}

func (b *queuedBatch) isReplaceableCut() bool { return b.isMergeable && b.Cut != nil }

// mergeBatch reports whether it has appended and released next. It copies the change sets, because few may alias a large response.
func (b *queuedBatch) mergeBatch(next *queuedBatch) bool {
	if !b.isMergeable || !next.isMergeable || b.Cut != nil || next.Cut != nil || b.getSize()+next.getSize() > maxBatchBytes {
		return false
	}
	for _, set := range next.ChangeSets {
		b.ChangeSets = append(b.ChangeSets, set.CloneVT())
	}
	b.Cursor, b.sizeBytes = next.Cursor, b.sizeBytes+next.sizeBytes
	ReleaseBatch(next.ChangeBatch)
	return true
}

// startSender returns a sender, which the caller closes. It reuses each batch after consumer.Send has returned.
func startSender(consumer Consumer) *sender {
	ctx, cancel := context.WithCancelCause(context.Background())
	s := &sender{consumer: consumer, ctx: ctx, hasBatch: make(chan struct{}, 1), hasSpace: make(chan struct{}, 1)}
	go func() { cancel(s.sendBatches()) }()
	return s
}

// sendBatches returns nil after close. It reads an acknowledgement only when the window is full.
func (s *sender) sendBatches() error {
	needsAcknowledgements := s.consumer.ReceiveAcknowledgement != nil
	var pendingCursors []string
	for batch := s.takeBatch(); batch != nil; batch = s.takeBatch() {
		batch.NeedsAcknowledgement, pendingCursors = needsAcknowledgements, append(pendingCursors, batch.Cursor)
		if err := s.consumer.Send(batch); err != nil {
			return err
		}
		ReleaseBatch(batch)
		if needsAcknowledgements {
			if len(pendingCursors) < rpc.FeedWindow {
				continue
			} else if err := s.consumer.ReceiveAcknowledgement(); err != nil {
				return err
			}
		}
		s.mutex.Lock()
		s.deliveredCursor, pendingCursors = pendingCursors[0], pendingCursors[1:]
		s.mutex.Unlock()
	}
	return nil
}

// takeBatch waits for a batch, and returns nil if the sender is closed and has none.
func (s *sender) takeBatch() *onelogv1.ChangeBatch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.queue) == 0 {
		if s.isClosed {
			return nil
		}
		s.mutex.Unlock()
		<-s.hasBatch
		s.mutex.Lock()
	}
	batch := s.queue[0].ChangeBatch
	s.queue = slices.Delete(s.queue, 0, 1)
	wakeup.Signal(s.hasSpace)
	return batch
}

// queueBatch is not called concurrently, and returns the error of an earlier batch.
func (s *sender) queueBatch(batch *onelogv1.ChangeBatch, isMergeable bool) error {
	for next := (&queuedBatch{ChangeBatch: batch, isMergeable: isMergeable}); s.ctx.Err() == nil && !s.addBatch(next); {
		select {
		case <-s.hasSpace:
		case <-s.ctx.Done():
		}
	}
	return context.Cause(s.ctx)
}

// addBatch returns false if the queue is full.
func (s *sender) addBatch(next *queuedBatch) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch count := len(s.queue); {
	case count >= minMergeQueueLength && s.queue[count-1].mergeBatch(next):
		return true
	case next.Cut != nil && count >= 1 && s.queue[count-1].isReplaceableCut():
		s.queue = slices.Delete(s.queue, count-1, count)
	case next.Cut != nil && count >= 3 && s.queue[count-2].isReplaceableCut() && s.queue[count-3].mergeBatch(s.queue[count-1]):
		s.queue = slices.Delete(s.queue, count-2, count)
	case count == maxQueuedBatchCount:
		return false
	}
	s.queue = append(s.queue, next)
	wakeup.Signal(s.hasBatch)
	return true
}

// listDeliveredPositions returns nil before the first batch is delivered.
func (s *sender) listDeliveredPositions() []*nodev1.CutPosition {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delivered, err := decodeCursor(s.deliveredCursor)
	if err != nil {
		return nil
	}
	return delivered.listPositions()
}

// close waits until the queued batches are sent, or one has failed.
func (s *sender) close() {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	wakeup.Signal(s.hasBatch)
	<-s.ctx.Done()
}
