package logstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/wire"
)

// A footer ends a sealed segment or a moved file:
//
//	copy | one location table per shard | summary | summary size (4) | salted summary CRC (4)
//
// The copy repeats the last three parts, and ends with a tag by which it is found. Earlier releases ignore it.
// Open reads only the summary. A location table is read when its entries are.
const footerTrailerSize = 8

// Generous estimates of a footer's size per record and per shard.
const (
	footerBytesPerRecord = 12
	footerBytesPerShard  = 128
)

// ErrChecksum reports a damaged record or location table. Each belongs to one shard. It wraps disk.ErrCorrupt.
var ErrChecksum = fmt.Errorf("checksum mismatch: %w", disk.ErrCorrupt)

// span is a checksummed byte range of a file.
type span struct{ offset, size, checksum uint32 }

func (s span) getEnd() int64 { return int64(s.offset) + int64(s.size) }

// slice returns the span's verified bytes from data, which starts at dataOffset.
func (s span) slice(data []byte, dataOffset int64) ([]byte, error) {
	content := data[int64(s.offset)-dataOffset:][:s.size]
	if disk.UpdateChecksum(0, content) != s.checksum {
		return nil, fmt.Errorf("%d bytes at offset %d: %w", s.size, s.offset, ErrChecksum)
	}
	return content, nil
}

// location is the body of an append record. Its entries are live up to the
// next location's firstIndex.
type location struct {
	span
	firstIndex uint64
}

// footerExtent describes one shard's entries in a file.
type footerExtent struct {
	shard      uint32
	firstIndex uint64
	// previousSequence is the segment that holds entry firstIndex-1, or 0.
	previousSequence uint64
	// locations is the input of encodeFooter, and table is where they are stored.
	locations []location
	table     span
}

type footer struct {
	// dataSize is the end of the last frame or moved record.
	dataSize int64
	extents  []footerExtent
	// checkpoint is empty in a moved file.
	checkpoint []byte
	// copySize is set by encodeFooter.
	copySize int64
	// isFromCopy is set by decodeFooter if the summary is damaged.
	isFromCopy bool
}

func getCopyTag(salt uint64) []byte { return binary.LittleEndian.AppendUint64(nil, ^salt) }

// encodeFooter returns the footer's bytes and sets each table, except for its offset.
func encodeFooter(f *footer, salt uint64) []byte {
	sizeEstimate := 0
	for _, e := range f.extents {
		sizeEstimate += len(e.locations) * footerBytesPerRecord
	}
	data := make([]byte, 0, sizeEstimate)
	summary := appendUvarints(nil, uint64(f.dataSize), uint64(len(f.extents)))
	for i := range f.extents {
		e, start := &f.extents[i], len(data)
		data = appendLocations(data, e.locations)
		e.table = span{size: uint32(len(data) - start), checksum: disk.UpdateChecksum(0, data[start:])}
		summary = appendUvarints(summary, uint64(e.shard), e.firstIndex, e.previousSequence, uint64(e.table.size))
		summary = binary.LittleEndian.AppendUint32(summary, e.table.checksum)
	}
	summary = append(summary, f.checkpoint...)
	checksum, tag := disk.UpdateChecksum(uint32(salt), summary), getCopyTag(salt)
	summary = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(summary, uint32(len(summary))), checksum)
	f.copySize = int64(len(summary) + len(tag))
	return slices.Concat(summary, tag, data, summary)
}

// setTableOffsets sets the offset of each table, given that of the footer.
func (f *footer) setTableOffsets(offset int64) {
	offset += f.copySize
	for i := range f.extents {
		f.extents[i].table.offset = uint32(offset)
		offset += int64(f.extents[i].table.size)
	}
}

func (r *recovery) readFooter(path string, salt uint64) (f *footer, fileSize int64, err error) {
	err = r.directory.useFile(path, func(file vfs.File) error {
		info, err := file.Stat()
		if err == nil {
			fileSize = info.Size()
			f, err = decodeFooter(file, fileSize, salt)
		}
		return err
	})
	if err == nil && f.isFromCopy && !slices.Contains(r.damagedSummaryPaths, path) {
		r.damagedSummaryPaths = append(r.damagedSummaryPaths, path)
	}
	return f, fileSize, err
}

// readSummary returns the summary whose trailer ends at end, or nil if that is invalid.
func readSummary(file io.ReaderAt, end int64, salt uint64) ([]byte, error) {
	if end < footerTrailerSize {
		return nil, nil
	}
	trailer, err := readRange(file, end-footerTrailerSize, footerTrailerSize, nil)
	if err != nil {
		return nil, err
	}
	size := int64(binary.LittleEndian.Uint32(trailer))
	if size > end-footerTrailerSize {
		return nil, nil
	}
	summary, err := readRange(file, end-footerTrailerSize-size, size, nil)
	if err != nil || disk.UpdateChecksum(uint32(salt), summary) != binary.LittleEndian.Uint32(trailer[4:]) {
		return nil, err
	}
	return summary, nil
}

// readSummaryCopy returns the copy of the summary, or nil, and the offset of the first location table.
func readSummaryCopy(file io.ReaderAt, fileSize int64, salt uint64) (summary []byte, tableOffset int64, err error) {
	data, err := readRange(file, 0, fileSize, nil)
	if err != nil {
		return nil, 0, err
	}
	tag := getCopyTag(salt)
	end := bytes.LastIndex(data, tag)
	summary, err = readSummary(file, int64(end), salt)
	return summary, int64(end + len(tag)), err
}

func decodeFooter(file io.ReaderAt, fileSize int64, salt uint64) (*footer, error) {
	errInvalid := fmt.Errorf("invalid footer in file of %d bytes: %w", fileSize, disk.ErrCorrupt)
	if fileSize > math.MaxUint32 {
		return nil, errInvalid
	}
	var copyEnd int64
	summary, err := readSummary(file, fileSize, salt)
	isFromCopy := summary == nil && err == nil
	if isFromCopy {
		summary, copyEnd, err = readSummaryCopy(file, fileSize, salt)
	}
	if err != nil {
		return nil, err
	} else if summary == nil {
		return nil, errInvalid
	}
	offset := fileSize - footerTrailerSize - int64(len(summary))
	decoder := wire.NewDecoder(summary)
	f := &footer{dataSize: int64(readUint32(&decoder)), isFromCopy: isFromCopy}
	f.extents = make([]footerExtent, decoder.ReadCount())
	for i := range f.extents {
		f.extents[i] = footerExtent{
			shard: readUint32(&decoder), firstIndex: decoder.ReadUvarint(), previousSequence: decoder.ReadUvarint(),
			table: span{size: readUint32(&decoder), checksum: readChecksum(&decoder)},
		}
		offset -= int64(f.extents[i].table.size)
	}
	f.checkpoint = decoder.ReadRaw(decoder.Len())
	// In a truncated file the tables do not follow the copy.
	if decoder.Err() != nil || offset < f.dataSize || isFromCopy && offset != copyEnd {
		return nil, errInvalid
	}
	f.setTableOffsets(offset)
	return f, nil
}

// appendLocations encodes each location as its distance from the previous one,
// in entries and in bytes, its size and its checksum.
func appendLocations(buffer []byte, locations []location) []byte {
	previous := location{firstIndex: locations[0].firstIndex}
	for _, l := range locations {
		buffer = appendUvarints(buffer, l.firstIndex-previous.firstIndex, uint64(int64(l.offset)-previous.getEnd()), uint64(l.size))
		buffer = binary.LittleEndian.AppendUint32(buffer, l.checksum)
		previous = l
	}
	return buffer
}

func readLocations(file io.ReaderAt, table span, firstIndex uint64) ([]location, error) {
	data, err := readTable(file, table)
	if err != nil {
		return nil, err
	}
	return decodeLocations(data, firstIndex, table.offset)
}

// readTable returns the verified bytes of a location table.
func readTable(file io.ReaderAt, table span) ([]byte, error) {
	data, err := readRange(file, int64(table.offset), int64(table.size), nil)
	if err != nil {
		return nil, err
	}
	return table.slice(data, int64(table.offset))
}

// decodeLocations returns at least one location.
func decodeLocations(table []byte, firstIndex uint64, dataSize uint32) ([]location, error) {
	const minEncodedSize = 7
	locations := make([]location, 0, len(table)/minEncodedSize)
	for decoder := newLocationDecoder(table, firstIndex, dataSize); decoder.Len() > 0 || len(locations) == 0; {
		if err := decoder.readLocation(); err != nil {
			return nil, err
		}
		locations = append(locations, decoder.last)
	}
	return locations, nil
}

// locationDecoder decodes a table whose records all end at or before dataSize. Its locations ascend in both index and offset.
type locationDecoder struct {
	wire.Decoder
	dataSize uint32
	// last is the result of readLocation, which has succeeded count times.
	last  location
	count int
}

func newLocationDecoder(table []byte, firstIndex uint64, dataSize uint32) locationDecoder {
	return locationDecoder{Decoder: wire.NewDecoder(table), dataSize: dataSize, last: location{firstIndex: firstIndex}}
}

func (d *locationDecoder) readLocation() error {
	entryCount := readUint32(&d.Decoder)
	offset := d.last.getEnd() + int64(readUint32(&d.Decoder))
	d.last = location{span{uint32(offset), readUint32(&d.Decoder), readChecksum(&d.Decoder)}, d.last.firstIndex + uint64(entryCount)}
	if d.Err() != nil || offset+int64(d.last.size) > int64(d.dataSize) || (entryCount == 0) != (d.count == 0) {
		return fmt.Errorf("invalid location %d: %w", d.count, disk.ErrCorrupt)
	}
	d.count++
	return nil
}
