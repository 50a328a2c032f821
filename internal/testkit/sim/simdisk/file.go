package simdisk

import (
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

type accessMode int

const (
	readOnly accessMode = iota
	readWrite
	directWrite
	locked
)

// file implements vfs.File and disk.DirectFile.
type file struct {
	mount    *mount
	name     string
	mode     accessMode
	node     *inode
	position int64 // of Read and Write
	isClosed bool  // guarded by Disk.mutex
}

func (f *file) runOperation(kind Kind, action func() error) error {
	return f.mount.runWithFailureHandler(kind, f.name, func() error {
		if f.isClosed {
			return fs.ErrClosed
		}
		return action()
	}, func() {
		if kind != KindSync {
			return
		}
		if d := f.mount.disk; d.cachesFailedSyncs && !f.node.hasDirectIO {
			f.node.abandonUnsynced()
		} else {
			d.updateInode(f.node, f.node.discardUnsynced)
		}
	})
}

// Close succeeds after a Crash too, so that the crashed process can release
// its resources.
func (f *file) Close() error {
	d := f.mount.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if f.isClosed {
		return &fs.PathError{Op: "close", Path: f.name, Err: fs.ErrClosed}
	}
	f.isClosed = true
	if f.mode == locked && f.mount.generation == d.generation {
		delete(d.locks, f.node)
	}
	return nil
}

func (f *file) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.position)
	f.position += int64(count)
	if count > 0 {
		return count, nil
	}
	return 0, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.runOperation(KindRead, func() error {
		switch {
		case f.node.isDirectory():
			return syscall.EISDIR
		case offset < 0:
			return syscall.EINVAL
		case offset < int64(len(f.node.data)):
			count = copy(buffer, f.node.data[offset:])
		}
		return nil
	})
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.position)
	f.position += int64(count)
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.runOperation(KindWrite, func() error {
		if f.mode == readOnly {
			return syscall.EBADF
		}
		if offset < 0 || f.mode == directWrite && !isAligned(data, offset) {
			return syscall.EINVAL
		}
		d := f.mount.disk
		count = len(data)
		allocatedSize := f.node.getAllocatedSize()
		if limit := allocatedSize + d.getAvailableBytes(); offset+int64(count) > limit {
			count = int(max(max(limit/disk.BlockSize*disk.BlockSize, allocatedSize)-offset, 0))
		}
		d.updateInode(f.node, func() { f.node.writeData(data[:count], offset) })
		f.node.hasDirectIO = f.node.hasDirectIO || f.mode == directWrite
		if count < len(data) {
			return syscall.ENOSPC
		}
		return nil
	})
	return count, err
}

func isAligned(data []byte, offset int64) bool {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
	return offset%disk.BlockSize == 0 && len(data)%disk.BlockSize == 0 && address%disk.BlockSize == 0
}

// Preallocate reserves space and keeps the file size.
func (f *file) Preallocate(offset, length int64) error {
	return f.runOperation(KindPreallocate, func() error {
		d := f.mount.disk
		if offset+length > f.node.getAllocatedSize()+d.getAvailableBytes() {
			return syscall.ENOSPC
		}
		d.updateInode(f.node, func() { f.node.reservedSize = max(f.node.reservedSize, offset+length) })
		return nil
	})
}

func (f *file) Sync() error {
	if f.node.isDirectory() {
		return f.runOperation(KindSyncDirectory, func() error {
			f.mount.disk.syncDirectory(f.node)
			return nil
		})
	}
	return f.runOperation(KindSync, func() error {
		if f.mount.disk.keepsOverwrittenSectors {
			f.node.saveOverwrittenSectors()
		}
		f.node.syncData()
		return nil
	})
}

func (f *file) Stat() (info vfs.FileInfo, err error) {
	err = f.runOperation(KindStat, func() error {
		info = newFileInfo(f.name, f.node)
		return nil
	})
	return info, err
}

func (f *file) SyncData() error          { return f.Sync() }
func (*file) SyncTo(int64) (bool, error) { return false, nil }
func (*file) Prefetch(_, _ int64) error  { return nil }
func (*file) Fd() uintptr                { return vfs.InvalidFd }

// fileInfo implements vfs.FileInfo.
type fileInfo struct {
	name      string
	size      int64
	mode      fs.FileMode
	linkCount disk.LinkCount
}

func newFileInfo(name string, node *inode) fileInfo {
	if node.isDirectory() {
		return fileInfo{path.Base(name), 0, fs.ModeDir | 0o755, 1}
	}
	return fileInfo{path.Base(name), int64(len(node.data)), 0o644, disk.LinkCount(node.linkCount)}
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) Mode() fs.FileMode    { return i.mode }
func (i fileInfo) IsDir() bool          { return i.mode.IsDir() }
func (fileInfo) ModTime() time.Time     { return time.Time{} }
func (i fileInfo) Sys() any             { return i.linkCount }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
