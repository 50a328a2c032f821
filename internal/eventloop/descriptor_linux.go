package eventloop

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/dorellpay/onelog/internal/network"
)

// errWouldBlock is a temporary net.Error, which crypto/tls does not keep.
var errWouldBlock error = unix.EAGAIN

// descriptor replaces the blocking calls at the bottom of a stack of connections,
// so that TLS and other wrappers above it run unchanged. Writes only fill a buffer,
// because a write error would end a TLS connection for good.
type descriptor struct {
	// readQuota belongs to the loop's goroutine. It is what the current event may still read.
	readQuota  int
	unsentSize atomic.Int64

	// sendMutex is held across the system call, and guards sending. A writer never waits for it, because a
	// loop that blocks on a mutex loses its thread. The holder releases it under mutex, once output is empty or blocked.
	sendMutex sync.Mutex
	sending   byteQueue
	// mutex guards output, which follows sending, and sendingSize, the size of sending.
	mutex       sync.Mutex
	output      byteQueue
	sendingSize int
	// closeMutex lets hasUnreadInput use fd without waiting for a writer, which may have been preempted.
	closeMutex sync.Mutex
	// fd is -1 after closeDescriptor, which holds all three mutexes, and only follows the release of the socket.
	fd int
}

// transferBytes bypasses the scheduler, because the descriptors do not block. The calls
// for sockets skip the file system's layer, and raise no SIGPIPE in a program that embeds the client.
func transferBytes(call uintptr, fd int, buffer []byte, flags uintptr) (int, unix.Errno) {
	for {
		size, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), flags, 0, 0)
		if errno != unix.EINTR {
			return int(size), errno
		}
	}
}

func (d *descriptor) Read(buffer []byte) (int, error) {
	if d.readQuota <= 0 {
		return 0, errWouldBlock
	}
	switch size, errno := transferBytes(unix.SYS_RECVFROM, d.fd, buffer, 0); {
	case errno == unix.EAGAIN:
		return 0, errWouldBlock
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case size == 0:
		return 0, io.EOF
	default:
		// A short read has emptied the socket, which saves the call that would say so.
		if d.readQuota -= size; size < len(buffer) {
			d.readQuota = 0
		}
		return size, nil
	}
}

func (d *descriptor) Write(data []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.fd >= 0 {
		d.output.appendBytes(data)
	}
	return len(data), nil
}

// flushOutput sends what the system takes. hasSent is false if it has left that to a concurrent call.
func (d *descriptor) flushOutput() (hasSent bool, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if hasSent = d.sendMutex.TryLock(); hasSent {
		err = d.sendQueues()
		d.sendMutex.Unlock()
	}
	d.unsentSize.Store(int64(d.sendingSize + len(d.output.getBytes())))
	return hasSent, err
}

// sendQueues requires sendMutex and mutex. It releases mutex during each system call.
func (d *descriptor) sendQueues() error {
	for {
		if d.sendingSize == 0 {
			d.sending, d.output = d.output, byteQueue{}
		}
		data := d.sending.getBytes()
		if d.sendingSize = len(data); len(data) == 0 {
			return nil
		}
		d.mutex.Unlock()
		size, errno := transferBytes(unix.SYS_SENDTO, d.fd, data, unix.MSG_NOSIGNAL)
		d.mutex.Lock()
		if errno == unix.EAGAIN {
			return nil
		} else if errno != 0 {
			d.discardOutput()
			return os.NewSyscallError("write", errno)
		}
		d.sending.discardBytes(size)
		if d.sendingSize -= size; d.sendingSize > 0 {
			return nil
		}
	}
}

func (d *descriptor) discardOutput() {
	d.sending, d.output, d.sendingSize = byteQueue{}, byteQueue{}, 0
}

func (d *descriptor) closeDescriptor() error {
	d.sendMutex.Lock()
	defer d.sendMutex.Unlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_ = d.sendQueues()
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	fd := d.fd
	d.fd = -1
	d.discardOutput()
	return unix.Close(fd)
}

// pollDriver drives a connection through its descriptor.
type pollDriver struct {
	descriptor
	socket *Socket
	poller *poller
	// connection is the top of the stack.
	connection net.Conn
	// isBlocked is set while output waits for the peer to read.
	isBlocked  atomic.Bool
	isReleased atomic.Bool

	isRegistered bool
	interest     uint32
}

// newDriver requires l.mutex.
func (l *Loop) newDriver(s *Socket, connection net.Conn) (driver, error) {
	bottom := network.FindSocket(connection)
	if bottom == nil {
		return l.newGoroutineDriver(s, connection), nil
	}
	if l.poller.Load() == nil {
		p, err := newPoller()
		if err != nil {
			return nil, err
		}
		if !l.servesOnlySockets {
			err = p.writer.open()
		}
		if err != nil && l.OnWriteRefusal != nil {
			l.OnWriteRefusal(err)
		}
		l.poller.Store(p)
	}
	d := &pollDriver{socket: s, poller: l.poller.Load(), connection: connection}
	// The runtime's poller would wake a thread for each event of the original descriptor.
	err := bottom.Redirect(d, func(fd uintptr) (err error) {
		d.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
		return os.NewSyscallError("fcntl", err)
	})
	return d, err
}

func (d *pollDriver) write(data []byte) {
	if _, err := d.connection.Write(data); err != nil {
		d.socket.closeWithCause(err)
	} else {
		d.sendOutput()
	}
}

// sendOutput notifies the socket when it becomes blocked, and when that ends.
func (d *pollDriver) sendOutput() {
	if hasSent, err := d.flushOutput(); err != nil {
		d.socket.closeWithCause(err)
	} else if hasSent && (d.getUnsentSize() > 0) != d.isBlocked.Load() {
		d.socket.Notify()
	}
}

func (d *pollDriver) getUnsentSize() int { return int(d.unsentSize.Load()) }

func (d *pollDriver) hasUnreadInput() bool {
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	size, err := unix.IoctlGetInt(d.fd, unix.SIOCINQ)
	return err == nil && size > 0
}

func (d *pollDriver) updateInterest() {
	// A writer stores unsentSize before it loads isBlocked, so it notifies again if this is stale.
	isBlocked := d.getUnsentSize() > 0
	if d.isBlocked.Store(isBlocked); isBlocked != (d.getUnsentSize() > 0) {
		d.socket.Notify()
	}
	var interest uint32
	if d.socket.acceptsInput() {
		interest = unix.EPOLLIN
	}
	if isBlocked {
		interest |= unix.EPOLLOUT
	}
	operation, previous := unix.EPOLL_CTL_MOD, d.interest
	if !d.isRegistered {
		operation, d.isRegistered, d.poller.drivers[int32(d.fd)] = unix.EPOLL_CTL_ADD, true, d
	} else if interest == previous {
		return
	}
	d.interest = interest
	if err := d.poller.setInterest(operation, d.fd, interest); err != nil {
		d.socket.release(os.NewSyscallError("epoll_ctl", err))
	} else if interest&^previous&unix.EPOLLIN != 0 {
		// TLS may hold input from before, for which no event comes.
		d.readInput()
	}
}

func (d *pollDriver) handleEvents(events uint32) {
	d.socket.loop.RecordProgress()
	if events&unix.EPOLLOUT != 0 {
		d.sendOutput()
	}
	if d.socket.acceptsInput() && events&^unix.EPOLLOUT != 0 {
		d.readInput()
	} else if events&(unix.EPOLLERR|unix.EPOLLHUP) != 0 {
		d.socket.release(io.ErrClosedPipe)
	}
}

// readInput reads the descriptor, and drains the layers above it.
func (d *pollDriver) readInput() {
	d.readQuota = maxEventSize
	for buffer, totalSize := d.socket.loop.getReadBuffer(), 0; !d.socket.isReleased; {
		size, err := d.connection.Read(buffer)
		if totalSize += size; totalSize >= backlogSize {
			d.socket.loop.hasBacklog = true
		}
		if size > 0 {
			d.socket.deliverInput(buffer[:size])
		}
		if !d.socket.acceptsInput() {
			d.readQuota = 0
		}
		if errors.Is(err, errWouldBlock) {
			// TLS answers a key update while it reads.
			d.sendOutput()
			return
		} else if err != nil {
			d.socket.release(err)
		}
	}
}

// Close is the bottom of the stack's Close, which any goroutine may call. The descriptor
// stays open until the loop has stopped using it.
func (d *pollDriver) Close() error {
	if d.isReleased.Load() {
		return d.closeDescriptor()
	}
	d.socket.Close()
	return nil
}

func (d *pollDriver) release() {
	if d.isRegistered {
		delete(d.poller.drivers, int32(d.fd))
		_ = d.poller.setInterest(unix.EPOLL_CTL_DEL, d.fd, 0)
	}
	// From here on any goroutine's Close frees the descriptor's number for reuse.
	d.isReleased.Store(true)
	_ = d.connection.Close()
}
