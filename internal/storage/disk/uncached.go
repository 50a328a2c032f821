package disk

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type uncachedFS struct {
	FS
	readaheadSize int
}

// BypassPageCache returns fs with an Open whose files read from the device, where the platform and the
// file system have O_DIRECT. The cached pages stay, because they may be the last intact copy.
// Each read of the device has at least readaheadSize bytes. Such a file allows only ReadAt, by one goroutine.
func BypassPageCache(fs FS, readaheadSize int) FS { return uncachedFS{fs, readaheadSize} }

func (fs uncachedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || file.Fd() == vfs.InvalidFd || setDirectFlag(file.Fd(), true) != nil {
		return file, err
	}
	return &uncachedFile{File: file, readaheadSize: fs.readaheadSize}, nil
}

// uncachedFile aligns the reads of a file with O_DIRECT.
type uncachedFile struct {
	vfs.File
	readaheadSize int
	// buffer has the result of the last read of the device, which started at bufferOffset.
	buffer       []byte
	bufferOffset int64
}

func (f *uncachedFile) ReadAt(data []byte, offset int64) (int, error) {
	end := offset + int64(len(data))
	if offset >= f.bufferOffset && end <= f.bufferOffset+int64(len(f.buffer)) {
		return copy(data, f.buffer[offset-f.bufferOffset:]), nil
	}
	f.bufferOffset = offset / BlockSize * BlockSize
	size := (max(int(end-f.bufferOffset), f.readaheadSize) + BlockSize - 1) / BlockSize * BlockSize
	if size > cap(f.buffer) {
		f.buffer = NewAlignedBuffer(size)
	}
	count, err := f.File.ReadAt(f.buffer[:size], f.bufferOffset)
	f.buffer = f.buffer[:count]
	if count = copy(data, f.buffer[min(int(offset-f.bufferOffset), count):]); count == len(data) {
		return count, nil
	}
	// The device needs an alignment above BlockSize, or the read has continued at the unaligned end of the file.
	if errors.Is(err, syscall.EINVAL) && setDirectFlag(f.Fd(), false) == nil {
		return f.File.ReadAt(data, offset)
	}
	return count, err
}

// Prefetch does nothing, because it would fill the page cache.
func (*uncachedFile) Prefetch(_, _ int64) error { return nil }
