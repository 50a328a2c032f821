package network

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsentBytes makes writes wait while the kernel holds more than limit bytes that it has not sent.
// Bytes in flight do not count, so the throughput is the same. It does nothing unless connection is an open Socket.
func LimitUnsentBytes(connection net.Conn, limit int) {
	socket := FindSocket(connection)
	if socket == nil {
		return
	}
	if raw, err := socket.Conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limit) })
	}
}
