package cluster_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestMain(m *testing.M) { devtest.RunMain(m) }

func getStoreID(t *testing.T, c *clustertest.Cluster, nodeID uint32) (storeID uint64) {
	devtest.WaitUntil(t, "the node reports its store", func() bool {
		status, _ := c.GetNodeStatus(t.Context(), nodeID)
		storeID = status.GetNode().GetStoreId()
		return storeID != 0
	})
	return storeID
}

func corruptFile(t *testing.T, pattern string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		for offset := 5; offset < len(data); offset += 512 {
			data[offset] ^= 1
		}
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
}

func TestController_RebuildsBadDiskOfMetadataLeader(t *testing.T) {
	// Each fault acts on a stopped node. oldCopy is its directory at an earlier time.
	for name, damage := range map[string]func(t *testing.T, directory, oldCopy string){
		"wiped": func(t *testing.T, directory, _ string) { require.NoError(t, os.RemoveAll(directory)) },
		"rolled back": func(t *testing.T, directory, oldCopy string) {
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.Rename(oldCopy, directory))
		},
		"corrupt log":      func(t *testing.T, directory, _ string) { corruptFile(t, directory+"/log/*") },
		"corrupt tables":   func(t *testing.T, directory, _ string) { corruptFile(t, directory+"/tables/*.sst") },
		"corrupt identity": func(t *testing.T, directory, _ string) { corruptFile(t, directory+"/identity*") },
	} {
		for shardID, role := range []string{"metadata leader", "data leader"} {
			t.Run(name+" on the "+role, func(t *testing.T) {
				t.Parallel()
				c := clustertest.Start(t, devcluster.Options{})
				load := c.StartLoad()
				nodeID := c.WaitHealthy().Shards[shardID].LeaderNodeID
				storeID, directory, oldCopy := getStoreID(t, c, nodeID), c.GetDataDirectory(nodeID), filepath.Join(t.TempDir(), "copy")
				c.RequireFailure("is locked", "inspect", "--data-dir", directory)
				require.NoError(t, c.Terminate(nodeID))
				require.Contains(t, c.RequireSuccess("inspect", "--data-dir", directory), "All checksums are valid")
				require.NoError(t, os.CopyFS(oldCopy, os.DirFS(directory)))
				require.NoError(t, c.Restart(nodeID))
				c.WaitHealthy()
				load.WaitForProgress()

				require.NoError(t, c.Kill(nodeID))
				damage(t, directory, oldCopy)
				if name != "wiped" && name != "rolled back" {
					c.RequireFailure("is damaged", "inspect", "--data-dir", directory)
				}
				require.NoError(t, c.Restart(nodeID))
				// Damaged tables are repaired within the store.
				c.WaitUntil("the node has all replicas", func(status *cluster.Status) bool {
					return status.Healthy && (getStoreID(t, c, nodeID) == storeID) == (name == "corrupt tables")
				})
				load.Stop()
			})
		}
	}
}

func TestController_RebuildsTwoWipedNodesAndRejectsTheirOldDisk(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	load := c.StartLoad()
	directory, oldDisk := c.GetDataDirectory(2), filepath.Join(t.TempDir(), "old")
	oldStoreID := getStoreID(t, c, 2)
	c.WipeNode(1)
	require.NoError(t, c.Kill(2))
	require.NoError(t, os.Rename(directory, oldDisk))
	require.NoError(t, c.Restart(1))
	require.NoError(t, c.Restart(2))
	c.WaitHealthy()
	c.RequireFailure("already initialized", "init", "--shards", "8")

	require.NoError(t, c.Kill(2))
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(oldDisk, directory))
	require.NoError(t, c.Restart(2))
	c.WaitUntil("the old store is replaced", func(status *cluster.Status) bool { return status.Healthy && getStoreID(t, c, 2) != oldStoreID })
	load.Stop()
}

func TestController_ReplacesDeadNodeAndUsesItAgain(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 6, ShardCount: 12, ServerArguments: []string{"--replacement-delay", "2s"}})
	load := c.StartLoad()
	nodeID := c.WaitHealthy().Shards[0].LeaderNodeID
	require.NoError(t, c.Kill(nodeID))
	status := c.WaitUntil("no shard uses the dead node", func(status *cluster.Status) bool {
		return status.Healthy && !slices.ContainsFunc(status.Shards, func(shard cluster.ShardStatus) bool { return slices.Contains(shard.Voters, nodeID) })
	})
	require.Equal(t, "dead", status.Nodes[nodeID-1].PlacementState)
	// The moves are followed by leadership transfers, and on a slow disk a poll can meet one twice.
	devtest.WaitUntil(t, "status --check accepts the dead node", func() bool {
		output, _, err := c.RunCommand("status", "--check", "--timeout", devtest.GetTimeout(t).String())
		require.Contains(t, output, "unreachable, dead")
		return err == nil
	})
	load.WaitForProgress()

	require.NoError(t, c.Restart(nodeID))
	// Most nodes lead nothing, so the node proves its use as a voter that commits depend on.
	c.WaitUntil("the node votes again", func(status *cluster.Status) bool {
		return slices.ContainsFunc(status.Shards[1:], func(shard cluster.ShardStatus) bool { return slices.Contains(shard.Voters, nodeID) })
	})
	c.RequireSuccess("node", "add", c.Endpoints[nodeID-1]) // Waits for the remaining moves.
	load.Stop()
	shards := c.WaitHealthy().Shards
	for index := range 1000 {
		key := fmt.Sprint("key", index)
		voters := shards[keyspace.GetShard(keyspace.GetSlot([]byte(key)), uint32(len(shards)-1))].Voters
		if others := slices.DeleteFunc(slices.Clone(voters), func(id uint32) bool { return id == nodeID }); len(others) == 4 {
			require.NoError(t, errors.Join(c.Kill(others[0]), c.Kill(others[1])))
			c.RequireSuccess("put", key, "three voters")
			return
		}
	}
	require.Fail(t, "the node votes in no data shard")
}

func TestController_RepairsWhileAnotherNodeHangs(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	load := c.StartLoad()
	require.NoError(t, c.Pause(4))
	c.WipeNode(5)
	require.NoError(t, c.Restart(5))
	c.WaitUntil("every shard has four live voters", func(status *cluster.Status) bool {
		return status.Nodes[4].Ready && !slices.ContainsFunc(status.Shards, func(shard cluster.ShardStatus) bool { return shard.LiveVoterCount != 4 || len(shard.Voters) != 5 })
	})
	require.NoError(t, c.Resume(4))
	load.Stop()
}

func TestController_KeepsAQuorumOfThreeWhileTwoWipedNodesAreRebuilt(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ShardCount: 1, ServerArguments: []string{"--snapshot-rate", "4KiB"}})
	// At that rate, these values keep the data shard's snapshots from finishing.
	for index := range 20 {
		c.RequireSuccess("put", fmt.Sprint("large", index), strings.Repeat("x", 100<<10))
	}
	c.WipeNode(1)
	c.WipeNode(2)
	require.NoError(t, errors.Join(c.Restart(1), c.Restart(2)))
	c.WaitUntil("the lost replicas have left their nodes", func(status *cluster.Status) bool {
		return slices.Equal(status.Shards[1].Voters, []uint32{3, 4, 5}) && len(status.Shards[1].Learners) > 0
	})
	require.NoError(t, errors.Join(c.Kill(1), c.Kill(2)))
	c.RequireSuccess("put", "key", "three disks")

	require.NoError(t, c.Kill(3))
	c.RequireTimeout("deadline exceeded", "put", "--timeout", "3s", "other", "two disks")
	require.NoError(t, c.Restart(3))
	require.Contains(t, c.RequireSuccess("get", "key"), "three disks")
}
