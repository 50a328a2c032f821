package logstore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

const (
	controlName   = "control"
	segmentSuffix = ".segment"
	movedSuffix   = ".moved"
)

// directory names, reads and writes the log's files.
type directory struct {
	fs             disk.FS
	path           string
	bufferedWrites bool
}

func (d directory) getControlPath() string { return d.fs.PathJoin(d.path, controlName) }

func (d directory) getPath(sequence uint64, suffix string) string {
	return d.fs.PathJoin(d.path, fmt.Sprintf("%012d%s", sequence, suffix))
}

// listing holds the ascending sequence numbers of the files in a directory.
type listing struct {
	hasControl      bool
	segments, moved []uint64
	temporaryPaths  []string
}

func (d directory) listFiles() (listing, error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return listing{}, classifyReadError(d.path, err)
	}
	var result listing
	for _, name := range names {
		if sequence, ok := parseSequence(name, segmentSuffix); ok {
			result.segments = append(result.segments, sequence)
		} else if sequence, ok := parseSequence(name, movedSuffix); ok {
			result.moved = append(result.moved, sequence)
		} else if strings.HasSuffix(name, disk.TemporarySuffix) {
			result.temporaryPaths = append(result.temporaryPaths, d.fs.PathJoin(d.path, name))
		}
		result.hasControl = result.hasControl || name == controlName
	}
	slices.Sort(result.segments)
	slices.Sort(result.moved)
	return result, nil
}

// HasLog reports whether the names in a directory include the file without which no log opens.
func HasLog(names []string) bool { return slices.Contains(names, controlName) }

func parseSequence(name, suffix string) (uint64, bool) {
	digits, found := strings.CutSuffix(name, suffix)
	sequence, err := strconv.ParseUint(digits, 10, 64)
	return sequence, found && err == nil
}

// classifyReadError marks a missing or short file as corruption.
func classifyReadError(path string, err error) error {
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", err, disk.ErrCorrupt)
	}
	return fmt.Errorf("read %s: %w", path, err)
}

// useFile opens a file for reading during the call of use. Readers keep no
// file open, so the number of descriptors does not grow with the retention.
func (d directory) useFile(path string, use func(vfs.File) error) error {
	file, err := d.fs.Open(path)
	if err == nil {
		err = errors.Join(use(file), file.Close())
	}
	if err != nil {
		return classifyReadError(path, err)
	}
	return nil
}

// readFile reads a whole file, into buffer if that is large enough.
func (d directory) readFile(path string, buffer []byte) ([]byte, error) {
	err := d.useFile(path, func(file vfs.File) error {
		info, err := file.Stat()
		if err == nil {
			buffer, err = readRange(file, 0, info.Size(), buffer)
		}
		return err
	})
	return buffer, err
}

// readRange reads size bytes at offset, into buffer if that is large enough.
func readRange(file io.ReaderAt, offset, size int64, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(size))[:size]
	if count, err := file.ReadAt(buffer, offset); count < len(buffer) {
		return nil, fmt.Errorf("%d bytes at offset %d: %w", size, offset, err)
	}
	return buffer, nil
}

// openForWrite opens an existing file for aligned writes.
func (d directory) openForWrite(path string) (disk.DirectFile, error) {
	if d.bufferedWrites {
		return d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	return d.fs.OpenDirect(path)
}

func writeDurably(file disk.DirectFile, data []byte, offset int64) error {
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
