package memtable

import (
	"bytes"
	"slices"
	"sort"
	"sync"
)

// runRatio is the least ratio of the sizes of consecutive runs. A million keys
// then have at most 7 runs.
const runRatio = 8

// run is an immutable set of entries. Its first reader sorts it, so that the
// goroutine that writes the table never does.
type run struct {
	// size is at least the number of keys.
	size int
	once sync.Once
	// Until once has run, a run has slots, unsorted references, or the two runs
	// that it merges. Afterwards it has references in key order, one per key.
	slots        []uint64
	references   []uint32
	older, newer *run
}

// history is what a table keeps once it has a Snapshot.
type history struct {
	// runs are ordered oldest first. The slice is replaced, never modified.
	runs []*run
	// added are the entries that were allocated since the last Snapshot.
	added []uint32
	// The last Snapshot has sealed all entries of chunkCount chunks, except
	// those from tailSize on in the chunk tail.
	chunkCount, tail, tailSize int
}

// isSealed reports whether a Snapshot may read the entry, which then must not change.
func (h *history) isSealed(reference uint32) bool {
	index, offset := splitReference(reference)
	return index < h.chunkCount && (index != h.tail || offset < h.tailSize)
}

// Snapshot is the content of a table at one moment. Any goroutine may read it
// while the table changes.
type Snapshot struct {
	chunks arena
	runs   []*run
}

// TakeSnapshot copies no entry and compares no key. The first call copies the
// slots, and a later one takes constant time. Only the goroutine that calls Put
// may call it, but others may call Get and NewCursor meanwhile.
func (t *Table) TakeSnapshot() Snapshot {
	h := &t.history
	if t.count == 0 {
		return Snapshot{}
	}
	if h.runs == nil {
		h.runs = []*run{{size: t.count, slots: slices.Clone(t.slots)}}
	} else if len(h.added) > 0 {
		runs, newest := h.runs, &run{size: len(h.added), references: h.added}
		for ; len(runs) > 0 && runs[len(runs)-1].size < runRatio*newest.size; runs = runs[:len(runs)-1] {
			older := runs[len(runs)-1]
			newest = &run{size: min(older.size+newest.size, t.count), older: older, newer: newest}
		}
		h.runs, h.added = append(slices.Clip(runs), newest), nil
	}
	h.chunkCount, h.tail, h.tailSize = len(t.chunks), t.tail, t.tailSize
	return Snapshot{t.chunks, h.runs}
}

// AppendCursors appends cursors that together have the keys in [lower, upper),
// newest first. The first cursor that has a key has its value.
func (s Snapshot) AppendCursors(cursors []Cursor, lower, upper []byte) []Cursor {
	for _, current := range slices.Backward(s.runs) {
		if cursor := s.chunks.newCursor(current.getSorted(s.chunks), lower, upper); cursor.GetCount() > 0 {
			cursors = append(cursors, cursor)
		}
	}
	return cursors
}

func (r *run) getSorted(chunks arena) []uint32 {
	r.once.Do(func() {
		switch {
		case r.older != nil:
			r.references = chunks.mergeSorted(r.older.getSorted(chunks), r.newer.getSorted(chunks))
		case r.slots != nil:
			r.references = chunks.sortReferences(listReferences(r.slots, r.size))
		default:
			r.references = chunks.sortReferences(chunks.dropMoved(r.references))
		}
		r.slots, r.older, r.newer = nil, nil, nil
	})
	return r.references
}

// dropMoved removes the entries that a longer value has replaced.
func (a arena) dropMoved(references []uint32) []uint32 {
	return slices.DeleteFunc(references, func(reference uint32) bool { return isMoved(a.getEntry(reference)) })
}

// searchKey returns the number of sorted references whose keys are below key.
func (a arena) searchKey(references []uint32, key []byte) int {
	return sort.Search(len(references), func(i int) bool { return bytes.Compare(getKey(a.getEntry(references[i])), key) >= 0 })
}

// mergeSorted returns the union of two sorted runs. newer has precedence.
func (a arena) mergeSorted(older, newer []uint32) []uint32 {
	merged := make([]uint32, 0, len(older)+len(newer))
	for _, reference := range newer {
		key := getKey(a.getEntry(reference))
		// The position is close to the last one, so the search range doubles from there.
		end := 1
		for end < len(older) && bytes.Compare(getKey(a.getEntry(older[end])), key) < 0 {
			end *= 2
		}
		count := a.searchKey(older[:min(end, len(older))], key)
		merged, older = append(append(merged, older[:count]...), reference), older[count:]
		if len(older) > 0 && bytes.Equal(getKey(a.getEntry(older[0])), key) {
			older = older[1:]
		}
	}
	return append(merged, older...)
}
