package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// A MANIFEST record is a sequence of chunks, each with a checksum (4 bytes), a
// size (2), a type (1) and a payload.
const chunkHeaderSize = 7

// openManifestCount is the number of files of at most the MANIFEST's size that Open adds.
const openManifestCount = 3

func isManifest(name string) bool { return strings.HasPrefix(name, "MANIFEST-") }

// manifestFile writes a MANIFEST and its copy, whose name Pebble ignores. A record counts once both are synced.
type manifestFile struct {
	*metadataFile
	copyFile *metadataFile
}

func (f manifestFile) Write(data []byte) (int, error) {
	_, _ = f.metadataFile.Write(data) // guardedFS records any error.
	return f.copyFile.Write(data)
}

func (f manifestFile) Sync() error { return errors.Join(f.metadataFile.Sync(), f.copyFile.Sync()) }

func (f manifestFile) SyncData() error { return f.Sync() }

func (f manifestFile) Close() error { return errors.Join(f.metadataFile.Close(), f.copyFile.Close()) }

// recoverManifest verifies the current MANIFEST and makes it durable. After a
// process crash its last record may be in the page cache only. Pebble would
// use that record, and delete the tables that it replaces, without a sync.
//
// It writes new files, because no sync writes the pages of one that has failed.
// Both files have every record that counts, so the one with more valid records is right.
func (e *Engine) recoverManifest() error {
	fs, directory := e.options.FS, e.options.Directory
	path, err := findManifest(fs, directory)
	if err != nil {
		return err
	}
	data, validSize, err := readManifest(fs, path)
	copied, copiedSize, copyError := readManifest(fs, path+disk.CopySuffix)
	if isIOError(copyError) && err == nil && validSize == len(data) {
		// An intact MANIFEST needs no copy. After an invalid last record, only the copy shows whether that record counts.
		e.options.Logger.Warn("replacing the unreadable copy of the MANIFEST", "error", copyError)
		copyError = nil
	}
	for _, readError := range []error{err, copyError} {
		if readError != nil && !errors.Is(markCorruption(readError), disk.ErrCorrupt) {
			return readError
		}
	}
	// After a lost write, either file can show valid records of a freed MANIFEST.
	if commonSize := min(validSize, copiedSize); !bytes.Equal(data[:commonSize], copied[:commonSize]) {
		return fmt.Errorf("%s and its copy have different valid records in their first %d bytes: %w", path, commonSize, disk.ErrCorrupt)
	}
	if copyError == nil && copiedSize > validSize {
		e.options.Logger.Warn("restoring a damaged or torn MANIFEST from its copy", "path", path, "error", err)
		data = copied
	} else if err != nil {
		return err
	}
	// The copy keeps every record that counts if a power loss tears the write in place.
	if copyError == nil && copiedSize <= validSize && errors.Is(e.checkFreeSpace(openManifestCount*uint64(len(data))), ErrNoSpace) {
		// Open reports any damage, and may fit without this.
		if err := e.removeObsoleteTables(path, data); err != nil {
			e.options.Logger.Warn("cannot free the space of obsolete tables", "error", err)
		}
	}
	if err := disk.ReplaceFile(fs, path, data); err != nil {
		return err
	}
	// An earlier release deletes no copies.
	names, err := fs.List(directory)
	for _, name := range names {
		if err == nil && isManifest(name) && strings.HasSuffix(name, disk.CopySuffix) {
			err = fs.Remove(fs.PathJoin(directory, name))
		}
	}
	if err != nil {
		return err
	}
	return disk.IgnoreFullDisk(disk.ReplaceFile(fs, path+disk.CopySuffix, data))
}

// replaceManifest removes the bounds of deleted tables, which may be erased keys, unless the disk is too full.
// Pebble writes a new MANIFEST only with its first change after pebble.Open, and keeps the previous one for debugging.
func (e *Engine) replaceManifest() error {
	fs, directory := e.options.FS, e.options.Directory
	path, err := findManifest(fs, directory)
	if err != nil {
		return err
	}
	// The MANIFEST may be gone after a compaction's change, which has then written the new one.
	if info, err := fs.Stat(path); err == nil && e.checkFreeSpace(openManifestCount*uint64(info.Size())) == nil {
		// The flush of Pebble's empty memtable is such a change.
		if err := cmp.Or(e.db.Flush(), e.fs.getFailure()); err != nil {
			return err
		}
	}
	path, err = findManifest(fs, directory)
	if err != nil {
		return err
	}
	// A compaction may be moving the marker, and may create a later MANIFEST.
	if err := disk.SyncDirectory(fs, directory); err != nil {
		return err
	}
	currentName := fs.PathBase(path)
	names, err := fs.List(directory)
	for _, name := range names {
		isEarlier := cmp.Or(cmp.Compare(len(name), len(currentName)), cmp.Compare(name, currentName)) < 0
		if err == nil && isManifest(name) && isEarlier {
			// Pebble removes the oldest ones concurrently.
			if err = e.fs.Remove(fs.PathJoin(directory, name)); errors.Is(err, os.ErrNotExist) {
				err = nil
			}
		}
	}
	return err
}

// removeObsoleteTables deletes obsolete tables and the output of an interrupted compaction, which may fill the disk.
// Pebble does so only after it has written a new MANIFEST. data is the content of the MANIFEST at path.
func (e *Engine) removeObsoleteTables(path string, data []byte) error {
	fs, directory := e.options.FS, e.options.Directory
	readOnly := newReadOnlyEngine(fs, directory)
	defer readOnly.cancel(ErrClosed)
	if err := readOnly.openPebble(); err != nil {
		return err
	}
	levels, err := readOnly.db.SSTables()
	if err := errors.Join(err, readOnly.db.Close()); err != nil {
		return err
	}
	liveNames := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		liveNames[getFileName(table)] = true
	}
	names, err := fs.List(directory)
	if names = slices.DeleteFunc(names, func(name string) bool { return !isTable(name) || liveNames[name] }); err != nil || len(names) == 0 {
		return err
	}
	// The record that has made a table obsolete must be durable first. A write in place needs no space.
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(bytes.Clone(data), 0); err == nil {
		err = file.Sync()
	}
	err = errors.Join(err, file.Close())
	for index := 0; err == nil && index < len(names); index++ {
		err = fs.Remove(fs.PathJoin(directory, names[index]))
	}
	// A journaling file system reuses the blocks only after this sync.
	return errors.Join(err, disk.SyncDirectory(fs, directory))
}

// verifyManifest checks the current MANIFEST, and its copy if there is one.
func verifyManifest(fs disk.FS, directory string) error {
	path, err := findManifest(fs, directory)
	if err != nil {
		return err
	}
	if _, _, err := readManifest(fs, path); err != nil {
		return err
	}
	if _, _, err := readManifest(fs, path+disk.CopySuffix); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// findManifest returns the path of the current MANIFEST.
func findManifest(fs disk.FS, directory string) (string, error) {
	name, err := atomicfs.ReadMarker(fs, directory, "manifest")
	if err == nil && name == "" {
		err = fmt.Errorf("no MANIFEST marker: %w", disk.ErrCorrupt)
	}
	return fs.PathJoin(directory, name), err
}

// readManifest returns a MANIFEST and the size of its records before the first invalid one, also with disk.ErrCorrupt.
func readManifest(fs disk.FS, path string) (data []byte, validSize int, err error) {
	if data, err = disk.ReadBytes(fs, path); err != nil {
		return nil, 0, err
	}
	if validSize, err = checkManifestRecords(data); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return data, validSize, err
}

// checkManifestRecords fails if a valid record follows an invalid one. Each
// record is synced before the next is written, so only the last can be torn,
// but Pebble treats any invalid record as the end of the file.
func checkManifestRecords(data []byte) (validSize int, _ error) {
	reader := record.NewReader(bytes.NewReader(data), 0)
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
		return 0, fmt.Errorf("no valid record: %w", disk.ErrCorrupt)
	}
	for offset := validSize + chunkHeaderSize; offset+chunkHeaderSize <= len(data); offset++ {
		if isRecordStart(data[offset:]) {
			return validSize, fmt.Errorf("invalid record at offset %d precedes a valid one at %d: %w", validSize, offset, disk.ErrCorrupt)
		}
	}
	return validSize, nil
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
