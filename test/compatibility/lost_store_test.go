//go:build external

package compatibility_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// Nodes 2 and 3 have the only copies of a credit. The recovered node 1 returns to a release whose controller would erase them.
func TestExternalRecover_StopsTheControllerOfAnEarlierRelease(t *testing.T) {
	released, current := buildReleasedBinary(t, "651ab25"), devtest.BuildBinary(t)
	// Nodes start through this link.
	link := filepath.Join(t.TempDir(), "onelog")
	require.NoError(t, os.Symlink(released, link))
	c := clustertest.Start(t, devcluster.Options{Binary: link, NodeCount: 3, ReplicaCount: 3, ShardCount: 1})
	c.CommandBinary = current
	startNodes := func(binary string, nodeIDs ...uint32) {
		require.NoError(t, os.Remove(link))
		require.NoError(t, os.Symlink(binary, link))
		for _, nodeID := range nodeIDs {
			require.NoError(t, c.Restart(nodeID))
			getStoreID(t, c, nodeID)
		}
	}
	killNodes := func(nodeIDs ...uint32) {
		for _, nodeID := range nodeIDs {
			require.NoError(t, c.Kill(nodeID))
		}
	}
	waitForProblem := func(problem string, expectedCount int) {
		devtest.WaitUntil(t, fmt.Sprintf("status shows %q for %d nodes", problem, expectedCount), func() bool {
			output, _, _ := c.RunCommand("status", "--json")
			return strings.Count(output, problem) == expectedCount
		})
	}
	c.WaitHealthy()
	killNodes(1)
	c.RequireSuccess("put", "balance", "61")
	killNodes(2, 3)
	startNodes(current, 1)
	c.RequireSuccess("recover", "--lost-nodes", "2,3", "--accept-data-loss")
	// This reads the plan, so the new metadata group has stored it.
	c.RequireSuccess("recover")
	killNodes(1)
	startNodes(released, 1)
	waitForProblem("the metadata leader runs an earlier release", 1)
	c.RequireFailure("upgrade that node", "set-replicas", "1")
	startNodes(released, 2, 3)
	waitForProblem("the store is kept", 2)

	killNodes(1, 2, 3)
	startNodes(current, 1, 2, 3)
	waitForProblem("it may have writes that 1 shards lack", 2)
	c.RequireSuccess("recover", "--accept-data-loss")
	c.WaitHealthy()
	require.Equal(t, "61", strings.TrimSpace(c.RequireSuccess("get", "balance")))
}
