// Package nodev1 holds the control interface of a node, and the messages that it stores.
package nodev1

import "cmp"

// PlaceholderNodeID is the node ID of a placeholder: a voter that has been
// removed from its node, and stays in the membership to keep the quorum's size.
const PlaceholderNodeID = 0

// IsPlaceholder reports whether the member is a voter without a node, which never answers.
func (x *Member) IsPlaceholder() bool { return x.NodeId == PlaceholderNodeID }

// CanDropVoter reports whether the quorum of one voter fewer is unchanged, or
// still at least a majority of replicaCount.
func (x *Membership) CanDropVoter(replicaCount int) bool {
	voterCount := x.countVoters()
	return (voterCount-1)/2 >= min(voterCount, replicaCount)/2
}

func (x *Membership) countVoters() (voterCount int) {
	for _, member := range x.GetMembers() {
		if !member.Learner {
			voterCount++
		}
	}
	return voterCount
}

// RecoveryGap is the least amount by which a recovery of any release raises a version.
const RecoveryGap = 1 << 16

// IsRecovered reports whether a recovery has created the membership or a predecessor of it.
// Origin does not show that, because the releases before format version 4 do not set it.
func (x *Membership) IsRecovered() bool { return x.GetVersion() >= RecoveryGap }

// IsLaterThan orders the memberships of a shard, of which either may be nil. Within one history that is the order of their versions.
// The history of a trusted disk repeats the lost versions, but skips the lost replica IDs.
func (x *Membership) IsLaterThan(other *Membership) bool {
	return cmp.Or(cmp.Compare(x.GetNextReplicaId(), other.GetNextReplicaId()), cmp.Compare(x.GetVersion(), other.GetVersion())) > 0
}

// HasWriteQuorum reports whether the quorum is at least a majority of replicaCount.
func (x *Membership) HasWriteQuorum(replicaCount int) bool {
	return x.countVoters()/2 >= replicaCount/2
}

// MinReplicaCount is the lowest replica count with which a cluster changes its members.
const MinReplicaCount = 3

// HasFixedMembers reports whether the cluster adds no node and starts no move. An only voter has no peer that could
// tell it that its disk is old, so no membership may succeed its own. Two voters lose their majority with either one.
// Moves that an earlier release has accepted still end.
func (x *Topology) HasFixedMembers() bool { return x.GetReplicaCount() < MinReplicaCount }

// GetEffectiveReplicaCount returns the replica count of which a majority must store a data
// shard's writes. A lower count applies at once, and a higher one when the shard has been moved.
func (x *Topology) GetEffectiveReplicaCount(shardID uint32) int {
	return min(int(x.ReplicaCount), len(x.Shards[shardID].NodeIds))
}

// GetPosition returns the replica's ID and the end of its log.
func (x *ReplicaStatus) GetPosition() *ReplicaPosition {
	return &ReplicaPosition{ReplicaId: x.ReplicaId, LastIndex: x.LastIndex, LastTerm: x.LastTerm}
}
