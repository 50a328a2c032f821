package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The layout of Pebble's table format v7, which pebbleFormat pins.
const (
	tableFooterSize = 61
	filterBlockName = "fullfilter.rocksdb.BuiltinBloomFilter"
)

// checksumError is a block that fails its checksum.
type checksumError struct{ handle block.Handle }

func (e checksumError) Error() string {
	return fmt.Sprintf("the block of %d bytes at offset %d fails its checksum", e.handle.Length, e.handle.Offset)
}

func (checksumError) Unwrap() error { return pebble.ErrCorruption }

// checkedFile is a table whose reads verify the checksum before Pebble does. After a mismatch, Pebble would
// search for the flipped bit with up to 327,680 checksums of the block, which takes 18 s for 1 MiB.
type checkedFile struct{ vfs.File }

// ReadAt requires that buffer is one block with its trailer, or ends with the footer. Pebble reads nothing else.
func (f checkedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(buffer, offset)
	length := len(buffer) - block.TrailerLen
	if size < len(buffer) || length < 0 {
		return size, err
	}
	checksummer := block.Checksummer{Type: block.ChecksumTypeCRC32c}
	if checksummer.Checksum(buffer[:length], buffer[length]) == binary.LittleEndian.Uint32(buffer[length+1:]) {
		return size, err
	}
	// The magic number ends a footer, and a damaged one fails Pebble's own check.
	if len(buffer) == tableFooterSize {
		if info, err := f.Stat(); err != nil || offset+int64(size) == info.Size() {
			return size, err
		}
	}
	return 0, checksumError{block.Handle{Offset: uint64(offset), Length: uint64(length)}}
}

// readBlock returns the decompressed content of a block.
func (f checkedFile) readBlock(handle block.Handle) ([]byte, error) {
	stored := make([]byte, handle.Length+block.TrailerLen)
	if _, err := f.ReadAt(stored, int64(handle.Offset)); err != nil {
		return nil, err
	}
	compression, stored := block.CompressionIndicator(stored[handle.Length]), stored[:handle.Length]
	if compression == block.NoCompressionIndicator {
		return stored, nil
	}
	size, err := block.DecompressedLen(compression, stored)
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	return content, block.DecompressInto(compression, stored, content)
}

// readFooter requires that Pebble has opened the table, and so has verified the footer.
func (f checkedFile) readFooter() (metaindex, index block.Handle, err error) {
	info, err := f.Stat()
	if err != nil {
		return metaindex, index, err
	}
	footer := make([]byte, tableFooterSize)
	if _, err := f.ReadAt(footer, info.Size()-tableFooterSize); err != nil {
		return metaindex, index, err
	}
	// The first byte is the checksum type.
	metaindex, size := block.DecodeHandle(footer[1:])
	index, _ = block.DecodeHandle(footer[1+size:])
	if max(metaindex.Length, index.Length) > uint64(info.Size()) {
		return metaindex, index, fmt.Errorf("the footer has the handles %v and %v, beyond the file size %d", metaindex, index, info.Size())
	}
	return metaindex, index, nil
}

// readFilter returns the table's Bloom filter, or nil if it has none.
func (f checkedFile) readFilter(metaindex block.Handle) ([]byte, error) {
	content, err := f.readBlock(metaindex)
	if err != nil {
		return nil, err
	}
	var decoder colblk.KeyValueBlockDecoder
	decoder.Init(content)
	for name, value := range decoder.All() {
		if string(name) == filterBlockName {
			handle, _ := block.DecodeHandle(value)
			return f.readBlock(handle)
		}
	}
	return nil, nil
}

// findBlockEnd searches levelCount levels of the index for target, a block with keys from first on.
// It returns a key that is at or above those of target, and below all later ones, or nil if it finds no such block.
func (f checkedFile) findBlockEnd(index block.Handle, levelCount int, first []byte, target block.Handle) ([]byte, error) {
	content, err := f.readBlock(index)
	if err != nil {
		return nil, err
	}
	var iterator colblk.IndexIter
	if err := iterator.Init(pebble.DefaultComparer, content, block.IterTransforms{}); err != nil {
		return nil, err
	}
	for isValid := iterator.SeekGE(first); isValid; isValid = iterator.Next() {
		entry, err := iterator.BlockHandleWithProperties()
		if err != nil || entry.Handle == target {
			return bytes.Clone(iterator.Separator()), err
		}
		if levelCount > 1 {
			if end, err := f.findBlockEnd(entry.Handle, levelCount-1, first, target); end != nil || err != nil {
				return end, err
			}
		}
	}
	return nil, nil
}
