package faultnode

import (
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

type faultFS struct {
	vfs.FS
	base   disk.FS
	faults *injector
}

func newFaultFS(base disk.FS, faults *injector) *faultFS {
	return &faultFS{errorfs.Wrap(base, errorfs.InjectorFunc(faults.injectDiskFault)), base, faults}
}

func (i *injector) injectDiskFault(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() == errorfs.OpIsRead || operation.Kind == errorfs.OpFileClose {
		return nil
	}
	i.waitWhile(func(faults *Faults) bool { return faults.StallDisk }, nil)
	state := i.state.Load()
	switch operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo:
		if time.Sleep(state.SyncDelay); state.FailSync {
			return &os.PathError{Op: "sync", Path: operation.Path, Err: syscall.EIO}
		}
	case errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		if state.FillDisk {
			return &os.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
		}
	}
	return nil
}

func (f *faultFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.base.GetDiskUsage(path)
	if f.faults.state.Load().FillDisk {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

// Truncate needs no free space, like Remove.
func (f *faultFS) Truncate(name string, size int64) error {
	if err := f.faults.injectDiskFault(errorfs.Op{Kind: errorfs.OpRemove, Path: name}); err != nil {
		return err
	}
	return f.base.Truncate(name, size)
}

func (f *faultFS) OpenDirect(name string) (disk.DirectFile, error) {
	file, err := f.base.OpenDirect(name)
	if err != nil {
		return nil, err
	}
	return &faultDirectFile{file, f, name}, nil
}

type faultDirectFile struct {
	disk.DirectFile
	fs   *faultFS
	name string
}

func (f *faultDirectFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.fs.faults.injectDiskFault(errorfs.Op{Kind: errorfs.OpFileWriteAt, Path: f.name}); err != nil {
		// A full disk still overwrites allocated blocks.
		if status, statErr := f.fs.base.Stat(f.name); statErr != nil || offset+int64(len(data)) > status.Size() {
			return 0, err
		}
	}
	return f.DirectFile.WriteAt(data, offset)
}

func (f *faultDirectFile) SyncData() error {
	if err := f.fs.faults.injectDiskFault(errorfs.Op{Kind: errorfs.OpFileSyncData, Path: f.name}); err != nil {
		return err
	}
	return f.DirectFile.SyncData()
}

// AllowsAsyncWrite lets the log take its production path while no disk fault is set.
func (f *faultDirectFile) AllowsAsyncWrite() bool {
	_, isAsync := f.DirectFile.(disk.AsyncFile)
	state := f.fs.faults.state.Load()
	return isAsync && !state.StallDisk && !state.FillDisk && !state.FailSync && state.SyncDelay == 0
}

func (f *faultDirectFile) GetDescriptor() uintptr {
	return f.DirectFile.(disk.AsyncFile).GetDescriptor()
}
