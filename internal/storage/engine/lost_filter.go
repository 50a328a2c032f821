package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/FastFilter/xorfilter"
	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wire"
)

// The filter of an unreadable or lost range has a tag, and then the Bloom filter of a table or the parts of a run's narrow
// filter that overlap the range. Either is of engine keys. One that is empty, or whose file is missing or damaged, excludes no key.
//
// Invariant: a salvage drops a readable record only if the filter that it stores matches the record's key.
const (
	bloomFilterTag = 1
	runFilterTag   = 2
)

// getFilterPath includes the bounds, so that a file that remains from an interrupted salvage matches no other range.
// Earlier releases wrote the suffix ".filter", and such a file may exclude the keys of a run.
func (e *Engine) getFilterPath(shardID uint32, index int, lost keyRange) string {
	return e.fs.PathJoin(e.getSalvagePath(shardID), fmt.Sprintf("%d-%016x.key-filter", index, xxhash.Sum64(appendLostRanges(nil, []keyRange{lost}))))
}

// encodeRunFilter takes a range of a run's own keys. It returns nil if the run has been removed or its filter is unreadable.
func (e *Engine) encodeRunFilter(lost keyRange) (encoded []byte, err error) {
	runs := e.getRunSet(e.findShard(lost.first)).listRuns()
	index := slices.IndexFunc(runs, func(member *run) bool { return bytes.HasPrefix(lost.first, member.prefix) })
	if index < 0 {
		return nil, nil
	}
	filter := runs[index].filter.Load()
	if filter == nil {
		if filter, err = e.readFilter(runs[index], true); filter == nil {
			return nil, e.ignoreDamage(err)
		}
	}
	encoded = []byte{runFilterTag}
	for _, part := range filter.parts[filter.findPart(lost.first[runPrefixSize:]) : filter.findPart(lost.last[runPrefixSize:])+1] {
		narrow, isNarrow := part.hashes.(*xorfilter.BinaryFuse[uint8])
		if !isNarrow {
			narrow = makeNarrowFilter(part.hashes.(*xorfilter.BinaryFuse[uint16]))
		}
		// Unlike the library's encoding, this one needs no copy for each lookup.
		for _, field := range []uint64{narrow.Seed, uint64(narrow.SegmentLength), uint64(narrow.SegmentCountLength)} {
			encoded = binary.AppendUvarint(encoded, field)
		}
		encoded = wire.AppendBytes(encoded, narrow.Fingerprints)
	}
	return encoded, nil
}

// matchFilter returns false only if the encoded filter excludes an engine key.
func matchFilter(encoded, key []byte) bool {
	if filter, isBloom := bytes.CutPrefix(encoded, []byte{bloomFilterTag}); isBloom {
		return len(filter) == 0 || bloom.FilterPolicy(filterBitsPerKey).MayContain(pebble.TableFilter, filter, key)
	}
	parts, isRun := bytes.CutPrefix(encoded, []byte{runFilterTag})
	for decoder := wire.NewDecoder(parts); isRun && decoder.Len() > 0; {
		part := xorfilter.BinaryFuse[uint8]{
			Seed: decoder.ReadUvarint(), SegmentLength: uint32(decoder.ReadUvarint()), SegmentCountLength: uint32(decoder.ReadUvarint()), Fingerprints: decoder.ReadBytes(),
		}
		if part.SegmentLengthMask = part.SegmentLength - 1; decoder.Err() != nil || part.Contains(hashRunKey(key)) {
			return true
		}
	}
	return !isRun
}

// matchLostFilters reports whether a lost range may have had a record of key.
func (p *pinnedIterator) matchLostFilters(key []byte) bool {
	e := p.engine
	for shardID, ranges := range p.lostRanges {
		for index, lost := range ranges {
			if !lost.containsKey(key) {
				continue
			}
			if filter, err := disk.ReadFile(e.options.FS, e.getFilterPath(shardID, index, lost), formatVersion); err != nil || matchFilter(filter, key) {
				return true
			}
		}
	}
	return false
}
