package monitoring_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
)

// The kernel queues the connections that peers open to a paused node and then abandon. Each ends right after its handshake.
func TestStatus_BlamesNoMTUAfterAPause(t *testing.T) {
	nodes := clustertest.Start(t, devcluster.Options{ShardCount: 4})
	require.NoError(t, nodes.Pause(1))
	// Each poll waits for the node's timeout, during which the peers dial several times.
	for range 3 {
		nodes.WaitUntil("node 1 is unreachable", func(status *cluster.Status) bool { return status.Nodes[0].State == "unreachable" })
	}
	require.NoError(t, nodes.Resume(1))
	nodes.WaitUntil("the cluster is healthy, and node 1 is not slow", func(status *cluster.Status) bool {
		require.NotContains(t, status.Nodes[0].Problem+status.Nodes[0].SlowReason, "MTU")
		return status.Healthy && status.Nodes[0].SlowReason == "" && status.Nodes[0].LeaderCount > 0
	})
}
