package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wire"
)

// ErrOtherTerm means that the entry before a range has an unexpected term.
var ErrOtherTerm = errors.New("the preceding entry has another term")

// Range is the entries of one replica that ReadRanges is asked for, and its result.
type Range struct {
	Shard                 uint32
	ReplicaID             uint64
	FirstIndex, LastIndex uint64
	// PreviousTerm, unless 0, is the expected term of the entry before FirstIndex.
	PreviousTerm uint64

	// Entries has Count entries from FirstIndex on, in the encoding of wire.AppendEntry.
	Entries []byte
	Count   uint64
	// Err is ErrOtherTerm or one of the errors of ReadEntries. The entries before it are valid.
	Err error
}

// rangeSource is the first extent of a range.
type rangeSource struct {
	extentSource
	target *Range
}

// rangeRecord is a record whose entries up to lastIndex belong to a range.
type rangeRecord struct {
	source    *rangeSource
	lastIndex uint64
}

// ReadRanges reads about maxBytes from the oldest file that has the start of a range, in the order of that file, so
// many shards share each read. The other ranges get no entries. It blocks on the disk.
func (s *Store) ReadRanges(ranges []Range, maxBytes int) {
	sources := s.planRanges(ranges)
	if len(sources) == 0 {
		return
	}
	d, file := s.directory, sources[0].file
	if sources[0].locations != nil {
		// Each direct write to the active segment would have to invalidate the cached pages.
		d.fs = disk.BypassPageCache(d.fs, 0)
	}
	path := d.getPath(file.sequence, file.suffix)
	fileErr := d.useFile(path, func(file vfs.File) error { return readRangeSources(file, sources, int64(maxBytes)) })
	for _, source := range sources {
		target := source.target
		if target.Err != nil {
			target.Err = classifyReadError(path, target.Err)
		}
		// Readers do not pin files, so the error may come from a file that has been reused.
		if target.Err = cmp.Or(target.Err, fileErr); target.Err != nil && !s.isCurrentSource(target.Shard, source.extentSource) {
			target.Err = nil
		}
	}
}

// planRanges returns the extents of one file.
func (s *Store) planRanges(ranges []Range) (sources []rangeSource) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range ranges {
		target := &ranges[index]
		switch shard := s.index.shards[target.Shard]; {
		case shard == nil || shard.ReplicaID != target.ReplicaID || target.LastIndex > shard.LastIndex:
			target.Err = ErrUnavailable
		case target.FirstIndex <= shard.TruncatedIndex:
			target.Err = ErrTruncated
		case target.FirstIndex > target.LastIndex:
		case target.PreviousTerm != 0 && target.PreviousTerm != shard.FindTerm(target.FirstIndex-1):
			target.Err = ErrOtherTerm
		default:
			source := rangeSource{shard.getSource(shard.findExtentAfter(target.FirstIndex - 1)), target}
			if len(sources) > 0 && source.file.sequence < sources[0].file.sequence {
				sources = sources[:0]
			}
			if len(sources) == 0 || source.file == sources[0].file {
				sources = append(sources, source)
			}
		}
	}
	return sources
}

// readRangeSources returns the error of a read that several ranges share. It stores any other error in its range.
func readRangeSources(file vfs.File, sources []rangeSource, maxBytes int64) error {
	locations, records := mergeLocations(file, sources, maxBytes)
	prefetchBodies(file, locations)
	var data []byte
	for start, end := range groupReads(locations) {
		offset := int64(locations[start].offset)
		var err error
		if data, err = readRange(file, offset, locations[end-1].getEnd()-offset, data); err != nil {
			return err
		}
		for index := start; index < end; index++ {
			if target := records[index].source.target; target.Err == nil {
				target.Err = target.appendRecord(locations[index], records[index].lastIndex, data, offset)
			}
		}
	}
	return nil
}

// mergeLocations returns the first records of the file that belong to sources, up to the one that reaches maxBytes.
func mergeLocations(file vfs.File, sources []rangeSource, maxBytes int64) (locations []location, records []rangeRecord) {
	type pendingList struct {
		source    *rangeSource
		locations []location
		lastIndex uint64
	}
	getOffset := func(list pendingList) uint32 { return list.locations[0].offset }
	var lists []pendingList
	for index := range sources {
		list := pendingList{source: &sources[index], lastIndex: min(sources[index].lastIndex, sources[index].target.LastIndex)}
		target := list.source.target
		if list.locations, target.Err = list.source.loadLocations(file, target.FirstIndex, list.lastIndex); target.Err == nil {
			lists = append(lists, list)
		}
	}
	// The list with the lowest offset is last.
	slices.SortFunc(lists, func(a, b pendingList) int { return cmp.Compare(getOffset(b), getOffset(a)) })
	for len(lists) > 0 && (len(locations) == 0 || maxBytes > 0) {
		list := lists[len(lists)-1]
		next, record := list.locations[0], rangeRecord{list.source, list.lastIndex}
		if lists, list.locations = lists[:len(lists)-1], list.locations[1:]; len(list.locations) > 0 {
			record.lastIndex = list.locations[0].firstIndex - 1
			index, _ := slices.BinarySearchFunc(lists, getOffset(list), func(other pendingList, offset uint32) int {
				return cmp.Compare(offset, getOffset(other))
			})
			lists = slices.Insert(lists, index, list)
		}
		locations, records, maxBytes = append(locations, next), append(records, record), maxBytes-int64(next.size)
	}
	return locations, records
}

// appendRecord adds the entries up to lastIndex of the record at l in data, which starts at dataOffset.
func (r *Range) appendRecord(l location, lastIndex uint64, data []byte, dataOffset int64) error {
	body, err := l.slice(data, dataOffset)
	if err != nil {
		return err
	}
	decoder, start := wire.NewDecoder(body), 0
	for index := l.firstIndex; index <= lastIndex; index++ {
		if index == r.FirstIndex {
			start = len(body) - decoder.Len()
		}
		decoder.ReadEntryFields()
	}
	if err := decoder.Err(); err != nil {
		return fmt.Errorf("record at offset %d: %w", l.offset, errors.Join(err, disk.ErrCorrupt))
	}
	r.Entries, r.Count = append(r.Entries, body[start:len(body)-decoder.Len()]...), lastIndex+1-r.FirstIndex
	return nil
}
