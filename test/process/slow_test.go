package process_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
)

func waitForHandover(t *testing.T, c *clustertest.Cluster, slowID uint32) {
	t.Helper()
	c.WaitUntil("the node is slow and leads nothing", func(status *cluster.Status) bool {
		node := status.Nodes[slowID-1]
		return status.AllShardsHaveLeader && node.SlowReason != "" && node.LeaderCount == 0
	})
	waitForOutput(t, c, fmt.Sprintf(`Node %d is slow and yields its leaderships: its .* was`, slowID), "status")
}

func TestLeaderWithASlowDisk_YieldsItsShardsAndIsNamedByStatus(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{Binary: devtest.BuildPackage(t, faultnode.MainPackage)})
	c.CommandBinary = devtest.BuildBinary(t)
	load := c.StartLoad()
	slowID := c.WaitHealthy().Shards[1].Placement[0]
	require.NoError(t, faultnode.SetFaults(c.Cluster, slowID, faultnode.Faults{SyncDelay: 100 * time.Millisecond}))
	waitForHandover(t, c, slowID)
	require.NoError(t, faultnode.SetFaults(c.Cluster, slowID, faultnode.Faults{}))
	load.Stop()
}

func TestHalfPausedLeader_YieldsItsShardsAndIsNamedByStatus(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{})
	load := c.StartLoad()
	slowID := c.WaitHealthy().Shards[1].Placement[0]
	ctx, stopPauses := context.WithCancel(t.Context())
	var pauses errgroup.Group
	pauses.Go(func() (err error) {
		const pauseDuration = 150 * time.Millisecond
		for ; err == nil && ctx.Err() == nil; time.Sleep(pauseDuration) {
			err = c.Pause(slowID)
			time.Sleep(pauseDuration)
			err = errors.Join(err, c.Resume(slowID))
		}
		return err
	})
	waitForHandover(t, c, slowID)
	stopPauses()
	require.NoError(t, pauses.Wait())
	load.Stop()
}
