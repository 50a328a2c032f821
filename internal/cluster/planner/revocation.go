package planner

import (
	"cmp"
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Old copies of former stores can be a majority of an earlier membership. The voters that ran
// with those stores have positions that reveal a copy, but their successors have none. So the
// topology, which a store fetches before it serves, revokes a shard's removed replicas before
// the shard gets another voter.

func hasFormerStores(descriptors []*nodev1.NodeDescriptor) bool {
	return slices.ContainsFunc(descriptors, func(descriptor *nodev1.NodeDescriptor) bool { return len(descriptor.FormerStoreIds) > 0 })
}

func listValidReplicas(membership *nodev1.Membership) *nodev1.ValidReplicas {
	valid := &nodev1.ValidReplicas{NextReplicaId: membership.GetNextReplicaId(), MembershipVersion: membership.GetVersion()}
	valid.KnownHistoryNumbers = membership.GetOrigin().GetKnownHistoryNumbers()
	if earlier := membership.GetEarlierHistoryNumbers(); len(earlier) > 0 {
		valid.HistoryNumber, valid.EarlierHistoryNumbers = membership.HistoryNumber, earlier
	}
	for _, member := range membership.GetMembers() {
		if !member.IsPlaceholder() {
			valid.ReplicaIds = append(valid.ReplicaIds, member.ReplicaId)
		}
	}
	return valid
}

// awaitsRevocation reports whether a shard has removed a replica that the topology has yet to revoke.
func (p *Planner) awaitsRevocation(shardID uint32) bool {
	if !p.hasFormerStores {
		return false
	}
	published, current := p.plan.Topology.FindValidReplicas(shardID), listValidReplicas(p.shards[shardID].membership)
	// Replica IDs start at 1.
	addedCount := current.NextReplicaId - max(1, published.GetNextReplicaId())
	return published.Precedes(p.shards[shardID].membership) && uint64(len(current.ReplicaIds)) < uint64(len(published.GetReplicaIds()))+addedCount
}

// needsRevocation reports whether a shard that lacks a voter has stored a removal that awaits its revocation.
func (p *Planner) needsRevocation(shardID uint32) bool {
	shard := &p.shards[shardID]
	return shard.storedVersion >= shard.membership.GetVersion() && !p.hasVoters(shard, p.getDesiredNodes(shardID)) && p.awaitsRevocation(shardID)
}

// proposeValidReplicas covers all shards, because a copy of a store can hold replicas that have moved away since.
func (p *Planner) proposeValidReplicas() []*nodev1.ValidReplicas {
	proposed := make([]*nodev1.ValidReplicas, len(p.shards))
	for id := range p.shards {
		shard, published := &p.shards[id], p.plan.Topology.FindValidReplicas(uint32(id))
		if shard.storedVersion >= shard.membership.GetVersion() && published.Precedes(shard.membership) {
			proposed[id] = listValidReplicas(shard.membership)
		} else {
			proposed[id] = cmp.Or(published, &nodev1.ValidReplicas{})
		}
	}
	return proposed
}
