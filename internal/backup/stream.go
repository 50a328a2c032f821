package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// stallTimeout bounds one attempt's wait for one message of a snapshot stream.
const stallTimeout = 2 * time.Minute

// transferProgress finds the attempts of a transfer that get further than all earlier ones.
type transferProgress struct{ chunkCount, maxChunkCount int }

// finishAttempt returns the attempt's error for cluster.Retry.
func (p *transferProgress) finishAttempt(err error) error {
	if p.chunkCount > p.maxChunkCount {
		p.maxChunkCount, err = p.chunkCount, cluster.MarkProgress(err)
	}
	p.chunkCount = 0
	return err
}

// VisitRecords visits the live records of one shard of a restore point in engine key order. The arguments of visit are valid
// during the call only, and its error ends the stream. Every expiry is a deadline time. visitCounter first receives the
// shard's highest version, deleted records included.
func VisitRecords(ctx context.Context, source *archive.Source, shardID uint32, visitCounter func(lastVersion uint64) error,
	visit func(kind keyspace.Kind, key []byte, record keyspace.Record) error,
) error {
	visitor := &recordVisitor{clusterTime: uint64(max(source.Point.CutTime.UnixMilli(), 0)), visitCounter: visitCounter, visit: visit}
	return source.ReadShard(ctx, shardID, func(receive snapshot.ReceiveFunc) error { return visitor.readStream(ctx, receive) })
}

// recordVisitor decodes the records of one shard's snapshot.
type recordVisitor struct {
	clusterTime  uint64
	visitCounter func(lastVersion uint64) error
	visit        func(kind keyspace.Kind, key []byte, record keyspace.Record) error
}

func (v *recordVisitor) readStream(ctx context.Context, receive snapshot.ReceiveFunc) error {
	var shardTime shardtime.Time
	clusterTime := v.clusterTime
	visitState := func(state *nodev1.AppliedState) error {
		shardTime = shardtime.FromState(state)
		// A shard that takes no writes has not logged the time since its last entry, which must not count as retention.
		shardTime.RetentionLag += int64(clusterTime - min(clusterTime, shardTime.Deadline))
		return retry.MarkPermanent(v.visitCounter(state.LastVersion))
	}
	_, err := snapshot.Read(ctx, snapshot.ObserveState(receive, visitState), nil, func(key, encoded []byte) error {
		record, err := keyspace.DecodeRecord(encoded)
		if err == nil && len(key) < keyspace.PrefixSize {
			err = fmt.Errorf("engine key %q is shorter than its prefix", key)
		}
		if err == nil {
			kind := keyspace.GetKind(key)
			if kind.UsesRetentionTime() && record.ExpiresAt != 0 {
				record.ExpiresAt = shardTime.ToDeadline(record.ExpiresAt)
			}
			err = v.visit(kind, key[keyspace.PrefixSize:], record)
		}
		return retry.MarkPermanent(err)
	})
	return err
}

// fileWriter stores one snapshot stream.
type fileWriter func(snapshot.ReceiveFunc) (archive.ShardFile, error)

// newFileWriter verifies the streams that it stores. Each attempt gets its name from newFile. keepsKey may be nil.
func newFileWriter(ctx context.Context, destination *archive.Archive, newFile func() archive.ShardFile, keepsKey func([]byte) bool) fileWriter {
	return func(receive snapshot.ReceiveFunc) (archive.ShardFile, error) {
		return destination.WriteSnapshot(ctx, newFile(), func(send snapshot.SendFunc) error {
			if keepsKey != nil {
				return snapshot.Merge(ctx, receive, snapshot.Changes{KeepsKey: keepsKey}, send)
			}
			return snapshot.Rewrite(ctx, receive, func(*nodev1.AppliedState) {}, send)
		})
	}
}

// copyLeader stores a linearizable snapshot of a shard.
func copyLeader(ctx context.Context, client *cluster.Client, shardID uint32, writeFile fileWriter) (file archive.ShardFile, _ error) {
	var progress transferProgress
	err := client.CallLeader(ctx, shardID, func(address string) (err error) {
		file, err = copyShard(ctx, client, address, &nodev1.ShardRequest{ShardId: shardID}, writeFile, &progress)
		return err
	})
	return file, err
}

// copyShard is one attempt to store a shard.
func copyShard(ctx context.Context, client *cluster.Client, address string, request *nodev1.ShardRequest, writeFile fileWriter,
	progress *transferProgress,
) (file archive.ShardFile, err error) {
	err = readShard(ctx, client, address, request, func(receive snapshot.ReceiveFunc) (err error) {
		file, err = writeFile(func() (*nodev1.SnapshotChunk, error) {
			chunk, err := receive()
			if err == nil {
				progress.chunkCount++
			}
			return chunk, err
		})
		return err
	})
	return file, progress.finishAttempt(err)
}

// readShard passes one ReadShard stream to consume.
func readShard(ctx context.Context, client *cluster.Client, address string, request *nodev1.ShardRequest, consume func(snapshot.ReceiveFunc) error) error {
	slots := client.GetReadSlots(address)
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream, err := client.GetNode(address).ReadShard(ctx, request)
	if err != nil {
		return err
	}
	timeout := cluster.LimitAttemptTimeout(ctx, stallTimeout)
	return consume(func() (*nodev1.SnapshotChunk, error) {
		defer time.AfterFunc(timeout, func() { cancel(snapshot.ErrStalled) }).Stop()
		chunk, err := stream.Recv()
		if errors.Is(err, snapshot.ErrBusy) {
			err = retry.MarkWaiting(err)
		}
		return chunk, err
	})
}
