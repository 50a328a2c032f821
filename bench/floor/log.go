//go:build linux

package main

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	logSize       = 128 << 20
	logBufferSize = 32 << 20
	logBlockSize  = 4096

	// IOCB_CMD_PWRITE and IOCB_FLAG_RESFD of linux/aio_abi.h.
	commandWrite, flagSignalEventFD = 1, 1
)

// controlBlock is struct iocb of linux/aio_abi.h.
type controlBlock struct {
	_              [16]byte
	command, _     uint16
	fd             uint32
	address, size  uint64
	offset         int64
	_              uint64
	flags, eventFD uint32
}

// logFile is a preallocated ring of direct, synchronous writes, one at a time.
type logFile struct {
	// eventFD becomes readable when a write has finished.
	eventFD    int
	isWriting  bool
	nextOffset int64
	buffer     []byte
	aioContext uintptr
	block      *controlBlock
}

func openLog(path string) (*logFile, error) {
	fd, err := unix.Open(path, unix.O_CREAT|unix.O_EXCL|unix.O_RDWR|unix.O_DIRECT|unix.O_DSYNC, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create the log %q: %w", path, err)
	}
	l := new(logFile)
	if l.buffer, err = unix.Mmap(-1, 0, logBufferSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE); err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	// A write to allocated blocks syncs no file metadata.
	for offset := int64(0); offset < logSize; offset += logBufferSize {
		if _, err := unix.Pwrite(fd, l.buffer, offset); err != nil {
			return nil, fmt.Errorf("fill the log %q: %w", path, err)
		}
	}
	if l.eventFD, err = unix.Eventfd(0, unix.EFD_NONBLOCK); err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&l.aioContext)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup", errno)
	}
	l.block = &controlBlock{
		command: commandWrite, fd: uint32(fd), address: uint64(uintptr(unsafe.Pointer(&l.buffer[0]))),
		flags: flagSignalEventFD, eventFD: uint32(l.eventFD),
	}
	return l, nil
}

// startWrite copies records, and writes them padded to whole blocks.
func (l *logFile) startWrite(records []byte) error {
	if copy(l.buffer, records) < len(records) {
		return fmt.Errorf("%d bytes wait for a sync, expected at most %d: the rate is above saturation", len(records), logBufferSize)
	}
	size := int64(len(records)+logBlockSize-1) &^ (logBlockSize - 1)
	if l.nextOffset+size > logSize {
		l.nextOffset = 0
	}
	l.block.size, l.block.offset = uint64(size), l.nextOffset
	l.nextOffset, l.isWriting = l.nextOffset+size, true
	if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, l.aioContext, 1, uintptr(unsafe.Pointer(&l.block))); errno != 0 {
		return os.NewSyscallError("io_submit", errno)
	}
	return nil
}

// finishWrite collects the write that eventFD has signaled.
func (l *logFile) finishWrite() error {
	var counter [8]byte
	if _, errno := transferBytes(unix.SYS_READ, l.eventFD, counter[:]); errno != 0 {
		return os.NewSyscallError("read eventfd", errno)
	}
	var event struct{ _, _, result, _ int64 } // struct io_event
	if _, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, l.aioContext, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0); errno != 0 {
		return os.NewSyscallError("io_getevents", errno)
	}
	if l.isWriting = false; event.result != int64(l.block.size) {
		return fmt.Errorf("the log write returned %d, expected %d", event.result, l.block.size)
	}
	return nil
}
