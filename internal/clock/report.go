package clock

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

// confirmClusterTime sets isConfirmed if the wall clock of any node agrees with cluster time.
func (c *Cluster) confirmClusterTime(offset, ownWall int64) {
	if c.isConfirmed {
		return
	}
	c.isConfirmed = IsAgreement(ownWall, offset)
	for _, wall := range c.reportedWalls {
		c.isConfirmed = c.isConfirmed || IsAgreement(wall, offset)
	}
}
