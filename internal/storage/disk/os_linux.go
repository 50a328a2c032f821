package disk

import (
	"os"
	"syscall"
)

const directFlag = syscall.O_DIRECT

func (f osDirectFile) SyncData() error {
	if err := syscall.Fdatasync(int(f.Fd())); err != nil {
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}

// AllowsAsyncWrite is false for a buffered file, whose submission would block until the sync has ended.
func (f osDirectFile) AllowsAsyncWrite() bool { return !f.isBuffered }

func (f osDirectFile) GetDescriptor() uintptr { return f.Fd() }
