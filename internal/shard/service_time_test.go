package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/consensus"
)

// measureRetentionTime returns by how much retention time advances in a minute with ticks at intervalMs.
func (g *testGroup) measureRetentionTime(intervalMs int64, startFault, endFault func()) uint64 {
	leader := g.hosts[1].replica
	logTime := func() uint64 {
		leader.ProposeTime()
		g.runUntilIdle(connectAll)
		shardTime := leader.state.GetShardTime()
		return shardTime.GetRetention()
	}
	start := logTime()
	startFault()
	leader.Tick()
	for range 60_000 / intervalMs {
		g.elapsedMilli += intervalMs
		for _, h := range g.hosts[1:] {
			if h.clusterTime != 0 {
				h.clusterTime = testClusterTime + uint64(g.elapsedMilli)
			}
		}
		leader.Tick()
		g.runUntilIdle(connectAll)
	}
	endFault()
	return logTime() - start
}

func TestRetentionTime_AdvancesOnlyWhileTheLeaderCanAnswer(t *testing.T) {
	doNothing := func() {}
	g, _ := newLedGroup(t)
	host := g.hosts[1]
	require.EqualValues(t, 60_000, g.measureRetentionTime(consensus.TickInterval.Milliseconds(), doNothing, doNothing), "busy")
	require.EqualValues(t, 60_000, g.measureRetentionTime(1000, doNothing, doNothing), "idle")
	require.EqualValues(t, maxTickGapMs, g.measureRetentionTime(60_000, doNothing, doNothing), "paused")
	require.Zero(t, g.measureRetentionTime(1000, func() { host.isRestoring = true }, func() { host.isRestoring = false }), "restoring")
	require.Zero(t, g.measureRetentionTime(1000, func() { host.clusterTime = 0 }, func() { host.clusterTime = g.hosts[2].clusterTime }), "without cluster time")
}
