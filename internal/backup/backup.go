package backup

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// LockName is the file whose lock excludes a second Create in one directory. The caller of Create holds it.
const LockName = "backup" + disk.LockSuffix

// Create copies every data shard from its leader into a directory that is
// absent or empty. A node sends up to cluster.MaxReadsPerNode shards at a time. onProgress may be nil.
func Create(ctx context.Context, client *cluster.Client, directory Directory, onProgress cluster.ProgressFunc) (*Manifest, error) {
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
		ClusterName:  topology.ClusterName,
		ClusterID:    topology.ClusterId,
		ReplicaCount: int(topology.ReplicaCount),
		StartTime:    time.Now().UTC(),
		Shards:       make([]ShardFile, len(topology.Shards)-1),
	}
	getLeader := func(shardID uint32) []uint32 { return topology.Shards[shardID].NodeIds[:1] }
	err := cluster.ForEachShard(ctx, listDataShards(len(manifest.Shards)), getLeader, cluster.MaxReadsPerNode, onProgress, func(ctx context.Context, shardID uint32) error {
		var progress transferProgress
		return client.CallLeader(ctx, shardID, func(address string) (err error) {
			manifest.Shards[shardID-1], err = copyShard(ctx, client, address, &nodev1.ShardRequest{ShardId: shardID}, directory, &progress)
			return err
		})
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

// Verify reads a whole backup and checks every checksum. onProgress may be nil.
func Verify(ctx context.Context, directory Directory, onProgress cluster.ProgressFunc) (*Manifest, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	localNode := []uint32{0}
	err = cluster.ForEachShard(ctx, listDataShards(len(manifest.Shards)), func(uint32) []uint32 { return localNode }, runtime.GOMAXPROCS(0), onProgress,
		func(ctx context.Context, shardID uint32) error {
			return verifyShardFile(ctx, directory, manifest.Shards[shardID-1])
		})
	return manifest, err
}
