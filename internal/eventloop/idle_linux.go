package eventloop

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A loop is idle while the moving average of its waits exceeds idleWait. The cap lets a load end that within 50 waits.
	idleWait       = 5 * time.Millisecond
	maxCountedWait = 20 * idleWait
)

// idleWaiter lets an idle loop wait in the runtime's poller. After each blocking system
// call the runtime's monitor polls for milliseconds, which multiplied the CPU of an idle cluster.
// A busy loop stays out of that poller, where every event would wake a second thread.
type idleWaiter struct {
	meanWait time.Duration
	// file duplicates the epoll descriptor, and is nil unless the loop is idle.
	file       *os.File
	connection syscall.RawConn
}

// recordWait starts or ends the idle mode. Without a free descriptor the loop stays busy.
func (w *idleWaiter) recordWait(epollFD int, wait time.Duration) {
	w.meanWait += (min(wait, maxCountedWait) - w.meanWait) / 16
	if w.meanWait <= idleWait {
		w.close()
	} else if w.file == nil {
		if fd, err := unix.FcntlInt(uintptr(epollFD), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			// The runtime polls only a non-blocking file. The flag does not affect epoll_wait.
			_ = unix.SetNonblock(fd, true)
			w.file = os.NewFile(uintptr(fd), "epoll")
			w.connection, _ = w.file.SyscallConn()
		}
	}
}

// waitForEvents reports false, and has not waited, unless the runtime polls the file.
func (w *idleWaiter) waitForEvents(events []unix.EpollEvent, timeout time.Duration) (count int, hasWaited bool) {
	if w.file == nil || w.file.SetReadDeadline(time.Now().Add(timeout)) != nil {
		return 0, false
	}
	_ = w.connection.Read(func(fd uintptr) bool {
		count = takeEvents(fd, events)
		return count > 0
	})
	if count == 0 {
		// Read does not call its function after the deadline.
		_ = w.connection.Control(func(fd uintptr) { count = takeEvents(fd, events) })
	}
	return count, true
}

// takeEvents does not block, so the runtime need not know of the call.
func takeEvents(epollFD uintptr, events []unix.EpollEvent) int {
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epollFD, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return max(int(count), 0)
}

func (w *idleWaiter) close() {
	if w.file != nil {
		_ = w.file.Close()
		w.file = nil
	}
}
