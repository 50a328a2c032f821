package network

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// LimitUnsentBytes makes writes wait while the kernel holds more than limit bytes that it has not sent.
// Bytes in flight do not count, so the throughput is the same.
func LimitUnsentBytes(connection net.Conn, limit int) {
	setOption(connection, unix.TCP_NOTSENT_LOWAT, limit)
}

// LimitRetransmissions makes the kernel end a connection whose output has been unacknowledged for timeout, so that it does not
// outlast a partition in a long backoff. The kernel also ends it if the other side reads nothing for that long while its buffer is full.
func LimitRetransmissions(connection net.Conn, timeout time.Duration) {
	setOption(connection, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// setOption does nothing unless connection is an open Socket.
func setOption(connection net.Conn, option, value int) {
	socket := FindSocket(connection)
	if socket == nil {
		return
	}
	if raw, err := socket.Conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) })
	}
}
