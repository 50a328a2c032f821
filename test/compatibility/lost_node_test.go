//go:build external

package compatibility_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestExternalUpgrade_IsRefusedUntilTheLostNodesAreRebuilt(t *testing.T) {
	t.Parallel()
	released, current := buildReleasedBinary(t, lastFormat4Release), devtest.BuildBinary(t)
	c := startReleasedCluster(t, released, 3, 3)
	survivor, lost := c.processIDs[0], c.processIDs[1:]
	c.RequireSuccess("put", "balance", "61")
	c.RequireSuccess("verify")
	c.stopNodes(lost...)
	c.RequireSuccess("recover", "--lost-nodes", "2,3", "--accept-data-loss")

	require.NoError(t, c.Terminate(survivor))
	c.CommandBinary = current
	c.RequireFailure("has declared nodes [2 3] lost: start this node with release 9b471f3", c.GetNodes()[survivor-1].Command[1:]...)

	c.CommandBinary = released
	for _, processID := range lost {
		c.WipeNode(processID)
	}
	c.startNodes(released, c.processIDs...)
	c.waitForStatusCheck()
	c.stopNodes(c.processIDs...)
	c.startNodes(current, c.processIDs...)
	c.waitForStatusCheck()
	require.Equal(t, "61", strings.TrimSpace(c.RequireSuccess("get", "balance")))
}

// The survivor runs the previous release, and the new machines this one.
func TestExternalRecover_WorksDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	released, current := buildReleasedBinary(t, previousRelease), devtest.BuildBinary(t)
	c := startReleasedCluster(t, released, 3, 3)
	survivor, lost := c.processIDs[0], c.processIDs[1:]
	c.RequireSuccess("put", "balance", "61")
	c.RequireSuccess("verify")
	for _, processID := range lost {
		c.WipeNode(processID)
	}
	c.startNodes(current, lost...)

	c.CommandBinary = current
	c.RequireSuccess("recover", "--replace-nodes", "2,3", "--accept-data-loss")
	c.waitForStatusCheck()
	c.RequireSuccess("verify")
	require.NoError(t, c.Terminate(survivor))
	c.startNodes(current, survivor)
	c.waitForStatusCheck()
	require.Equal(t, "61", strings.TrimSpace(c.RequireSuccess("get", "balance")))
}
