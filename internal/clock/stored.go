package clock

import (
	"time"

	"github.com/dorellpay/onelog/internal/wakeup"
)

// MaxBelievedOutage is how far the wall clocks may be ahead of the stored time at a start of all nodes.
const MaxBelievedOutage = 15 * time.Minute

// StoredTime is a cluster time that survives a start of all nodes. Each node stores its own, and a starting node
// takes the latest of its own and those that the other nodes report.
//
// Invariants:
//   - Offset counts no downtime, so it is never ahead of the time that the cluster would have reached without its stop.
//   - Every step back raises Generation, so the time of a node that has missed the step is not the latest.
//   - A node uses no cluster time that disagrees with the last one that it has tried to store.
type StoredTime struct {
	Generation uint64
	Offset     int64
}

func (t StoredTime) isLaterThan(other StoredTime) bool {
	return t.Generation > other.Generation || t.Generation == other.Generation && t.Offset > other.Offset
}

// limitWallClock returns the time at which all nodes start, given the median of their wall clocks.
// With hasEarlyTTLs, their lead may date from an earlier outage, and the step to it would end those TTLs.
func (t StoredTime) limitWallClock(wall int64, hasEarlyTTLs bool) int64 {
	if wall < t.Offset || wall > t.Offset+MaxBelievedOutage.Milliseconds() || hasEarlyTTLs && !IsAgreement(wall, t.Offset) {
		return t.Offset
	}
	return wall
}

// storedTimeState is the part of a Cluster that maintains its StoredTime.
type storedTimeState struct {
	// latest is nil while no node has reported one. After isDecided, it follows this node's cluster time.
	latest    *StoredTime
	isDecided bool
	// saved is the argument of the last ConfirmSave, or nil. saveRequests is nil unless a caller saves the time.
	saved        *StoredTime
	saveRequests chan struct{}
}

func (s *storedTimeState) mergeReport(other StoredTime) {
	if !s.isDecided && (s.latest == nil || other.isLaterThan(*s.latest)) {
		s.latest = &other
	} else if IsAgreement(other.Offset, s.latest.Offset) {
		s.latest.Generation = max(s.latest.Generation, other.Generation)
	}
}

// followClusterTime reports whether the node may use offset as cluster time.
func (s *storedTimeState) followClusterTime(offset int64) (isUsable bool) {
	if s.latest == nil {
		s.latest = &StoredTime{}
	} else if offset < s.latest.Offset-MaxDeviationMs {
		s.latest.Generation++
	}
	s.latest.Offset, s.isDecided = offset, true
	if s.saveRequests == nil || s.saved != nil && IsAgreement(s.saved.Offset, offset) {
		return true
	}
	wakeup.Signal(s.saveRequests)
	return false
}

// RequireSaves takes the time from the node's disk, or nil, and must precede the first update. After each
// signal of the result, cluster time is unknown until the caller has passed GetStoredTime to ConfirmSave.
func (c *Cluster) RequireSaves(saved *StoredTime) (saveRequests <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stored.saved, c.stored.saveRequests = saved, make(chan struct{}, 1)
	if saved != nil {
		c.stored.mergeReport(*saved)
	}
	return c.stored.saveRequests
}

// GetStoredTime returns the time to save and to report to other nodes.
func (c *Cluster) GetStoredTime() (stored StoredTime, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stored.latest == nil {
		return StoredTime{}, false
	}
	return *c.stored.latest, true
}

// ConfirmSave also follows a save that has failed, because a node with a full disk must keep serving.
func (c *Cluster) ConfirmSave(saved StoredTime) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stored.saved = &saved
}
