package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTrafficObserver_SignalsOnlyADropOfAnActiveRate(t *testing.T) {
	observer := trafficObserver{rateDrops: make(chan struct{}, 1)}
	addSamples := func(sampleCount int, requestCount uint64) {
		for range sampleCount {
			observer.addSample(&loadSample{duration: sampleInterval, requestCount: requestCount}, 0, 0)
		}
	}
	addSamples(1, 1)
	addSamples(100, 0)
	addSamples(100, 10)
	require.Empty(t, observer.rateDrops)
	addSamples(5, 2)
	require.Len(t, observer.rateDrops, 1)
}

func TestTrafficObserver_ReportsCongestionUntilASecondAfterIt(t *testing.T) {
	for name, test := range map[string]struct {
		utilization                float64
		schedulingDelay, roundTrip time.Duration
		hasFullPort                bool
	}{
		"busy loop": {utilization: 1}, "starved process": {schedulingDelay: time.Second}, "full link": {roundTrip: time.Second}, "full port": {hasFullPort: true},
	} {
		var observer trafficObserver
		observer.hasFullPort.Store(test.hasFullPort)
		observer.addSample(&loadSample{duration: sampleInterval, schedulingDelay: test.schedulingDelay}, test.utilization, test.roundTrip)
		for range 2 {
			require.True(t, observer.isCongested.Load(), name)
			observer.addSample(&loadSample{duration: time.Second / 2}, 0, 0)
		}
		require.False(t, observer.isCongested.Load(), name)
	}
}
