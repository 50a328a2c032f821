// Package memtable holds the unflushed records of one shard in a hash table
// that overwrites in place. Its memory contains no per-record pointers, so the
// garbage collector does not scan it.
package memtable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"iter"
	"math"
)

// An entry is a header (value size: 4 bytes, key size: 2, spare capacity: 2),
// the key and the value. A reference is its chunk index and aligned offset.
const (
	headerSize     = 8
	alignment      = 8
	offsetBits     = 12
	minChunkSize   = 512
	maxChunkSize   = alignment << offsetBits
	maxChunkCount  = 1 << (32 - offsetBits)
	maxSharedEntry = maxChunkSize / 8 // A larger entry gets its own chunk.
	minSlotCount   = 16
	slotSize       = 8
	// movedSize is the value size of an unsealed entry that another has replaced.
	movedSize = math.MaxUint32
)

// Table maps engine keys to encoded records. It is not safe for concurrent
// use, except that any number of goroutines may read a table that none writes.
// Keys are shorter than 64 KiB.
type Table struct {
	// A slot is 0, or a non-zero 32-bit hash above a reference. The hash makes
	// probing and growth independent of the entries. Probing is linear.
	slots     []uint64
	chunks    arena
	seed      maphash.Seed
	count     int
	chunkSize int // Sum of the chunks' capacities.
	// tail is the index of the chunk that receives small entries, and tailSize its used bytes.
	tail, tailSize int
	history        history
}

// arena is a list of chunks. It is only appended to, so a Snapshot shares it.
type arena [][]byte

// New returns an empty table.
func New() *Table {
	return &Table{seed: maphash.MakeSeed()}
}

// Get returns the value of key, which is valid until the next Put. A tombstone
// is found and empty.
func (t *Table) Get(key []byte) (value []byte, found bool) {
	if t.count == 0 {
		return nil, false
	}
	_, entry := t.findEntry(key, t.hashKey(key))
	if entry == nil {
		return nil, false
	}
	return getValue(entry), true
}

// Put stores a copy of value. An empty value is a tombstone.
func (t *Table) Put(key, value []byte) {
	if t.count*4 >= len(t.slots)*3 {
		t.growSlots()
	}
	hash := t.hashKey(key)
	index, entry := t.findEntry(key, hash)
	if entry == nil {
		t.count++
	} else if !t.history.isSealed(uint32(t.slots[index])) {
		if capacity := getCapacity(entry); len(value) <= capacity {
			setValue(entry, len(key), value, capacity)
			return
		}
		binary.LittleEndian.PutUint32(entry, movedSize)
	}
	size := (headerSize + len(key) + len(value) + alignment - 1) &^ (alignment - 1)
	if len(key) > math.MaxUint16 || size > math.MaxInt32 {
		panic(fmt.Sprintf("memtable: key size %d or value size %d is out of range", len(key), len(value)))
	}
	reference, entry := t.allocateEntry(size)
	binary.LittleEndian.PutUint16(entry[4:], uint16(len(key)))
	copy(entry[headerSize:], key)
	setValue(entry, len(key), value, size-headerSize-len(key))
	t.slots[index] = uint64(hash)<<32 | uint64(reference)
	if t.history.runs != nil {
		t.history.added = append(t.history.added, reference)
	}
}

// ListEntries yields the keys and values in no order. The table must not change meanwhile.
func (t *Table) ListEntries() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for index, slot := range t.slots {
			if ahead := t.slots[(index+2*prefetchDistance)&(len(t.slots)-1)]; ahead != 0 {
				t.chunks.prefetchHead(uint32(ahead))
			}
			if slot == 0 {
				continue
			}
			if entry := t.chunks.getEntry(uint32(slot)); !yield(getKey(entry), getValue(entry)) {
				return
			}
		}
	}
}

// GetSize returns the bytes of memory that the table holds. It leaves out the
// references of its snapshots, which take about 4 bytes per key.
func (t *Table) GetSize() int { return t.chunkSize + len(t.slots)*slotSize }

// GetCount returns the number of keys, including tombstones.
func (t *Table) GetCount() int { return t.count }

func (t *Table) hashKey(key []byte) uint32 {
	return max(uint32(maphash.Bytes(t.seed, key)), 1)
}

// findEntry returns the slot index and the entry of key, or the index of the
// free slot for it and nil.
func (t *Table) findEntry(key []byte, hash uint32) (int, []byte) {
	mask := len(t.slots) - 1
	for index := int(hash) & mask; ; index = (index + 1) & mask {
		slot := t.slots[index]
		if slot == 0 {
			return index, nil
		}
		if uint32(slot>>32) == hash {
			if entry := t.chunks.getEntry(uint32(slot)); bytes.Equal(getKey(entry), key) {
				return index, entry
			}
		}
	}
}

func (t *Table) growSlots() {
	slots := make([]uint64, max(minSlotCount, 2*len(t.slots)))
	mask := len(slots) - 1
	for _, slot := range t.slots {
		if slot == 0 {
			continue
		}
		index := int(slot>>32) & mask
		for slots[index] != 0 {
			index = (index + 1) & mask
		}
		slots[index] = slot
	}
	t.slots = slots
}

// allocateEntry reserves size bytes. Chunks double up to maxChunkSize and are
// never copied.
func (t *Table) allocateEntry(size int) (reference uint32, entry []byte) {
	index, offset := t.tail, t.tailSize
	if len(t.chunks) == 0 || len(t.chunks[index])-offset < size {
		index, offset = len(t.chunks), 0
		if index == maxChunkCount {
			panic(fmt.Sprintf("memtable: %d bytes exceed the limit of %d chunks", t.chunkSize, maxChunkCount))
		}
		capacity := size
		if size <= maxSharedEntry {
			capacity = max(size, min(max(t.chunkSize, minChunkSize), maxChunkSize))
			t.tail = index
		}
		t.chunks = append(t.chunks, make([]byte, capacity))
		t.chunkSize += capacity
	}
	if index == t.tail {
		t.tailSize = offset + size
	}
	return uint32(index<<offsetBits | offset/alignment), t.chunks[index][offset:]
}

func splitReference(reference uint32) (chunkIndex, offset int) {
	return int(reference >> offsetBits), int(reference&(1<<offsetBits-1)) * alignment
}

// getEntry returns the bytes from the start of an entry to the end of its chunk.
func (a arena) getEntry(reference uint32) []byte {
	index, offset := splitReference(reference)
	return a[index][offset:]
}

func isMoved(entry []byte) bool { return binary.LittleEndian.Uint32(entry) == movedSize }

func getKey(entry []byte) []byte {
	end := headerSize + int(binary.LittleEndian.Uint16(entry[4:]))
	return entry[headerSize:end:end]
}

func getValue(entry []byte) []byte {
	start := headerSize + int(binary.LittleEndian.Uint16(entry[4:]))
	end := start + int(binary.LittleEndian.Uint32(entry))
	return entry[start:end:end]
}

func getCapacity(entry []byte) int {
	return int(binary.LittleEndian.Uint32(entry)) + int(binary.LittleEndian.Uint16(entry[6:]))
}

func setValue(entry []byte, keySize int, value []byte, capacity int) {
	binary.LittleEndian.PutUint32(entry, uint32(len(value)))
	binary.LittleEndian.PutUint16(entry[6:], uint16(min(capacity-len(value), math.MaxUint16)))
	copy(entry[headerSize+keySize:], value)
}
