package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaturationDetector_LengthensTimeoutsOnlyWhileSeveralNodesAreLate(t *testing.T) {
	const latency = 4*pingTimeout - 1
	var detector saturationDetector
	now := time.Second
	recordPings := func(latency time.Duration, nodeIDs ...uint32) time.Duration {
		for range 10 {
			for _, nodeID := range nodeIDs {
				now += saturationLifetime / 10
				detector.recordPing(nodeID, latency, now)
			}
		}
		return detector.scaleTimeout(pingTimeout, now)
	}
	require.Equal(t, pingTimeout, recordPings(latency, 1))
	require.Equal(t, 4*pingTimeout, recordPings(latency, 1, 2))
	require.Equal(t, pingTimeout<<maxTimeoutShift, recordPings(time.Hour, 1, 2))
	require.Equal(t, pingTimeout, recordPings(time.Millisecond, 1, 2))
}
