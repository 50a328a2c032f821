package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wire"
)

const (
	// maxReadGap is the most foreign bytes that a read spans to save a system call.
	maxReadGap = 8 << 10
	// maxReadSize bounds one read, unless it is a single record.
	maxReadSize = 256 << 10
	// maxReadExtentCount bounds the files that one ReadEntries call opens.
	maxReadExtentCount = 64
)

// fileID names a segment or a moved file.
type fileID struct {
	sequence uint64
	suffix   string
}

// extentSource is a copy of what is needed to read an extent without the mutex.
type extentSource struct {
	file                  fileID
	firstIndex, lastIndex uint64
	// If locations is nil, they are in table.
	locations []location
	table     span
}

func (s *shardState) getSource(i int) extentSource {
	e := &s.extents[i]
	source := extentSource{fileID{e.segment.sequence, segmentSuffix}, e.firstIndex, s.getLastIndex(i), e.locations, e.table}
	if e.isMoved() {
		source.file.suffix, source.table = movedSuffix, e.movedTable
	}
	return source
}

// loadLocations returns the locations of the entries from low to high, inclusive.
func (s *extentSource) loadLocations(file io.ReaderAt, low, high uint64) (locations []location, err error) {
	if locations = s.locations; locations == nil {
		if locations, err = readLocations(file, s.table, s.firstIndex); err != nil {
			return nil, err
		}
	}
	return locations[countLocationsBefore(locations, low+1)-1 : countLocationsBefore(locations, high+1)], nil
}

// bodyVisitor receives a verified record body, whose entries are live up to
// lastIndex. body is valid during the call only.
type bodyVisitor func(l location, lastIndex uint64, body []byte) error

// visitBodies visits locations[start:end] in data, which starts at dataOffset.
// high is the last index of the last location.
func visitBodies(locations []location, start, end int, high uint64, data []byte, dataOffset int64, visit bodyVisitor) error {
	for i := start; i < end; i++ {
		lastIndex := high
		if i+1 < len(locations) {
			lastIndex = locations[i+1].firstIndex - 1
		}
		body, err := locations[i].slice(data, dataOffset)
		if err == nil {
			err = visit(locations[i], lastIndex, body)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readBodies visits the records with the entries from low to high, inclusive. It
// stops after the record that reaches maxBytes. Nearby records share one read.
func (d directory) readBodies(source extentSource, low, high uint64, maxBytes int64, visit bodyVisitor) error {
	return d.useFile(d.getPath(source.file.sequence, source.file.suffix), func(file vfs.File) error {
		locations, err := source.loadLocations(file, low, high)
		if err != nil {
			return err
		}
		count := 0
		for ; count < len(locations) && (count == 0 || maxBytes > 0); count++ {
			maxBytes -= int64(locations[count].size)
		}
		return readGroups(file, locations[:count], func(start, end int, data []byte, offset int64) error {
			return visitBodies(locations, start, end, high, data, offset, visit)
		})
	})
}

// readGroups visits each run locations[start:end] that shares one read. data starts at offset, and is not verified.
func readGroups(file vfs.File, locations []location, visit func(start, end int, data []byte, offset int64) error) (err error) {
	prefetchBodies(file, locations)
	var data []byte
	for start, end := range groupReads(locations) {
		offset := int64(locations[start].offset)
		if data, err = readRange(file, offset, locations[end-1].getEnd()-offset, data); err != nil {
			return err
		}
		if err := visit(start, end, data, offset); err != nil {
			return err
		}
	}
	return nil
}

// prefetchBodies starts all the reads at once. A shard's records are too far
// apart for the kernel's readahead, so each would wait for the device in turn.
func prefetchBodies(file vfs.File, locations []location) {
	for start, end := range groupReads(locations) {
		offset := int64(locations[start].offset)
		_ = file.Prefetch(offset, locations[end-1].getEnd()-offset) // The read reports any error.
	}
}

// groupReads yields the bounds of each run of locations that share one read.
func groupReads(locations []location) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for start, end := 0, 1; end <= len(locations); end++ {
			if end == len(locations) || int64(locations[end].offset)-locations[end-1].getEnd() > maxReadGap ||
				locations[end].getEnd()-int64(locations[start].offset) > maxReadSize {
				if !yield(start, end) {
					return
				}
				start = end
			}
		}
	}
}

// visitEntries visits the entries from low to high, inclusive, of the body at l.
func visitEntries(l location, body []byte, low, high uint64, visit func(index, term uint64, entryType raftpb.EntryType, data []byte) error) error {
	decoder := wire.NewDecoder(body)
	for index := l.firstIndex; index <= high; index++ {
		term, entryType, data := decoder.ReadEntryFields()
		if err := decoder.Err(); err != nil {
			return fmt.Errorf("entry %d at offset %d: %w: %w", index, l.offset, err, disk.ErrCorrupt)
		}
		if index >= low {
			if err := visit(index, term, entryType, data); err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadEntries returns at least one durable entry of [low, high), consecutive
// from low, up to about maxBytes. It blocks on the disk. Its errors include
// ErrTruncated, ErrUnavailable, ErrChecksum and disk.ErrCorrupt.
func (s *Store) ReadEntries(shard uint32, low, high uint64, maxBytes int) ([]*raftpb.Entry, error) {
	return s.readEntries(s.directory, shard, low, high, maxBytes)
}

// ReadUncachedEntries is ReadEntries without the page cache, which can hide damage on the device.
func (s *Store) ReadUncachedEntries(shard uint32, low, high uint64, maxBytes int) ([]*raftpb.Entry, error) {
	uncached := s.directory
	uncached.fs = disk.BypassPageCache(uncached.fs, 0)
	return s.readEntries(uncached, shard, low, high, maxBytes)
}

func (s *Store) readEntries(d directory, shard uint32, low, high uint64, maxBytes int) ([]*raftpb.Entry, error) {
	sources, err := s.planRead(shard, low, high)
	for err == nil {
		entries, failed, readErr := d.readSources(sources, low, high, maxBytes)
		if readErr == nil {
			return entries, nil
		}
		// Readers do not pin files, so the error may come from a file that has
		// been reused. It counts only if the index still refers to that file.
		if s.isCurrentSource(shard, failed) {
			err = readErr
		} else {
			sources, err = s.planRead(shard, low, high)
		}
	}
	return nil, fmt.Errorf("read entries [%d, %d) of shard %d: %w", low, high, shard, err)
}

func (s *Store) planRead(id uint32, low, high uint64) (sources []extentSource, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shard := s.index.shards[id]
	if shard == nil || low <= shard.TruncatedIndex {
		return nil, ErrTruncated
	} else if low > shard.LastIndex || low >= high {
		return nil, ErrUnavailable
	}
	for i := shard.findExtentAfter(low - 1); i < len(shard.extents) && shard.extents[i].firstIndex < high && len(sources) < maxReadExtentCount; i++ {
		sources = append(sources, shard.getSource(i))
	}
	return sources, nil
}

func (s *Store) isCurrentSource(id uint32, source extentSource) bool {
	s.purgeMoves.waitForReplacement()
	current, err := s.planRead(id, source.firstIndex, source.firstIndex+1)
	return err == nil && current[0].file == source.file && current[0].table == source.table
}

var errSizeLimit = errors.New("size limit reached")

func (d directory) readSources(sources []extentSource, low, high uint64, maxBytes int) (entries []*raftpb.Entry, failed extentSource, err error) {
	addEntry := func(index, term uint64, entryType raftpb.EntryType, data []byte) error {
		if len(entries) > 0 && len(data) > maxBytes {
			return errSizeLimit
		}
		maxBytes -= len(data)
		entries = append(entries, wire.NewEntry(index, term, entryType, bytes.Clone(data)))
		return nil
	}
	for _, source := range sources {
		last := min(high-1, source.lastIndex)
		err := d.readBodies(source, max(low, source.firstIndex), last, int64(maxBytes), func(l location, lastIndex uint64, body []byte) error {
			return visitEntries(l, body, low, lastIndex, addEntry)
		})
		if err != nil && !errors.Is(err, errSizeLimit) {
			return nil, source, err
		}
		if entries[len(entries)-1].GetIndex() < last || maxBytes <= 0 {
			break
		}
	}
	return entries, extentSource{}, nil
}
