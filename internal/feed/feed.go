// Package feed turns the committed entries of a cluster into the change feed of one consumer.
package feed

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/logreader"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// maxBatchBytes is exceeded by at most one entry.
	maxBatchBytes = 512 << 10
	// heartbeatInterval is half of the longest time without a batch.
	heartbeatInterval = 500 * time.Millisecond
	// startTimeout bounds the wait for the first cut of a feed without a cursor.
	startTimeout = 8 * time.Second
	// outageTimeout ends a feed that cannot read a shard. This node may be the one that is cut off, and its heartbeats would hide that.
	outageTimeout = 10 * time.Second
	// A position is released one to two releaseIntervals after it was delivered, so that several calls of RetainLog name it or an earlier one.
	releaseInterval = 5 * time.Second
)

// Consumer is the receiver of one feed.
type Consumer struct {
	Request *onelogv1.ChangesRequest
	// MayRead is nil if the caller may read every key. Serve expects that it may read the prefix.
	MayRead func(key []byte) bool
	// Send is not called concurrently, and its error ends the feed. Serve reuses the batch afterwards, and Replay does not.
	Send func(*onelogv1.ChangeBatch) error
	// ReceiveAcknowledgement, unless nil, waits until the consumer has processed one more batch. Its error ends the feed.
	ReceiveAcknowledgement func() error
}

// stream is one feed. A node keeps nothing of it but this, so a consumer can continue on any node.
//
// Invariants:
//   - The cursor of a batch describes exactly that batch and the earlier ones. A batch has whole entries.
//   - Per shard, the changes are those of consecutive committed entries, and follow any snapshot records of the
//     same key that are older. A partition key is in one shard, which gives its order.
//   - A cut is sent only while the cursor equals it, so never before the last snapshot is complete. It has only whole transactions.
//   - An entry that cannot be read ends the feed with a Failure. None is skipped.
type stream struct {
	consumer Consumer
	// send may join a batch with isMergeable to its neighbors.
	send func(batch *onelogv1.ChangeBatch, isMergeable bool) error

	// mutex guards the remaining fields, and is held during send.
	mutex    channelMutex
	cursor   cursor
	builder  batchBuilder
	sendTime time.Time
	// failure is set once the cursor may be ahead of what was sent. Nothing is sent after it.
	failure error
}

// channelMutex has capacity 1. Simulated time stands still while a goroutine waits for a sync.Mutex, and Send may wait for a timeout.
type channelMutex chan struct{}

func (m channelMutex) Lock() { m <- struct{}{} }

func (m channelMutex) Unlock() { <-m }

// newStream selects the consumer's shards, and loads its cursor if it has one.
func newStream(consumer Consumer, clusterID uint64, shardCount uint32) (*stream, error) {
	request := consumer.Request
	consumerCount := max(request.ConsumerCount, 1)
	if request.ConsumerIndex >= consumerCount || consumerCount > shardCount {
		return nil, newFailure(CodeInvalid, "consumer_index is %d and consumer_count is %d; expected an index below the count, and a count of at most the %d shards",
			request.ConsumerIndex, consumerCount, shardCount)
	}
	firstShardID, endShardID := 1+request.ConsumerIndex*shardCount/consumerCount, 1+(request.ConsumerIndex+1)*shardCount/consumerCount
	if _, hasPartitionKey := keyspace.FindHashTag(request.Prefix); hasPartitionKey && consumerCount == 1 {
		firstShardID = keyspace.GetShard(keyspace.GetSlot(request.Prefix), shardCount)
		endShardID = firstShardID + 1
	}
	s := &stream{
		consumer: consumer, mutex: make(channelMutex, 1), builder: batchBuilder{prefix: request.Prefix, mayRead: consumer.MayRead},
		send: func(batch *onelogv1.ChangeBatch, _ bool) error { return consumer.Send(batch) },
		cursor: cursor{
			clusterID: clusterID, consumerID: rand.Uint64(), shardCount: shardCount, firstShardID: firstShardID,
			shards: make([]shardCursor, endShardID-firstShardID),
		},
	}
	if request.Cursor != "" {
		return s, s.cursor.loadText(request.Cursor)
	}
	return s, nil
}

// Serve sends the consumer's feed until ctx ends or it fails. A *Failure is what a repeat would not cure, or names the reason to repeat.
func Serve(ctx context.Context, client *cluster.Client, consumer Consumer) error {
	topology := client.GetTopology()
	s, err := newStream(consumer, topology.ClusterId, uint32(len(topology.Shards)-1))
	if err != nil {
		return err
	}
	output := startSender(consumer)
	defer output.close()
	s.send = output.queueBatch
	var firstCut *cluster.Cut
	if consumer.Request.Cursor == "" && !consumer.Request.FromSnapshot {
		startCtx, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		if firstCut, err = logreader.TakeSettledCut(startCtx, client); err != nil {
			return err
		}
		s.moveToCut(firstCut.Positions)
	}
	// A consumer that exceeds the timeout of each acknowledgement gets only the first batch of a connection, so that should have changes.
	if consumer.Request.Cursor == "" || consumer.ReceiveAcknowledgement == nil {
		if err := s.sendWithCursor(nil, firstCut, false); err != nil {
			return err
		}
	}
	reader := logreader.Open(ctx, client, logreader.Options{
		RetainsEntries: true, DelaysMoves: true, PrefersLeaders: true, NeedsWholeTransactions: true, OutageTimeout: outageTimeout,
		Positions: slices.DeleteFunc(s.cursor.listPositions(), func(position *nodev1.CutPosition) bool {
			return s.cursor.getShard(position.ShardId).isInSnapshot
		}),
	})
	defer reader.Close()
	reader.ReleaseEntries(s.cursor.listPositions())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.copySnapshots(ctx, client, reader) })
	group.Go(func() error { return s.copyEntries(ctx, reader) })
	group.Go(func() error { return s.sendHeartbeats(ctx, reader, output) })
	return group.Wait()
}

// moveToCut takes positions by shard ID.
func (s *stream) moveToCut(positions []*nodev1.CutPosition) {
	for _, position := range positions[s.cursor.firstShardID:][:len(s.cursor.shards)] {
		s.cursor.setPosition(position)
	}
}

// copyEntries always returns an error.
func (s *stream) copyEntries(ctx context.Context, reader *logreader.Reader) error {
	for {
		batch, err := reader.Read(ctx)
		if err == nil {
			err = s.sendEntries(batch)
		}
		if err != nil {
			return convertShardError(err)
		}
	}
}

func convertShardError(err error) error {
	switch {
	case errors.Is(err, logreader.ErrTruncated):
		return newFailure(CodeCursorExpired, `%v; continue with "onelog feed --archive", or start from a snapshot`, err)
	case errors.Is(err, logreader.ErrHistoryChanged):
		return newFailure(CodeHistoryChanged, "%v, and changes that the feed has sent may be lost; start from a snapshot", err)
	}
	return err
}

func (s *stream) sendEntries(batch *logreader.Batch) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer func() { s.failure = cmp.Or(s.failure, err) }()
	for _, shard := range batch.Shards {
		position := s.cursor.getShard(shard.ShardID)
		for _, entry := range shard.Entries {
			if entry.GetIndex() != position.index+1 || shard.HistoryNumber != position.historyNumber {
				return newFailure(CodeUnavailable, "shard %d has index %d of history %x after index %d of history %x",
					shard.ShardID, entry.GetIndex(), shard.HistoryNumber, position.index, position.historyNumber)
			}
			if err := s.builder.addEntry(shard.ShardID, entry); err != nil {
				return err
			}
			position.index, position.term = entry.GetIndex(), entry.GetTerm()
			if s.builder.sizeBytes < maxBatchBytes {
				continue
			}
			if err := s.sendBatch(s.builder.takeBatch(), nil); err != nil {
				return err
			}
		}
	}
	switch {
	case batch.Cut != nil && !batch.Cut.HasPartialTransactions && s.cursor.isAtCut(batch.Cut.Positions):
		return s.sendBatch(nil, batch.Cut)
	case s.builder.batch != nil:
		return s.sendBatch(s.builder.takeBatch(), nil)
	}
	return nil
}

// sendBatch takes a batch with change sets, a cut or neither. The caller holds the mutex.
func (s *stream) sendBatch(batch *onelogv1.ChangeBatch, cut *cluster.Cut) error {
	return s.sendWithCursor(batch, cut, true)
}

func (s *stream) sendWithCursor(batch *onelogv1.ChangeBatch, cut *cluster.Cut, isMergeable bool) error {
	if s.failure != nil {
		return s.failure
	}
	if batch == nil {
		batch = &onelogv1.ChangeBatch{}
	}
	batch.Cursor = s.cursor.encode()
	if cut != nil {
		batch.Cut = &onelogv1.Cut{TimeMs: cut.ClusterTimeMs}
	}
	s.sendTime, s.failure = time.Now(), s.send(batch, isMergeable)
	return s.failure
}

// sendHeartbeats also advances the retention.
func (s *stream) sendHeartbeats(ctx context.Context, reader *logreader.Reader, output *sender) (err error) {
	var earlierPositions []*nodev1.CutPosition
	for releaseTime := time.Now(); err == nil; {
		if err = clock.Sleep(ctx, heartbeatInterval); err != nil {
			return err
		}
		s.mutex.Lock()
		if time.Since(s.sendTime) >= heartbeatInterval {
			err = s.sendBatch(nil, nil)
		}
		if time.Since(releaseTime) >= releaseInterval {
			reader.ReleaseEntries(earlierPositions)
			earlierPositions, releaseTime = output.listDeliveredPositions(), time.Now()
		}
		s.mutex.Unlock()
	}
	return err
}
