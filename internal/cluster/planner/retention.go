package planner

import (
	"maps"
	"slices"
	"time"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A new replica starts from a snapshot, and lacks the earlier entries. So a move keeps the last published replica with the
// entries that feeds and archives still need, until the nodes' retention of those has ended.
//
// A node that is down reports nothing, so Topology.RetainingNodes names those replicas for the next controller and for the readers.
//
// Invariants:
//   - A topology that leaves a shard's retained entries to a minority of its replicas, by a move, names their nodes.
//   - It names them until those entries are released, a majority has them, or the move has been over for maxReaderWait.
//   - A named replica counts as retaining while it is silent, until its node is dead or replaced. No reader gives up meanwhile.
//   - That never delays a replacement. A draining node, which does not become dead, loses its name after the replacement delay, and so does one that is drained while it is down.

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

// MayRetainEntries reports whether a published node, if it does not answer, may return with entries that most replicas of a shard lack.
func MayRetainEntries(topology *nodev1.Topology, shardID, nodeID uint32) bool {
	return slices.Contains(topology.RetainingNodes[shardID].GetNodeIds(), nodeID) && slices.Contains(topology.Shards[shardID].NodeIds, nodeID) &&
		FindNode(topology, nodeID).GetState() != nodev1.NodeDescriptor_STATE_DEAD
}

// listSilentRetainingNodes returns the nodes with MayRetainEntries whose store has reported no replica.
func (r *ShardReport) listSilentRetainingNodes(topology *nodev1.Topology, shardID uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(topology.RetainingNodes[shardID].GetNodeIds()), func(nodeID uint32) bool {
		member := FindMember(r.Membership, nodeID)
		return !MayRetainEntries(topology, shardID, nodeID) ||
			member != nil && (r.FindReplica(member) != nil || member.StoreId != FindNode(topology, nodeID).GetStoreId())
	})
}

func countCommonNodes(first, second []uint32) (count int) {
	for _, nodeID := range first {
		count += countIf(slices.Contains(second, nodeID))
	}
	return count
}

// AwaitsReaders reports whether the move of a shard to target waits for the retention to end. It stops before it adds the last
// retaining replica's replacement, or before a lower replica count drops it. It never waits with an extra voter, which can raise the
// quorum, so a replacement that was already added takes over. A shard that needs a repair does not wait.
func (r *ShardReport) AwaitsReaders(topology *nodev1.Topology, shardID uint32, target []uint32) bool {
	published, silentIDs := topology.Shards[shardID].NodeIds, r.listSilentRetainingNodes(topology, shardID)
	lacksVoter := func(nodeID uint32) bool {
		member := FindMember(r.Membership, nodeID)
		return member == nil || member.Learner || r.FindReplica(member) == nil && !mayReturn(topology, member) && !slices.Contains(silentIDs, nodeID)
	}
	removesLast := func(retainingIDs []uint32) bool {
		return len(retainingIDs) > 0 && countCommonNodes(retainingIDs, target) == 0 && (len(retainingIDs) == 1 || len(target) < len(published))
	}
	if slices.ContainsFunc(published, lacksVoter) {
		return false
	} else if len(silentIDs) == 0 {
		return removesLast(r.listRetainingNodes(published))
	}
	// The new replicas may retain later entries.
	namedIDs := slices.DeleteFunc(r.listRetainingNodes(published), func(nodeID uint32) bool { return !MayRetainEntries(topology, shardID, nodeID) })
	return removesLast(append(namedIDs, silentIDs...))
}

// retainsSurplusReplicas reports whether a lower replica count waits for readers.
func (p *Planner) retainsSurplusReplicas(id uint32) bool {
	return p.shards[id].awaitsReaders && len(p.plan.Targets[id].NodeIds) < len(p.plan.Topology.Shards[id].NodeIds)
}

// trackReaderWaits finds the moves that wait for readers.
func (p *Planner) trackReaderWaits(now time.Time) {
	for id := range p.shards {
		shard, target := &p.shards[id], p.plan.Targets[uint32(id)]
		published := p.plan.Topology.Shards[id].NodeIds
		shard.awaitsReaders = target != nil && p.hasVoters(shard, published) && shard.report.AwaitsReaders(p.plan.Topology, uint32(id), target.NodeIds)
		if target != nil || shard.moveTime.IsZero() {
			shard.moveTime = now
		}
		if target == nil {
			shard.readerWaitTime = time.Time{}
		} else if shard.awaitsReaders && shard.readerWaitTime.IsZero() {
			shard.readerWaitTime = now
		}
		shard.awaitsReaders = shard.awaitsReaders && now.Sub(shard.readerWaitTime) < maxReaderWait
	}
}

// selectRetainingNodes returns the next element of Topology.RetainingNodes for a shard, or nil.
func (p *Planner) selectRetainingNodes(id uint32, now time.Time) *nodev1.Placement {
	topology, shard, desired := p.plan.Topology, &p.shards[id], p.getDesiredNodes(id)
	named, published := topology.RetainingNodes[id], topology.Shards[id].NodeIds
	if named == nil && p.plan.Targets[id] == nil || now.Sub(shard.moveTime) >= maxReaderWait {
		return nil
	}
	retainingIDs := shard.report.listRetainingNodes(published)
	switch {
	case len(shard.report.listSilentRetainingNodes(topology, id)) > 0:
		return named
	case len(retainingIDs) == 0 || 2*countCommonNodes(retainingIDs, desired) > len(desired):
		return nil
	case countCommonNodes(named.GetNodeIds(), published) > 0:
		// At their budgets, the logs take turns in having the earliest entry, which would change every topology.
		return named
	case p.plan.Targets[id] == nil:
		return nil
	default:
		return &nodev1.Placement{NodeIds: retainingIDs}
	}
}

// RemoveRetainingNodes removes the nodes with needsReplacement from a value of Topology.RetainingNodes. It changes no Placement.
func RemoveRetainingNodes(retainingNodes map[uint32]*nodev1.Placement, needsReplacement func(nodeID uint32) bool) {
	for id, named := range retainingNodes {
		if slices.ContainsFunc(named.NodeIds, needsReplacement) {
			retainingNodes[id] = &nodev1.Placement{NodeIds: slices.DeleteFunc(slices.Clone(named.NodeIds), needsReplacement)}
		}
	}
}

// proposeRetainingNodes returns Topology.RetainingNodes, and whether its change needs a topology of its own now.
func (p *Planner) proposeRetainingNodes(now time.Time) (proposed map[uint32]*nodev1.Placement, hasChanged bool) {
	proposed = map[uint32]*nodev1.Placement{}
	for id := range uint32(len(p.shards)) {
		if named := p.selectRetainingNodes(id, now); named != nil {
			proposed[id] = named
		}
	}
	RemoveRetainingNodes(proposed, func(nodeID uint32) bool {
		node := p.nodes[nodeID]
		return node != nil && node.descriptor.State == nodev1.NodeDescriptor_STATE_DRAINING && p.exceedsReplacementDelay(node, now)
	})
	return proposed, !now.Before(p.nextPublishTime) && !maps.Equal(proposed, p.plan.Topology.RetainingNodes)
}
