package admission

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A write is sampled with the probability of its latency over hotSampleLatency, and hotSampleCount samples decide.
	hotSampleLatency, hotSampleCount = 100 * time.Millisecond, 64
	// A slot needs minHotSampleCount samples to become hot or to stay so, which bounds the slots that can have over half of them.
	minHotSampleCount = 4
	maxHotSlotCount   = hotSampleCount / minHotSampleCount
	// A slot becomes hot together with a busier one only if it has 1/hotRatio of its samples.
	hotRatio = 3
)

// sampleSet has one bit for each of the hotSampleCount samples.
type sampleSet uint64

func (s sampleSet) countSamples() int { return bits.OnesCount64(uint64(s)) }

// HotSlot finds the few slots in which most of a node's writes in progress have a key. Their writes have a Controller
// of their own, so saturated accounts neither use up the limit of other keys nor make clients shed them. The zero value is usable.
type HotSlot struct {
	// Controller admits the writes of the hot slots.
	Controller Controller
	// slots is nil, or points to at most maxHotSlotCount slots that are never modified.
	slots atomic.Pointer[[]uint32]

	mutex       sync.Mutex
	sampleCount int
	// writeCounts has the number of writes that each sample stands for.
	writeCounts   [hotSampleCount]float64
	samplesBySlot map[uint32]sampleSet
}

// GetSlots returns the hot slots, which the caller must not modify.
func (h *HotSlot) GetSlots() []uint32 {
	if slots := h.slots.Load(); slots != nil {
		return *slots
	}
	return nil
}

// RecordWrite takes a finished write, and the slots of its keys. others admits the writes without a hot slot.
func (h *HotSlot) RecordWrite(slots iter.Seq[uint16], latency time.Duration, others *Controller) {
	if rand.N(hotSampleLatency) >= latency {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.samplesBySlot == nil {
		h.samplesBySlot = map[uint32]sampleSet{}
	}
	h.writeCounts[h.sampleCount] = max(float64(hotSampleLatency)/float64(latency), 1)
	for slot := range slots {
		h.samplesBySlot[uint32(slot)] |= 1 << h.sampleCount
	}
	if h.sampleCount++; h.sampleCount == hotSampleCount {
		h.selectSlots(others)
		h.sampleCount = 0
		clear(h.samplesBySlot)
	}
}

// selectSlots adds slots if they have over half of the samples, without those of the slots that stay hot.
func (h *HotSlot) selectSlots(others *Controller) {
	var kept []uint32
	var keptSamples sampleSet
	// While clients shed a slot, its samples do not show its demand.
	isLimiting := h.Controller.IsLimiting()
	for _, slot := range h.GetSlots() {
		if samples := h.samplesBySlot[slot]; isLimiting || samples.countSamples() >= minHotSampleCount {
			kept, keptSamples = append(kept, slot), keptSamples|samples
		}
	}
	totalCount := hotSampleCount
	if others.HasCredits() {
		// The other writes are overloaded too, so it is their majority that decides.
		totalCount -= keptSamples.countSamples()
	}
	if added, addedSamples := h.findBusiestSlots(keptSamples, maxHotSlotCount-len(kept)); 2*addedSamples.countSamples() > totalCount {
		if len(kept) == 0 {
			h.Controller.adoptWrites(others, h.getWriteShare(addedSamples))
		}
		kept = append(kept, added...)
	}
	h.slots.Store(&kept)
}

// findBusiestSlots counts each sample for one slot, because the same transactions can have several. It ignores those of excluded.
func (h *HotSlot) findBusiestSlots(excluded sampleSet, maxCount int) (slots []uint32, samples sampleSet) {
	var candidates []uint32
	for slot, slotSamples := range h.samplesBySlot {
		if slotSamples.countSamples() >= minHotSampleCount {
			candidates = append(candidates, slot)
		}
	}
	slices.Sort(candidates)
	countNewSamples := func(slot uint32) int { return (h.samplesBySlot[slot] &^ (excluded | samples)).countSamples() }
	for minCount := minHotSampleCount; len(candidates) > 0 && len(slots) < maxCount; {
		busiest := slices.MaxFunc(candidates, func(a, b uint32) int { return countNewSamples(a) - countNewSamples(b) })
		count := countNewSamples(busiest)
		if count < minCount {
			break
		}
		slots, samples, minCount = append(slots, busiest), samples|h.samplesBySlot[busiest]&^excluded, max(minCount, count/hotRatio)
	}
	return slots, samples
}

// getWriteShare returns the part of all writes that samples stand for.
func (h *HotSlot) getWriteShare(samples sampleSet) float64 {
	var count, totalCount float64
	for index, writeCount := range h.writeCounts {
		count, totalCount = count+writeCount*float64(samples>>index&1), totalCount+writeCount
	}
	return count / totalCount
}
