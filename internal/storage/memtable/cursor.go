package memtable

import (
	"encoding/binary"
	"math/bits"
)

// minRadixCount is the number of items from which 256 buckets cost less than comparisons.
const minRadixCount = 24

// Cursor reads entries in ascending key order.
type Cursor struct {
	chunks     arena
	references []uint32
}

// sortItem caches 8 bytes of a key, so that comparisons do not read the entry.
type sortItem struct {
	digit     uint64
	reference uint32
	keySize   uint32
}

// NewCursor sorts the keys in [lower, upper) and returns a cursor at the lowest.
// The table must not change while the cursor is in use.
func (t *Table) NewCursor(lower, upper []byte) *Cursor {
	return new(t.chunks.newCursor(t.chunks.sortReferences(listReferences(t.slots, t.count)), lower, upper))
}

func (a arena) newCursor(sorted []uint32, lower, upper []byte) Cursor {
	sorted = sorted[a.searchKey(sorted, lower):]
	return Cursor{a, sorted[:a.searchKey(sorted, upper)]}
}

func listReferences(slots []uint64, count int) []uint32 {
	references := make([]uint32, 0, count)
	for _, slot := range slots {
		if slot != 0 {
			references = append(references, uint32(slot))
		}
	}
	return references
}

// sortReferences sorts references to distinct keys in place, and returns them.
func (a arena) sortReferences(references []uint32) []uint32 {
	items := make([]sortItem, len(references))
	for i, reference := range references {
		a.prefetchHead(references[min(i+prefetchDistance, len(references)-1)])
		key := getKey(a.getEntry(reference))
		items[i] = sortItem{getDigit(key, 0), reference, uint32(len(key))}
	}
	a.sortItems(items, make([]sortItem, len(items)), 0)
	for i, item := range items {
		references[i] = item.reference
	}
	return references
}

// GetCount returns the number of remaining keys, including the current one.
func (c *Cursor) GetCount() int { return len(c.references) }

// GetEntry returns the current key and value. GetCount must be positive.
func (c *Cursor) GetEntry() (key, value []byte) {
	entry := c.chunks.getEntry(c.references[0])
	return getKey(entry), getValue(entry)
}

// IsShortLived reports whether the current entry is a tombstone that has replaced a value of this table.
// It can be false for a value of a few bytes, and is if a Snapshot has separated the two.
func (c *Cursor) IsShortLived() bool {
	entry := c.chunks.getEntry(c.references[0])
	return len(getValue(entry)) == 0 && getCapacity(entry) >= alignment
}

// Advance moves to the next key. GetCount must be positive.
func (c *Cursor) Advance() {
	c.references = c.references[1:]
	c.chunks.prefetchAhead(c.references)
}

// GetLastEntry returns the highest remaining key and its value. GetCount must be positive.
func (c *Cursor) GetLastEntry() (key, value []byte) {
	entry := c.chunks.getEntry(c.references[len(c.references)-1])
	return getKey(entry), getValue(entry)
}

// DropLast removes the highest remaining key. GetCount must be positive.
func (c *Cursor) DropLast() { c.references = c.references[:len(c.references)-1] }

// sortItems sorts items whose keys are equal before offset and whose digits
// hold the 8 bytes at offset. Items with equal digits are sorted on the next 8.
func (a arena) sortItems(items, spare []sortItem, offset int) {
	sortDigits(items, spare, offset)
	offset += 8
	for start := 0; start < len(items); {
		end := start + 1
		if int(items[start].keySize) > offset {
			for end < len(items) && items[end].digit == items[start].digit {
				end++
			}
		}
		if group := items[start:end]; len(group) > 1 {
			for i := range group {
				if ahead := start + i + prefetchDistance; offset == 8 && ahead < len(items) {
					a.prefetchHead(items[ahead].reference)
				}
				group[i].digit = getDigit(getKey(a.getEntry(group[i].reference)), offset)
			}
			a.sortItems(group, spare, offset)
		}
		start = end
	}
}

// insertItems sorts few items, or items with equal digits, of which at most 9 end inside the digit and so have to move.
func insertItems(items []sortItem, offset int) {
	// A key that ends inside the digit precedes its zero-extended forms.
	maxSize := uint32(offset + 9)
	precedes := func(x, y *sortItem) bool {
		return x.digit < y.digit || x.digit == y.digit && x.keySize < min(y.keySize, maxSize)
	}
	for i := 1; i < len(items); i++ {
		item, j := items[i], i
		for ; j > 0 && precedes(&item, &items[j-1]); j-- {
			items[j] = items[j-1]
		}
		items[j] = item
	}
}

// sortDigits is a radix sort on the highest bits in which the digits at offset differ, with spare as its buffer.
func sortDigits(items, spare []sortItem, offset int) {
	var differences uint64
	for _, item := range items {
		differences |= item.digit ^ items[0].digit
	}
	if len(items) < minRadixCount || differences == 0 {
		insertItems(items, offset)
		return
	}
	shift := max(bits.Len64(differences)-8, 0)
	var ends [256]int32
	for _, item := range items {
		ends[uint8(item.digit>>shift)]++
	}
	start := int32(0)
	for bucket, count := range &ends {
		ends[bucket], start = start, start+count
	}
	for _, item := range spare[:copy(spare, items)] {
		end := &ends[uint8(item.digit>>shift)]
		items[*end] = item
		*end++
	}
	start = 0
	for _, end := range &ends {
		if end-start > 1 {
			sortDigits(items[start:end], spare, offset)
		}
		start = end
	}
}

// getDigit returns the 8 bytes of key at offset, padded with zeros.
func getDigit(key []byte, offset int) uint64 {
	if len(key) >= offset+8 {
		return binary.BigEndian.Uint64(key[offset:])
	}
	var digit [8]byte
	copy(digit[:], key[offset:])
	return binary.BigEndian.Uint64(digit[:])
}
