package admission

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A write is sampled with the probability of its latency over hotSampleLatency, and hotSampleCount samples decide.
	hotSampleLatency, hotSampleCount = 100 * time.Millisecond, 32
	// A slot becomes hot with over half of the samples, and stays so with minHotSampleCount.
	minHotSampleCount = hotSampleCount / 8
)

// slotSample stands for writeCount writes.
type slotSample struct {
	slot       uint16
	writeCount float64
}

// HotSlot finds the slot for which most of a node's writes in progress wait, on whichever node. Its writes have a Controller
// of their own, so a saturated account neither uses up the limit of other keys nor makes clients shed them. The zero value is usable.
type HotSlot struct {
	// Controller admits the writes of the hot slot.
	Controller Controller
	// slot is 0, or 1 more than the hot slot.
	slot atomic.Uint32

	mutex   sync.Mutex
	samples []slotSample
}

// GetSlot returns the hot slot, if there is one.
func (h *HotSlot) GetSlot() (slot uint16, isHot bool) {
	stored := h.slot.Load()
	return uint16(stored - 1), stored != 0
}

// RecordWrite takes a finished write, and the slot for which it has waited. others admits the writes of all other slots.
func (h *HotSlot) RecordWrite(slot uint16, latency time.Duration, others *Controller) {
	if rand.N(hotSampleLatency) < latency {
		h.addSample(slotSample{slot, max(float64(hotSampleLatency)/float64(latency), 1)}, others)
	}
}

func (h *HotSlot) addSample(sample slotSample, others *Controller) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.samples = append(h.samples, sample); len(h.samples) < hotSampleCount {
		return
	}
	current, isHot := h.GetSlot()
	candidate := findMajority(h.samples)
	currentCount, _ := countSamples(h.samples, current)
	switch candidateCount, writeShare := countSamples(h.samples, candidate); {
	case h.Controller.IsLimiting():
		// While clients shed a slot, its samples do not show its demand.
	case 2*candidateCount > hotSampleCount:
		if h.slot.Swap(uint32(candidate)+1) != uint32(candidate)+1 {
			h.Controller.adoptWrites(others, writeShare)
		}
	case isHot && currentCount < minHotSampleCount:
		h.slot.Store(0)
	}
	h.samples = h.samples[:0]
}

// findMajority returns the slot that over half of samples have, if there is one. It is Boyer and Moore's vote.
func findMajority(samples []slotSample) (candidate uint16) {
	lead := 0
	for _, sample := range samples {
		switch {
		case lead == 0:
			candidate, lead = sample.slot, 1
		case sample.slot == candidate:
			lead++
		default:
			lead--
		}
	}
	return candidate
}

func countSamples(samples []slotSample, slot uint16) (count int, writeShare float64) {
	var slotWriteCount, totalWriteCount float64
	for _, sample := range samples {
		if totalWriteCount += sample.writeCount; sample.slot == slot {
			count, slotWriteCount = count+1, slotWriteCount+sample.writeCount
		}
	}
	return count, slotWriteCount / totalWriteCount
}
