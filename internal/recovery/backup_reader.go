package recovery

import (
	"context"
	"time"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// backupReader reads shards of a backup's newest restore point. It keeps its results, so that a repeated plan reads nothing again.
// Only newShardReader may be called concurrently.
type backupReader struct {
	archive *archive.Archive
	point   *archive.Manifest
	// indexes has the log index of shard i+1 at index i.
	indexes []uint64
	// sources and fileErrors are indexed by shard ID.
	sources    map[uint32]*archive.Source
	fileErrors map[uint32]error
}

func openBackup(ctx context.Context, directory backup.Directory) (*backupReader, error) {
	opened, point, err := directory.FindPoint(ctx, time.Time{})
	if err != nil {
		return nil, err
	}
	b := &backupReader{archive: opened, point: point, sources: make(map[uint32]*archive.Source), fileErrors: make(map[uint32]error)}
	for _, file := range point.Shards {
		b.indexes = append(b.indexes, file.Index)
	}
	if point.LastSegment == 0 {
		return b, nil
	}
	positions, err := opened.ReadPositions(ctx, point)
	for index, position := range positions {
		b.indexes[index] = position.LastIndex
	}
	return b, err
}

// readState replays the log for all shards without a leader at once. If that fails, the damage may be of another shard.
func (b *backupReader) readState(ctx context.Context, survey *cluster.Survey, shardID uint32) (*nodev1.AppliedState, error) {
	if b.sources[shardID] == nil {
		shardIDs := []uint32{shardID}
		for otherID := uint32(1); int(otherID) <= len(b.indexes) && len(b.sources) == 0; otherID++ {
			if otherID != shardID && !survey.Shards[otherID].HasConfirmedLeader() {
				shardIDs = append(shardIDs, otherID)
			}
		}
		err := b.replayShards(ctx, shardIDs)
		if err != nil && len(shardIDs) > 1 {
			err = b.replayShards(ctx, shardIDs[:1])
		}
		if err != nil {
			return nil, err
		}
	}
	return b.sources[shardID].ReadState(ctx, shardID)
}

func (b *backupReader) replayShards(ctx context.Context, shardIDs []uint32) error {
	source, err := b.archive.Replay(ctx, b.point, shardIDs, backup.NewReplayOptions(""))
	for index := 0; err == nil && index < len(shardIDs); index++ {
		b.sources[shardIDs[index]] = source
	}
	return err
}

func (b *backupReader) verifyShard(ctx context.Context, shardID uint32) error {
	if _, isVerified := b.fileErrors[shardID]; !isVerified {
		b.fileErrors[shardID] = b.archive.VerifySnapshot(ctx, b.point.Shards[shardID-1])
	}
	return b.fileErrors[shardID]
}

// newShardReader follows a readState of the shard that has succeeded.
func (b *backupReader) newShardReader(shardID uint32) archive.ShardReader {
	return b.sources[shardID].NewShardReader(shardID, uint32(len(b.indexes)))
}

func (b *backupReader) close() {
	for _, source := range b.sources {
		source.Close()
	}
}
