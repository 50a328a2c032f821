//go:build !linux

package eventloop

import (
	"errors"
	"net"
	"time"
)

// poller is never created on this system.
type poller struct{}

func (l *Loop) newDriver(s *Socket, connection net.Conn) (driver, error) {
	return l.newGoroutineDriver(s, connection), nil
}

func (*poller) waitForEvents(time.Duration) int { return 0 }
func (*poller) isFull(int) bool                 { return false }
func (*poller) dispatchEvents(int)              {}
func (*poller) interrupt()                      {}
func (*poller) close()                          {}
func (*poller) getSocketCount() int             { return 0 }

func sleepPrecisely(duration time.Duration) { time.Sleep(duration) }

// PrepareResetIfInBackoff has an effect only on Linux.
func (*Socket) PrepareResetIfInBackoff() bool { return false }

// CanWrite reports whether StartWrite is available, which it is only on Linux.
func (*Loop) CanWrite() bool { return false }

// StartWrite is not supported on this system.
func (*Loop) StartWrite(uintptr, []byte, int64, func(error)) error { return errors.ErrUnsupported }
