// Package attempts indexes values by the random ID of a transaction's attempt.
package attempts

import (
	"iter"
	"math/bits"

	"github.com/dorellpay/onelog/internal/prefetch"
)

const minSlotCount = 8

// Table is a hash table with linear probing. A transfer changes five of them, nearly always after a
// cache miss. A map has four levels of pointers, none of which can be prefetched. The zero value is empty.
//
// Invariants: the number of slots is 0 or a power of 2, at most half of them are used, and no free
// slot lies between the first slot of an ID and its actual one.
type Table[V any] struct {
	slots []tableSlot[V]
	count int
}

type tableSlot[V any] struct {
	attemptID uint64
	isUsed    bool
	value     V
}

func (t *Table[V]) getFirstIndex(attemptID uint64) int {
	const goldenRatio = 0x9E3779B97F4A7C15
	index, _ := bits.Mul64(attemptID*goldenRatio, uint64(len(t.slots)))
	return int(index)
}

// findIndex returns the slot of attemptID, or the free one that it would get. The table has slots.
func (t *Table[V]) findIndex(attemptID uint64) int {
	index := t.getFirstIndex(attemptID)
	for t.slots[index].isUsed && t.slots[index].attemptID != attemptID {
		index = (index + 1) & (len(t.slots) - 1)
	}
	return index
}

// GetCount returns the number of IDs.
func (t *Table[V]) GetCount() int { return t.count }

// PrefetchSlot prepares an access to attemptID.
func (t *Table[V]) PrefetchSlot(attemptID uint64) {
	if len(t.slots) > 0 {
		prefetch.LoadValue(&t.slots[t.getFirstIndex(attemptID)])
	}
}

// GetValue returns the zero value for an absent ID.
func (t *Table[V]) GetValue(attemptID uint64) (value V) {
	if t.count > 0 {
		value = t.slots[t.findIndex(attemptID)].value
	}
	return value
}

// AddValue returns false, and keeps the old value, if the ID is present.
func (t *Table[V]) AddValue(attemptID uint64, value V) (isAdded bool) {
	if 2*t.count >= len(t.slots) {
		t.resizeSlots(max(2*len(t.slots), minSlotCount))
	}
	slot := &t.slots[t.findIndex(attemptID)]
	if isAdded = !slot.isUsed; isAdded {
		*slot, t.count = tableSlot[V]{attemptID, true, value}, t.count+1
	}
	return isAdded
}

// RemoveValue returns the value that it has removed.
func (t *Table[V]) RemoveValue(attemptID uint64) (value V, wasPresent bool) {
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
	t.slots[free], t.count = tableSlot[V]{}, t.count-1
	// The margin keeps a table whose count swings with each batch from being resized each time.
	if len(t.slots) > 64*max(t.count, 1) {
		t.resizeSlots(len(t.slots) / 2)
	}
	return value, true
}

func (t *Table[V]) resizeSlots(slotCount int) {
	previous := t.slots
	t.slots = make([]tableSlot[V], slotCount)
	for _, slot := range previous {
		if slot.isUsed {
			t.slots[t.findIndex(slot.attemptID)] = slot
		}
	}
}

// ListEntries returns the attempt IDs with their values, in any order. The table must not change meanwhile.
func (t *Table[V]) ListEntries() iter.Seq2[uint64, V] {
	return func(yield func(uint64, V) bool) {
		for index := range t.slots {
			if slot := &t.slots[index]; slot.isUsed && !yield(slot.attemptID, slot.value) {
				return
			}
		}
	}
}

// ListValues is ListEntries without the IDs.
func (t *Table[V]) ListValues() iter.Seq[V] {
	return func(yield func(V) bool) {
		t.ListEntries()(func(_ uint64, value V) bool { return yield(value) })
	}
}
