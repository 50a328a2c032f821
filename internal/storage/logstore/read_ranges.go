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

// rangeSource is the first extent of a range, and iterates over its records. It decodes no more of a table than it returns.
type rangeSource struct {
	extentSource
	target *Range
	// decoder has the remainder of the table, if the locations are not in memory.
	decoder locationDecoder
	// record is the current one. If hasNext is set, next follows it.
	record struct {
		location
		rangeRecord
	}
	next    location
	hasNext bool
	// sizeBytes is that of the records that mergeLocations has taken.
	sizeBytes int
}

// rangeRecord is a record whose entries up to lastIndex belong to target.
type rangeRecord struct {
	target    *Range
	lastIndex uint64
}

// seekFirstRecord moves to the record with the target's first entry.
func (s *rangeSource) seekFirstRecord(file vfs.File) (err error) {
	if s.locations != nil {
		s.locations = s.locations[countLocationsBefore(s.locations, s.target.FirstIndex+1)-1:]
	} else {
		table, err := readTable(file, s.table)
		if err != nil {
			return err
		}
		s.decoder = newLocationDecoder(table, s.firstIndex, s.table.offset)
	}
	if err = s.advanceRecord(); err == nil && !s.hasNext {
		return fmt.Errorf("the table at offset %d has no location: %w", s.table.offset, disk.ErrCorrupt)
	}
	for err == nil && s.hasNext && s.next.firstIndex <= s.target.FirstIndex {
		err = s.advanceRecord()
	}
	return err
}

// advanceRecord makes next the current record.
func (s *rangeSource) advanceRecord() (err error) {
	s.record.location, s.record.target, s.record.lastIndex = s.next, s.target, min(s.lastIndex, s.target.LastIndex)
	switch {
	case len(s.locations) > 0:
		s.next, s.locations = s.locations[0], s.locations[1:]
	case s.decoder.Len() > 0:
		err = s.decoder.readLocation()
		s.next = s.decoder.last
	default:
		s.hasNext = false
		return nil
	}
	if s.hasNext = s.next.firstIndex <= s.record.lastIndex; s.hasNext {
		s.record.lastIndex = s.next.firstIndex - 1
	}
	return err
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
		s.recentFrames.noteReader(min(maxRecentSize, s.options.SegmentSize/2))
	}
	path := d.getPath(file.sequence, file.suffix)
	fileErr := d.useFile(path, func(opened vfs.File) error {
		if file.suffix == segmentSuffix {
			opened = recentFile{opened, file.sequence, &s.recentFrames}
		}
		return readRangeSources(opened, sources, int64(maxBytes))
	})
	for index := range sources {
		source, target := &sources[index], sources[index].target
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
func (s *Store) planRanges(ranges []Range) []rangeSource {
	sources := make([]rangeSource, 0, len(ranges))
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
			source := rangeSource{extentSource: shard.getSource(shard.findExtentAfter(target.FirstIndex - 1)), target: target}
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
	allocateEntries(sources)
	var data []byte
	for start, end := range groupReads(locations) {
		offset := int64(locations[start].offset)
		var err error
		if data, err = readRange(file, offset, locations[end-1].getEnd()-offset, data); err != nil {
			return err
		}
		for index := start; index < end; index++ {
			if target := records[index].target; target.Err == nil {
				target.Err = target.appendRecord(locations[index], records[index].lastIndex, data, offset)
			}
		}
	}
	return nil
}

// mergeLocations returns the first records of the file that belong to sources, up to the one that reaches maxBytes.
func mergeLocations(file vfs.File, sources []rangeSource, maxBytes int64) (locations []location, records []rangeRecord) {
	// keys ascend, and the last one is that of the source with the lowest offset. The low half of a key is the index of its source.
	keys := make([]uint64, 0, len(sources))
	insertKey := func(index int) {
		key := uint64(^sources[index].record.offset)<<32 | uint64(index)
		keyIndex, _ := slices.BinarySearch(keys, key)
		keys = slices.Insert(keys, keyIndex, key)
	}
	for index := range sources {
		source := &sources[index]
		if source.target.Err = source.seekFirstRecord(file); source.target.Err == nil {
			insertKey(index)
		}
	}
	for len(keys) > 0 && (len(locations) == 0 || maxBytes > 0) {
		index := int(uint32(keys[len(keys)-1]))
		source := &sources[index]
		keys, locations, records = keys[:len(keys)-1], append(locations, source.record.location), append(records, source.record.rangeRecord)
		maxBytes, source.sizeBytes = maxBytes-int64(source.record.size), source.sizeBytes+int(source.record.size)
		if !source.hasNext {
			continue
		}
		if source.target.Err = source.advanceRecord(); source.target.Err == nil {
			insertKey(index)
		}
	}
	return locations, records
}

// allocateEntries divides one buffer among the targets.
func allocateEntries(sources []rangeSource) {
	totalSize := 0
	for index := range sources {
		totalSize += sources[index].sizeBytes
	}
	buffer := make([]byte, totalSize)
	for index := range sources {
		source := &sources[index]
		source.target.Entries, buffer = buffer[:0:source.sizeBytes], buffer[source.sizeBytes:]
	}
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
