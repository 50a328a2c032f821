package memtable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// Cursor reads a table in ascending key order. The table must not change
// while the cursor is in use.
type Cursor struct {
	table *Table
	items []sortItem
}

// sortItem caches 8 bytes of a key, so that comparisons do not read the entry.
type sortItem struct {
	digit     uint64
	reference uint32
	keySize   uint32
}

// NewCursor sorts the keys in [lower, upper) and returns a cursor at the lowest.
func (t *Table) NewCursor(lower, upper []byte) *Cursor {
	isInRange := func(key []byte) bool { return bytes.Compare(key, lower) >= 0 && bytes.Compare(key, upper) < 0 }
	return &Cursor{table: t, items: t.sortKeys(isInRange)}
}

func (t *Table) sortKeys(isIncluded func(key []byte) bool) []sortItem {
	items := make([]sortItem, 0, t.count)
	for _, slot := range t.slots {
		if slot == 0 {
			continue
		}
		if key := getKey(t.getEntry(uint32(slot))); isIncluded(key) {
			items = append(items, sortItem{getDigit(key, 0), uint32(slot), uint32(len(key))})
		}
	}
	t.sortItems(items, 0)
	return items
}

// GetCount returns the number of remaining keys, including the current one.
func (c *Cursor) GetCount() int { return len(c.items) }

// GetEntry returns the current key and value. GetCount must be positive.
func (c *Cursor) GetEntry() (key, value []byte) {
	entry := c.table.getEntry(c.items[0].reference)
	return getKey(entry), getValue(entry)
}

// Advance moves to the next key. GetCount must be positive.
func (c *Cursor) Advance() { c.items = c.items[1:] }

// sortItems sorts items whose keys are equal before offset and whose digits
// hold the 8 bytes at offset. Items with equal digits are sorted on the next 8.
func (t *Table) sortItems(items []sortItem, offset int) {
	slices.SortFunc(items, func(a, b sortItem) int {
		if a.digit < b.digit {
			return -1
		}
		if a.digit > b.digit {
			return 1
		}
		// A key that ends inside the digit precedes its zero-extended forms.
		return cmp.Compare(min(int(a.keySize), offset+9), min(int(b.keySize), offset+9))
	})
	offset += 8
	for start := 0; start < len(items); {
		end := start + 1
		if int(items[start].keySize) > offset {
			for end < len(items) && items[end].digit == items[start].digit {
				end++
			}
		}
		if run := items[start:end]; len(run) > 1 {
			for i := range run {
				run[i].digit = getDigit(getKey(t.getEntry(run[i].reference)), offset)
			}
			t.sortItems(run, offset)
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
