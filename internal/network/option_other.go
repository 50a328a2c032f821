//go:build !linux

package network

import (
	"net"
	"time"
)

// LimitUnsentBytes has an effect only on Linux.
func LimitUnsentBytes(net.Conn, int) {}

// LimitRetransmissions has an effect only on Linux.
func LimitRetransmissions(net.Conn, time.Duration) {}

// GetUnreachableDuration is 0 except on Linux.
func GetUnreachableDuration(net.Conn) time.Duration { return 0 }
