package planner

import (
	"slices"
	"time"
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

// losesRetainedEntries reports whether readers would lack entries once next is published.
func (r *ShardReport) losesRetainedEntries(published, next []uint32) bool {
	retainingIDs := r.listRetainingNodes(published)
	return len(retainingIDs) > 0 && !slices.ContainsFunc(retainingIDs, func(nodeID uint32) bool { return slices.Contains(next, nodeID) })
}

// AwaitsReaders reports whether the move from published to target waits for the retention to end. It stops before it adds the
// last replica's replacement, because an extra voter can raise the quorum. A lower replica count adds none.
// A shard that lacks a replica does not wait.
func (r *ShardReport) AwaitsReaders(published, target []uint32) bool {
	lacksVoter := func(nodeID uint32) bool {
		member := FindMember(r.Membership, nodeID)
		return member == nil || member.Learner || r.FindReplica(member) == nil
	}
	return r.losesRetainedEntries(published, target) && !slices.ContainsFunc(published, lacksVoter) &&
		(len(r.listRetainingNodes(published)) == 1 || !slices.ContainsFunc(target, lacksVoter))
}

// trackReaderWaits finds the moves that wait for readers.
func (p *Planner) trackReaderWaits(now time.Time) {
	for id := range p.shards {
		shard, target := &p.shards[id], p.plan.Targets[uint32(id)]
		shard.awaitsReaders = target != nil && shard.report.AwaitsReaders(p.plan.Topology.Shards[id].NodeIds, target.NodeIds)
		if target == nil {
			shard.readerWaitTime = time.Time{}
		} else if shard.awaitsReaders && shard.readerWaitTime.IsZero() {
			shard.readerWaitTime = now
		}
		shard.awaitsReaders = shard.awaitsReaders && now.Sub(shard.readerWaitTime) < maxReaderWait
	}
}
