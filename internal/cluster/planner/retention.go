package planner

import (
	"slices"
	"time"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A new replica starts from a snapshot, and lacks the earlier entries. So a move keeps the last published replica with the
// entries that feeds and archives still need, until the nodes' retention of those has ended.

// maxReaderWait bounds that wait, which a reader that never advances would renew without end. It is two of the nodes' leases.
const maxReaderWait = 10*time.Minute + 30*time.Second

// listRetainingNodes returns those of published that have all entries that any of them keeps for readers, if there are such entries.
func (r *ShardReport) listRetainingNodes(published []uint32) (nodeIDs []uint32) {
	var neededIndex uint64
	for _, replica := range r.Replicas {
		if index := replica.Status.FirstRetainedIndex; index != 0 && (neededIndex == 0 || index < neededIndex) && slices.Contains(published, replica.NodeID) {
			neededIndex = index
		}
	}
	for _, replica := range r.Replicas {
		if neededIndex != 0 && replica.Status.FirstIndex <= neededIndex && slices.Contains(published, replica.NodeID) {
			nodeIDs = append(nodeIDs, replica.NodeID)
		}
	}
	return nodeIDs
}

// mayReturn reports whether nothing replaces a member while its node is down.
func mayReturn(topology *nodev1.Topology, member *nodev1.Member) bool {
	descriptor := FindNode(topology, member.NodeId)
	return descriptor != nil && descriptor.State == nodev1.NodeDescriptor_STATE_ACTIVE && descriptor.StoreId == member.StoreId
}

// AwaitsReaders reports whether the move from published to target waits for the retention to end. It stops before it adds the last
// retaining replica's replacement, or before a lower replica count drops it. It never waits with an extra voter, which can raise the
// quorum, so a replacement that was already added takes over. A shard that needs a repair does not wait.
func (r *ShardReport) AwaitsReaders(topology *nodev1.Topology, published, target []uint32) bool {
	lacksVoter := func(nodeID uint32) bool {
		member := FindMember(r.Membership, nodeID)
		return member == nil || member.Learner || r.FindReplica(member) == nil && !mayReturn(topology, member)
	}
	retainingIDs := r.listRetainingNodes(published)
	isLeaving := len(retainingIDs) > 0 && !slices.ContainsFunc(retainingIDs, func(nodeID uint32) bool { return slices.Contains(target, nodeID) })
	return isLeaving && !slices.ContainsFunc(published, lacksVoter) && (len(retainingIDs) == 1 || len(target) < len(published))
}

// retainsSurplusReplicas reports whether a lower replica count waits for readers.
func (p *Planner) retainsSurplusReplicas(id uint32) bool {
	return p.shards[id].awaitsReaders && len(p.plan.Targets[id].NodeIds) < len(p.plan.Topology.Shards[id].NodeIds)
}

// trackReaderWaits finds the moves that wait for readers.
func (p *Planner) trackReaderWaits(now time.Time) {
	for id := range p.shards {
		shard, target := &p.shards[id], p.plan.Targets[uint32(id)]
		// The retaining replica reports nothing while its node restarts.
		isRestarting := func(member *nodev1.Member) bool {
			return shard.report.FindReplica(member) == nil && mayReturn(p.plan.Topology, member) && !p.isGone(shard, member)
		}
		published := p.plan.Topology.Shards[id].NodeIds
		shard.awaitsReaders = target != nil && p.hasVoters(shard, published) && (shard.report.AwaitsReaders(p.plan.Topology, published, target.NodeIds) ||
			shard.awaitsReaders && slices.ContainsFunc(shard.membership.GetMembers(), isRestarting))
		if target == nil {
			shard.readerWaitTime = time.Time{}
		} else if shard.awaitsReaders && shard.readerWaitTime.IsZero() {
			shard.readerWaitTime = now
		}
		shard.awaitsReaders = shard.awaitsReaders && now.Sub(shard.readerWaitTime) < maxReaderWait
	}
}
