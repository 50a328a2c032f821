package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHotSlot_FollowsTheSlotWithMostWaitingWrites(t *testing.T) {
	const usualLatency = 10 * time.Millisecond
	var hot HotSlot
	var others Controller
	for _, step := range []struct {
		slot          uint16
		sharePercent  int
		latency       time.Duration
		isHotExpected bool
	}{
		{7, 5, usualLatency, false}, {7, 95, usualLatency, true}, {7, 70, usualLatency, true}, {0, 95, usualLatency, true},
		{0, 0, usualLatency, false}, {9, 25, 10 * usualLatency, true},
	} {
		for range 200 * hotSampleCount {
			slot, latency := uint16(100+rand.N(60_000)), usualLatency
			if rand.N(100) < step.sharePercent {
				slot, latency = step.slot, step.latency
			}
			// The other keys of a transaction are in any slots, and may share one.
			first, last := uint16(100+rand.N(60_000)), uint16(100+rand.N(60_000))
			hot.RecordWrite(slices.Values([]uint16{first, slot, first, last}), latency, &others)
		}
		slot, isHot := hot.GetSlot()
		require.Equal(t, step.isHotExpected, isHot && slot == step.slot, "%+v", step)
	}
}

// Two busy accounts share the window of all other keys, whose writes clients then shed too.
func TestExpectedFailure_OneOfTwoEquallyBusySlotsBecomesHot(t *testing.T) {
	var hot HotSlot
	var others Controller
	for index := range uint16(10 * hotSampleCount) {
		hot.RecordWrite(slices.Values([]uint16{index % 2, 100 + index}), hotSampleLatency, &others)
	}
	_, isHot := hot.GetSlot()
	require.False(t, isHot, "the issue is fixed: make this an ordinary test")
}
