package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// newRunRecorder returns the recorder of a Run that warmed up for 10 s, and then measured for 10 s.
func newRunRecorder(t *testing.T) *recorder {
	r, err := newRecorder(1, nil)
	require.NoError(t, err)
	r.hasWarmup = true
	for index, name := range []string{"warm-up", "measure", "drain"} {
		r.beginPhase(name, func() time.Duration { return time.Duration(index) * 10 * time.Second }, usage{})
	}
	return r
}

func TestRecorder_CountsDroppedArrivalsInThePhaseOfTheirSchedule(t *testing.T) {
	r := newRunRecorder(t)
	r.addDropped(&droppedArrivals{kind: droppedLate, start: 5 * time.Second, end: 20 * time.Second, count: 1500, writeShare: 0.8, timeout: time.Minute})
	for range 10 {
		r.addDropped(&droppedArrivals{kind: droppedAtLimit, start: 10 * time.Second, end: 10 * time.Second, count: 1, writeShare: 0.8, timeout: time.Minute})
	}
	phases := r.summarizePhases()
	require.Equal(t, map[string]uint64{droppedLate: 500}, phases[0].ErrorCounts)
	require.Equal(t, map[string]uint64{droppedLate: 1000, droppedAtLimit: 10}, phases[1].ErrorCounts)
	require.Equal(t, uint64(1010), phases[1].ErrorCount)
	require.Equal(t, toMilliseconds(time.Minute), phases[1].WriteLatency.P50)
	require.Equal(t, toMilliseconds(time.Minute), phases[1].ReadLatency.P50)
	require.Equal(t, uint64(100), r.summarizeSeconds()[19].ErrorCount)
}

func TestRecorder_MeasuresWarmupRequestsThatFailLateOrOutlastTheRun(t *testing.T) {
	r := newRunRecorder(t)
	addWrite := func(finished time.Duration, result callResult, failure *onelogv1.Error) {
		r.addSample(sample{scheduled: time.Second, finished: finished, shard: 1, isWrite: true, result: result}, failure)
	}
	timeout := request.NewError(onelogv1.ErrorCode_ERROR_CODE_TIMEOUT, "no response")
	addWrite(2*time.Second, resultUnknown, timeout)
	addWrite(11*time.Second, resultApplied, nil)
	addWrite(12*time.Second, resultRefused, request.NewRefusalError(request.ReasonShardBacklog, "backlog"))
	addWrite(21*time.Second, resultApplied, nil)
	addWrite(31*time.Second, resultUnknown, timeout)
	r.collectSamples(0)
	phases := r.summarizePhases()
	require.Equal(t, map[string]uint64{"timeout": 1}, phases[0].ErrorCounts)
	require.Equal(t, map[string]uint64{"timeout": 1, "overloaded/shard_backlog": 1}, phases[1].ErrorCounts)
	require.InEpsilon(t, toMilliseconds(20*time.Second), phases[1].WriteLatency.P50, 0.01)

	var text strings.Builder
	(&Report{Figures: phases[1].Figures}).WriteText(&text)
	require.Contains(t, text.String(), "errors of kind overloaded/shard_backlog: 1")
	require.NotContains(t, text.String(), "p50 0.00")
	progress, _ := r.formatProgress(15 * time.Second)
	require.Contains(t, progress, "no request of this second has finished")
}
