package process_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Two renames have the effect of a mount, and need no privileges.
func TestLateMount_ChangesNoFileOfTheStoreAndEndsTheProcess(t *testing.T) {
	for name, expectedState := range map[string]nodev1.NodeStatus_State{
		"before the join": nodev1.NodeStatus_STATE_EMPTY,
		"after the join":  nodev1.NodeStatus_STATE_ACTIVE,
	} {
		t.Run(name, func(t *testing.T) {
			c := &testCluster{Cluster: clustertest.Start(t, devcluster.Options{NodeCount: 3, ShardCount: 2}), t: t}
			c.RequireSuccess("put", "key", "value")
			node := c.GetNodes()[2]
			volume := node.DataDirectory + ".volume"
			c.applyToNodes(c.Kill, node.ID)
			expectedFiles := c.readFiles(node.ID)
			require.NoError(t, os.Rename(node.DataDirectory, volume))

			// The controller cannot adopt the empty node while it is paused.
			c.applyToNodes(c.Pause, 1, 2)
			c.applyToNodes(c.Restart, node.ID)
			if expectedState == nodev1.NodeStatus_STATE_ACTIVE {
				c.applyToNodes(c.Resume, 1, 2)
			}
			c.waitForStatus(node.ID, func(status *nodev1.NodeStatus) bool { return status.State == expectedState })
			c.applyToNodes(c.Pause, node.ID)
			require.NoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".hidden"))
			require.NoError(t, os.Rename(volume, node.DataDirectory))
			c.applyToNodes(c.Resume, 1, 2, node.ID)

			devtest.WaitUntil(t, "the exit of the node", func() bool { return !c.IsRunning(node.ID) })
			require.ErrorContains(t, c.CheckProcesses(), "exit status 1")
			require.Contains(t, node.ReadLogTail(1<<20), node.DataDirectory+" no longer leads to the directory that this process has opened")
			require.Equal(t, expectedFiles, c.readFiles(node.ID))
			c.applyToNodes(c.Restart, node.ID)
			c.WaitHealthy()
			c.waitForStaleValue(node.ID, "key", "value")
		})
	}
}
