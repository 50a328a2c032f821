package recovery

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// BackUpSurvivors is backup.Create for a cluster that may lack majorities. A shard without a leader is copied from
// the source that a recovery would use, and is listed in the manifest's IncompleteShards. The cluster is not changed.
// Only a backup with all shards can be restored, so it writes nothing if one has no source.
func BackUpSurvivors(ctx context.Context, client *cluster.Client, options SourceOptions, directory backup.Directory,
	onProgress cluster.ProgressFunc,
) (*archive.Manifest, error) {
	selector, err := newSourceSelector(ctx, client.GetTopology(), options)
	if err != nil {
		return nil, err
	}
	defer selector.close()
	survey, err := waitForStartingNodes(ctx, client)
	if err != nil {
		return nil, err
	}
	substitutes := make(map[uint32]backup.Substitute)
	for index, report := range survey.Shards {
		shardID := uint32(index)
		if shardID == keyspace.MetadataShard || report.HasConfirmedLeader() {
			continue
		}
		shard, err := selector.selectSource(ctx, survey, shardID)
		if err != nil {
			return nil, fmt.Errorf("shard %d has no leader, and %w", shardID, err)
		}
		reportSource(directory.Logger, survey, shard)
		substitutes[shardID] = backup.Substitute{NodeID: shard.SourceNodeID, WriteFile: func(ctx context.Context, file backup.File) (archive.ShardFile, error) {
			switch shard.Source {
			case SourceReplica:
				return copyReplica(ctx, client, shard.source, nil, file)
			case SourceBackup:
				return file.CopyShard(ctx, selector.backup.newShardReader(shardID))
			default:
				return file.WriteEmpty(ctx)
			}
		}}
	}
	return backup.CreateWithSubstitutes(ctx, client, directory, substitutes, onProgress)
}

// waitForStartingNodes returns a survey without a node that is opening its store, which may have the most recent logs.
func waitForStartingNodes(ctx context.Context, client *cluster.Client) (survey *cluster.Survey, _ error) {
	err := cluster.Retry(ctx, func() error {
		survey = client.TakeSurveyWithMovedStores(ctx)
		for _, descriptor := range survey.Topology.Nodes {
			if survey.Statuses[descriptor.Id].GetState() == nodev1.NodeStatus_STATE_STARTING {
				return fmt.Errorf("node %d is starting: wait for it, or stop it", descriptor.Id)
			}
		}
		return nil
	})
	return survey, err
}

// reportSource tells the operator which copy stands for a shard without a leader, and which ones may have later writes.
func reportSource(logger *slog.Logger, survey *cluster.Survey, shard Shard) {
	if logger == nil {
		return
	}
	silentIDs := slices.DeleteFunc(listShardNodes(survey, shard.ShardID), func(nodeID uint32) bool { return survey.Statuses[nodeID] != nil })
	logger.Warn("the shard has no leader", "shard", shard.ShardID, "source", shard.Source, "source_node_id", shard.SourceNodeID, "index", shard.Index,
		"silent_node_ids", silentIDs, "damaged_node_ids", shard.DamagedNodeIDs, "backup_damage", shard.BackupDamage)
}
