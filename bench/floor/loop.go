//go:build linux

package main

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount  = 256
	readBufferSize = 1 << 20
	// blockedWriteTimeoutMs is the wait before a full socket is written again.
	blockedWriteTimeoutMs = 1
)

// eventLoop runs the sockets, the log and the replica on one thread.
type eventLoop struct {
	replica             *replica
	log                 *logFile
	epollFD, listenerFD int
	linksByFD           map[int]*link
	readBuffer          []byte
}

// transferBytes reads or writes a nonblocking descriptor without the Go scheduler.
func transferBytes(systemCall uintptr, fd int, buffer []byte) (int, unix.Errno) {
	size, _, errno := unix.RawSyscall(systemCall, uintptr(fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	return int(size), errno
}

func newEventLoop(r *replica, log *logFile, listenerFD int) (*eventLoop, error) {
	epollFD, err := unix.EpollCreate1(0)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	l := &eventLoop{r, log, epollFD, listenerFD, map[int]*link{}, make([]byte, readBufferSize)}
	return l, errors.Join(l.watchDescriptor(listenerFD), l.watchDescriptor(log.eventFD))
}

func (l *eventLoop) watchDescriptor(fd int) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(l.epollFD, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
}

func (l *eventLoop) addLink(added *link) error {
	l.linksByFD[added.fd] = added
	return errors.Join(unix.SetsockoptInt(added.fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1), l.watchDescriptor(added.fd))
}

// serveEvents returns only with an error.
func (l *eventLoop) serveEvents() error {
	runtime.LockOSThread()
	r, events := l.replica, make([]unix.EpollEvent, maxEventCount)
	for {
		r.sendReplies()
		r.sendBatch()
		timeoutMs := -1
		if r.queuedLinks = slices.DeleteFunc(r.queuedLinks, writeOutput); len(r.queuedLinks) > 0 {
			timeoutMs = blockedWriteTimeoutMs
		}
		if !l.log.isWriting && len(r.unsyncedRecords) > 0 {
			if err := l.log.startWrite(r.beginSync()); err != nil {
				return err
			}
		}
		// The thread keeps its processor while it waits. The runtime's preemption signal ends the wait.
		eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epollFD), uintptr(unsafe.Pointer(&events[0])), maxEventCount, uintptr(timeoutMs), 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			return os.NewSyscallError("epoll_pwait", errno)
		}
		for _, event := range events[:eventCount] {
			if err := l.handleEvent(int(event.Fd)); err != nil {
				return err
			}
		}
	}
}

func (l *eventLoop) handleEvent(fd int) error {
	switch fd {
	case l.listenerFD:
		acceptedFD, _, err := unix.Accept4(fd, unix.SOCK_NONBLOCK)
		if err != nil {
			return os.NewSyscallError("accept4", err)
		}
		return l.addLink(&link{fd: acceptedFD})
	case l.log.eventFD:
		if err := l.log.finishWrite(); err != nil {
			return err
		}
		l.replica.finishSync()
	default:
		l.readInput(l.linksByFD[fd])
	}
	return nil
}

func (l *eventLoop) readInput(source *link) {
	switch size, errno := transferBytes(unix.SYS_READ, source.fd, l.readBuffer); {
	case errno == unix.EAGAIN:
	case errno != 0 || size == 0:
		delete(l.linksByFD, source.fd)
		unix.Close(source.fd)
		source.fd = -1
	default:
		source.input = consumeFrames(append(source.input, l.readBuffer[:size]...), func(f frame) { l.replica.handleFrame(source, f) })
	}
}

// writeOutput discards the output of a closed link.
func writeOutput(destination *link) (isFinished bool) {
	if size, errno := transferBytes(unix.SYS_WRITE, destination.fd, destination.output); errno == 0 {
		destination.output = slices.Delete(destination.output, 0, size)
	} else if errno != unix.EAGAIN {
		destination.output = nil
	}
	destination.isQueued = len(destination.output) > 0
	return !destination.isQueued
}
