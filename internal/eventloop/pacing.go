package eventloop

import (
	"slices"
	"time"
)

// Pacing makes a loop with many active sockets poll at a fixed interval. Without it nearly every message wakes the
// loop's thread, which costs the sender and the receiver more than the message does. See journal/cpu-per-request.md.
//
// A cycle that has served minPacedEventCount sockets is followed by a sleep that nothing interrupts, until
// pollInterval after its start. So a socket waits for at most that long, and a saturated or an idle loop never sleeps.
const (
	pollInterval       = 400 * time.Microsecond
	minPacedEventCount = 2
	// With fewer than minPacedSocketCount sockets the peers batch their messages, or wait for each answer.
	minPacedSocketCount = 32
)

// pacePolls follows each Poll of a loop that serves only sockets.
func (l *Loop) pacePolls() {
	servedCount := l.servedCount
	l.servedCount = 0
	p := l.poller.Load()
	if p == nil || servedCount < minPacedEventCount || p.getSocketCount() < minPacedSocketCount || l.hasBacklog || l.hasMoreEvents {
		return
	}
	if delay := l.polledAt + pollInterval - time.Since(l.startTime); delay > 0 {
		l.beginWait(stateRunning, delay)
		sleepPrecisely(delay)
		l.endWait(delay)
	}
}

// WakeLater wakes other once the current cycle of l has served its sockets. Only l's goroutine may call it.
func (l *Loop) WakeLater(other *Loop) {
	if !slices.Contains(l.deferredWakes, other) {
		l.deferredWakes = append(l.deferredWakes, other)
	}
}

func (l *Loop) wakeDeferred() {
	for _, other := range l.deferredWakes {
		other.Wake()
	}
	l.deferredWakes = l.deferredWakes[:0]
}
