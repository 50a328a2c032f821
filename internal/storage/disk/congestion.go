package disk

import (
	"sync/atomic"
	"time"
)

const (
	// The recent sync time is a moving average over about so many syncs. The usual one falls
	// faster than it rises, so that neither a bulk load nor a congestion sets it for long.
	recentSyncCount, fallingSyncCount, risingSyncCount = 8, 2048, 16384
	// A disk is congested while the recent time exceeds congestionFactor usual ones plus congestionMargin.
	congestionFactor = 3
	congestionMargin = time.Millisecond
	// congestionHold spans the fast syncs between the stalls of a congested disk.
	congestionHold = time.Second
)

// Congestion tells from the log's syncs whether a disk is much slower than usual. A disk that limits its
// write rate queues the log behind all other writes, so those then wait. See journal/table-writes.md.
type Congestion struct {
	// endTime is nil before the first congestion.
	endTime atomic.Pointer[time.Time]

	// The remaining fields belong to the caller of ObserveSync.
	recent, usual time.Duration
	syncCount     int64
}

// ObserveSync takes the duration of a sync. Calls must not overlap.
func (c *Congestion) ObserveSync(duration time.Duration) {
	c.syncCount = min(c.syncCount+1, risingSyncCount)
	usualSyncCount := c.syncCount
	if duration <= c.usual {
		usualSyncCount = min(usualSyncCount, fallingSyncCount)
	}
	c.recent += (duration - c.recent) / time.Duration(min(c.syncCount, recentSyncCount))
	c.usual += (duration - c.usual) / time.Duration(usualSyncCount)
	if c.recent > congestionFactor*c.usual+congestionMargin {
		c.endTime.Store(new(time.Now().Add(congestionHold)))
	}
}

// GetRemainingTime returns 0 unless the disk is congested. c may be nil.
func (c *Congestion) GetRemainingTime() time.Duration {
	if c == nil {
		return 0
	}
	if endTime := c.endTime.Load(); endTime != nil {
		return max(time.Until(*endTime), 0)
	}
	return 0
}
