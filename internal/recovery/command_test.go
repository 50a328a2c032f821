package recovery_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestMain(m *testing.M) { devtest.RunMain(m) }

func killNodes(t *testing.T, c *clustertest.Cluster, nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		require.NoError(t, c.Kill(nodeID))
	}
}

func restartNodes(t *testing.T, c *clustertest.Cluster, nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		require.NoError(t, c.Restart(nodeID))
	}
	for _, nodeID := range nodeIDs {
		devtest.WaitUntil(t, "the node has started", func() bool {
			status, err := c.GetNodeStatus(t.Context(), nodeID)
			return err == nil && status.State != nodev1.NodeStatus_STATE_STARTING
		})
	}
}

// replaceMachines stops all of the nodes before it starts one, so that no controller rebuilds it.
func replaceMachines(t *testing.T, c *clustertest.Cluster, nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		c.WipeNode(nodeID)
	}
	restartNodes(t, c, nodeIDs...)
}

func TestRecover_RestartsShardsOnceEveryNodeAnswers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	load := c.StartLoad()
	load.Stop() // Its checksums prove that every replica has applied every write.
	require.Contains(t, c.RequireSuccess("recover", "--accept-data-loss"), "Every shard has a majority")
	c.WipeNode(3)
	replaceMachines(t, c, 1, 2)

	c.RequireFailure("start an empty node at its address", "recover", "--lost-nodes", "3", "--accept-data-loss")
	c.RequireTimeout("node 3 does not answer", "recover", "--accept-data-loss")
	// The new machine has its data directory at another location.
	directory := c.GetDataDirectory(3)
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Symlink(t.TempDir(), directory))
	restartNodes(t, c, 3)
	c.RequireTimeout("add --replace-nodes 3", "recover", "--accept-data-loss")
	c.RequireFailure("node 6 of --replace-nodes is not in the cluster", "recover", "--replace-nodes", "6")
	c.RequireFailure("nothing was changed", "recover", "--replace-nodes", "3")
	c.WaitUntil("no shard has a leader", func(status *cluster.Status) bool { return len(status.LeaderlessShards) == 9 })

	result := clustertest.DecodeJSON[recovery.Recovery](t, c.RequireSuccess("recover", "--replace-nodes", "3", "--accept-data-loss", "--json"))
	require.Len(t, result.Shards, 9)
	require.False(t, slices.ContainsFunc(result.Shards, func(shard recovery.Shard) bool { return len(shard.NodeIDs) != 5 }))
	require.Equal(t, load.GetCounts(), c.ReadCounts())
	c.RequireSuccess("put", "key", "value")
	c.WaitHealthy()
	c.RequireSuccess("verify")
}

// A paused node accepts connections, and serves again when it resumes.
func TestRecover_RefusesWhileTheMajorityIsPaused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, ShardCount: 1})
	c.RequireSuccess("put", "key", "value")
	for _, nodeID := range []uint32{2, 3} {
		require.NoError(t, c.Pause(nodeID))
	}
	c.RequireTimeout("does not answer at", "recover", "--accept-data-loss", "--recreate-empty", "--replace-nodes", "2,3", "--endpoints", c.Endpoints[0])
	for _, nodeID := range []uint32{2, 3} {
		require.NoError(t, c.Resume(nodeID))
	}
	c.WaitHealthy()
	require.Contains(t, c.RequireSuccess("get", "key"), "value")
}

// payOnBareMajority leaves nodes 1 and 2 running. Only node 2 has the payments, and may not know that the last ones have committed.
func payOnBareMajority(t *testing.T, c *clustertest.Cluster) (requirePayments func(*client.Client)) {
	killNodes(t, c, 1, 5)
	writer, payments := c.NewClient(), make([]client.Record, 100)
	pay := func(payer *client.Client, index int) client.Record {
		record, err := payer.Increment(devtest.NewContext(t), fmt.Sprint("balance/", index), 1, client.WithIdempotencyKey(fmt.Sprint("payment/", index)))
		require.NoError(t, err)
		return record
	}
	for index := range payments {
		payments[index] = pay(writer, index)
	}
	killNodes(t, c, 2, 3, 4)
	restartNodes(t, c, 1, 2)
	return func(reader *client.Client) {
		for index, expected := range payments {
			actual, err := reader.Get(devtest.NewContext(t), fmt.Sprint("balance/", index))
			require.NoError(t, err)
			require.Equal(t, expected.Version, actual.Version, "balance %d", index)
			require.Equal(t, expected, pay(reader, index))
		}
	}
}

func TestRecover_KeepsUnappliedEntriesOfBestLog(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	requirePayments := payOnBareMajority(t, c)
	replaceMachines(t, c, 3, 4, 5)
	c.RequireSuccess("recover", "--accept-data-loss")
	requirePayments(c.NewClient())
}

func TestBackup_FromSurvivorsIsRestoredAsANewHistory(t *testing.T) {
	t.Parallel()
	c, directory := clustertest.Start(t, devcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	requirePayments := payOnBareMajority(t, c)
	c.RequireTimeout("--from-survivors", "backup", filepath.Join(t.TempDir(), "incomplete"))
	const warning = "8 shards had no leader"
	require.Contains(t, c.RequireSuccess("backup", "--from-survivors", directory), warning)
	require.Contains(t, c.RequireSuccess("backup", "--check", directory), warning)

	historyNumbers := []uint64{0}
	for range 2 {
		restored := c.StartEmptyNodes(3)
		restored.RequireSuccess("restore", directory, "--replicas", "3")
		requirePayments(restored.NewClient())
		connections := cluster.NewConnections(restored.GetDialer().Dial)
		defer connections.Close()
		var status *nodev1.NodeStatus
		require.NoError(t, cluster.Retry(devtest.NewContext(t), func() (err error) {
			status, err = connections.GetStatus(t.Context(), restored.Endpoints[0], false)
			return err
		}))
		require.NotContains(t, historyNumbers, status.Replicas[1].Membership.HistoryNumber)
		historyNumbers = append(historyNumbers, status.Replicas[1].Membership.HistoryNumber)
	}
}

func TestBackup_FromSurvivorsTakesALostShardFromAnotherBackupOrEmpty(t *testing.T) {
	t.Parallel()
	c, root := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 1, ShardCount: 3}), t.TempDir()
	earlier, merged, partial := filepath.Join(root, "earlier"), filepath.Join(root, "merged"), filepath.Join(root, "partial")
	load := c.StartLoad()
	load.Stop()
	c.RequireSuccess("backup", earlier)
	shards := c.WaitHealthy().Shards
	lostShard := shards[1+slices.IndexFunc(shards[1:], func(shard cluster.ShardStatus) bool { return shard.Voters[0] == 3 })]
	// Only the survivors have these keys, so a shard that is wrongly taken from the earlier backup loses them.
	var laterKeys []string
	for index, writer := 0, c.NewClient(); index < 30; index++ {
		key := fmt.Sprint("later/", index)
		if keyspace.GetShard(keyspace.GetSlot([]byte(key)), 3) != lostShard.ID {
			_, err := writer.Put(devtest.NewContext(t), key, nil)
			require.NoError(t, err)
			laterKeys = append(laterKeys, key)
		}
	}
	replaceMachines(t, c, 3)
	c.RequireFailure("never changes its members", "recover", "--backup", earlier, "--accept-data-loss")
	c.RequireFailure("--backup needs --from-survivors", "backup", merged, "--backup", earlier)
	c.RequireFailure("no intact replica and no backup", "backup", "--from-survivors", merged)
	// A shard that is electing a leader is listed too.
	summary := clustertest.DecodeJSON[map[string]any](t, c.RequireSuccess("backup", "--from-survivors", merged, "--backup", earlier, "--json"))
	require.Contains(t, summary["incomplete_shards"], float64(lostShard.ID))
	c.RequireSuccess("backup", "--from-survivors", partial, "--recreate-empty")

	restored := c.StartEmptyNodes(1)
	restored.RequireSuccess("restore", merged)
	require.Equal(t, load.GetCounts(), restored.ReadCounts())
	require.Equal(t, len(laterKeys), strings.Count(restored.RequireSuccess("export", "-"), `"later/`))
	c.RequireFailure("backup is of another cluster", "recover", "--backup", createBackup(t, restored), "--accept-unidentified-backup")
	restored = c.StartEmptyNodes(1)
	restored.RequireSuccess("restore", partial)
	restored.RequireSuccess("verify")
	exported := restored.RequireSuccess("export", "-")
	require.Equal(t, len(laterKeys), strings.Count(exported, `"later/`))
	keyCount := strings.Count(exported, `"counter/`)
	require.True(t, 0 < keyCount && keyCount < len(load.GetCounts()), "%d counters remain", keyCount)
}

func createBackup(t *testing.T, c *clustertest.Cluster) string {
	directory := filepath.Join(t.TempDir(), "backup")
	c.RequireSuccess("backup", directory)
	return directory
}
