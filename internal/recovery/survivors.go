package recovery

import (
	"context"
	"fmt"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
)

// BackUpSurvivors is backup.Create for a cluster that may lack majorities. A shard without a leader is copied from
// the source that a recovery would use, and is listed in the manifest's IncompleteShards. The cluster is not changed.
// Only a backup with all shards can be restored, so it writes nothing if one has no source.
func BackUpSurvivors(ctx context.Context, client *cluster.Client, options SourceOptions, directory backup.Directory,
	onProgress cluster.ProgressFunc,
) (*backup.Manifest, error) {
	selector, err := newSourceSelector(client.GetTopology(), options)
	if err != nil {
		return nil, err
	}
	survey, substitutes := client.TakeCompleteSurvey(ctx), make(map[uint32]backup.Substitute)
	for index, report := range survey.Shards {
		shardID := uint32(index)
		if shardID == keyspace.MetadataShard || report.HasConfirmedLeader() {
			continue
		}
		shard, err := selector.selectSource(ctx, survey, shardID)
		if err != nil {
			return nil, fmt.Errorf("shard %d has no leader, and %w", shardID, err)
		}
		substitutes[shardID] = backup.Substitute{NodeID: shard.SourceNodeID, WriteFile: func(ctx context.Context) (backup.ShardFile, error) {
			if shard.Source == SourceReplica {
				return copyReplica(ctx, client, shard.source, nil, directory)
			} else if shard.Source == SourceBackup {
				return directory.CopyFile(ctx, *options.Backup, shardID)
			}
			return directory.WriteEmptyFile(ctx, shardID)
		}}
	}
	return backup.CreateWithSubstitutes(ctx, client, directory, substitutes, onProgress)
}
