package backup_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/backup/bulk"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
)

func TestBackupAndExport_HaveEveryRecordOfAThrottledShard(t *testing.T) {
	t.Parallel()
	const nodeCount, shardID = 3, 1
	c := clustertest.Start(t, devcluster.Options{
		NodeCount: nodeCount, ReplicaCount: nodeCount, ShardCount: 1,
		Binary: devtest.BuildPackage(t, faultnode.MainPackage), ServerArguments: []string{"--memtable-budget", "1MiB"},
	})
	for nodeID := range uint32(nodeCount) {
		require.NoError(t, faultnode.SetFaults(c.Cluster, nodeID+1, faultnode.Faults{HeldShards: []uint32{shardID}}))
	}
	countThrottledReplicas := func() (count int) {
		for nodeID := range uint32(nodeCount) {
			status, _ := c.GetNodeStatus(t.Context(), nodeID+1)
			for _, replica := range status.GetReplicas() {
				if replica.ShardId == shardID && replica.Throttled {
					count++
				}
			}
		}
		return count
	}
	var acknowledgedKeys []string
	writer := c.NewClient()
	devtest.WaitUntil(t, "a majority of the replicas is throttled", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		key := fmt.Sprintf("key-%04d", len(acknowledgedKeys))
		if _, err := writer.Put(ctx, key, make([]byte, 32<<10)); err == nil {
			acknowledgedKeys = append(acknowledgedKeys, key)
			return false
		}
		return countThrottledReplicas() > nodeCount/2
	})

	admin := connectAdmin(t, c)
	manifest, err := backup.Create(devtest.NewContext(t), admin, backup.Directory{FS: disk.NewOS(), Path: t.TempDir()}, nil)
	require.NoError(t, err)
	require.GreaterOrEqual(t, manifest.Shards[0].RecordCount, uint64(len(acknowledgedKeys)))
	var exported strings.Builder
	exporter, err := bulk.BeginExport(&exported)
	require.NoError(t, err)
	_, err = exporter.Export(devtest.NewContext(t), admin, bulk.ExportOptions{Scratch: backup.Directory{FS: disk.NewOS(), Path: t.TempDir()}})
	require.NoError(t, err)
	for _, key := range acknowledgedKeys {
		require.True(t, strings.Contains(exported.String(), key), "the export lacks %s", key)
	}
}
