package transport

const (
	// A peer is unstable once unstableLossCount of its connections have ended, each within lossWindowTicks of the previous one.
	unstableLossCount = 3
	lossWindowTicks   = 2 * responseTicks
)

// lossStreak counts the connections of a peer that have ended in quick succession.
type lossStreak struct{ count, lastTick int64 }

func (s *lossStreak) getCount(tick int64) int64 {
	if tick-s.lastTick > lossWindowTicks {
		return 0
	}
	return s.count
}

func (s *lossStreak) addLoss(tick int64) {
	*s = lossStreak{count: s.getCount(tick) + 1, lastTick: tick}
}

// HasUnstableConnections reports whether the connections to most of the running peers keep ending after their
// first frames, as when this node's large packets are lost. A node with only one such peer cannot tell whose fault that is.
func (t *Transport) HasUnstableConnections() bool {
	tick, unstableCount, stableCount := t.tickCount.Load(), 0, 0
	for _, peer := range t.ListPeers() {
		peer.mutex.Lock()
		if peer.losses.getCount(tick) >= unstableLossCount {
			unstableCount++
		} else if peer.connection.Load() != nil {
			stableCount++
		}
		peer.mutex.Unlock()
	}
	return unstableCount > max(stableCount, 1)
}

// IsBlocked reports whether a loop has made no progress for ResponseTimeout.
func (t *Transport) IsBlocked() bool { return t.isBlocked.Load() }
