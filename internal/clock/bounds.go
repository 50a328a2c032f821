package clock

import "slices"

const (
	// slewDivisor is the monotonic time in which a steady clock slews by one unit.
	slewDivisor = 10_000
	// formerSlewDivisor is that of the releases up to format version 4, which may run on other voters.
	formerSlewDivisor = 1000
)

// Reading bounds another node's clock, as offsets from this node's monotonic time.
type Reading struct {
	NodeID               uint32
	MinOffset, MaxOffset int64
}

// Readings is the immutable result of one update that has decided cluster time.
type Readings struct {
	// Offset is cluster time.
	Offset int64

	steady int64
	// reference is the later of the steady clock and a wall clock that agrees with it.
	reference int64
	peers     []Reading
}

// Bounds places a shard's two times relative to cluster time, in milliseconds.
//
// Agreeing clocks can be MaxDeviationMs apart, so their median jumps when nodes fail or return.
// A record therefore expires by a time that a majority of the voters has reached, and a TTL starts at
// a time that a majority has not passed. One voter is in both majorities, and its clock has measured the whole TTL.
type Bounds struct {
	Expiry, TTLStart int64
	// PendingSlew is how far the steady clock has yet to slew forward.
	PendingSlew int64
	// LacksMajority is set if no majority of the voters has a reading.
	LacksMajority bool
}

// GetBounds returns the bounds on node ownID for a shard with the voters voterIDs.
func (r *Readings) GetBounds(ownID uint32, voterIDs []uint32) Bounds {
	var lower, upper []int64
	readingCount := 0
	for _, nodeID := range voterIDs {
		reading := Reading{MinOffset: r.steady, MaxOffset: r.steady}
		if index := slices.IndexFunc(r.peers, func(peer Reading) bool { return peer.NodeID == nodeID }); index >= 0 {
			reading = r.peers[index]
		} else if nodeID != ownID {
			continue
		}
		// A clock that disagrees is about to follow cluster time.
		if readingCount++; IsAgreement(reading.MinOffset, r.Offset) {
			// MaxOffset includes the delay of the other direction, so it counts only as far as this node's clocks confirm it.
			lower, upper = append(lower, reading.MinOffset), append(upper, max(reading.MinOffset, min(reading.MaxOffset, r.reference)))
		}
	}
	quorum := len(voterIDs)/2 + 1
	bounds := Bounds{PendingSlew: r.reference - r.steady, LacksMajority: readingCount < quorum}
	if rank := min(quorum, len(lower)); rank > 0 {
		slices.Sort(lower)
		slices.Sort(upper)
		// Times are rounded down to milliseconds, so the start is rounded up.
		bounds.Expiry, bounds.TTLStart = lower[len(lower)-rank]-r.Offset, upper[rank-1]-r.Offset+1
	}
	return bounds
}

// GetTTLMargin returns TTLStart minus Expiry, plus the most that a slew can take from a TTL of ttlMs.
// A wall clock can step at any later time, so the margin does not depend on a pending slew. A nil Bounds has no margin.
func (b *Bounds) GetTTLMargin(ttlMs uint64) uint64 {
	if b == nil {
		return 0
	}
	maxSlew := max((ttlMs+slewDivisor-1)/slewDivisor, min(uint64(b.PendingSlew), ttlMs/formerSlewDivisor))
	return uint64(max(b.TTLStart-b.Expiry, 0)) + maxSlew
}
