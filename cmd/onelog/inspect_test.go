package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
)

func TestInspect_RefusesDirectoryWithoutStoreAndWritesNothing(t *testing.T) {
	directory := t.TempDir()
	_, err := inspectDirectory(disk.NewOS(), directory)
	require.ErrorContains(t, err, "holds no store")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestInspect_ReportsTablesOlderThanLog(t *testing.T) {
	report := &inspectReport{
		Log:    &logstore.Report{Shards: map[uint32]logstore.ShardLog{1: {ReplicaID: 2, TruncatedIndex: 50, LastIndex: 70}}},
		Tables: &engine.Report{Shards: []engine.ShardReport{{Shard: 1, ReplicaID: 2, FlushedIndex: 40}, {Shard: 2, Erased: true}}},
	}
	report.mergeShards()
	require.Equal(t, []inspectedShard{{ID: 1, ReplicaID: 2, TruncatedIndex: 50, FlushedIndex: 40, LastIndex: 70}}, report.Shards)
	require.Equal(t, []string{"shard 1: flushed index 40 is below the log's truncated index 50"}, report.Problems)
}

func TestInspect_IgnoresTheLogOfAReplacedReplica(t *testing.T) {
	report := &inspectReport{
		Log:    &logstore.Report{Shards: map[uint32]logstore.ShardLog{1: {ReplicaID: 2, TruncatedIndex: 50, LastIndex: 70}}},
		Tables: &engine.Report{Shards: []engine.ShardReport{{Shard: 1, ReplicaID: 3, FlushedIndex: 1}}},
	}
	report.mergeShards()
	require.Equal(t, []inspectedShard{{ID: 1, ReplicaID: 3, FlushedIndex: 1}}, report.Shards)
	require.Empty(t, report.Problems)
}
