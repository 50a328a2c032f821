package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
)

// A worker processes a replica after a tick only if that reports it busy.
func TestTick_ReportsBusyWhenAWriteResumesBecauseClusterTimeIsKnown(t *testing.T) {
	g, leader := newLedGroup(t)
	for range 3 {
		leader.Tick()
		g.runUntilIdle(connectAll)
	}
	require.False(t, leader.Tick())
	g.hosts[1].clusterTime = 0
	g.submitOperation("waits")
	g.runUntilIdle(connectAll)
	require.Empty(t, g.hosts[1].responses)

	g.hosts[1].clusterTime = testClusterTime
	require.True(t, leader.Tick())
	g.runUntilIdle(connectAll)
	g.requireResponse(request.Applied)
}
