package recordcache

import (
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/prefetch"
	"github.com/dorellpay/onelog/internal/storage/memtable"
)

const (
	// prefetchCount records of a flush wait for their buckets together.
	prefetchCount = 32
	// A flush may evict entries for baseEvictionCount new keys, and for evictionsPerHit more per key that the cache had.
	// So a bulk load, which writes each key once, does not replace the keys in use. See journal/bulk-load-cost.md.
	baseEvictionCount, evictionsPerHit = 1024, 4
)

// flushedRecord is an entry of a memtable. Unless the cache has its key, it enters only if isAdmitted.
type flushedRecord struct {
	key, encoded []byte
	hash         uint64
	isAdmitted   bool
	bucket       *bucket
}

// AddTable must follow the flush of table, before that is dropped. It adds no new key
// with an expiry, because most of those are tokens that nobody reads again.
func (c *Cache) AddTable(owner Owner, table *memtable.Table) {
	batch, evictionCount := make([]flushedRecord, 0, prefetchCount), baseEvictionCount
	for key, encoded := range table.ListEntries() {
		if !keyspace.GetKind(key).IsCached() {
			continue
		}
		record, _ := keyspace.DecodeRecord(encoded)
		hash := c.hashKey(key)
		prefetch.LoadValue(c.getPosition(hash))
		batch = append(batch, flushedRecord{key: key, encoded: encoded, hash: hash, isAdmitted: record.Version != 0 && record.ExpiresAt == 0})
		if len(batch) == prefetchCount {
			batch, evictionCount = batch[:0], c.addRecords(owner, batch, evictionCount)
		}
	}
	c.addRecords(owner, batch, evictionCount)
}

// addRecords evicts entries for at most evictionCount new keys, and returns what remains of that.
func (c *Cache) addRecords(owner Owner, records []flushedRecord, evictionCount int) int {
	for index := range records {
		r := &records[index]
		if r.bucket = c.locateBucket(r.hash, r.isAdmitted); r.bucket != nil {
			prefetch.LoadValue(&r.bucket.mutex)
		}
	}
	for index := range records {
		r := &records[index]
		b, tag := r.bucket, uint8(r.hash)
		if b == nil {
			continue
		}
		b.mutex.Lock()
		switch {
		case b.removeKey(tag, owner, r.key):
			evictionCount += evictionsPerHit
			b.appendEntry(tag, owner, r.key, r.encoded, true)
		case !r.isAdmitted:
		case b.hasRoom(min(keyOffset+len(r.key)+len(r.encoded), maxEntrySize)):
			b.appendEntry(tag, owner, r.key, r.encoded, true)
		case evictionCount > 0:
			evictionCount--
			b.appendEntry(tag, owner, r.key, r.encoded, true)
		}
		b.mutex.Unlock()
	}
	return evictionCount
}
