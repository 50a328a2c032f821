package server

import (
	"errors"
	"slices"
	"time"
)

// A full client port takes 1/pendingDivisor of the connection limit, and at most maxPendingCount, through the handshake in addition.
const pendingDivisor, maxPendingCount = 16, 64

var errNoConnection = errors.New("all connections are busy")

// connectionOwner is what the handshake shows about a connection of the client port.
//
// A full port cannot tell from its backlog who waits. So it lets a few pending connections finish the handshake, and each
// then replaces one of an owner that has over twice as many, or else waits. A waiting one yields to the next in the backlog.
//
// Invariants:
//   - A pending connection sends no request before its admission.
//   - No connection of a node is replaced, and a node replaces any other owner's, because clients wait for its calls.
type connectionOwner struct {
	certificate certificateID
	isNode      bool
}

// addPending reports whether c may begin its handshake without admission. The caller must close replaced unless that is nil.
func (l *listener) addPending(c *connection) (isAdded bool, replaced *connection) {
	s := l.server
	s.connectionMutex.Lock()
	defer s.connectionMutex.Unlock()
	if !l.learnsOwners {
		return false, nil
	}
	now := s.getUptime()
	if len(l.pending) >= min(s.config.MaxConnectionCount/pendingDivisor, maxPendingCount) {
		index := slices.IndexFunc(l.pending, func(other *connection) bool {
			return other.isWaiting || now-time.Duration(other.idleSince.Load()) >= minIdleTime
		})
		if index < 0 {
			return false, nil
		}
		replaced = l.pending[index]
		l.pending = slices.Delete(l.pending, index, index+1)
	}
	c.idleSince.Store(int64(now))
	c.closed, l.pending = make(chan struct{}), append(l.pending, c)
	return true, replaced
}

// identifyOwner follows the handshake, and returns once c is admitted.
func (c *connection) identifyOwner(owner connectionOwner) error {
	l, s := c.listener, c.listener.server
	s.connectionMutex.Lock()
	c.owner, l.learnsOwners = owner, true
	isPending, replaced := slices.Contains(l.pending, c), (*connection)(nil)
	if isPending {
		if replaced = l.findOverShare(owner); replaced != nil {
			l.unregisterConnection(replaced)
			l.registerConnection(c)
		}
		c.isWaiting = replaced == nil
	}
	s.connectionMutex.Unlock()
	switch {
	case c.closed == nil:
		return nil
	case replaced != nil:
		s.metrics.idleConnectionCount.Inc()
		_ = replaced.Close()
		return nil
	}
	// Each search visits all connections, so only the first in line makes any.
	select {
	case l.searching <- struct{}{}:
		defer func() { <-l.searching }()
		if l.waitForAdmission(c, false) {
			return nil
		}
	case <-c.closed:
	}
	return errNoConnection
}

// findOverShare returns the connection that a new one of owner replaces, or nil. It requires Server.connectionMutex.
func (l *listener) findOverShare(owner connectionOwner) (selected *connection) {
	counts, heaviest := map[connectionOwner]int{}, owner
	for _, other := range l.server.connections {
		if other.listener == l && !other.owner.isNode {
			if counts[other.owner]++; counts[other.owner] > counts[heaviest] {
				heaviest = other.owner
			}
		}
	}
	if heaviest == owner || !owner.isNode && counts[heaviest] <= 2*(counts[owner]+1) {
		return nil
	}
	for _, other := range l.server.connections {
		if other.listener == l && other.owner == heaviest && (selected == nil || other.busyCount.Load() < selected.busyCount.Load()) {
			selected = other
		}
	}
	return selected
}
