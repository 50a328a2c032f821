package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// stallTimeout bounds the wait for one message of a snapshot stream.
const stallTimeout = 2 * time.Minute

// errBrokenAfterProgress restarts the search for a leader with a new deadline. A
// node ends a stream whose consumer stalls, which is no sign of a missing leader.
var errBrokenAfterProgress = errors.New("the stream broke after it had delivered new records")

// StreamRecords reads a linearizable snapshot of one shard from its leader, and
// visits the live records in engine key order. The arguments of visit are valid
// during the call only, and its error ends the stream. Every expiry is a deadline time.
//
// If the stream breaks, it continues after the last visited key in a newer
// snapshot. So each key is visited at most once, and every key that exists
// throughout the call is visited. visitCounter receives each snapshot's highest
// version, deleted records included, before that snapshot's records.
func StreamRecords(ctx context.Context, client *cluster.Client, shardID uint32, visitCounter func(lastVersion uint64) error,
	visit func(kind keyspace.Kind, key []byte, record keyspace.Record) error,
) error {
	var lastKey []byte
	var shardTime shardtime.Time
	visitState := func(state *nodev1.AppliedState) error {
		shardTime = shardtime.FromState(state)
		return markPermanent(visitCounter(state.LastVersion))
	}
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
			kind := keyspace.GetKind(key)
			if kind == keyspace.KindIdempotency && record.ExpiresAt != 0 {
				record.ExpiresAt = shardTime.ToDeadline(record.ExpiresAt)
			}
			err = visit(kind, key[keyspace.PrefixSize:], record)
		}
		return markPermanent(err)
	}
	for {
		err := client.CallLeader(ctx, shardID, func(address string) error {
			startKey := string(lastKey)
			err := readShard(ctx, client, address, &nodev1.ShardRequest{ShardId: shardID}, func(receive snapshot.ReceiveFunc) error {
				_, err := snapshot.Read(ctx, snapshot.ObserveState(receive, visitState), nil, add)
				return err
			})
			if _, isPermanent := errors.AsType[cluster.PermanentError](err); err != nil && !isPermanent && string(lastKey) != startKey {
				return markPermanent(errBrokenAfterProgress)
			}
			return err
		})
		if !errors.Is(err, errBrokenAfterProgress) {
			return err
		}
	}
}

// readShard passes one ReadShard stream to consume.
func readShard(ctx context.Context, client *cluster.Client, address string, request *nodev1.ShardRequest, consume func(snapshot.ReceiveFunc) error) error {
	slots := client.GetReadSlots(address)
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := client.GetNode(address).ReadShard(ctx, request)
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
