package backup

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// LockName is the file whose lock excludes a second Create in one directory. The caller of Create holds it.
const LockName = "backup" + disk.LockSuffix

// Create copies every data shard from its leader into a directory that is
// absent or empty. A node sends up to cluster.MaxReadsPerNode shards at a time. onProgress may be nil.
func Create(ctx context.Context, client *cluster.Client, directory Directory, onProgress cluster.ProgressFunc) (*Manifest, error) {
	return CreateWithSubstitutes(ctx, client, directory, nil, onProgress)
}

// Substitute supplies a shard that has no leader.
type Substitute struct {
	// NodeID is the node that WriteFile reads, or 0.
	NodeID    uint32
	WriteFile func(context.Context) (ShardFile, error)
}

// CreateWithSubstitutes is Create, except for the shards whose IDs are in substitutes.
func CreateWithSubstitutes(ctx context.Context, client *cluster.Client, directory Directory, substitutes map[uint32]Substitute,
	onProgress cluster.ProgressFunc,
) (*Manifest, error) {
	if err := disk.MakeDirectory(directory.FS, directory.Path); err != nil {
		return nil, err
	}
	if names, err := directory.FS.List(directory.Path); err != nil {
		return nil, err
	} else if slices.ContainsFunc(names, func(name string) bool { return name != LockName }) {
		return nil, fmt.Errorf("backup directory %s is not empty", directory.Path)
	}
	topology := client.GetTopology()
	manifest := &Manifest{
		ClusterName:      topology.ClusterName,
		ClusterID:        topology.ClusterId,
		ReplicaCount:     int(topology.ReplicaCount),
		StartTime:        time.Now().UTC(),
		Shards:           make([]ShardFile, len(topology.Shards)-1),
		IncompleteShards: slices.Sorted(maps.Keys(substitutes)),
	}
	getSender := func(shardID uint32) []uint32 {
		if substitute, found := substitutes[shardID]; found {
			return []uint32{substitute.NodeID}
		}
		return topology.Shards[shardID].NodeIds[:1]
	}
	err := cluster.ForEachShard(ctx, listDataShards(len(manifest.Shards)), getSender, cluster.MaxReadsPerNode, onProgress, func(ctx context.Context, shardID uint32) (err error) {
		if substitute, found := substitutes[shardID]; found {
			if manifest.Shards[shardID-1], err = substitute.WriteFile(ctx); err != nil {
				return fmt.Errorf("shard %d: %w", shardID, err)
			}
			return nil
		}
		var progress transferProgress
		err = client.CallLeader(ctx, shardID, func(address string) (err error) {
			manifest.Shards[shardID-1], err = copyShard(ctx, client, address, &nodev1.ShardRequest{ShardId: shardID}, directory, &progress)
			return err
		})
		if err != nil && substitutes == nil && ctx.Err() == nil && client.TakeSurvey(ctx).Shards[shardID].Leader.Status == nil {
			return fmt.Errorf("%w; if its majority is lost, see --from-survivors", err)
		}
		return err
	})
	if err == nil {
		err = disk.SyncDirectory(directory.FS, directory.Path)
	}
	if err != nil {
		return nil, fmt.Errorf("backup in %s is incomplete: %w", directory.Path, err)
	}
	manifest.EndTime = time.Now().UTC()
	return manifest, writeManifest(directory, manifest)
}

// CopyReplica stores the shard that request reads from the node at address. It does not repeat
// a call that fails with codes.DataLoss or codes.Aborted.
func (d Directory) CopyReplica(ctx context.Context, client *cluster.Client, address string, request *nodev1.ShardRequest) (file ShardFile, _ error) {
	var progress transferProgress
	err := cluster.Retry(ctx, func() (err error) {
		if file, err = copyShard(ctx, client, address, request, d, &progress); status.Code(err) == codes.DataLoss {
			return retry.MarkPermanent(err)
		}
		return cluster.MarkFinalRefusal(err)
	})
	return file, err
}

// Verify reads a whole backup and checks every checksum. onProgress may be nil.
func Verify(ctx context.Context, directory Directory, onProgress cluster.ProgressFunc) (*Manifest, error) {
	manifest, err := ReadManifest(directory)
	if err != nil {
		return nil, err
	}
	localNode := []uint32{0}
	err = cluster.ForEachShard(ctx, listDataShards(len(manifest.Shards)), func(uint32) []uint32 { return localNode }, runtime.GOMAXPROCS(0), onProgress,
		func(ctx context.Context, shardID uint32) error {
			return directory.VerifyFile(ctx, manifest.Shards[shardID-1])
		})
	return manifest, err
}
