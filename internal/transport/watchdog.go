package transport

import (
	"errors"

	"github.com/dorellpay/onelog/internal/eventloop"
)

var errBlocked = errors.New("an event loop of this node is blocked")

type watchedLoop struct {
	*eventloop.Loop
	blockedTicks int64
}

// WatchLoop makes the watchdog cover a loop besides Config.Loops. It must precede Start.
func (t *Transport) WatchLoop(loop *eventloop.Loop) {
	t.watchedLoops = append(t.watchedLoops, watchedLoop{Loop: loop})
}

// checkLoops disconnects the node while one of its loops is blocked, for example in a write to
// a frozen file system. Heartbeats do not come from the loops, so peers would otherwise keep
// leaders that answer nothing. All loops share the log, so the whole node leaves. The time is
// counted in ticks, so a pause or a CPU shortage of the whole process does not add to it.
func (t *Transport) checkLoops() {
	isBlocked := false
	for index := range t.watchedLoops {
		loop := &t.watchedLoops[index]
		if loop.blockedTicks++; loop.TakeProgress() {
			loop.blockedTicks = 0
		}
		isBlocked = isBlocked || loop.blockedTicks >= responseTicks
	}
	if wasBlocked := t.isBlocked.Swap(isBlocked); isBlocked && !wasBlocked {
		t.config.Logger.Warn("a worker is blocked; disconnecting from all peers", "timeout", ResponseTimeout)
	} else if wasBlocked && !isBlocked {
		t.config.Logger.Info("the blocked worker runs again")
	}
}
