package eventloop

import (
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// The values of IOCB_CMD_PWRITE and IOCB_FLAG_RESFD.
	commandWrite     = 1
	flagSignalsEvent = 1
)

// controlBlock is Linux's struct iocb, on a little-endian machine.
type controlBlock struct {
	_              uint64
	_, writeFlags  uint32
	opcode, _      uint16
	fd             uint32
	address, size  uint64
	offset         int64
	_              uint64
	flags, eventFD uint32
}

// completion is Linux's struct io_event.
type completion struct {
	data, block uint64
	result, _   int64
}

// fileWriter is a context of Linux AIO with at most one write in progress.
type fileWriter struct {
	// context is 0 if the system has refused one.
	context uintptr
	block   controlBlock
	blocks  [1]*controlBlock
	// data keeps the buffer alive, and done is nil, unless a write is in progress.
	data []byte
	done func(error)
}

func (w *fileWriter) open() error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		return os.NewSyscallError("io_setup", errno)
	}
	return nil
}

// CanWrite reports whether StartWrite is available now.
func (l *Loop) CanWrite() bool {
	p := l.poller.Load()
	return p != nil && p.writer.context != 0 && p.writer.done == nil
}

// StartWrite writes and syncs data, on a file that was opened for direct I/O. Poll or
// Close calls done. The call itself can block while the file system's journal does.
func (l *Loop) StartWrite(fd uintptr, data []byte, offset int64, done func(error)) error {
	p := l.poller.Load()
	w := &p.writer
	w.blocks[0], w.block = &w.block, controlBlock{
		opcode: commandWrite, writeFlags: unix.RWF_DSYNC, fd: uint32(fd), offset: offset, flags: flagSignalsEvent, eventFD: uint32(p.eventFD),
		address: uint64(uintptr(unsafe.Pointer(&data[0]))), size: uint64(len(data)),
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&w.blocks))); errno != 0 {
		return os.NewSyscallError("io_submit", errno)
	}
	w.data, w.done = data, done
	return nil
}

// finishWrite calls done if the write has ended. It waits for minCount completions.
func (w *fileWriter) finishWrite(minCount uintptr) {
	if w.done == nil {
		return
	}
	var event completion
	if count, _, _ := unix.Syscall6(unix.SYS_IO_GETEVENTS, w.context, minCount, 1, uintptr(unsafe.Pointer(&event)), 0, 0); count != 1 {
		return
	}
	var err error
	if event.result < 0 {
		err = unix.Errno(-event.result)
	} else if event.result != int64(len(w.data)) {
		err = io.ErrShortWrite
	}
	done := w.done
	w.data, w.done = nil, nil
	done(err)
}

func (w *fileWriter) close() {
	for w.done != nil {
		w.finishWrite(1)
	}
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, w.context, 0, 0)
	w.context = 0
}
