package backup_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
)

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
	c.RequireSuccess("put", "key", "value")

	require.NoError(t, c.Restart(2))
	c.RequireSuccess("node", "set-address", "3", c.StartEmptyNodes(1).Endpoints[0])
	c.WaitHealthy()
	c.RequireSuccess("verify")
	require.Equal(t, load.GetCounts(), c.ReadCounts())
}

func TestRecover_TakesOnlyShardsWithoutSurvivorFromBackup(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5, ReplicaCount: 1, ShardCount: 5})
	directory := filepath.Join(t.TempDir(), "backup")
	load := c.StartLoad()
	load.Stop()
	c.RequireSuccess("backup", directory)
	lostNodeIDs := c.WaitHealthy().Shards[2].Voters
	c.WipeNode(lostNodeIDs[0])
	lost := strings.Join(clustertest.FormatIDs(lostNodeIDs...), ",")

	c.RequireFailure("shard 2 has no surviving replica", "recover", "--lost-nodes", lost, "--accept-data-loss")
	output := c.RequireSuccess("recover", "--lost-nodes", lost, "--backup", directory, "--accept-data-loss", "--json")
	shards := clustertest.DecodeJSON[backup.Recovery](t, output).Shards
	require.Len(t, shards, 1)
	require.Equal(t, backup.SourceBackup, shards[0].Source)
	c.WaitUntil("every shard has a leader", func(status *cluster.Status) bool { return status.AllShardsHaveLeader })
	c.RequireSuccess("node", "remove", lost)
	require.False(t, slices.ContainsFunc(c.WaitHealthy().Nodes, func(node cluster.NodeStatus) bool { return node.ID == lostNodeIDs[0] }))
	require.Equal(t, load.GetCounts(), c.ReadCounts())
}
