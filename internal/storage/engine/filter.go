package engine

import (
	"bytes"
	"hash/maphash"
	"math/bits"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/priority"
)

const (
	// maxFilterBitsPerKey gives 0.2% false positives, and 3% once the keys have tripled. minFilterBitsPerKey gives 1%.
	minFilterBitsPerKey, maxFilterBitsPerKey = 12, 24
	// scanBytesPerMiss is the table size whose scan costs as much CPU as one
	// lookup of an absent key, on a node whose tables exceed the CPU's caches (journal/cold-leaders.md).
	scanBytesPerMiss = 32 << 10
	// missMemoryLength makes a shard count as having misses from about one in so many lookups on.
	missMemoryLength = 16
	// filterCacheDivisor gives the key filters their share of Options.CacheSize.
	filterCacheDivisor = 4
)

// keyFilter is an in-memory Bloom filter of all main keys of one shard. It rejects
// an absent key with one cache miss, where Pebble opens one table per level.
//
// A shard gets a new filter when its lookups of absent keys have cost as much
// as the scan that builds one. That one rule limits filters to the shards that
// this node leads, and replaces a filter that has filled up.
type keyFilter struct {
	// words are only added to. All bits of a key are in one word.
	words []atomic.Uint64
	// generation is Engine.generation at the scan. Older readers may see keys
	// that the filter lacks.
	generation uint64
}

func (f *keyFilter) locateHash(hash uint64) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

func (f *keyFilter) addHash(hash uint64) {
	word, mask := f.locateHash(hash)
	word.Or(mask)
}

func (f *keyFilter) getSize() int {
	if f == nil {
		return 0
	}
	return 8 * len(f.words)
}

// MayContain returns false only if the tables do not hold key. It does no I/O
// and takes no lock, so a worker can call it to avoid a Reader.
func (e *Engine) MayContain(key []byte) bool {
	shard := e.findShard(key)
	if keyspace.GetKind(key) == keyspace.KindIdempotency {
		set, hash := e.getRunSet(shard), hashRunKey(key)
		for _, candidate := range set.results {
			if candidate.mayContain(key, hash) {
				return true
			}
		}
		if set.lacksMainResults {
			return false
		}
	}
	return e.checkFilter(shard, key, ^uint64(0))
}

func (e *Engine) checkFilter(shard *shard, key []byte, generation uint64) bool {
	if shard == nil {
		return true
	}
	filter := shard.filter.Load()
	if filter == nil || filter.generation > generation || bytes.Compare(key, shard.span.Start) < 0 {
		return true
	}
	word, mask := filter.locateHash(maphash.Bytes(e.hashSeed, key))
	return word.Load()&mask == mask
}

// addFilterKey is called for each key of a locked shard before its ingestion.
func (e *Engine) addFilterKey(shard *shard, key []byte) {
	filter := shard.filter.Load()
	if filter == nil && shard.flushedHashes == nil {
		return
	}
	hash := maphash.Bytes(e.hashSeed, key)
	if filter != nil {
		filter.addHash(hash)
	}
	if shard.flushedHashes != nil {
		shard.flushedHashes = append(shard.flushedHashes, hash)
	}
}

// isKeyLikely reports whether the key of a lookup that has passed checkFilter probably exists. It follows
// the first miss, because a new leader has no filters, and reads a cold block for each wrong guess.
func (s *shard) isKeyLikely() bool {
	return s == nil || s.filter.Load() != nil || s.missMemory.Load() <= 0
}

// countHit records a lookup that has found its key.
func (s *shard) countHit() {
	if s != nil && s.missMemory.Load() > 0 {
		s.missMemory.Add(-1)
	}
}

// countMiss records a lookup that searched the tables in vain.
func (e *Engine) countMiss(shard *shard) {
	if shard == nil {
		return
	}
	shard.missMemory.Store(missMemoryLength)
	if shard.missBudget.Add(-1) <= 0 {
		select {
		case e.filterRequests <- shard:
		default: // The builder is busy, and the next miss asks again.
		}
	}
}

func (e *Engine) runFilterBuilder() {
	priority.LowerPermanently()
	for {
		select {
		case shard := <-e.filterRequests:
			if err := e.checkError(e.considerFilter(shard)); err != nil && e.ctx.Err() == nil {
				e.options.Logger.Warn("building a key filter failed", "shard", shard.span.Shard, "error", err)
			}
		case <-e.ctx.Done():
			return
		}
	}
}

// considerFilter builds a filter if the misses have paid for it, and sets the
// number of misses before the next call.
func (e *Engine) considerFilter(shard *shard) error {
	shard.missBudget.Store(e.tuning.MinMissCount)
	storedBytes, err := e.estimateMainSize(shard.span)
	if err != nil {
		return err
	}
	if shard.missCount += e.tuning.MinMissCount; shard.missCount < int64(storedBytes/scanBytesPerMiss) {
		return nil
	}
	// Misses during the scan do not count toward the next one.
	defer shard.missBudget.Store(e.tuning.MinMissCount)
	shard.missCount = 0
	return e.buildFilter(shard)
}

func (e *Engine) buildFilter(shard *shard) error {
	if err := e.acquireLock(e.ctx, shard.lock); err != nil {
		return err
	}
	// The scan would fail at a damaged table, and the filter would report the keys of a lost range as absent.
	if e.isDamaged(shard) {
		shard.unlock()
		return nil
	}
	pinned, err := e.pinTables(&pebble.IterOptions{LowerBound: shard.span.Start, UpperBound: getRunsStart(shard.span)})
	if err != nil {
		shard.unlock()
		return err
	}
	defer pinned.Close()
	shard.flushedHashes = []uint64{}
	shard.unlock()

	budgetBits := 8 * int(e.options.CacheSize/filterCacheDivisor)
	freeBits := budgetBits - 8*(e.getFilterBytes()-shard.filter.Load().getSize())
	var hashes []uint64
	iterator := pinned.iterator
	for iterator.First(); iterator.Valid() && len(hashes)*minFilterBitsPerKey < freeBits && e.ctx.Err() == nil; iterator.Next() {
		hashes = append(hashes, maphash.Bytes(e.hashSeed, iterator.Key()))
	}
	var filter *keyFilter
	if !iterator.Valid() && iterator.Error() == nil {
		// One node normally leads all of its shards, so each filter stays within an equal share if it can.
		shareBits := max(budgetBits/len(e.listShards()), len(hashes)*minFilterBitsPerKey)
		bitCount := max(min(len(hashes)*maxFilterBitsPerKey, shareBits, freeBits), 0)
		filter = &keyFilter{words: make([]atomic.Uint64, bitCount/64+1), generation: pinned.generation}
		for _, hash := range hashes {
			filter.addHash(hash)
		}
	}

	if err := e.acquireLock(e.ctx, shard.lock); err != nil {
		return err
	}
	defer shard.unlock()
	if filter != nil && shard.flushedHashes != nil {
		for _, hash := range shard.flushedHashes {
			filter.addHash(hash)
		}
		shard.filter.Store(filter)
	}
	shard.flushedHashes = nil
	return iterator.Error()
}

func (e *Engine) getFilterBytes() (size int) {
	for _, shard := range e.listShards() {
		size += shard.filter.Load().getSize()
	}
	return size
}
