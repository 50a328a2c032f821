package cluster_test

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// startAtAddresses starts a stopped node at other client, HTTP and peer addresses, and waits until its store is open.
func startAtAddresses(t *testing.T, c *clustertest.Cluster, node devcluster.Node, addresses [3]string) {
	arguments := slices.Concat(node.Command, []string{"--client-address", addresses[0], "--http-address", addresses[1], "--peer-address", addresses[2]})
	moved := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	require.NoError(t, moved.Start())
	t.Cleanup(func() { _ = moved.Wait() })
	connections := cluster.NewConnections(c.GetDialer().Dial)
	defer connections.Close()
	devtest.WaitUntil(t, "the store is open", func() bool {
		status, _ := connections.GetStatus(t.Context(), addresses[0], true)
		return status.GetState() == nodev1.NodeStatus_STATE_ACTIVE
	})
}

func TestSetAddress_ReadmitsNodesThatExchangedAddresses(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ShardCount: 2})
	nodes := c.GetNodes()[3:]
	for _, node := range nodes {
		require.NoError(t, c.Kill(node.ID))
	}
	for index, node := range nodes {
		other := nodes[1-index]
		startAtAddresses(t, c, node, [3]string{other.ClientAddress, other.HTTPAddress, other.PeerAddress})
	}
	c.RequireSuccess("node", "set-address", "4", nodes[1].ClientAddress)
	require.Equal(t, nodes[0].ClientAddress, c.WaitHealthy().Nodes[4].ClientAddress)
}

// Recover would take the empty nodes for proof that the silent ones, which may be behind a partition, are gone.
func TestSetAddress_RefusesAnEmptyNodeWhileAShardHasNoLeader(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 6, ReplicaCount: 3, ShardCount: 2})
	// The metadata group has five replicas, and keeps its majority.
	silentIDs := c.WaitHealthy().Shards[1].Voters[:2]
	for _, nodeID := range silentIDs {
		require.NoError(t, c.Kill(nodeID))
	}
	arguments := []string{"node", "set-address", clustertest.FormatIDs(silentIDs[0])[0], c.StartEmptyNodes(1).Endpoints[0]}
	c.RequireTimeout("may still serve it", arguments...)
	require.NoError(t, c.Restart(silentIDs[1]))
	c.RequireSuccess(arguments...)
}
