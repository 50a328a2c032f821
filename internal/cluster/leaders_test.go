package cluster_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestLeaders_StayOnOneNodeWhenItFailsAndReturns(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{ShardCount: 20})
	load := c.StartLoad()
	waitForOneLeader := func(isExpected func(nodeID uint32) bool) *cluster.Status {
		return c.WaitUntil("one node leads all data shards", func(status *cluster.Status) bool {
			leaderID := status.Shards[1].LeaderNodeID
			return isExpected(leaderID) && !slices.ContainsFunc(status.Shards[1:], func(shard cluster.ShardStatus) bool { return shard.LeaderNodeID != leaderID })
		})
	}
	preferredID := c.WaitHealthy().Shards[1].Placement[0]
	isPreferred := func(nodeID uint32) bool { return nodeID == preferredID }
	require.Empty(t, waitForOneLeader(isPreferred).SpreadShards)
	require.NoError(t, c.Kill(preferredID))
	waitForOneLeader(func(nodeID uint32) bool { return nodeID != 0 && nodeID != preferredID })
	require.NoError(t, c.Restart(preferredID))
	waitForOneLeader(isPreferred)
	c.WaitHealthy()
	var output string
	devtest.WaitUntil(t, "status --check meets no election", func() bool {
		var err error
		output, _, err = c.RunCommand("status", "--check")
		return err == nil
	})
	require.Regexp(t, `Shards with spread leaders: +none`, output)
	load.Stop()
}
