//go:build !linux

package network

import "net"

// LimitUnsentBytes has an effect only on Linux.
func LimitUnsentBytes(net.Conn, int) {}
