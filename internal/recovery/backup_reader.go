package recovery

import (
	"context"
	"errors"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// backupReader reads shards of a backup. It keeps its results, so that a repeated plan reads nothing again.
// Only newShardReader may be called concurrently.
type backupReader struct {
	archive *archive.Archive
	point   *archive.Manifest
	// isOfEarlierCluster is set if the cluster was restored from the backup, which began a new history.
	isOfEarlierCluster bool
	// positions has the end of the log of shard i+1 at index i. A backup without a log knows no terms.
	positions []*nodev1.LogRange
	// sources and fileErrors are indexed by shard ID.
	sources    map[uint32]*archive.Source
	fileErrors map[uint32]error
}

// openBackup reads the whole log of an archive, unless options.Until or a restore has selected a restore point.
func openBackup(ctx context.Context, topology *nodev1.Topology, options SourceOptions) (*backupReader, error) {
	opened, point, err := options.Backup.FindPoint(ctx, options.Until)
	if err != nil {
		return nil, err
	}
	b := &backupReader{archive: opened, point: point, sources: make(map[uint32]*archive.Source), fileErrors: make(map[uint32]error)}
	b.isOfEarlierCluster, err = backup.CheckOrigin(point, topology, options.AcceptsUnidentifiedBackup)
	if err == nil && options.Until.IsZero() && !b.isOfEarlierCluster {
		b.point, err = opened.ExtendPoint(ctx, point)
	}
	if err != nil {
		return nil, err
	}
	if point.LastSegment != 0 {
		b.positions, err = opened.ReadPositions(ctx, b.point)
		return b, err
	}
	for _, file := range point.Shards {
		b.positions = append(b.positions, &nodev1.LogRange{HistoryNumber: file.HistoryNumber, LastIndex: file.Index})
	}
	return b, nil
}

// isCoveredBy reports, without reading the shard, whether replica is at least as recent as the backup.
func (b *backupReader) isCoveredBy(replica *nodev1.ReplicaStatus) bool {
	position := b.positions[replica.ShardId-1]
	return position.LastIndex <= replica.LastIndex && position.LastTerm <= replica.LastTerm &&
		(b.isOfEarlierCluster || position.HistoryNumber == 0 || position.HistoryNumber == replica.Membership.GetHistoryNumber())
}

// readState replays the log for all shards without a leader at once. If that fails, the damage may be of another shard.
func (b *backupReader) readState(ctx context.Context, survey *cluster.Survey, shardID uint32) (*nodev1.AppliedState, error) {
	if b.sources[shardID] == nil {
		shardIDs := []uint32{shardID}
		for otherID := uint32(1); int(otherID) <= len(b.positions) && len(b.sources) == 0; otherID++ {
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
	err, isVerified := b.fileErrors[shardID]
	if !isVerified {
		err = b.archive.VerifySnapshot(ctx, b.point.Shards[shardID-1])
	}
	if err == nil || errors.Is(err, archive.ErrDamaged) {
		b.fileErrors[shardID] = err
	}
	return err
}

// newShardReader follows a readState of the shard that has succeeded.
func (b *backupReader) newShardReader(shardID uint32) archive.ShardReader {
	return b.sources[shardID].NewShardReader(shardID, uint32(len(b.positions)))
}

func (b *backupReader) close() {
	for _, source := range b.sources {
		source.Close()
	}
}
