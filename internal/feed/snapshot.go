package feed

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/logreader"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// chunkTimeout bounds the wait for one chunk of a snapshot, after which a new one continues it.
const chunkTimeout = 30 * time.Second

// copySnapshots sends the records of the shards that lack some, one shard at a time. reader follows each shard from the end
// of its snapshot on, so the nodes must retain a shard's entries only for the duration of its own snapshot.
func (s *stream) copySnapshots(ctx context.Context, client *cluster.Client, reader *logreader.Reader) error {
	ctx = cluster.WithRetryPolicy(ctx, cluster.RetryPolicy{Timeout: outageTimeout})
	for offset := range s.cursor.shards {
		shardID := s.cursor.firstShardID + uint32(offset)
		if current := s.copyShardCursor(shardID); current.hasPosition && !current.isInSnapshot {
			continue
		}
		var position *nodev1.CutPosition
		err := client.CallLeader(ctx, shardID, func(address string) error {
			copier := snapshotCopier{stream: s, client: client, reader: reader, shardID: shardID}
			defer func() { position = copier.position }()
			return copier.copySnapshot(ctx, address)
		})
		if err != nil {
			return convertShardError(err)
		}
		reader.AddShard(position)
	}
	return nil
}

func (s *stream) copyShardCursor(shardID uint32) shardCursor {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return *s.cursor.getShard(shardID)
}

// snapshotCopier is one attempt to complete a shard's snapshot.
//
// An interrupted snapshot cannot be read again. The next one is at a later index, so the copier first sends the entries
// up to that index, and then the records after the cursor's last key. A consumer that has applied more records than its
// stored cursor covers is then right too, because those entries have the changes of all keys.
type snapshotCopier struct {
	*stream
	client  *cluster.Client
	reader  *logreader.Reader
	shardID uint32

	// The remaining fields are set by the snapshot's first chunk.
	position *nodev1.CutPosition
	timeMs   uint64
	// lastKey is the engine key of the last record that was sent, or is in pending.
	lastKey []byte
	pending batchBuilder
}

// copySnapshot returns a permanent error for a failure of the consumer.
func (c *snapshotCopier) copySnapshot(ctx context.Context, address string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	chunks, err := c.client.GetNode(address).ReadShard(ctx, &nodev1.ShardRequest{ShardId: c.shardID})
	if err != nil {
		return err
	}
	receive := func() (*nodev1.SnapshotChunk, error) {
		defer time.AfterFunc(chunkTimeout, func() { cancel(snapshot.ErrStalled) }).Stop()
		return chunks.Recv()
	}
	visitState := func(state *nodev1.AppliedState) error { return retry.MarkPermanent(c.beginSnapshot(ctx, state)) }
	addRecord := func(key, record []byte) error { return retry.MarkPermanent(c.addRecord(key, record)) }
	if _, err := snapshot.Read(ctx, snapshot.ObserveState(receive, visitState), nil, addRecord); err != nil {
		return err
	}
	return retry.MarkPermanent(c.sendRecords(true))
}

func (c *snapshotCopier) beginSnapshot(ctx context.Context, state *nodev1.AppliedState) error {
	c.position = &nodev1.CutPosition{ShardId: c.shardID, HistoryNumber: state.Membership.GetHistoryNumber(), Index: state.Index, Term: state.Term}
	earlier := c.copyShardCursor(c.shardID)
	c.timeMs, c.lastKey = state.ShardTimeMs, earlier.lastKey
	if !earlier.hasPosition {
		c.reader.ReleaseEntries([]*nodev1.CutPosition{c.position})
		// A consumer stores this cursor before it applies a record.
		return c.sendRecords(false)
	}
	if earlier.historyNumber != c.position.HistoryNumber || earlier.index > state.Index ||
		earlier.index == state.Index && earlier.term != state.Term {
		return &logreader.ShardError{ShardID: c.shardID, Index: earlier.index, Err: logreader.ErrHistoryChanged}
	}
	reader := logreader.Open(ctx, c.client, logreader.Options{OmitsCuts: true, OutageTimeout: outageTimeout, Positions: []*nodev1.CutPosition{
		{ShardId: c.shardID, HistoryNumber: earlier.historyNumber, Index: earlier.index, Term: earlier.term},
	}})
	defer reader.Close()
	for missingCount := state.Index - earlier.index; missingCount > 0; {
		batch, err := reader.Read(ctx)
		if err != nil {
			return err
		}
		shard := &batch.Shards[0]
		shard.Entries = shard.Entries[:min(uint64(len(shard.Entries)), missingCount)]
		if err := c.sendEntries(batch); err != nil {
			return err
		}
		missingCount -= uint64(len(shard.Entries))
	}
	return nil
}

func (c *snapshotCopier) addRecord(key, record []byte) error {
	if len(key) < keyspace.PrefixSize || !keyspace.GetKind(key).IsUserData() ||
		!bytes.HasPrefix(key[keyspace.PrefixSize:], c.consumer.Request.Prefix) || bytes.Compare(key, c.lastKey) <= 0 {
		return nil
	}
	// The arguments are valid during the call only.
	copied := slices.Concat(key, record)
	c.lastKey, record = copied[:len(key):len(key)], copied[len(key):]
	set := c.pending.addChangeSet(c.shardID, c.position.Index, c.timeMs)
	set.IsSnapshot = true
	if _, err := c.pending.addChange(set, c.lastKey[keyspace.PrefixSize:], record); err != nil || c.pending.sizeBytes < maxBatchBytes {
		return err
	}
	return c.sendRecords(false)
}

func (c *snapshotCopier) sendRecords(isComplete bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cursor.setPosition(c.position)
	shard := c.cursor.getShard(c.shardID)
	if shard.isInSnapshot, shard.lastKey = true, c.lastKey; isComplete {
		shard.isInSnapshot, shard.lastKey = false, nil
	}
	// A merge would put the shard's first cursor after some of its changes.
	return c.sendWithCursor(c.pending.takeBatch(), nil, false)
}
