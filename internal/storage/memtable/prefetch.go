package memtable

import "github.com/dorellpay/onelog/internal/prefetch"

const (
	// prefetchDistance is the number of entries by which a prefetch precedes their use.
	prefetchDistance = 8
	// headSize covers the header, the key and the start of the value of most entries.
	headSize = 128
)

// PrefetchSlot prepares a Get or a Put of key, and returns the argument of PrefetchEntry.
func (t *Table) PrefetchSlot(key []byte) (hash uint32) {
	hash = t.hashKey(key)
	if len(t.slots) > 0 {
		prefetch.LoadValue(&t.slots[int(hash)&(len(t.slots)-1)])
	}
	return hash
}

// PrefetchEntry continues PrefetchSlot. It waits for the slot, so other prefetches should precede it.
func (t *Table) PrefetchEntry(hash uint32) {
	mask := len(t.slots) - 1
	for index := int(hash) & mask; mask > 0 && t.slots[index] != 0; index = (index + 1) & mask {
		if slot := t.slots[index]; uint32(slot>>32) == hash {
			t.chunks.prefetchHead(uint32(slot))
			return
		}
	}
}

// PrefetchTail prepares the Puts of new entries of about size bytes in all.
func (t *Table) PrefetchTail(size int) {
	if len(t.chunks) > 0 {
		free := t.chunks[t.tail][t.tailSize:]
		prefetch.LoadSlice(free[:min(size, len(free))])
	}
}

func (a arena) prefetchHead(reference uint32) {
	entry := a.getEntry(reference)
	prefetch.LoadSlice(entry[:min(len(entry), headSize)])
}

// prefetchAhead serves a loop that is at references[0]. It loads a whole entry once its header has had time to arrive.
func (a arena) prefetchAhead(references []uint32) {
	if len(references) > prefetchDistance {
		a.prefetchHead(references[prefetchDistance])
		prefetch.LoadSlice(getValue(a.getEntry(references[prefetchDistance/4])))
	}
}
