package process_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func (c *testCluster) copyDirectory(nodeID uint32) (path string) {
	path = filepath.Join(c.t.TempDir(), "copy")
	require.NoError(c.t, os.CopyFS(path, os.DirFS(c.GetDataDirectory(nodeID))))
	return path
}

// startRolledBackCluster increments "counter" to 6, and leaves three running
// nodes that have the value 1: two that were down, and one that was rolled back.
func startRolledBackCluster(t *testing.T) *testCluster {
	return startClusterWithLostWrites(t, func(c *testCluster) {
		for range 5 {
			c.RequireSuccess("incr", "counter")
		}
	})
}

// startClusterWithLostWrites is startRolledBackCluster for the writes of sendWrites.
func startClusterWithLostWrites(t *testing.T, sendWrites func(*testCluster)) *testCluster {
	c := startCluster(t, 1)
	c.RequireSuccess("incr", "counter")
	c.applyToNodes(c.Kill, 4, 5)
	c.RequireSuccess("get", "counter")
	c.applyToNodes(c.Pause, 3)
	oldCopy := c.copyDirectory(3)
	c.applyToNodes(c.Resume, 3)
	sendWrites(c)
	c.applyToNodes(c.Kill, 1, 2, 3)
	require.NoError(t, os.RemoveAll(c.GetDataDirectory(3)))
	require.NoError(t, os.Rename(oldCopy, c.GetDataDirectory(3)))
	c.applyToNodes(c.Restart, 3, 4, 5)
	c.WaitUntil("both replicas of node 3 wait", func(status *cluster.Status) bool {
		return len(status.WaitingReplicas) == 2 && !slices.ContainsFunc(status.WaitingReplicas, func(waiting cluster.ShardProblem) bool {
			return waiting.NodeID != 3 || !strings.Contains(waiting.Reason, "nodes [1 2]")
		})
	})
	return c
}

func TestRolledBackDisk_LosesNoWrite(t *testing.T) {
	t.Parallel()
	c := startRolledBackCluster(t)
	waitForOutput(t, c.Cluster, "Node 3, shards 0 1: the disk may be old", "status")
	require.Contains(t, c.RequireFailure("--accept-data-loss", "trust-disks"), "Node 3, shards 0 1")
	require.Contains(t, c.RequireTimeout("2 incomplete", "verify"), "the disk may be old")
	c.RequireFailure("", "get", "counter", "--timeout", "2s")
	c.applyToNodes(c.Restart, 1, 2)
	require.Equal(t, "6", strings.TrimSpace(c.RequireSuccess("get", "counter")))
	c.WaitHealthy()
	c.RequireSuccess("verify")
}

func TestTrustDisks_ResumesTheShardAndLaterDivergenceStopsIt(t *testing.T) {
	t.Parallel()
	c := startRolledBackCluster(t)
	c.RequireSuccess("trust-disks", "--accept-data-loss")
	require.Equal(t, "1", strings.TrimSpace(c.RequireSuccess("get", "counter")))
	c.applyToNodes(c.Restart, 1, 2)
	c.WaitUntil("the shard has stopped", func(status *cluster.Status) bool {
		return slices.Contains(status.LeaderlessShards, 1) && len(status.DivergedReplicas) > 0
	})
	waitForOutput(t, c.Cluster, "replicas have diverged", "status")
	require.Contains(t, c.RequireFailure("1 shards are divergent", "verify", "1"), "its replicas have diverged")
}

func TestTrustDisks_RefusesShardsWhoseVotersAreInOtherDirectories(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.applyToNodes(c.Kill, 1, 2, 3)
	for nodeID := uint32(1); nodeID <= 3; nodeID++ {
		require.NoError(t, os.RemoveAll(c.GetDataDirectory(nodeID)))
	}
	c.applyToNodes(c.Restart, 1, 2, 3)
	waitForOutput(t, c.Cluster, "These shards have no majority: restart their nodes with the data directories", "status")
	c.RequireFailure("give shards 0 1 no majority", "trust-disks", "--accept-data-loss")
}

// The silent nodes have every write of shard 1, and would serve it beside the old disks.
func TestTrustDisks_RefusesWhileSilentNodesCanBeAMajority(t *testing.T) {
	t.Parallel()
	c := &testCluster{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 8, ShardCount: 1}), t: t}
	allIDs, copiedIDs := []uint32{1, 2, 3, 4, 5, 6, 7, 8}, c.WaitHealthy().Shards[1].Placement[:3]
	c.RequireSuccess("incr", "counter")
	c.applyToNodes(c.Pause, copiedIDs...)
	copyPaths := map[uint32]string{}
	for _, nodeID := range copiedIDs {
		copyPaths[nodeID] = c.copyDirectory(nodeID)
	}
	c.applyToNodes(c.Resume, copiedIDs...)
	c.RequireSuccess(append([]string{"node", "drain"}, clustertest.FormatIDs(copiedIDs...)...)...)
	c.RequireSuccess("incr", "counter")
	c.applyToNodes(c.Kill, allIDs...)
	for nodeID, path := range copyPaths {
		require.NoError(t, os.RemoveAll(c.GetDataDirectory(nodeID)))
		require.NoError(t, os.Rename(path, c.GetDataDirectory(nodeID)))
	}
	c.applyToNodes(c.Restart, copiedIDs...)
	c.WaitUntil("the copies of shard 1 wait", func(status *cluster.Status) bool {
		return len(slices.DeleteFunc(status.WaitingReplicas, func(waiting cluster.ShardProblem) bool { return waiting.ShardID != 1 })) == len(copiedIDs)
	})
	c.RequireFailure("a shard may have moved to them", "trust-disks", "--accept-data-loss", "1")
	c.applyToNodes(c.Restart, slices.DeleteFunc(allIDs, func(nodeID uint32) bool { return slices.Contains(copiedIDs, nodeID) })...)
	c.WaitHealthy()
	require.Equal(t, "2", strings.TrimSpace(c.RequireSuccess("get", "counter")))
}

// startCopies starts copies of stopped nodes at unused addresses, and returns their client addresses.
func (c *testCluster) startCopies() (endpoints []string) {
	// The nodes of a second cluster reserve the addresses.
	spare := clustertest.Start(c.t, devcluster.Options{NodeCount: nodeCount, ShardCount: 1})
	for _, node := range spare.GetNodes() {
		require.NoError(c.t, spare.Kill(node.ID))
		process := exec.CommandContext(c.t.Context(), node.Command[0], append(node.Command[1:], "--data-dir", c.copyDirectory(node.ID))...)
		require.NoError(c.t, process.Start())
		c.t.Cleanup(func() { _ = process.Wait() })
		devtest.WaitUntil(c.t, "the copy reports its address", func() bool {
			status, _ := spare.GetNodeStatus(c.t.Context(), node.ID)
			return status.GetState() == nodev1.NodeStatus_STATE_ACTIVE && strings.Contains(status.Problem, "it is a copy")
		})
	}
	return spare.Endpoints
}

// fetchMembership returns the topology of a healthy cluster, without its version and its preferred leaders.
// The controller changes those on a busy host. The simulation checks that copies change neither.
func (c *testCluster) fetchMembership() *nodev1.Topology {
	c.t.Helper()
	c.WaitHealthy()
	admin, err := cluster.Connect(devtest.NewContext(c.t), c.GetDialer().Dial, c.Endpoints)
	require.NoError(c.t, err)
	defer admin.Close()
	topology := admin.GetTopology().CloneVT()
	topology.Version = 0
	for _, placement := range topology.Shards {
		slices.Sort(placement.NodeIds)
		placement.IsConcentrated, placement.IsLeaderPinned = false, false
	}
	return topology
}

func TestCopiedDirectories_HaveNoEffectOnTheOriginalCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.RequireSuccess("put", "key", "original")
	before := c.fetchMembership()
	c.applyToNodes(c.Terminate, allNodeIDs...)
	copyEndpoints := "--endpoints=" + strings.Join(c.startCopies(), ",")
	for _, nodeID := range allNodeIDs {
		c.applyToNodes(c.Restart, nodeID)
		c.waitForStatus(nodeID, isActive)
	}
	c.WaitHealthy()
	c.RequireTimeout("no peer has confirmed its address", "put", "key", "copy", copyEndpoints)
	c.RequireTimeout("it is a copy", "node", "drain", "1", copyEndpoints)
	require.Equal(t, "original", strings.TrimSpace(c.RequireSuccess("get", "key")))
	after := c.fetchMembership()
	require.True(t, before.EqualVT(after), "topology is %v, expected %v", after, before)
}

func TestStatus_DescribesANodeThatHasMetNoPeerSinceItsStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.applyToNodes(c.Kill, allNodeIDs...)
	c.applyToNodes(c.Restart, 1)
	c.waitForStatus(1, isActive)
	devtest.WaitUntil(t, "the output of status", func() bool {
		output, diagnostics, _ := c.RunCommand("status")
		if output == "" {
			t.Log(diagnostics)
			return false
		}
		require.Contains(t, output, c.Endpoints[1], diagnostics)
		return true
	})
}

// The clone advertises the original's addresses, as a cloned machine does.
func TestClone_OfTheOnlyNodeServesItsOwnClients(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the clone needs a second loopback address")
	}
	t.Parallel()
	c := &testCluster{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 1}), t: t}
	c.RequireSuccess("put", "key", "original")
	c.applyToNodes(c.Kill, 1)
	original, hosts := c.GetNodes()[0], strings.NewReplacer("127.0.0.1", "127.0.0.2")
	var arguments []string
	for _, argument := range original.Command[1:] {
		arguments = append(arguments, hosts.Replace(argument))
	}
	clone := exec.CommandContext(t.Context(), original.Command[0], append(arguments, "--data-dir", c.copyDirectory(1), "--advertise-host", "127.0.0.1")...)
	require.NoError(t, clone.Start())
	t.Cleanup(func() { _ = clone.Wait() })
	cloneEndpoint := "--endpoints=" + hosts.Replace(original.ClientAddress)
	devtest.WaitUntil(t, "the clone accepts a write", func() bool {
		_, _, err := c.RunCommand("put", "key", "clone", cloneEndpoint)
		return err == nil
	})
	c.applyToNodes(c.Restart, 1)
	c.WaitHealthy()
	// The clone refuses from the start, and names the cause once it has checked its address again.
	devtest.WaitUntil(t, "the clone reports that it is a copy", func() bool {
		_, diagnostics, err := c.RunCommand("verify", "--timeout", "1s", cloneEndpoint)
		require.Error(t, err)
		return strings.Contains(diagnostics, "a copy")
	})
	require.Equal(t, "original", strings.TrimSpace(c.RequireSuccess("get", "key")))
}
