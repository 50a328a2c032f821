package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newWorkerLoad(utilization float64, queueDelay time.Duration) loadSample {
	return loadSample{workers: []workerSample{{utilization: 0.1}, {utilization: utilization, queueDelay: queueDelay}}}
}

var backloggedLoad = newWorkerLoad(0.9, 20*time.Millisecond)

// addSamples applies a load of 10,000 requests per second for duration.
func (d *saturationDetector) addSamples(sample loadSample, duration time.Duration) {
	sample.duration, sample.requestCount = sampleInterval, 1000
	for range duration / sampleInterval {
		d.addSample(&sample)
	}
}

func TestSaturation_RequiresRequestsThatWaitForTheNodesOwnWork(t *testing.T) {
	descheduled := backloggedLoad
	descheduled.schedulingDelay = 20 * time.Millisecond
	descheduledByItself := descheduled
	descheduledByItself.coreUtilization = 0.9
	for name, test := range map[string]struct {
		sample       loadSample
		expectedRate uint64
	}{
		"backlog of one worker":     {backloggedLoad, 10_000},
		"backlog in a socket":       {loadSample{workers: []workerSample{{utilization: 1, socketBacklog: 0.9}}}, 10_000},
		"backlog of the readers":    {loadSample{hasReadBacklog: true}, 10_000},
		"all cores busy":            {loadSample{coreUtilization: 1}, 10_000},
		"descheduled by own work":   {descheduledByItself, 10_000},
		"busy loop without backlog": {newWorkerLoad(1, time.Millisecond), 0},
		"busy loop, spare cores":    {loadSample{hasSpareCores: true, workers: []workerSample{{utilization: 0.8}}}, 10_000},
		"idle loop, stalled disk":   {newWorkerLoad(0.2, time.Second), 0},
		"stolen CPU":                {descheduled, 0},
	} {
		var detector saturationDetector
		detector.addSamples(loadSample{}, time.Minute)
		detector.addSamples(test.sample, saturationDelay)
		require.Equal(t, test.expectedRate, detector.getSaturationRate(), name)
	}
}

func TestSaturation_IgnoresBriefBacklogs(t *testing.T) {
	var detector saturationDetector
	for range 100 {
		detector.addSamples(backloggedLoad, time.Second)
		require.Zero(t, detector.getSaturationRate())
		detector.addSamples(loadSample{}, time.Second)
	}
	longSample := backloggedLoad
	longSample.duration = time.Minute
	detector.addSample(&longSample)
	require.Zero(t, detector.getSaturationRate())
}

func TestSaturation_IsDetectedSoonerWithSpareCores(t *testing.T) {
	var detector saturationDetector
	load := backloggedLoad
	load.hasSpareCores = true
	detector.addSamples(load, 400*time.Millisecond)
	require.Zero(t, detector.getSaturationRate())
	detector.addSamples(load, 100*time.Millisecond)
	require.Positive(t, detector.getSaturationRate())
}

func TestSaturation_OutlastsGapsAndEndsSoonAfterTheBacklog(t *testing.T) {
	var detector saturationDetector
	detector.addSamples(backloggedLoad, time.Hour)
	detector.addSamples(loadSample{}, 500*time.Millisecond)
	require.NotZero(t, detector.getSaturationRate())
	detector.addSamples(loadSample{}, 500*time.Millisecond)
	require.Zero(t, detector.getSaturationRate())
}

func TestSaturation_IgnoresTheBacklogOfAStall(t *testing.T) {
	const stall = 700 * time.Millisecond
	var detector saturationDetector
	for range 100 {
		stalled := backloggedLoad
		stalled.pendingStall = stall
		detector.addSamples(stalled, stall)
		detector.addSamples(loadSample{stallTime: stall}, sampleInterval)
		detector.addSamples(backloggedLoad, drainFactor*stall)
		require.Zero(t, detector.getSaturationRate())
		detector.addSamples(loadSample{}, sampleInterval)
	}
	detector.addSamples(loadSample{stallTime: time.Hour}, sampleInterval)
	detector.addSamples(backloggedLoad, maxDrainTime+saturationDelay)
	require.Equal(t, uint64(10_000), detector.getSaturationRate())
}
