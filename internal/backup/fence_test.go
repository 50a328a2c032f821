package backup_test

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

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

func waitUntilFenced(t *testing.T, c *clustertest.Cluster, nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		devtest.WaitUntil(t, "the lost node is fenced", func() bool {
			return strings.Contains(c.GetNodes()[nodeID-1].ReadLogTail(1<<20), "was declared lost by a recovery")
		})
	}
}

func TestRecover_KeepsUnappliedEntriesOfBestLog(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	// Node 1 lags, so node 2 is in every majority of the later writes.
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
	c.RequireSuccess("recover", "--lost-nodes", "3,4,5", "--accept-data-loss")
	c.RequireSuccess("set-replicas", "2")

	reader := c.NewClient()
	for index, expected := range payments {
		actual, err := reader.Get(devtest.NewContext(t), fmt.Sprint("balance/", index))
		require.NoError(t, err)
		require.Equal(t, expected.Version, actual.Version, "balance %d", index)
		require.Equal(t, expected, pay(reader, index))
	}
}

// The controller has no majority while the lost nodes start, so it tells them nothing.
func TestRecover_FencesLostNodesThatReachOneSurvivor(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	c.RequireSuccess("put", "key", "old")
	c.RequireSuccess("verify")
	killNodes(t, c, 3, 4, 5)
	c.RequireSuccess("recover", "--lost-nodes", "3,4,5", "--accept-data-loss")
	c.RequireSuccess("set-replicas", "2")
	c.RequireSuccess("put", "key", "new")
	c.RequireSuccess("set-replicas", "5")
	killNodes(t, c, 1)

	restartNodes(t, c, 3, 4, 5)
	for _, nodeID := range []uint32{3, 4, 5} {
		devtest.WaitUntil(t, "the lost node is damaged", func() bool {
			status, err := c.GetNodeStatus(t.Context(), nodeID)
			require.False(t, slices.ContainsFunc(status.GetReplicas(), (*nodev1.ReplicaStatus).GetCaughtUp), "node %d serves", nodeID)
			return err == nil && status.State == nodev1.NodeStatus_STATE_DAMAGED
		})
	}
	waitUntilFenced(t, c, 3, 4, 5)
	restartNodes(t, c, 1)
	waitForFiveReplicas(c)
	require.Contains(t, c.RequireSuccess("get", "key"), "new")
	c.RequireSuccess("verify")
}

// The requests wait in the paused nodes' sockets, so they are the first thing that those nodes see.
func TestRecover_FencesPausedNodesBeforeTheyServe(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	c.RequireSuccess("put", "key", "old")
	c.RequireSuccess("verify")
	lostNodes := c.GetNodes()[:3]
	for _, node := range lostNodes {
		require.NoError(t, c.Pause(node.ID))
	}
	c.RequireSuccess("recover", "--lost-nodes", "1,2,3", "--accept-data-loss", "--endpoints", c.GetNodes()[3].ClientAddress)
	c.RequireSuccess("set-replicas", "2", "--endpoints", c.GetNodes()[3].ClientAddress)
	c.RequireSuccess("put", "key", "new", "--endpoints", c.GetNodes()[3].ClientAddress)
	c.RequireSuccess("set-replicas", "5", "--endpoints", c.GetNodes()[3].ClientAddress)

	var connections []net.Conn
	for _, node := range lostNodes {
		connection, err := net.Dial("tcp", node.HTTPAddress)
		require.NoError(t, err)
		defer connection.Close()
		_, err = fmt.Fprintf(connection, "GET /v1/kv/key HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n", node.HTTPAddress)
		require.NoError(t, err)
		connections = append(connections, connection)
	}
	for _, node := range lostNodes {
		require.NoError(t, c.Resume(node.ID))
	}
	for _, connection := range connections {
		response, err := io.ReadAll(connection)
		require.NoError(t, err)
		require.NotContains(t, string(response), "\r\n\r\nold")
	}
	waitForFiveReplicas(c)
	require.Contains(t, c.RequireSuccess("get", "key"), "new")
}

func TestRecover_FencesRemovedNodeThatSharesNoShard(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 6, ReplicaCount: 1, ShardCount: 6})
	directory, shards := filepath.Join(t.TempDir(), "backup"), c.WaitHealthy().Shards
	c.RequireSuccess("backup", directory)
	lostIndex := slices.IndexFunc(shards, func(shard cluster.ShardStatus) bool { return !slices.Contains(shards[0].Voters, shard.Voters[0]) })
	lostID := shards[lostIndex].Voters[0]
	survivorIDs := shards[0].Voters
	killNodes(t, c, lostID)
	c.RequireSuccess("recover", "--lost-nodes", fmt.Sprint(lostID), "--backup", directory, "--accept-data-loss")
	c.WaitUntil("every shard has a leader", func(status *cluster.Status) bool { return status.AllShardsHaveLeader })
	c.RequireSuccess("node", "remove", fmt.Sprint(lostID))

	// The node starts while it can reach no survivor.
	killNodes(t, c, survivorIDs...)
	restartNodes(t, c, lostID)
	restartNodes(t, c, survivorIDs[0])
	waitUntilFenced(t, c, lostID)
}
