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
			meter.addSample(now, 0, 0)
		}
	}
	runFor(3)
	beforePause := now - pauseSampleInterval
	require.Equal(t, beforePause, meter.getEarliestArrival())

	now += time.Minute
	require.Equal(t, beforePause, meter.getEarliestArrival(), "before the first sample after the pause")
	runFor(1)
	now += time.Hour
	runFor(pauseSampleCount - 2)
	require.Equal(t, beforePause, meter.getEarliestArrival())
	runFor(2)
	require.Equal(t, now-pauseSampleInterval, meter.getEarliestArrival())
}

func TestPauseMeter_DatesNoRequestAfterItsArrival(t *testing.T) {
	for gap, unreadSampleCount := range map[time.Duration]int{
		pauseSampleInterval: 1, maxSampleGap: 1, maxSampleGap + 1: pauseSampleCount - 1, time.Minute: pauseSampleCount - 1,
	} {
		for earlierSampleCount := range 2 * pauseSampleCount {
			meter, arrivedAt := newPauseMeter(), time.Duration(0)
			for range earlierSampleCount {
				arrivedAt += pauseSampleInterval
				meter.addSample(arrivedAt, 0, 0)
			}
			for index := range unreadSampleCount {
				meter.addSample(arrivedAt+gap+time.Duration(index)*pauseSampleInterval, 0, 0)
				require.LessOrEqual(t, meter.getEarliestArrival(), arrivedAt, "sample %d after a gap of %v", index, gap)
			}
		}
	}
}

func TestPauseMeter_TakesOnlyAWallGainBeforeTheFirstClusterTimeForASuspension(t *testing.T) {
	const clusterLead = 500_000 * time.Hour
	for earlierGain, expectedLead := range map[time.Duration]time.Duration{0: clusterLead, time.Hour: clusterLead - time.Hour, -time.Hour: clusterLead} {
		meter := newPauseMeter()
		meter.addSample(pauseSampleInterval, 0, 0)
		meter.addSample(2*pauseSampleInterval, earlierGain, clusterLead)
		meter.addSample(3*pauseSampleInterval, earlierGain+2*time.Hour, clusterLead)
		require.Equal(t, expectedLead, meter.getArrival().clusterLead, "gain of %v", earlierGain)
	}
}
