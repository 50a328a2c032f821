package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// A MANIFEST record is a sequence of chunks, each with a checksum (4 bytes), a
// size (2), a type (1) and a payload.
const chunkHeaderSize = 7

// recoverManifest verifies the current MANIFEST and makes it durable. After a
// process crash its last record may be in the page cache only. Pebble would
// use that record, and delete the tables that it replaces, without a sync.
//
// It writes a copy, because no sync writes the pages of one that has failed.
func recoverManifest(fs disk.FS, directory string) error {
	path, data, err := verifyManifest(fs, directory)
	if err != nil {
		return err
	}
	return disk.ReplaceFile(fs, path, data)
}

// verifyManifest checks the current MANIFEST and returns its path and content.
func verifyManifest(fs disk.FS, directory string) (string, []byte, error) {
	name, err := atomicfs.ReadMarker(fs, directory, "manifest")
	if err != nil {
		return "", nil, err
	}
	if name == "" {
		return "", nil, fmt.Errorf("no MANIFEST marker: %w", disk.ErrCorrupt)
	}
	path := fs.PathJoin(directory, name)
	file, err := fs.Open(path)
	if err != nil {
		return "", nil, err
	}
	data, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return "", nil, err
	}
	if err := checkManifestRecords(data); err != nil {
		return "", nil, fmt.Errorf("%s: %w", path, err)
	}
	return path, data, nil
}

// checkManifestRecords fails if a valid record follows an invalid one. Each
// record is synced before the next is written, so only the last can be torn,
// but Pebble treats any invalid record as the end of the file.
func checkManifestRecords(data []byte) error {
	reader := record.NewReader(bytes.NewReader(data), 0)
	validSize := 0
	for {
		payload, err := reader.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, payload)
		}
		if err != nil {
			break
		}
		validSize = int(reader.Offset())
	}
	if validSize == 0 {
		return fmt.Errorf("no valid record: %w", disk.ErrCorrupt)
	}
	for offset := validSize + chunkHeaderSize; offset+chunkHeaderSize <= len(data); offset++ {
		if isRecordStart(data[offset:]) {
			return fmt.Errorf("invalid record at offset %d precedes a valid one at %d: %w", validSize, offset, disk.ErrCorrupt)
		}
	}
	return nil
}

// isRecordStart reports whether data begins with the valid first chunk of a
// record. Pebble's reader is too slow to try at every offset, because it
// searches each invalid chunk for a flipped bit.
func isRecordStart(data []byte) bool {
	const fullChunk, firstChunk, checksumMask = 1, 2, 0xa282ead8
	chunkType, end := data[chunkHeaderSize-1], chunkHeaderSize+int(binary.LittleEndian.Uint16(data[4:]))
	return (chunkType == fullChunk || chunkType == firstChunk) && end <= len(data) &&
		bits.RotateLeft32(disk.UpdateChecksum(0, data[chunkHeaderSize-1:end]), 17)+checksumMask == binary.LittleEndian.Uint32(data)
}
