package clock

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// Report has the clocks in another node's status, as offsets from this node's monotonic time. Delay only lowers them.
type Report struct {
	Wall int64
	// Stored is nil if the node knows no stored time.
	Stored *StoredTime
	// HasEarlyTTLs is the node's Cluster.HasEarlyTTLs.
	HasEarlyTTLs bool

	// The remaining fields count only with HasClusterTime.
	HasClusterTime bool
	// Offset and Latest are those of the node's Readings. A Latest of math.MinInt64 has no effect.
	Offset, Latest int64
	// IsConfirmed is set if the node has a confirmation of Offset.
	IsConfirmed bool
	// IsConfirmedByPreviousRelease replaces it for release 992f56b7, which may have taken the confirmation of another time.
	IsConfirmedByPreviousRelease bool
}

// RecordReport notes the clocks of a node, which need not be a peer.
func (c *Cluster) RecordReport(nodeID uint32, report Report) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reportedWalls[nodeID] = report.Wall
	delete(c.confirmation.reports, nodeID)
	if report.Stored != nil {
		c.stored.mergeReport(*report.Stored)
	}
	if report.HasClusterTime {
		c.reportedOffsets[nodeID], c.reportedLatest[nodeID] = report.Offset, report.Latest
		c.confirmation.reports[nodeID] = report
	}
	if report.HasEarlyTTLs || report.HasClusterTime && report.IsConfirmedByPreviousRelease && MayFollowLongOutage(report.Wall-report.Offset) {
		c.confirmation.hasEarlyTTLs = !c.confirmation.isConfirmed
	}
}

// CheckEarlyTTLs fails if a node's step to its wall clock, which is leadMs ahead of cluster time, can end TTLs early.
func CheckEarlyTTLs(nodeID uint32, hasEarlyTTLs bool, leadMs int64) error {
	if !hasEarlyTTLs || leadMs <= MaxDeviationMs {
		return nil
	}
	return fmt.Errorf("nodes with late wall clocks or of release 992f56b7 may have started TTLs %s before the wall clock of node %d, so they would end early: "+
		"wait for your longest TTL after the clocks' correction or the upgrade, and run this release's command with --end-early-ttls", (time.Duration(leadMs) * time.Millisecond).Round(time.Second), nodeID)
}

// HasEarlyTTLs reports whether TTLs may have started before the time to which AcceptWallClock steps.
func (c *Cluster) HasEarlyTTLs() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.confirmation.hasEarlyTTLs
}

// MayHaveEarlyTTLs is the result to save. It is also set while most wall clocks may still turn out to be later than the start of a TTL.
func (c *Cluster) MayHaveEarlyTTLs() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.confirmation.mayHaveEarlyTTLs()
}

func (s *confirmation) mayHaveEarlyTTLs() bool {
	return s.hasEarlyTTLs || s.minTTLStart != nil && !s.isTTLStartVerified
}

// RestoreEarlyTTLs takes a saved result of MayHaveEarlyTTLs, and must precede the first update.
func (c *Cluster) RestoreEarlyTTLs(hasEarlyTTLs bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.confirmation.hasEarlyTTLs = hasEarlyTTLs
}

// AssumeEarlyTTLs replaces RestoreEarlyTTLs for a time that the previous release has stored. It takes effect when the steady
// clock has started, so that a start of all nodes still believes the wall clocks.
func (c *Cluster) AssumeEarlyTTLs() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.confirmation.assumesEarlyTTLs = true
}

// IsEarlyTTLsAssumed reports whether AssumeEarlyTTLs has yet to take effect.
func (c *Cluster) IsEarlyTTLsAssumed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.confirmation.assumesEarlyTTLs
}

// SetNodeIDs takes all nodes of the cluster, and forgets the wall clocks of others.
func (c *Cluster) SetNodeIDs(nodeIDs []uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.confirmation.nodeCount = len(nodeIDs)
	maps.DeleteFunc(c.reportedWalls, func(nodeID uint32, _ int64) bool { return !slices.Contains(nodeIDs, nodeID) })
}

// confirmation tells whether cluster time is known to have been the real time. Until then AcceptWallClock may
// advance it by a whole outage, so TTLs start at the wall clocks.
//
// Invariants:
//   - A confirmation is of one time. It counts only while cluster time agrees with that, so a step withdraws it, and needs later reports.
//   - It originates from AcceptWallClock, or from the wall clocks of a majority of all nodes, running or not.
//     Fewer do not suffice: a machine without a hardware clock boots with the time of its stop, which is the stored time.
//   - One of the previous release counts only if the wall clocks are less than MaxBelievedOutage ahead. That release errs only
//     after a start that has not believed them, and its reports do not tell that state from a step of the wall clocks.
//   - Otherwise it sets hasEarlyTTLs, which the nodes store and report to each other until a confirmation. So that outlasts the upgrade.
//     A time that the previous release has stored sets it too, because that release stores no confirmation.
//   - The running nodes may be a minority whose wall clocks are all late. So a node that serves without a confirmation sets
//     hasEarlyTTLs if its TTLs start at cluster time, or once the wall clocks turn out to be later than their start.
type confirmation struct {
	// offset is the last cluster time, or nil before the first.
	offset *int64
	// At most one of these is set.
	isConfirmed, hasEarlyTTLs bool
	assumesEarlyTTLs          bool
	// minTTLStart is the earliest start of a TTL since the node has served without a confirmation, or nil.
	minTTLStart *int64
	// isTTLStartVerified is set if most wall clocks are known to be no later.
	isTTLStartVerified bool
	// reports has the last Report of each node, if that has cluster time.
	reports   map[uint32]Report
	nodeCount int
}

// confirmClusterTime reports whether offset is confirmed. Otherwise it returns the wall clock that AcceptWallClock may step to:
// the upper median if the missing ones are as late as the latest, or the node's own if that is later.
func (c *Cluster) confirmClusterTime(offset int64, samples Samples) (awaitedWall int64, isConfirmed bool) {
	state, agrees := &c.confirmation, func(other int64) bool { return IsAgreement(other, offset) }
	if state.offset != nil && !agrees(*state.offset) {
		// A report can date from when this time was the real one.
		maps.DeleteFunc(c.reportedWalls, func(_ uint32, wall int64) bool { return agrees(wall) })
		clear(state.reports)
		state.isConfirmed = false
	}
	if state.offset = &offset; state.isConfirmed {
		state.hasEarlyTTLs, state.minTTLStart = false, nil
		return offset, true
	}
	walls := append(slices.Collect(maps.Values(c.reportedWalls)), samples.Wall)
	nodeCount, agreeingCount := max(state.nodeCount, len(walls), 1+len(samples.PeerSteady)+len(samples.PeerWall)), 0
	for _, wall := range walls {
		if agrees(wall) {
			agreeingCount++
		}
	}
	slices.Sort(walls)
	awaitedWall = max(walls[min(nodeCount/2, len(walls)-1)], samples.Wall)
	isLeadBelievable := 2*len(walls) > nodeCount && !MayFollowLongOutage(awaitedWall-offset)
	confirms := func(report Report) bool {
		return agrees(report.Offset) && (report.IsConfirmed || report.IsConfirmedByPreviousRelease && isLeadBelievable)
	}
	if 2*agreeingCount > nodeCount || slices.ContainsFunc(slices.Collect(maps.Values(state.reports)), confirms) {
		state.isConfirmed, state.hasEarlyTTLs, state.minTTLStart = true, false, nil
		return offset, true
	}
	if c.AreWallClocksAllowed() {
		state.recordTTLStart(offset, awaitedWall, samples.Wall, walls, nodeCount)
	}
	return awaitedWall, false
}

// recordTTLStart takes an unconfirmed cluster time, and the sorted known wall clocks of nodeCount nodes.
func (s *confirmation) recordTTLStart(offset, awaitedWall, ownWall int64, walls []int64, nodeCount int) {
	if s.minTTLStart == nil || awaitedWall < *s.minTTLStart {
		s.minTTLStart = &awaitedWall
	}
	maxWall := *s.minTTLStart + MaxDeviationMs
	coveredCount, _ := slices.BinarySearch(walls, maxWall+1)
	s.isTTLStartVerified = 2*coveredCount > nodeCount
	if awaitedWall <= offset+MaxDeviationMs || ownWall > maxWall || 2*(len(walls)-coveredCount) > nodeCount {
		s.hasEarlyTTLs = true
	}
}

// MayFollowLongOutage reports whether a wall clock that is leadMs ahead of cluster time can result from a start that has continued from the StoredTime.
func MayFollowLongOutage(leadMs int64) bool {
	return leadMs > MaxBelievedOutage.Milliseconds()-MaxDeviationMs
}
