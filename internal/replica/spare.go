package replica

import "github.com/dorellpay/onelog/internal/transport"

// IsSpare reports whether the shard commits without this replica's sync,
// because a majority of healthy voters rank before it. The ranking depends only
// on the node IDs and on rotation, so all shards of a copyset agree. A
// disagreement delays a commit and cannot affect safety.
func (r *Replica) IsSpare(rotation uint32) bool {
	if r.leaderID == 0 || !r.IsServing() {
		return false
	}
	getRank := func(nodeID uint32) uint32 {
		mixed := (nodeID ^ rotation*0x85EBCA6B) * 0x9E3779B1
		return (mixed ^ mixed>>15) * 0x9E3779B1
	}
	ownRank := getRank(r.nodeID)
	return hasMajority(r.members, func(voter *member) bool {
		return getRank(voter.nodeID) < ownRank && voter.isLive() && !voter.link.IsSuspect() &&
			voter.link.GetFlags()&(transport.FlagUnfit|transport.FlagReady) == transport.FlagReady
	})
}
