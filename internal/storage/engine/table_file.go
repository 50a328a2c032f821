package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// writebackSize bounds the dirty bytes of a table that is being written, so
// that its final sync does not delay the log's.
const writebackSize = 256 << 10

// tableFile writes a table in units of writebackSize and starts the writeback
// of each. Its writes fail once the engine stops, which ends a compaction.
type tableFile struct {
	// File is nil after a failed write. Pebble then calls only the methods below.
	vfs.File
	fs       *guardedFS
	category vfs.DiskWriteCategory
	buffer   []byte
	offset   int64
	// resumeTime is the end of the last pause.
	resumeTime time.Time
	// failure is the first error of writeBuffers.
	failure error
}

func (f *tableFile) Fd() uintptr { return vfs.InvalidFd }

func (f *tableFile) Write(data []byte) (int, error) {
	for remainder := data; len(remainder) > 0; {
		// A table that takes one write, such as a lone state key, needs no full buffer.
		if len(f.buffer) > 0 {
			f.buffer = slices.Grow(f.buffer, writebackSize-len(f.buffer))
		}
		size := min(len(remainder), writebackSize-len(f.buffer))
		f.buffer, remainder = append(f.buffer, remainder[:size]...), remainder[size:]
		if len(f.buffer) < writebackSize {
			break
		}
		if err := f.writeBuffers(); err != nil {
			return 0, err
		}
		if f.category == compactionCategory {
			f.fs.pauseCompaction(f.resumeTime)
			f.resumeTime = time.Now()
		}
	}
	return len(data), nil
}

// writeBuffers closes the file at its first error, because Pebble's Abort skips Close if Sync fails.
func (f *tableFile) writeBuffers() error {
	if f.failure == nil {
		if f.failure = f.flushBuffers(); f.failure != nil {
			_ = f.Close()
			f.File = nil
		}
	}
	return f.failure
}

func (f *tableFile) flushBuffers() error {
	if err := context.Cause(f.fs.ctx); err != nil {
		return err
	}
	size, err := f.File.Write(f.buffer)
	if f.category == compactionCategory || f.category == rewriteCategory {
		f.fs.maintenanceBytes.Add(uint64(size))
	}
	if f.offset += int64(size); err == nil && size == writebackSize {
		_, err = f.SyncTo(f.offset)
	}
	f.buffer = f.buffer[:0]
	return err
}

func (f *tableFile) Sync() error {
	if err := f.writeBuffers(); err != nil {
		return err
	}
	return f.File.SyncData()
}

func (f *tableFile) SyncData() error { return f.Sync() }

func (f *tableFile) Close() error {
	if f.File == nil {
		return nil
	}
	return f.File.Close()
}

// openedTable is a table that is open for reading.
type openedTable struct {
	vfs.File
	fs   *guardedFS
	path string
}

func (f *openedTable) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(buffer, offset)
	// Pebble's event listener reports a failed checksum.
	if err != nil && !errors.Is(err, pebble.ErrCorruption) {
		f.fs.checkTableRead(f.path, err)
	}
	return size, err
}
