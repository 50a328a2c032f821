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

// getDirectAlignment returns the alignment that O_DIRECT needs on a file, an upper bound of it, or 0 if it is unknown.
func getDirectAlignment(fd int) int {
	var status unix.Statx_t
	if unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) != nil {
		return 0
	}
	return computeDirectAlignment(&status, os.Getpagesize())
}

func computeDirectAlignment(status *unix.Statx_t, pageSize int) int {
	if status.Mask&unix.STATX_DIOALIGN != 0 {
		return int(max(status.Dio_offset_align, status.Dio_mem_align))
	}
	// Linux reports the alignment from 6.1 on. Before that, a sector is at most a page, and at most a block of the file system.
	return min(int(status.Blksize), pageSize)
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
