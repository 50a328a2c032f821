package router

import (
	"errors"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
)

const (
	// reconnectDelay separates a stream's failure from the next stream. While the node
	// does not answer, the delay grows to maxReconnectDelay.
	reconnectDelay, maxReconnectDelay = 100 * time.Millisecond, 800 * time.Millisecond
	// descriptorDelay follows a dial that failed at the process's limit of open files.
	descriptorDelay = 2 * time.Second
	// redialInterval lets four nodes that are down keep their maxReconnectDelay.
	redialInterval = maxReconnectDelay / 4
)

// redialQueue orders a router's dials of nodes whose last dial has failed or whose connection is silent, so that their rate does not grow with the size of an outage.
//
// Invariants:
//   - A link has at most one turn, and turns are redialInterval apart.
//   - Nodes that have failed together mostly return together, so the return of one ends all waits for a turn.
type redialQueue struct {
	mutex      sync.Mutex
	nextTurnAt time.Duration
	// released is nil while no link has taken a turn since releaseLinks.
	released chan struct{}
}

func (q *redialQueue) takeTurn(now time.Duration) (delay time.Duration, released <-chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.released == nil {
		q.released = make(chan struct{})
	}
	delay = max(q.nextTurnAt-now, 0)
	q.nextTurnAt = now + delay + redialInterval
	return delay, q.released
}

func (q *redialQueue) releaseLinks() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.released != nil {
		close(q.released)
	}
	q.nextTurnAt, q.released = 0, nil
}

func (l *link) runStreams() {
	for backoff := time.Duration(0); l.ctx.Err() == nil; backoff = min(2*backoff+reconnectDelay, maxReconnectDelay-reconnectDelay) {
		receivedAt := l.receivedAt.Load()
		l.failAttempts(l.runStream())
		if l.hasFailedDial = l.receivedAt.Load() == receivedAt; !l.hasFailedDial {
			backoff = 0
		}
		l.waitForRedial(backoff)
	}
}

// waitForRedial also returns when the link ends.
func (l *link) waitForRedial(backoff time.Duration) {
	delay := reconnectDelay
	if errors.Is(*l.failure.Load(), syscall.EMFILE) {
		delay = descriptorDelay
	}
	_ = clock.Sleep(l.ctx, delay)
	isSkipped := l.waitUnlessSkipped(backoff-rand.N(backoff/4+1), nil)
	select {
	case <-l.connectionRequest:
	case <-l.ctx.Done():
	}
	if l.hasFailedDial && !isSkipped {
		l.waitUnlessSkipped(l.router.redials.takeTurn(l.router.getNow()))
	}
}

func (l *link) waitUnlessSkipped(delay time.Duration, released <-chan struct{}) (isSkipped bool) {
	// Concurrent selects on expired timers of one synctest bubble crash Go's race detector.
	if delay == 0 {
		select {
		case <-l.backoffSkip:
			return true
		default:
			return false
		}
	}
	select {
	case <-l.backoffSkip:
		return true
	case <-time.After(delay):
	case <-released:
	case <-l.ctx.Done():
	}
	return false
}
