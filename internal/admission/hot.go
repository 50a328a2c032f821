package admission

import (
	"iter"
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

// sampleSum has count samples, which stand for writeCount writes. The last one was the lastNumber-th of all.
type sampleSum struct {
	count, lastNumber int
	writeCount        float64
}

// HotSlot finds the slot in which most of a node's writes in progress have a key. Its writes have a Controller
// of their own, so a saturated account neither uses up the limit of other keys nor makes clients shed them. The zero value is usable.
type HotSlot struct {
	// Controller admits the writes of the hot slot.
	Controller Controller
	// slot is 0, or 1 more than the hot slot.
	slot atomic.Uint32

	mutex         sync.Mutex
	total         sampleSum
	samplesBySlot map[uint16]sampleSum
}

// GetSlot returns the hot slot, if there is one.
func (h *HotSlot) GetSlot() (slot uint16, isHot bool) {
	stored := h.slot.Load()
	return uint16(stored - 1), stored != 0
}

// RecordWrite takes a finished write, and the slots of its keys. others admits the writes without the hot slot.
func (h *HotSlot) RecordWrite(slots iter.Seq[uint16], latency time.Duration, others *Controller) {
	if rand.N(hotSampleLatency) >= latency {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.samplesBySlot == nil {
		h.samplesBySlot = map[uint16]sampleSum{}
	}
	writeCount := max(float64(hotSampleLatency)/float64(latency), 1)
	h.total = sampleSum{count: h.total.count + 1, writeCount: h.total.writeCount + writeCount}
	for slot := range slots {
		if sum := h.samplesBySlot[slot]; sum.lastNumber != h.total.count {
			h.samplesBySlot[slot] = sampleSum{sum.count + 1, h.total.count, sum.writeCount + writeCount}
		}
	}
	if h.total.count == hotSampleCount {
		h.selectSlot(others)
		h.total = sampleSum{}
		clear(h.samplesBySlot)
	}
}

// selectSlot keeps the current slot unless another has more samples, because the same transactions can have both.
func (h *HotSlot) selectSlot(others *Controller) {
	current, isHot := h.GetSlot()
	candidate := current
	for slot, sum := range h.samplesBySlot {
		if sum.count > h.samplesBySlot[candidate].count {
			candidate = slot
		}
	}
	switch sum := h.samplesBySlot[candidate]; {
	case h.Controller.IsLimiting():
		// While clients shed a slot, its samples do not show its demand.
	case 2*sum.count > hotSampleCount:
		if h.slot.Swap(uint32(candidate)+1) != uint32(candidate)+1 {
			h.Controller.adoptWrites(others, sum.writeCount/h.total.writeCount)
		}
	case isHot && h.samplesBySlot[current].count < minHotSampleCount:
		h.slot.Store(0)
	}
}
