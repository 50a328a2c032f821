package feed

import (
	"context"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxQueuedBatchCount batches wait for the one that is being sent, so that a short delay of either side does not stop the other.
const maxQueuedBatchCount = 4

// sender encodes and sends batches, in order, while the next ones are built. It sends nothing after an error.
type sender struct {
	batches chan *onelogv1.ChangeBatch
	// ctx ends with the sender's goroutine, and has any error of send as its cause.
	ctx context.Context
}

// startSender returns a sender, which the caller closes. It reuses each batch after send has returned.
func startSender(send func(*onelogv1.ChangeBatch) error) *sender {
	ctx, cancel := context.WithCancelCause(context.Background())
	s := &sender{batches: make(chan *onelogv1.ChangeBatch, maxQueuedBatchCount), ctx: ctx}
	go func() {
		defer cancel(nil)
		for batch := range s.batches {
			if err := send(batch); err != nil {
				cancel(err)
				return
			}
			ReleaseBatch(batch)
		}
	}()
	return s
}

// queueBatch returns the error of an earlier batch.
func (s *sender) queueBatch(batch *onelogv1.ChangeBatch) error {
	select {
	case s.batches <- batch:
	case <-s.ctx.Done():
	}
	return context.Cause(s.ctx)
}

// close waits until the queued batches are sent, or one has failed.
func (s *sender) close() {
	close(s.batches)
	<-s.ctx.Done()
}
