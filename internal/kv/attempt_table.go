package kv

import (
	"iter"
	"math/bits"

	"github.com/dorellpay/onelog/internal/prefetch"
)

const minAttemptSlotCount = 8

// attemptTable is a hash table with linear probing. Every replica changes two of them four times per transfer, nearly
// always after a cache miss. A map has four levels of pointers, none of which can be prefetched. The zero value is empty.
//
// Invariants: the number of slots is 0 or a power of 2, at most half of them are used, and no free
// slot lies between the first slot of an ID and its actual one.
type attemptTable[V any] struct {
	slots []attemptSlot[V]
	count int
}

type attemptSlot[V any] struct {
	attemptID uint64
	isUsed    bool
	value     V
}

func (t *attemptTable[V]) getFirstIndex(attemptID uint64) int {
	const goldenRatio = 0x9E3779B97F4A7C15
	index, _ := bits.Mul64(attemptID*goldenRatio, uint64(len(t.slots)))
	return int(index)
}

// findIndex returns the slot of attemptID, or the free one that it would get. The table has slots.
func (t *attemptTable[V]) findIndex(attemptID uint64) int {
	index := t.getFirstIndex(attemptID)
	for t.slots[index].isUsed && t.slots[index].attemptID != attemptID {
		index = (index + 1) & (len(t.slots) - 1)
	}
	return index
}

func (t *attemptTable[V]) prefetchSlot(attemptID uint64) {
	if len(t.slots) > 0 {
		prefetch.LoadValue(&t.slots[t.getFirstIndex(attemptID)])
	}
}

// getValue returns the zero value for an absent ID.
func (t *attemptTable[V]) getValue(attemptID uint64) (value V) {
	if t.count > 0 {
		value = t.slots[t.findIndex(attemptID)].value
	}
	return value
}

// addValue returns false, and keeps the old value, if the ID is present.
func (t *attemptTable[V]) addValue(attemptID uint64, value V) (isAdded bool) {
	if 2*t.count >= len(t.slots) {
		t.resizeSlots(max(2*len(t.slots), minAttemptSlotCount))
	}
	slot := &t.slots[t.findIndex(attemptID)]
	if isAdded = !slot.isUsed; isAdded {
		*slot, t.count = attemptSlot[V]{attemptID, true, value}, t.count+1
	}
	return isAdded
}

func (t *attemptTable[V]) removeValue(attemptID uint64) (value V, wasPresent bool) {
	if t.count == 0 {
		return value, false
	}
	free, mask := t.findIndex(attemptID), len(t.slots)-1
	if !t.slots[free].isUsed {
		return value, false
	}
	value = t.slots[free].value
	for index := (free + 1) & mask; t.slots[index].isUsed; index = (index + 1) & mask {
		if (index-t.getFirstIndex(t.slots[index].attemptID))&mask >= (index-free)&mask {
			t.slots[free], free = t.slots[index], index
		}
	}
	t.slots[free], t.count = attemptSlot[V]{}, t.count-1
	// The margin keeps a table whose count swings with each batch from being resized each time.
	if len(t.slots) > 64*max(t.count, 1) {
		t.resizeSlots(len(t.slots) / 2)
	}
	return value, true
}

func (t *attemptTable[V]) resizeSlots(slotCount int) {
	previous := t.slots
	t.slots = make([]attemptSlot[V], slotCount)
	for _, slot := range previous {
		if slot.isUsed {
			t.slots[t.findIndex(slot.attemptID)] = slot
		}
	}
}

// listValues returns the attempt IDs with their values, in any order.
func (t *attemptTable[V]) listValues() iter.Seq2[uint64, V] {
	return func(yield func(uint64, V) bool) {
		for index := range t.slots {
			if slot := &t.slots[index]; slot.isUsed && !yield(slot.attemptID, slot.value) {
				return
			}
		}
	}
}
