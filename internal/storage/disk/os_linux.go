package disk

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const directFlag = syscall.O_DIRECT

// setDirectFlag sets or clears O_DIRECT. It fails on a file system that lacks it.
func setDirectFlag(descriptor uintptr, isDirect bool) error {
	flags, err := unix.FcntlInt(descriptor, unix.F_GETFL, 0)
	if err != nil {
		return err
	}
	if flags &^= directFlag; isDirect {
		flags |= directFlag
	}
	_, err = unix.FcntlInt(descriptor, unix.F_SETFL, flags)
	return err
}

func (f osDirectFile) SyncData() error {
	if err := syscall.Fdatasync(int(f.Fd())); err != nil {
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}

// AllowsAsyncWrite is false for a buffered file, whose submission would block until the sync has ended.
func (f osDirectFile) AllowsAsyncWrite() bool { return !f.isBuffered }

func (f osDirectFile) GetDescriptor() uintptr { return f.Fd() }
