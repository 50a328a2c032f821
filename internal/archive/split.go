package archive

import (
	"bytes"
	"context"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// ShardReader passes one shard's snapshot to consume.
type ShardReader func(ctx context.Context, consume func(snapshot.ReceiveFunc) error) error

func (m *Manifest) newSplit(shardID, shardCount uint32) kv.Split {
	return kv.Split{ShardID: shardID, ShardCount: shardCount, ParentCount: uint32(len(m.Shards))}
}

// ListParents returns the shards of m from which those of a cluster with shardCount shards come.
func (m *Manifest) ListParents(shardIDs []uint32, shardCount uint32) (parentIDs []uint32) {
	for _, shardID := range shardIDs {
		parentIDs = append(parentIDs, m.newSplit(shardID, shardCount).GetParentID())
	}
	return slices.Compact(slices.Sorted(slices.Values(parentIDs)))
}

// NewShardReader reads a shard of a cluster whose shardCount is a multiple of the source's. The source has its parent.
func (s *Source) NewShardReader(shardID, shardCount uint32) ShardReader {
	split := s.Point.newSplit(shardID, shardCount)
	return func(ctx context.Context, consume func(snapshot.ReceiveFunc) error) error {
		if split.ShardCount == split.ParentCount {
			return s.ReadShard(ctx, shardID, consume)
		}
		return snapshot.Pipe(ctx, func(ctx context.Context, send snapshot.SendFunc) error {
			return s.ReadShard(ctx, split.GetParentID(), func(receive snapshot.ReceiveFunc) error { return splitSnapshot(ctx, split, receive, send) })
		}, consume)
	}
}

// splitSnapshot holds the child's timers in memory, from the parent's first slot until its own.
func splitSnapshot(ctx context.Context, split kv.Split, receive snapshot.ReceiveFunc, send snapshot.SendFunc) error {
	writer, timerPrefix := snapshot.NewWriter(send), split.GetTimerPrefix()
	var timers [][2][]byte
	addTimers := func() (err error) {
		for ; err == nil && len(timers) > 0; timers = timers[1:] {
			err = writer.AddRecord(timers[0][0], timers[0][1])
		}
		return err
	}
	editState := func(state *nodev1.AppliedState) (*nodev1.AppliedState, error) { return split.ConvertState(state), nil }
	_, err := snapshot.Read(ctx, writer.CopyState(receive, editState), nil, func(key, record []byte) error {
		key, err := split.ConvertKey(key)
		switch {
		case key == nil:
			return retry.MarkPermanent(err)
		case keyspace.GetKind(key) == keyspace.KindTimer:
			timers = append(timers, [2][]byte{key, bytes.Clone(record)})
			return nil
		case len(timers) > 0 && bytes.Compare(key, timerPrefix) > 0:
			if err := addTimers(); err != nil {
				return err
			}
		}
		return writer.AddRecord(key, record)
	})
	if err == nil {
		err = addTimers()
	}
	if err != nil {
		return err
	}
	return writer.Finish()
}
