package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// isFull reports whether more sockets than those of eventCount events may have input.
func (p *poller) isFull(eventCount int) bool { return eventCount == len(p.events) }

func (p *poller) getSocketCount() int { return len(p.drivers) }

// sleepPrecisely may return early. The runtime's timers have a resolution of a millisecond.
func sleepPrecisely(duration time.Duration) {
	timeout := unix.NsecToTimespec(int64(duration))
	_ = unix.Nanosleep(&timeout, nil)
}
