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

// GetUnreachableDuration returns the time since the last acknowledgement if the kernel is repeating a segment or a window
// probe, and otherwise 0. Unlike LimitRetransmissions, it does not count a peer that only reads slowly.
func GetUnreachableDuration(connection net.Conn) (duration time.Duration) {
	controlSocket(connection, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && (info.Retransmits > 0 || info.Probes > 1) {
			duration = time.Duration(info.Last_ack_recv) * time.Millisecond
		}
	})
	return duration
}

func setOption(connection net.Conn, option, value int) {
	controlSocket(connection, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, option, value) })
}

// controlSocket does nothing unless connection is an open Socket.
func controlSocket(connection net.Conn, control func(fd int)) {
	socket := FindSocket(connection)
	if socket == nil {
		return
	}
	if raw, err := socket.Conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { control(int(fd)) })
	}
}
