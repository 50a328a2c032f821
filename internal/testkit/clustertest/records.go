package clustertest

import (
	"context"
	"errors"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// ReadRecords visits the stored records of one snapshot of a shard's leader, at the pace of visit. It waits for a slot, and repeats no stream.
func ReadRecords(ctx context.Context, admin *cluster.Client, shardID uint32, visit func(keyspace.Kind, []byte, keyspace.Record) error) error {
	return admin.CallLeader(ctx, shardID, func(address string) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := admin.GetNode(address).ReadShard(ctx, &nodev1.ShardRequest{ShardId: shardID})
		if err != nil {
			return err
		}
		hasVisited := false
		_, err = snapshot.Read(ctx, stream.Recv, nil, func(key, encoded []byte) error {
			record, err := keyspace.DecodeRecord(encoded)
			if hasVisited = true; err != nil {
				return err
			}
			return visit(keyspace.GetKind(key), key[keyspace.PrefixSize:], record)
		})
		if hasVisited {
			return retry.MarkPermanent(err)
		} else if errors.Is(err, snapshot.ErrBusy) {
			return retry.MarkWaiting(err)
		}
		return err
	})
}
