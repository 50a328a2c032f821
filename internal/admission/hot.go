package admission

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

const (
	// One write in hotSampleInterval is sampled, and hotSampleCount samples decide.
	hotSampleInterval, hotSampleCount = 4, 64
	// A slot becomes hot with over half of the samples, and stays so with minHotSampleCount.
	minHotSampleCount = hotSampleCount / 8
)

// HotSlot finds the slot that has most of a node's writes. Those have a Controller of their own, so a saturated
// account neither uses up the limit of other keys nor makes clients shed them. The zero value is usable.
type HotSlot struct {
	// Controller admits the writes of the hot slot.
	Controller Controller
	// slot is 0, or 1 more than the hot slot.
	slot atomic.Uint32

	mutex   sync.Mutex
	samples []uint16
}

// GetSlot returns the hot slot, if there is one.
func (h *HotSlot) GetSlot() (slot uint16, isHot bool) {
	stored := h.slot.Load()
	return uint16(stored - 1), stored != 0
}

// RecordWrite counts a write, and reports whether its slot is the hot one. Otherwise others must admit it.
func (h *HotSlot) RecordWrite(slot uint16, others *Controller) (isHot bool) {
	if rand.Uint32N(hotSampleInterval) == 0 {
		h.addSample(slot, others)
	}
	return h.slot.Load() == uint32(slot)+1
}

func (h *HotSlot) addSample(slot uint16, others *Controller) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.samples = append(h.samples, slot); len(h.samples) < hotSampleCount {
		return
	}
	current, isHot := h.GetSlot()
	switch candidate := findMajority(h.samples); {
	case 2*countEqual(h.samples, candidate) > hotSampleCount:
		if h.slot.Swap(uint32(candidate)+1) != uint32(candidate)+1 {
			// The first results of a flood already include its queue.
			h.Controller.adoptBaseLatency(others)
		}
	case isHot && countEqual(h.samples, current) < minHotSampleCount && !h.Controller.IsLimiting():
		// While clients shed a slot, its samples do not show its demand.
		h.slot.Store(0)
	}
	h.samples = h.samples[:0]
}

// findMajority returns the value that over half of samples have, if there is one. It is Boyer and Moore's vote.
func findMajority(samples []uint16) (candidate uint16) {
	lead := 0
	for _, sample := range samples {
		switch {
		case lead == 0:
			candidate, lead = sample, 1
		case sample == candidate:
			lead++
		default:
			lead--
		}
	}
	return candidate
}

func countEqual(samples []uint16, value uint16) (count int) {
	for _, sample := range samples {
		if sample == value {
			count++
		}
	}
	return count
}
