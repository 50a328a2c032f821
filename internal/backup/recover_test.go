package backup_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
)

// waitForFiveReplicas is WaitHealthy after set-replicas, when a shard may be healthy with its former placement.
func waitForFiveReplicas(c *clustertest.Cluster) {
	c.WaitUntil("every shard has five replicas", func(status *cluster.Status) bool {
		return status.Healthy && !slices.ContainsFunc(status.Shards, func(shard cluster.ShardStatus) bool { return len(shard.Voters) < 5 })
	})
}

func TestRecover_RestartsShardsAndMetadataFromSurvivors(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	load := c.StartLoad()
	load.Stop() // Its checksums prove that every replica has applied every write.
	require.Contains(t, c.RequireSuccess("recover", "--accept-data-loss"), "Every shard has a majority")
	for nodeID := range uint32(3) {
		c.WipeNode(nodeID + 1)
	}
	require.NoError(t, c.Restart(1))
	c.WaitUntil("node 1 is empty", func(status *cluster.Status) bool { return status.Nodes[0].State == "empty" })

	c.RequireTimeout("its node 3 is not running", "recover", "--lost-nodes", "2", "--accept-data-loss")
	c.RequireFailure("node 4 is named as lost, but is running", "recover", "--lost-nodes", "2,3,4", "--accept-data-loss")
	c.RequireFailure("nothing was changed", "recover", "--lost-nodes", "2,3")
	c.WaitUntil("no shard has a leader", func(status *cluster.Status) bool { return len(status.LeaderlessShards) == 9 })
	c.RequireSuccess("recover", "--lost-nodes", "2,3", "--accept-data-loss")
	require.Equal(t, load.GetCounts(), c.ReadCounts())
	c.WaitUntil("node 1 is the third voter", func(status *cluster.Status) bool {
		return !slices.ContainsFunc(status.Shards, func(shard cluster.ShardStatus) bool { return len(shard.Voters) < 3 })
	})
	c.RequireTimeout("too few voters for its replica count", "put", "key", "value")
	c.RequireFailure("replica count 6 exceeds node count 5", "set-replicas", "6")
	c.RequireSuccess("set-replicas", "3")
	c.RequireSuccess("put", "key", "value")
	c.RequireSuccess("set-replicas", "5")

	require.NoError(t, c.Restart(2))
	c.RequireSuccess("node", "set-address", "3", c.StartEmptyNodes(1).Endpoints[0])
	c.RequireSuccess("node", "replace", "3") // Its data directory has another path.
	waitForFiveReplicas(c)
	c.RequireSuccess("verify")
	require.Equal(t, load.GetCounts(), c.ReadCounts())
}

func TestRecover_TakesAShardFromBackupIfNoReplicaCanLoadItsState(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 2})
	backupDirectory, tableDirectory := filepath.Join(t.TempDir(), "backup"), filepath.Join(c.GetDataDirectory(1), node.TablesName)
	load := c.StartLoad()
	load.Stop()
	c.RequireSuccess("backup", backupDirectory)
	require.NoError(t, c.Kill(1))
	report, err := engine.Inspect(disk.NewOS(), tableDirectory)
	require.NoError(t, err)
	for _, table := range slices.DeleteFunc(report.Tables, func(table engine.TableReport) bool { return table.FirstSlot != 0 }) {
		require.NoError(t, os.WriteFile(filepath.Join(tableDirectory, table.File), make([]byte, table.SizeBytes), 0o600))
	}
	require.NoError(t, c.Restart(1))
	c.WaitUntil("only shard 1 is damaged and has no leader", func(status *cluster.Status) bool {
		return len(status.DamagedReplicas) == 1 && slices.Equal(status.LeaderlessShards, []uint32{1})
	})
	output := c.RequireSuccess("recover", "--backup", backupDirectory, "--accept-data-loss", "--json")
	require.Len(t, clustertest.DecodeJSON[backup.Recovery](t, output).Shards, 1)
	c.WaitHealthy()
	require.Equal(t, load.GetCounts(), c.ReadCounts())
}
