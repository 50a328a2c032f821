package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeasureDelay_CountsWaitsButNotClockOffsetOrDrift(t *testing.T) {
	var c transitClock
	sentAtMs, now := uint64(1<<50), time.Hour
	for range 1000 {
		require.Zero(t, c.measureDelay(sentAtMs, now))
		sentAtMs, now = sentAtMs+10_000, now+10_005*time.Millisecond
	}
	require.InDelta(t, 3*time.Second, c.measureDelay(sentAtMs, now+3*time.Second), float64(10*time.Millisecond))
	require.Zero(t, c.measureDelay(0, now+3*time.Second), "a batch without sent_at_ms")

	// The sender's clock has stood still for an hour, and is then set ahead.
	now += time.Hour
	require.Greater(t, c.measureDelay(sentAtMs, now), 59*time.Minute)
	require.Zero(t, c.measureDelay(sentAtMs+24*3600_000, now))
	require.InDelta(t, time.Second, c.measureDelay(sentAtMs+24*3600_000, now+time.Second), float64(time.Millisecond))
}
