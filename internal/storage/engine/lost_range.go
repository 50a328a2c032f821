package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"strconv"

	"github.com/dorellpay/onelog/internal/wire"
)

// A lost range is the keys of damaged blocks that a salvage has removed. A shard's list of them
// only grows, until an installation ends it.
//
// Invariant: a record in a lost range is its key's newest version. Any other key in it is
// unknown, unless the filter of the range's table or run excludes it.

const (
	// lostRangesTag starts no protobuf message, so a release without lost ranges reports corruption.
	lostRangesTag = 0
	// salvageDirectory has a directory for each shard with lost ranges, with their tables and filters.
	salvageDirectory = "salvaged"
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

func (e *Engine) getSalvagePath(shardID uint32) string {
	return e.fs.PathJoin(e.options.Directory, salvageDirectory, strconv.Itoa(int(shardID)))
}
