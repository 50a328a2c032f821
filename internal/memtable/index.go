package memtable

import (
	"bytes"
	"iter"
	"slices"
	"sort"
)

// maxBlockLength bounds the references that one insertion moves.
const maxBlockLength = 256

// Ascend yields the keys from lower on in ascending order, with their values.
// The table must not change during the iteration.
//
// The first call sorts the table into an index, which Put then maintains, so a
// table that is never scanned pays nothing. Only one goroutine may call Ascend,
// but others may call Get and NewCursor meanwhile.
func (t *Table) Ascend(lower []byte) iter.Seq2[[]byte, []byte] {
	if t.isScanned = true; t.index == nil {
		t.buildIndex()
	}
	return func(yield func(key, value []byte) bool) {
		blockIndex, offset := t.searchIndex(lower)
		for _, block := range t.index[blockIndex:] {
			for _, reference := range block[offset:] {
				if entry := t.getEntry(reference); !yield(getKey(entry), getValue(entry)) {
					return
				}
			}
			offset = 0
		}
	}
}

// NewSuccessor returns an empty table. If t was scanned, the new table is
// indexed from the start, so that regular scans never wait for a sort.
func (t *Table) NewSuccessor() *Table {
	successor := New()
	if t.isScanned {
		successor.buildIndex()
	}
	return successor
}

func (t *Table) buildIndex() {
	items := t.sortKeys(func([]byte) bool { return true })
	references := make([]uint32, len(items))
	for i, item := range items {
		references[i] = item.reference
	}
	if t.index = slices.Collect(slices.Chunk(references, maxBlockLength/2)); t.index == nil {
		t.index = [][]uint32{nil}
	}
}

// searchIndex returns the position of the lowest key that is not below key, or
// the end of the last block.
func (t *Table) searchIndex(key []byte) (blockIndex, offset int) {
	reachesKey := func(reference uint32) bool { return bytes.Compare(getKey(t.getEntry(reference)), key) >= 0 }
	blockIndex = sort.Search(len(t.index)-1, func(i int) bool { return reachesKey(t.index[i][len(t.index[i])-1]) })
	block := t.index[blockIndex]
	return blockIndex, sort.Search(len(block), func(i int) bool { return reachesKey(block[i]) })
}

// updateIndex records the entry of a key that is new or has moved.
func (t *Table) updateIndex(key []byte, reference uint32, isNew bool) {
	blockIndex, offset := t.searchIndex(key)
	if !isNew {
		t.index[blockIndex][offset] = reference
		return
	}
	block := slices.Insert(t.index[blockIndex], offset, reference)
	if t.index[blockIndex] = block; len(block) == maxBlockLength {
		t.index[blockIndex] = block[:maxBlockLength/2]
		t.index = slices.Insert(t.index, blockIndex+1, slices.Clone(block[maxBlockLength/2:]))
	}
}
