package health

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newReports(kind latencyKind, meansMs ...int) (reports []latencyReport) {
	for _, meanMs := range meansMs {
		var report latencyReport
		report.means[kind] = time.Duration(meanMs) * time.Millisecond
		reports = append(reports, report)
	}
	return reports
}

func TestDescribeOutlier_ComparesEachLatencyWithMostPeers(t *testing.T) {
	for kind := range throttlingLatency {
		// The first value is the node's own.
		describe := func(meansMs ...int) string {
			reports := newReports(kind, meansMs...)
			return describeOutlier(&reports[0], reports[1:], ownLoad{})
		}
		require.Equal(t, "its "+latencyNames[kind]+" was 40ms, and the median of its peers 2ms", describe(40, 1, 1, 2, 40))
		require.NotEmpty(t, describe(40, 0, 0, 1, 1), "peers without a measurement")
		require.Empty(t, describe(6, 1, 1, 1, 1), "within the margin")
		require.Empty(t, describe(80, 40, 40, 40, 40), "all are slow")
		require.Empty(t, describe(40, 1, 1, 40, 40), "a majority is slow")
		require.Empty(t, describe(40, 1, 0, 0, 0), "one peer with a measurement")
	}
}

func TestDescribeOutlier_IgnoresSlowReadsDuringAStallThatThePeersSyncsShow(t *testing.T) {
	reports := newReports(readLatency, 60, 2, 2, 2, 2)
	require.NotEmpty(t, describeOutlier(&reports[0], reports[1:], ownLoad{}))
	for index := range reports {
		reports[index].means[syncLatency] = 300 * time.Millisecond
	}
	require.Empty(t, describeOutlier(&reports[0], reports[1:], ownLoad{}))
}

func TestDescribeOutlier_IgnoresDelaysFromTheNodesOwnLoad(t *testing.T) {
	for load, explainedKinds := range map[ownLoad][]latencyKind{
		{loopDelay: 20 * time.Millisecond}: {syncLatency, readLatency, roundTripLatency},
		{coreUtilization: 1}:               {schedulingLatency},
		{sendRate: 2 * bulkSendRate}:       {roundTripLatency},
		{hasBacklog: true}:                 {syncLatency, roundTripLatency},
	} {
		for kind := range throttlingLatency {
			reports := newReports(kind, 40, 1, 1, 1, 1)
			require.Equal(t, slices.Contains(explainedKinds, kind), describeOutlier(&reports[0], reports[1:], load) == "", "%s with %+v", latencyNames[kind], load)
		}
	}
}

func TestLatencyPeaks_KeepAValueForOneToTwoWindows(t *testing.T) {
	var peaks latencyPeaks
	high, low := latencyValues{syncLatency: time.Second}, latencyValues{syncLatency: time.Millisecond}
	for range 20 {
		peaks.addSample(sampleInterval, high)
		for range peakWindow / sampleInterval {
			require.Equal(t, high, peaks.addSample(sampleInterval, low))
		}
		for range peakWindow/sampleInterval + 1 {
			peaks.addSample(sampleInterval, low)
		}
		require.Equal(t, low, peaks.addSample(sampleInterval, low))
	}
}

// addSamples reports whether the node is slow after duration.
func (d *slownessDetector) addSamples(duration time.Duration, outlier string) bool {
	for range duration / sampleInterval {
		d.addSample(sampleInterval, outlier, make([]latencyReport, 4))
	}
	return d.reason != ""
}

func TestSlowness_IgnoresSingleStallsButNotFrequentOnes(t *testing.T) {
	var detector slownessDetector
	for range 100 {
		detector.addSample(time.Minute, "outlier", make([]latencyReport, 4))
		require.False(t, detector.addSamples(time.Second, "outlier"))
		detector.addSamples(10*time.Second, "")
	}
	for range 3 {
		detector.addSamples(time.Second, "")
		detector.addSamples(700*time.Millisecond, "outlier")
	}
	require.Equal(t, "outlier", detector.reason)
}

func TestSlowness_DoublesTheRecoveryDelayAfterEachRelapse(t *testing.T) {
	var detector slownessDetector
	requireRecoveryDelay := func(expected time.Duration) {
		require.True(t, detector.addSamples(slowDelay, "outlier"))
		require.True(t, detector.addSamples(time.Hour, "outlier"))
		require.True(t, detector.addSamples(expected-sampleInterval, ""))
		require.False(t, detector.addSamples(sampleInterval, ""))
	}
	for expected := minRecoveryDelay; expected <= 2*maxRecoveryDelay; expected *= 2 {
		requireRecoveryDelay(min(expected, maxRecoveryDelay))
	}
	detector.addSamples(maxRecoveryDelay, "")
	requireRecoveryDelay(minRecoveryDelay)
}

func TestSlowness_AffectsOnlyAMinority(t *testing.T) {
	for _, test := range []struct {
		normalCount, slowCount int
		isExpectedSlow         bool
	}{{2, 0, true}, {1, 1, false}, {3, 1, true}, {2, 1, false}, {2, 2, false}} {
		var detector slownessDetector
		peers := append(make([]latencyReport, test.normalCount), slices.Repeat([]latencyReport{{isSlow: true}}, test.slowCount)...)
		for range 100 {
			detector.addSample(sampleInterval, "outlier", peers)
		}
		require.Equal(t, test.isExpectedSlow, detector.reason != "", "%+v", test)
	}
}

func TestLatencyReport_IsDecodedOnlyIfComplete(t *testing.T) {
	report := latencyReport{means: latencyValues{1, 0, time.Second, time.Minute}, isSlow: true}
	encoded := encodeReport(&report)
	decoded, err := decodeReport(encoded)
	require.NoError(t, err)
	require.Equal(t, report, decoded)
	// Release 992f56b7 omits the last value.
	encoded = encoded[:len(encoded)-1]
	decoded, err = decodeReport(encoded)
	require.NoError(t, err)
	require.Equal(t, report, decoded)
	for size := range encoded {
		_, err = decodeReport(encoded[:size])
		require.Error(t, err, "size %d", size)
	}
}
