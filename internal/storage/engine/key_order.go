package engine

import (
	"bytes"

	"github.com/dorellpay/onelog/internal/storage/memtable"
)

// keyOrder is the order in which a walk merges memtable cursors.
type keyOrder uint8

const (
	ascending keyOrder = iota
	descending
)

// compareKeys is negative if the walk reaches first before second.
func (o keyOrder) compareKeys(first, second []byte) int {
	if o == descending {
		first, second = second, first
	}
	return bytes.Compare(first, second)
}

func (o keyOrder) getEntry(cursor *memtable.Cursor) (key, value []byte) {
	if o == descending {
		return cursor.GetLastEntry()
	}
	return cursor.GetEntry()
}

// findNextEntry returns the next key of the cursors and its value in the
// first cursor that has it, or nil if all are exhausted.
func (o keyOrder) findNextEntry(cursors []memtable.Cursor) (nextKey, nextValue []byte) {
	for index := range cursors {
		cursor := &cursors[index]
		if cursor.GetCount() == 0 {
			continue
		}
		if key, value := o.getEntry(cursor); nextKey == nil || o.compareKeys(key, nextKey) < 0 {
			nextKey, nextValue = key, value
		}
	}
	return nextKey, nextValue
}

// advanceCursors advances every cursor that is at key.
func (o keyOrder) advanceCursors(cursors []memtable.Cursor, key []byte) {
	for index := range cursors {
		cursor := &cursors[index]
		if cursor.GetCount() == 0 {
			continue
		}
		switch current, _ := o.getEntry(cursor); {
		case !bytes.Equal(current, key):
		case o == descending:
			cursor.DropLast()
		default:
			cursor.Advance()
		}
	}
}
