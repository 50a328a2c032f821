package backup

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// installsPerNode bounds the snapshots that one node receives at a time.
const installsPerNode = 2

// RestoreOptions describes a restore.
type RestoreOptions struct {
	// Cluster names the new cluster's empty nodes. Its ShardCount is ignored,
	// and a ReplicaCount of 0 means that of the backup.
	Cluster cluster.InitOptions
	// OnVerify and OnInstall may be nil.
	OnVerify, OnInstall cluster.ProgressFunc
}

// Restore verifies a whole backup, and only then builds a new cluster from it.
// The metadata group comes last, so no controller runs until all data is in place.
func Restore(ctx context.Context, directory Directory, options RestoreOptions) (*nodev1.Topology, error) {
	manifest, err := Verify(ctx, directory, options.OnVerify)
	if err != nil {
		return nil, err
	}
	options.Cluster.ShardCount = len(manifest.Shards)
	options.Cluster.ReplicaCount = cmp.Or(options.Cluster.ReplicaCount, manifest.ReplicaCount)
	topology, err := cluster.CreateEmpty(ctx, options.Cluster)
	if err != nil {
		return nil, err
	}
	connections := cluster.NewConnections(options.Cluster.Dial)
	defer connections.Close()
	getNodeIDs := func(shardID uint32) []uint32 { return topology.Shards[shardID].NodeIds }
	install := func(ctx context.Context, shardID uint32) error {
		return installation{connections, topology, shardID, createMembership(topology, getNodeIDs(shardID), 1), directory}.installShard(ctx)
	}
	if err = cluster.ForEachShard(ctx, listDataShards(len(manifest.Shards)), getNodeIDs, installsPerNode, options.OnInstall, install); err == nil {
		err = install(ctx, keyspace.MetadataShard)
	}
	if err != nil {
		return nil, fmt.Errorf("restore is incomplete; stop the new nodes, delete their data directories and repeat it: %w", err)
	}
	return topology, nil
}
