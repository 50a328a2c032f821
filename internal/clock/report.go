package clock

import (
	"maps"
	"slices"
)

// Report has the clocks in another node's status, as offsets from this node's monotonic time. Delay only lowers them.
type Report struct {
	Wall int64
	// Stored is nil if the node knows no stored time.
	Stored *StoredTime

	// The remaining fields count only with HasClusterTime.
	HasClusterTime bool
	// Offset, Latest and AwaitsAcceptance are those of the node's Readings. A Latest of math.MinInt64 has no effect.
	Offset, Latest   int64
	AwaitsAcceptance bool
}

// RecordReport notes the clocks of a node, which need not be a peer.
func (c *Cluster) RecordReport(nodeID uint32, report Report) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reportedWalls[nodeID] = report.Wall
	if report.Stored != nil {
		c.stored.mergeReport(*report.Stored)
	}
	if report.HasClusterTime {
		c.reportedOffsets[nodeID], c.reportedLatest[nodeID] = report.Offset, report.Latest
		c.isConfirmed = c.isConfirmed || !report.AwaitsAcceptance
	}
}

// confirmClusterTime sets isConfirmed if most wall clocks agree with cluster time. One does not suffice: a machine without
// a hardware clock boots with the time of its stop, which is the stored time. Otherwise it returns the wall clock that
// AcceptWallClock may step to: the upper median, or the node's own if that is later.
func (c *Cluster) confirmClusterTime(offset int64, samples Samples) (awaitedWall int64) {
	if c.isConfirmed {
		return offset
	}
	walls, agreeingCount := append(slices.Collect(maps.Values(c.reportedWalls)), samples.Wall), 0
	for _, wall := range walls {
		if IsAgreement(wall, offset) {
			agreeingCount++
		}
	}
	// A connected peer that has not reported yet counts as one that disagrees.
	c.isConfirmed = 2*agreeingCount > max(len(walls), 1+len(samples.PeerSteady)+len(samples.PeerWall))
	slices.Sort(walls)
	return max(walls[len(walls)/2], samples.Wall)
}
