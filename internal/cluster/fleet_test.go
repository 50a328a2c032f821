package cluster_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestNodeCommand_GrowsAndShrinksUnderLoad(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, ShardCount: 12})
	load := c.StartLoad()
	added := c.StartEmptyNodes(3)
	_, progress, err := c.RunCommand(append([]string{"node", "add", "--timeout", devtest.GetTimeout(t).String()}, added.Endpoints...)...)
	require.NoError(t, err, progress)
	require.Contains(t, progress, "0 replicas to copy, 0 shards to finish")
	status := c.WaitHealthy()
	require.Len(t, status.Shards[0].Voters, 5)
	for _, node := range status.Nodes {
		require.InDelta(t, 6.5, node.ReplicaCount, 0.5, "node %d", node.ID)
	}
	load.WaitForProgress()

	// Every original node leaves, and with them the client's endpoints.
	c.RequireSuccess("node", "remove", "1", "2", "3")
	for nodeID := range uint32(3) {
		require.NoError(t, c.Terminate(nodeID+1))
	}
	c.Endpoints = added.Endpoints
	nodes := clustertest.DecodeJSON[cluster.Status](t, c.RequireSuccess("node", "list", "--json")).Nodes
	require.Len(t, nodes, 3)
	for _, node := range nodes {
		require.Equal(t, 13, node.ReplicaCount, "node %d", node.ID)
	}
	load.Stop()
}

func TestNodeCommand_RefusesUnsafeAndInvalidChanges(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 5, ReplicaCount: 3})
	foreign := c.StartEmptyNodes(1)
	foreign.RequireSuccess("init", "--replicas", "1")
	c.RequireFailure("is not empty", "node", "add", foreign.Endpoints[0])
	c.RequireFailure("belong to different clusters", "node", "list", "--endpoints", foreign.Endpoints[0]+","+c.Endpoints[0])
	c.RequireFailure("node 9 is not in the cluster", "node", "drain", "9")
	c.RequireFailure(`node ID "one"`, "node", "remove", "one")
	c.RequireFailure("would leave 2 running nodes for 3 replicas", "node", "remove", "1", "2", "3")
	c.RequireFailure("still runs", "node", "set-address", "1", c.StartEmptyNodes(1).Endpoints[0])

	before := c.WaitHealthy()
	voters := before.Shards[1].Voters
	require.NoError(t, c.Kill(voters[0]))
	require.NoError(t, c.Kill(voters[1]))
	c.RequireTimeout("would leave 2 running nodes", append([]string{"node", "drain"}, clustertest.FormatIDs(voters[2])...)...)
	c.RequireTimeout("has no leader with a quorum", append([]string{"node", "drain"}, clustertest.FormatIDs(voters[0])...)...)
	after := clustertest.DecodeJSON[cluster.Status](t, c.RequireFailure("not healthy", "status", "--check", "--json"))
	require.Equal(t, before.TopologyVersion, after.TopologyVersion)
	require.Contains(t, after.LeaderlessShards, uint32(1))
	require.Equal(t, "unreachable", after.Nodes[voters[0]-1].State)
}

func TestNodeCommand_CancelsDrainAndRemovesStoppedNode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 4, ReplicaCount: 3})
	load := c.StartLoad()
	nodes := clustertest.DecodeJSON[cluster.Status](t, c.RequireSuccess("node", "drain", "2", "--json")).Nodes
	require.Equal(t, "draining", nodes[1].PlacementState)
	require.Zero(t, nodes[1].ReplicaCount)
	nodes = clustertest.DecodeJSON[cluster.Status](t, c.RequireSuccess("node", "add", c.Endpoints[1], "--json")).Nodes
	require.Equal(t, 7, nodes[1].ReplicaCount)

	require.NoError(t, c.Kill(1))
	c.RequireSuccess("node", "remove", "1")
	require.Len(t, c.WaitHealthy().Nodes, 3)
	load.Stop()
}

func TestNodeCommand_MovesStoreToNewAddresses(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3})
	load := c.StartLoad()
	require.NoError(t, c.Terminate(1))
	addresses := devtest.ReserveAddresses(t)
	address := addresses[0]
	arguments := slices.Concat(c.GetNodes()[0].Command, []string{"--client-address", address, "--http-address", addresses[1], "--peer-address", addresses[2]})
	moved := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	require.NoError(t, moved.Start())
	t.Cleanup(func() { _ = moved.Wait() })

	c.RequireFailure("node 2 still runs", "node", "set-address", "2", address)
	c.RequireSuccess("node", "set-address", "1", address)
	status := c.WaitUntil("the node leads shards again", func(status *cluster.Status) bool { return status.Healthy && status.Nodes[0].LeaderCount > 0 })
	require.Equal(t, address, status.Nodes[0].ClientAddress)
	require.Zero(t, status.Nodes[0].Counters["snapshots_installed"])
	require.Contains(t, strings.Fields(c.RequireSuccess("node", "list")), address)
	load.Stop()
}
