package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseMeter_DatesRequestsBeforeRecentPauses(t *testing.T) {
	meter, now := newPauseMeter(), time.Duration(0)
	runFor := func(sampleCount int) {
		for range sampleCount {
			now += pauseSampleInterval
			meter.addSample(now)
		}
	}
	runFor(3)
	require.Equal(t, now, meter.getEarliestArrival())

	pausedAt := now
	now += time.Minute
	require.Equal(t, pausedAt, meter.getEarliestArrival(), "before the first sample after the pause")
	runFor(1)
	now += time.Hour
	runFor(pauseSampleCount - 2)
	require.Equal(t, now-time.Minute-time.Hour, meter.getEarliestArrival())
	runFor(2)
	require.Equal(t, now, meter.getEarliestArrival())
}
