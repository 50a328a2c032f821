package backup_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
