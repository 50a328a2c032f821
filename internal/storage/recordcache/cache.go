// Package recordcache keeps small records of the tables in memory, so that a worker
// needs no reader for them. See journal/record-cache.md.
package recordcache

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"

	"github.com/dorellpay/onelog/internal/keyspace"
)

// An entry is its owner, the key size, a flag for an omitted value, the key and the encoded record.
const (
	keySizeOffset, flagOffset, keyOffset = 4, 5, 6
	// maxEntrySize keeps one large value from evicting several counters.
	maxEntrySize = 160

	bucketSize, bucketHeaderSize = 1024, 64
	maxEntryCount                = 27

	slabBucketCount = 64
	// reservedNumber marks a position whose bucket is being allocated.
	reservedNumber = math.MaxUint32
)

// bucket holds its entries back to back, oldest first. The fields before data fill one cache line.
type bucket struct {
	mutex sync.Mutex
	count uint16
	// tags has a byte of each entry's hash.
	tags, sizes [maxEntryCount]uint8
	data        [bucketSize - bucketHeaderSize]byte
}

// Owner identifies one version of a shard's tables. Replacing the tables needs a new one.
type Owner uint32

var lastOwner atomic.Uint32

// NewOwner returns an owner without entries.
func NewOwner() Owner { return Owner(lastOwner.Add(1)) }

// Cache holds data records. An entry equals the record in its owner's tables, unless
// a memtable has the key too. It is safe for concurrent use.
//
// Get and Add never wait, because a flush may hold a bucket while its thread has no core.
type Cache struct {
	// A bucket is allocated with its first entry, as the next one of the slabs. With a pointer
	// per bucket, each garbage collection would visit them all. numbers start at 1, and are indexed by hash.
	numbers        []atomic.Uint32
	slabs          []atomic.Pointer[[slabBucketCount]bucket]
	allocatedCount atomic.Uint32
	seed           maphash.Seed
}

// New returns a cache of about size bytes at most.
func New(size int64) *Cache {
	count := min(max(size/bucketSize, 1), reservedNumber-1)
	return &Cache{
		numbers: make([]atomic.Uint32, count), slabs: make([]atomic.Pointer[[slabBucketCount]bucket], count/slabBucketCount+1), seed: maphash.MakeSeed(),
	}
}

func (c *Cache) hashKey(key []byte) uint64 { return maphash.Bytes(c.seed, key) }

func (c *Cache) getPosition(hash uint64) *atomic.Uint32 {
	return &c.numbers[hash>>32*uint64(len(c.numbers))>>32]
}

func (c *Cache) locateKey(key []byte, allocates bool) (_ *bucket, tag uint8) {
	hash := c.hashKey(key)
	return c.locateBucket(hash, allocates), uint8(hash)
}

// locateBucket returns nil for a bucket that has no entry yet, unless this call allocates it.
func (c *Cache) locateBucket(hash uint64, allocates bool) *bucket {
	position := c.getPosition(hash)
	number := position.Load()
	if number == 0 && allocates && position.CompareAndSwap(0, reservedNumber) {
		number = c.allocatedCount.Add(1)
		if slab := &c.slabs[number/slabBucketCount]; slab.Load() == nil {
			slab.CompareAndSwap(nil, new([slabBucketCount]bucket))
		}
		position.Store(number)
	}
	if number == 0 || number == reservedNumber {
		return nil
	}
	// The compiler's own nil check would load the start of the slab, which misses the CPU's cache.
	if slab := c.slabs[number/slabBucketCount].Load(); slab != nil {
		return &slab[number%slabBucketCount]
	}
	return nil
}

// Get appends the encoded record of key to buffer, or returns nil. Unless hasValue, the
// record has only its version and expiry.
func (c *Cache) Get(buffer []byte, owner Owner, key []byte) (record []byte, hasValue bool) {
	b, tag := c.locateKey(key, false)
	if b == nil || !b.mutex.TryLock() {
		return nil, false
	}
	if index, offset := b.findEntry(tag, owner, key); index >= 0 {
		entry := b.data[offset : offset+int(b.sizes[index])]
		buffer = append(buffer, entry[keyOffset+len(key):]...)
		record, hasValue = buffer, entry[flagOffset] == 0
	}
	b.mutex.Unlock()
	return record, hasValue
}

// Add stores the record that the tables have for key, which no memtable has. Unless
// hasValue, the record's value has been removed.
func (c *Cache) Add(owner Owner, key, record []byte, hasValue bool) {
	if b, tag := c.locateKey(key, true); b != nil && b.mutex.TryLock() {
		b.removeKey(tag, owner, key)
		b.appendEntry(tag, owner, key, record, hasValue)
		b.mutex.Unlock()
	}
}

// findEntry returns an index of -1, and the end of the entries, if key is absent.
func (b *bucket) findEntry(tag uint8, owner Owner, key []byte) (index, offset int) {
	for index, size := range b.sizes[:b.count] {
		if entry := b.data[offset:]; b.tags[index] == tag && Owner(binary.LittleEndian.Uint32(entry)) == owner &&
			bytes.Equal(entry[keyOffset:][:entry[keySizeOffset]], key) {
			return index, offset
		}
		offset += int(size)
	}
	return -1, offset
}

func (b *bucket) getUsedSize() (size int) {
	for _, entrySize := range b.sizes[:b.count] {
		size += int(entrySize)
	}
	return size
}

func (b *bucket) hasRoom(entrySize int) bool {
	return b.count < maxEntryCount && b.getUsedSize()+entrySize <= len(b.data)
}

func (b *bucket) removeKey(tag uint8, owner Owner, key []byte) (wasPresent bool) {
	index, offset := b.findEntry(tag, owner, key)
	if index >= 0 {
		b.removeEntry(index, offset)
	}
	return index >= 0
}

func (b *bucket) removeEntry(index, offset int) {
	copy(b.data[offset:], b.data[offset+int(b.sizes[index]):b.getUsedSize()])
	copy(b.tags[index:], b.tags[index+1:])
	copy(b.sizes[index:], b.sizes[index+1:])
	b.count--
}

// appendEntry evicts the oldest entries for one of a key that the bucket lacks. It
// ignores a tombstone, and a key that is too long.
func (b *bucket) appendEntry(tag uint8, owner Owner, key, encoded []byte, hasValue bool) {
	record, err := keyspace.DecodeRecord(encoded)
	if keyOffset+len(key)+len(encoded) > maxEntrySize {
		encoded, hasValue = encoded[:len(encoded)-len(record.Value)], false
	}
	size := keyOffset + len(key) + len(encoded)
	if err != nil || record.Version == 0 || size > maxEntrySize {
		return
	}
	for !b.hasRoom(size) {
		b.removeEntry(0, 0)
	}
	entry := b.data[b.getUsedSize():]
	binary.LittleEndian.PutUint32(entry, uint32(owner))
	if entry[keySizeOffset], entry[flagOffset] = uint8(len(key)), 0; !hasValue {
		entry[flagOffset] = 1
	}
	copy(entry[keyOffset+copy(entry[keyOffset:], key):], encoded)
	b.tags[b.count], b.sizes[b.count] = tag, uint8(size)
	b.count++
}
