package backup

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// stallTimeout bounds the wait for one message of a snapshot stream.
const stallTimeout = 2 * time.Minute

// receiveFunc returns the next chunk of a snapshot, or io.EOF.
type receiveFunc = func() (*nodev1.SnapshotChunk, error)

// StreamRecords reads a linearizable snapshot of one shard from its leader, and
// visits the live records in engine key order. The arguments of visit are valid
// during the call only, and its error ends the stream.
//
// If the stream breaks, it continues after the last visited key in a newer
// snapshot. So each key is visited at most once, and every key that exists
// throughout the call is visited. visitCounter receives each snapshot's highest
// version, deleted records included, before that snapshot's records.
func StreamRecords(ctx context.Context, client *cluster.Client, shardID uint32, visitCounter func(lastVersion uint64) error,
	visit func(kind keyspace.Kind, key []byte, record keyspace.Record) error,
) error {
	var lastKey []byte
	add := func(key, encoded []byte) error {
		if bytes.Compare(key, lastKey) <= 0 {
			return nil
		}
		lastKey = append(lastKey[:0], key...)
		record, err := keyspace.DecodeRecord(encoded)
		if err == nil && len(key) < keyspace.PrefixSize {
			err = fmt.Errorf("engine key %q is shorter than its prefix", key)
		}
		if err == nil {
			err = visit(keyspace.Kind(key[keyspace.PrefixSize-1]), key[keyspace.PrefixSize:], record)
		}
		return markPermanent(err)
	}
	return client.CallLeader(ctx, shardID, func(address string) error {
		return readShard(ctx, client.GetNode(address), &nodev1.ShardRequest{ShardId: shardID}, func(receive receiveFunc) error {
			var state *nodev1.AppliedState
			_, err := snapshot.Read(ctx, func() (*nodev1.SnapshotChunk, error) {
				// Read has verified the previous chunk before it asks for the next.
				if state != nil {
					if err := visitCounter(state.LastVersion); err != nil {
						return nil, markPermanent(err)
					}
				}
				chunk, err := receive()
				state = chunk.GetState()
				return chunk, err
			}, nil, add)
			return err
		})
	})
}

// readShard passes one ReadShard stream to consume.
func readShard(ctx context.Context, node nodev1.NodeClient, request *nodev1.ShardRequest, consume func(receiveFunc) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := node.ReadShard(ctx, request)
	if err != nil {
		return err
	}
	return consume(func() (*nodev1.SnapshotChunk, error) {
		defer time.AfterFunc(stallTimeout, cancel).Stop()
		return stream.Recv()
	})
}

// markPermanent stops the retries of CallLeader after a local error.
func markPermanent(err error) error {
	if err == nil {
		return nil
	}
	return cluster.PermanentError{Err: err}
}
