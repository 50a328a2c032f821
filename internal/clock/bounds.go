package clock

import "slices"

const (
	// slewDivisor is the monotonic time in which a steady clock slews by one unit.
	slewDivisor = 10_000
	// formerSlewDivisor is that of the releases up to format version 4, which may run on other voters.
	formerSlewDivisor = 1000
)

// Voter names the store whose steady clock counts for a shard. A placeholder has the NodeID 0.
type Voter struct {
	NodeID  uint32
	StoreID uint64
}

// Reading bounds another node's clock, as offsets from this node's monotonic time.
type Reading struct {
	NodeID               uint32
	StoreID              uint64
	MinOffset, MaxOffset int64
	// IsProvisional is set for the first seconds of an estimate whose samples may all have been late.
	IsProvisional bool

	// latest is the node's own Readings.Latest, as far as it has reported that.
	latest int64
}

// Readings is the immutable result of one update that has decided cluster time.
type Readings struct {
	// Offset is cluster time.
	Offset int64
	// Latest is the latest clock to which a majority of this node's peers can step its steady clock.
	Latest int64
	// AwaitsAcceptance is set while cluster time has no confirmation, as when it continues from a StoredTime.
	AwaitsAcceptance bool

	steady, awaitedWall int64
	// reference is the later of the steady clock and a wall clock that agrees with it.
	reference int64
	peers     []Reading
}

// Bounds places a shard's two times relative to cluster time, in milliseconds.
//
// Agreeing clocks can be MaxDeviationMs apart, so their median jumps when nodes fail or return.
// A record therefore expires by a time that a majority of the voters has reached, and a TTL starts at
// a time that a majority has not passed. One voter is in both majorities, and its clock has measured the whole TTL.
//
// A voter that falls more than MaxDeviationMs behind steps to its cluster time, which after a failure can be any clock
// that it measures. So no TTL starts before the latest of those, nor before a wall clock that awaits its acceptance.
type Bounds struct {
	Expiry, TTLStart int64
	// ExpiryDelay is how far DelayExpiry has lowered Expiry.
	ExpiryDelay int64
	// PendingSlew is how far the steady clock has yet to slew forward.
	PendingSlew int64
	// LacksMajority is set if no majority of the voters has a reading.
	LacksMajority bool
}

// listOffsets returns the sorted bounds of the voters' clocks that agree with cluster time, and the number of voters with a reading.
func (r *Readings) listOffsets(ownID uint32, voters []Voter) (lower, upper []int64, readingCount int) {
	lower, upper = make([]int64, 0, len(voters)), make([]int64, 0, len(voters))
	for _, voter := range voters {
		reading := Reading{MinOffset: r.steady, MaxOffset: r.steady}
		// A node that has lost its store has started another steady clock.
		if index := slices.IndexFunc(r.peers, func(peer Reading) bool { return peer.NodeID == voter.NodeID && peer.StoreID == voter.StoreID }); index >= 0 {
			reading = r.peers[index]
		} else if voter.NodeID != ownID {
			continue
		}
		// A clock that disagrees is about to follow cluster time.
		if readingCount++; IsAgreement(reading.MinOffset, r.Offset) {
			// MaxOffset includes the delay of the other direction, so it counts only as far as this node's clocks confirm it.
			lower, upper = append(lower, reading.MinOffset), append(upper, max(reading.MinOffset, min(reading.MaxOffset, r.reference)))
		}
	}
	slices.Sort(lower)
	slices.Sort(upper)
	return lower, upper, readingCount
}

// GetBounds returns the bounds on node ownID for a shard with these voters.
func (r *Readings) GetBounds(ownID uint32, voters []Voter) Bounds {
	lower, upper, readingCount := r.listOffsets(ownID, voters)
	quorum := len(voters)/2 + 1
	bounds := Bounds{PendingSlew: r.reference - r.steady, LacksMajority: readingCount < quorum}
	if rank := min(quorum, len(lower)); rank > 0 {
		// Times are rounded down to milliseconds, so the start is rounded up.
		bounds.Expiry, bounds.TTLStart = lower[len(lower)-rank]-r.Offset, max(upper[rank-1], r.getLatestOffset(voters))-r.Offset+1
	}
	return bounds
}

// getLatestOffset returns the latest clock to which one of the voters with a reading can step.
// Those of a scattered placement have peers that this node does not measure.
func (r *Readings) getLatestOffset(voters []Voter) int64 {
	latest := r.Latest
	if r.AwaitsAcceptance {
		latest = max(latest, r.awaitedWall)
	}
	for _, peer := range r.peers {
		if IsAgreement(peer.MinOffset, r.Offset) && slices.Contains(voters, Voter{NodeID: peer.NodeID, StoreID: peer.StoreID}) {
			latest = max(latest, peer.latest)
		}
	}
	return latest
}

// GetMaxExpiry returns the Bounds.Expiry that results if the voters without a reading return with the latest clock.
func (r *Readings) GetMaxExpiry(ownID uint32, voters []Voter) int64 {
	lower, _, _ := r.listOffsets(ownID, voters)
	if len(lower) == 0 {
		return 0
	}
	clockCount := len(slices.DeleteFunc(slices.Clone(voters), func(voter Voter) bool { return voter.NodeID == 0 }))
	return lower[min(max(clockCount-(len(voters)/2+1), 0), len(lower)-1)] - r.Offset
}

// GetVoterOffset returns a lower bound of one voter's clock, relative to cluster time.
func (r *Readings) GetVoterOffset(ownID uint32, voter Voter) (offset int64, isKnown bool) {
	lower, _, _ := r.listOffsets(ownID, []Voter{voter})
	if len(lower) == 0 {
		return 0, false
	}
	return lower[0] - r.Offset, true
}

// HasProvisionalReading reports whether a better sample may still raise the reading of a voter that is at most offset, relative to cluster time.
func (r *Readings) HasProvisionalReading(voters []Voter, offset int64) bool {
	return slices.ContainsFunc(r.peers, func(peer Reading) bool {
		return peer.IsProvisional && peer.MinOffset-r.Offset <= offset && slices.Contains(voters, Voter{NodeID: peer.NodeID, StoreID: peer.StoreID})
	})
}

// DelayExpiry lowers Expiry by delayMs, as far as it still agrees with cluster time.
func (b *Bounds) DelayExpiry(delayMs int64) {
	delayed := max(b.Expiry-delayMs, -MaxDeviationMs)
	b.Expiry, b.ExpiryDelay = delayed, b.ExpiryDelay+max(b.Expiry-delayed, 0)
}

// GetTTLMargin returns the start of a TTL of ttlMs minus Expiry, plus the most that a slew can take from it.
// A wall clock can step at any later time, so the margin does not depend on a pending slew. A nil Bounds has no margin.
func (b *Bounds) GetTTLMargin(ttlMs uint64) uint64 {
	if b == nil {
		return 0
	}
	maxSlew := max((ttlMs+slewDivisor-1)/slewDivisor, min(uint64(b.PendingSlew), ttlMs/formerSlewDivisor))
	return uint64(max(b.TTLStart-b.Expiry, 0)) + maxSlew
}
