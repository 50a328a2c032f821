package process_test

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
)

func TestClockStep_RepeatsNoPaymentAndFailsNoClient(t *testing.T) {
	t.Parallel()
	const step = 25 * time.Hour
	c := clustertest.Start(t, devcluster.Options{ShardCount: 2, Binary: devtest.BuildPackage(t, faultnode.MainPackage)})
	c.CommandBinary = devtest.BuildBinary(t)
	setClocks := func(offset, expectedAhead time.Duration, nodeIDs ...uint32) {
		for _, nodeID := range nodeIDs {
			require.NoError(t, faultnode.SetFaults(c.Cluster, nodeID, faultnode.Faults{ClockOffset: offset}))
		}
		c.WaitUntil("the status to show the step", func(status *cluster.Status) bool {
			return !slices.ContainsFunc(status.Nodes, func(node cluster.NodeStatus) bool {
				return slices.Contains(nodeIDs, node.ID) && (time.Duration(node.WallClockAheadMs)*time.Millisecond).Round(time.Hour) != expectedAhead
			})
		})
	}
	ctx, writer, load := devtest.NewContext(t), c.NewClient(), c.StartLoad()
	requirePayment := func(isTokenExpected bool) {
		t.Helper()
		record, err := writer.Increment(ctx, "{acct}/balance", 100, client.WithIdempotencyKey("payment"))
		require.NoError(t, err)
		require.EqualValues(t, 100, record.Counter)
		if _, err := writer.Get(ctx, "{acct}/token"); isTokenExpected {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		// After a step, a session write whose first attempt had an unknown outcome stays unknown.
		// TestAcceptClock_FailsNoConcurrentSessionWrite checks in simulated time that no other write fails.
		devtest.WaitUntil(t, "a session write", func() bool {
			_, err = writer.Increment(ctx, "{acct}/session", 1)
			return !errors.Is(err, client.ErrUnknown)
		})
		require.NoError(t, err)
	}
	_, err := writer.Put(ctx, "{acct}/token", nil, client.WithTTL(12*time.Hour))
	require.NoError(t, err)
	requirePayment(true)

	setClocks(step, step, 1, 2, 3)
	load.WaitForProgress()
	requirePayment(true)
	waitForOutput(t, c, "Node 3: its wall clock differs from cluster time by 25h0m0s", "status")
	c.RequireFailure("correct the wrong one first", "accept-clock")
	setClocks(step, step, allNodeIDs...)
	load.Stop()

	for _, accepted := range []struct{ offset, ahead time.Duration }{{step, step}, {0, -step}} {
		setClocks(accepted.offset, accepted.ahead, allNodeIDs...)
		c.RequireSuccess("accept-clock")
		requirePayment(false)
	}
	require.Equal(t, load.GetCounts(), c.ReadCounts())
	c.RequireSuccess("verify")

	for _, nodeID := range allNodeIDs {
		require.NoError(t, c.Kill(nodeID))
		require.NoError(t, faultnode.SetFaults(c.Cluster, nodeID, faultnode.Faults{ClockOffset: 2 * step}))
	}
	for _, nodeID := range allNodeIDs {
		require.NoError(t, c.Restart(nodeID))
	}
	devtest.WaitReady(t, c.Cluster)
	waitForOutput(t, c, "cluster time awaits accept-clock", "status")
	requirePayment(false)
	_, err = writer.Put(ctx, "{acct}/token", nil, client.WithTTL(12*time.Hour))
	require.NoError(t, err)
	c.RequireSuccess("accept-clock")
	requirePayment(true)

	// An export has the remaining retention.
	directory := t.TempDir()
	exportPath, backupPath := filepath.Join(directory, "export"), filepath.Join(directory, "backup")
	c.RequireSuccess("export", exportPath)
	exported, err := os.ReadFile(exportPath)
	require.NoError(t, err)
	match := regexp.MustCompile(`"idempotency_key":"payment".*"expires_at":"(.*)"`).FindSubmatch(exported)
	require.NotNil(t, match)
	expiresAt, err := time.Parse(time.RFC3339, string(match[1]))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(2*step+24*time.Hour), expiresAt, time.Hour)

	c.RequireSuccess("backup", backupPath)
	restored := c.StartEmptyNodes(1)
	restored.CommandBinary = c.CommandBinary
	require.NoError(t, faultnode.SetFaults(c.Cluster, nodeCount+1, faultnode.Faults{ClockOffset: 4 * step}))
	restored.RequireSuccess("restore", "--replicas", "1", backupPath)
	writer = restored.NewClient()
	requirePayment(false)
}
