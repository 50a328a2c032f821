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
		{7, 10, usualLatency, false}, {7, 95, usualLatency, true}, {7, 50, usualLatency, true}, {0, 95, usualLatency, true},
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
		var expectedSlots []uint32
		if step.isHotExpected {
			expectedSlots = []uint32{uint32(step.slot)}
		}
		require.ElementsMatch(t, expectedSlots, hot.GetSlots(), "%+v", step)
	}
}

// recordSamples fills one selection. Each write has a slot of its own, and the next one of busySlots.
func recordSamples(hot *HotSlot, others *Controller, busySlots ...uint16) {
	for index := range hotSampleCount {
		hot.RecordWrite(slices.Values([]uint16{busySlots[index%len(busySlots)], uint16(100 + index)}), hotSampleLatency, others)
	}
}

func TestHotSlot_IncludesAllEquallyBusySlots(t *testing.T) {
	for _, expected := range [][]uint32{{0, 1}, {0, 1, 2}, {0, 1, 2, 3, 4, 5, 6, 7}} {
		var hot HotSlot
		recordSamples(&hot, new(Controller), []uint16{0, 1, 2, 3, 4, 5, 6, 7}[:len(expected)]...)
		require.ElementsMatch(t, expected, hot.GetSlots())
	}
}

func TestHotSlot_ExcludesAFarLessBusySlot(t *testing.T) {
	var hot HotSlot
	for range 2 {
		recordSamples(&hot, new(Controller), 1, 1, 1, 1, 1, 1, 1, 2)
		require.Equal(t, []uint32{1}, hot.GetSlots())
	}
}

func TestHotSlot_AddsTheSlotThatOverloadsTheOtherWrites(t *testing.T) {
	var hot HotSlot
	var others Controller
	recordSamples(&hot, &others, 1)
	recordSamples(&hot, &others, 1, 1, 2)
	require.Equal(t, []uint32{1}, hot.GetSlots())
	others.credits.setWindow(1, 0)
	recordSamples(&hot, &others, 1, 1, 2)
	require.Equal(t, []uint32{1, 2}, hot.GetSlots())
}

func TestHotSlot_KeepsABoundedNumberOfSlotsWhileClientsShedThem(t *testing.T) {
	var hot HotSlot
	hot.Controller.AdmitRequest(Request{Client: new(Client)}, 0)
	hot.Controller.credits.setWindow(1, 0)
	for slot := range uint16(2 * maxHotSlotCount) {
		recordSamples(&hot, new(Controller), slot)
	}
	require.Len(t, hot.GetSlots(), maxHotSlotCount)
}

// These accounts share the window of all other keys, whose writes clients then shed too.
func TestExpectedFailure_TwentyEquallyBusySlotsBecomeHot(t *testing.T) {
	var hot HotSlot
	var busySlots []uint16
	for slot := range uint16(20) {
		busySlots = append(busySlots, slot)
	}
	recordSamples(&hot, new(Controller), busySlots...)
	require.Less(t, len(hot.GetSlots()), len(busySlots), fixedMessage)
}
