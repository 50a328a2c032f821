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

func (osDirectFile) AllowsAsyncWrite() bool { return true }

func (f osDirectFile) GetDescriptor() uintptr { return f.Fd() }
