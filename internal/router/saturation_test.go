package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaturationDetector_LengthensTimeoutsWhileTheProcessIsShortOfCPU(t *testing.T) {
	var detector saturationDetector
	recordDelays := func(delay time.Duration, count int) time.Duration {
		for range count {
			detector.recordSchedulingDelay(delay)
		}
		return detector.scaleTimeout(pingTimeout, time.Second)
	}
	require.Equal(t, pingTimeout<<maxTimeoutShift, recordDelays(time.Minute, 1))
	require.Equal(t, pingTimeout, recordDelays(0, 1))
	require.Equal(t, 4*pingTimeout, recordDelays(sweepInterval+time.Millisecond, 100))
	require.Equal(t, pingTimeout<<maxTimeoutShift, recordDelays(time.Minute, 100))
	require.Equal(t, pingTimeout, recordDelays(0, 20))
}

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
