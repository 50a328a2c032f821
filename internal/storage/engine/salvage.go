package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/wire"
)

// A damaged table in level 0 fails every compaction of its shard, and Pebble picks no other, so the
// flushes of all shards would stop. If no repair has come by then, a salvage replaces the shard's
// tables with their readable records, and stores the unreadable ranges as lost in the state key.
//
// Invariant: a record in a lost range is its key's newest version. Any other key in it is unknown.

const (
	// lostBoundSize is the number of key bytes by which the end of a lost range is searched.
	lostBoundSize = 32
	// salvageKeyCount is the number of keys of a lost range that are looked up at a time.
	salvageKeyCount = 16 << 10
	// lostRangesTag starts no protobuf message, so a release without lost ranges reports corruption.
	lostRangesTag = 0
)

func (e *Engine) getLostRanges(shardID uint32) []keyRange {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.damage.lostRanges[shardID]
}

// setLostRanges precedes the ingestion that loses the ranges, and follows the one that restores them.
func (e *Engine) setLostRanges(shardID uint32, ranges []keyRange) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(ranges)+len(e.damage.lostRanges[shardID]) == 0 {
		return
	}
	next := maps.Clone(e.damage.lostRanges)
	if next[shardID] = ranges; len(ranges) == 0 {
		delete(next, shardID)
	}
	e.damage.lostRanges = next
}

// findLostRange returns the first lost range of the pinned tables that ends at or after key, or nil.
func (p *pinnedIterator) findLostRange(key []byte) (found *keyRange) {
	for _, ranges := range p.lostRanges {
		for index, lost := range ranges {
			if bytes.Compare(key, lost.last) <= 0 && (found == nil || bytes.Compare(lost.first, found.first) < 0) {
				found = &ranges[index]
			}
		}
	}
	return found
}

// newLostRangeError names no key, because it reaches clients that may have no permission for those of the range.
func newLostRangeError(lost *keyRange) error {
	return fmt.Errorf("%w: records in slots %d to %d are lost", ErrDamaged, binary.BigEndian.Uint16(lost.first), binary.BigEndian.Uint16(lost.last))
}

func appendLostRanges(buffer []byte, ranges []keyRange) []byte {
	for _, lost := range ranges {
		buffer = wire.AppendBytes(wire.AppendBytes(append(buffer, lostRangesTag), lost.first), lost.last)
	}
	return buffer
}

// cutLostRanges returns the ranges at the start of data, and the rest of it.
func cutLostRanges(data []byte) (ranges []keyRange, rest []byte, err error) {
	for len(data) > 0 && data[0] == lostRangesTag && err == nil {
		decoder := wire.NewDecoder(data[1:])
		ranges = append(ranges, keyRange{bytes.Clone(decoder.ReadBytes()), bytes.Clone(decoder.ReadBytes())})
		data, err = decoder.ReadRaw(decoder.Len()), decoder.Err()
	}
	return ranges, data, err
}

// salvageShard replaces the whole span in one step, because an excise reads each table that it divides.
func (e *Engine) salvageShard(shard *shard) error {
	if err := e.acquireLock(e.ctx, shard.lock); err != nil {
		return err
	}
	defer shard.unlock()
	span := shard.span
	if !e.hasDamagedTable(shard) {
		return nil
	}
	stored, err := e.readState(span)
	if err != nil {
		return err
	}
	shardTime := shardtime.FromState(stored.applied)
	writer := tableWriter{engine: e, tableSize: uint64(e.tuning.TableSize), logIndex: stored.applied.GetIndex()}
	defer writer.removeTables()
	for nextKey := span.Start; !bytes.Equal(nextKey, span.End); {
		progress := &rewriteProgress{nextKey: nextKey}
		if nextKey, err = e.copyLiveRecords(&writer, progress, span.End, &shardTime); errors.Is(e.checkError(err), ErrDamaged) {
			var lost keyRange
			if lost, nextKey, err = e.findUnreadableRange(nextKey, span.End); err == nil {
				stored.lostRanges = append(stored.lostRanges, lost)
				err = e.copyReadableRecords(&writer, lost.first, nextKey, &shardTime)
			}
		}
		if err != nil {
			return err
		}
	}
	if err := writer.addStateTable(span, stored); err != nil {
		return err
	}
	e.setLostRanges(span.Shard, stored.lostRanges)
	if err := e.replaceSpan(e.ctx, shard, &writer); err != nil {
		return err
	}
	e.setExpiryState(shard, stored.histogram, stored.applied)
	e.refreshDamage()
	e.options.Logger.Error("removed a damaged table that blocked compactions", "shard", span.Shard, "lost_range_count", len(stored.lostRanges))
	return nil
}

// copyReadableRecords looks up each key of [lower, upper) that any table lists. A lookup succeeds although a scan
// fails, if the key has a newer version than the damaged table's, or that table's Bloom filter excludes the key.
func (e *Engine) copyReadableRecords(writer *tableWriter, lower, upper []byte, shardTime *shardtime.Time) error {
	reader, err := e.NewReader()
	if err != nil {
		return err
	}
	defer reader.Close()
	for {
		keys, err := e.listStoredKeys(lower, upper)
		if len(keys) == 0 || err != nil {
			return err
		}
		for _, key := range keys {
			value, err := reader.Get(key)
			if _, isLive := getExpiry(key, value, shardTime); isLive {
				err = writer.addEntry(key, value)
			}
			if err != nil && !errors.Is(err, ErrDamaged) {
				return err
			}
		}
		lower = slices.Concat(keys[len(keys)-1], []byte{0})
	}
}

// listStoredKeys returns the lowest salvageKeyCount keys of [lower, upper) that the tables have before their damage.
func (e *Engine) listStoredKeys(lower, upper []byte) (keys [][]byte, err error) {
	if bytes.Compare(lower, upper) >= 0 {
		return nil, nil
	}
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(lower, upper))
	if err != nil {
		return nil, err
	}
	for _, table := range slices.Concat(levels...) {
		if bytes.Compare(table.Smallest.UserKey, upper) >= 0 {
			continue
		}
		if keys, err = e.appendTableKeys(keys, getFileName(table), lower, upper); err != nil && !pebble.IsCorruptionError(err) {
			return nil, err
		}
		slices.SortFunc(keys, bytes.Compare)
		if keys = slices.CompactFunc(keys, bytes.Equal); len(keys) > salvageKeyCount {
			keys, upper = keys[:salvageKeyCount], keys[salvageKeyCount]
		}
	}
	return keys, nil
}

// appendTableKeys appends one key more than salvageKeyCount, if the table has that many, and keeps them after an error.
func (e *Engine) appendTableKeys(keys [][]byte, name string, lower, upper []byte) ([][]byte, error) {
	reader, err := e.openTable(name)
	if err != nil {
		return keys, err
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, lower, upper, sstable.AssertNoBlobHandles)
	if err != nil {
		return keys, err
	}
	defer iterator.Close()
	for entry, maxCount := iterator.SeekGE(lower, 0), len(keys)+salvageKeyCount; entry != nil && len(keys) <= maxCount; entry = iterator.Next() {
		// A table can have several versions of a key.
		if len(keys) == 0 || !bytes.Equal(keys[len(keys)-1], entry.K.UserKey) {
			keys = append(keys, bytes.Clone(entry.K.UserKey))
		}
	}
	return keys, iterator.Error()
}

// findUnreadableRange bisects [first, end) for the next key from which the tables can be read, or else returns end.
func (e *Engine) findUnreadableRange(first, end []byte) (lost keyRange, nextKey []byte, err error) {
	toNumber := func(key []byte) *big.Int {
		var prefix [lostBoundSize]byte
		copy(prefix[:], key)
		return new(big.Int).SetBytes(prefix[:])
	}
	toKey := func(number *big.Int) []byte { return number.FillBytes(make([]byte, lostBoundSize)) }
	low, high, nextKey := toNumber(first), toNumber(end), end
	for {
		middle := new(big.Int).Add(low, high)
		if middle.Rsh(middle, 1).Cmp(low) == 0 {
			return keyRange{first, toKey(high)}, nextKey, nil
		}
		iterator, err := e.db.NewIter(&pebble.IterOptions{LowerBound: toKey(middle), UpperBound: end})
		if err != nil {
			return lost, nil, err
		}
		iterator.First()
		switch err := e.checkError(iterator.Close()); {
		case err == nil:
			high, nextKey = middle, toKey(middle)
		case errors.Is(err, ErrDamaged):
			low = middle
		default:
			return lost, nil, err
		}
	}
}
