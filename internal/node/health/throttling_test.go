package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (d *throttlingDetector) addSamples(duration time.Duration, isThrottled, mayStarve bool, peerTimesMs ...int) (isSlow bool) {
	for range duration / sampleInterval {
		d.addSample(sampleInterval, isThrottled, mayStarve, newReports(throttlingLatency, peerTimesMs...))
	}
	return d.reason != ""
}

func TestThrottling_MakesANodeSlowOnlyIfOtherLeadersProlongIt(t *testing.T) {
	const longTime = maxThrottledTime + sampleInterval
	require.True(t, new(throttlingDetector).addSamples(longTime, true, true, 1, 1, 300, 300))
	require.False(t, new(throttlingDetector).addSamples(maxThrottledTime, true, true, 1, 1, 1, 1), "one flush")
	require.False(t, new(throttlingDetector).addSamples(longTime, true, true, 1, 600, 600, 600), "most nodes are throttled")
	require.False(t, new(throttlingDetector).addSamples(longTime, true, false, 1, 1, 1, 1), "its own writes throttle it")
	require.False(t, new(throttlingDetector).addSamples(longTime, true, true, 0, 0, 0, 0), "peers of an earlier release")
}

func TestThrottling_KeepsAFollowerSlowOnlyWhileItRecurs(t *testing.T) {
	var detector throttlingDetector
	for range 3 {
		require.True(t, detector.addSamples(2*maxThrottledTime, true, true, 1, 1))
		for range 3 {
			require.True(t, detector.addSamples(throttlingRecoveryDelay-sampleInterval, false, false, 1, 1))
			require.True(t, detector.addSamples(sampleInterval, true, false, 1, 1))
		}
		require.False(t, detector.addSamples(throttlingRecoveryDelay, false, false, 1, 1))
	}
}
