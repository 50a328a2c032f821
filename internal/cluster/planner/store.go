package planner

import (
	"maps"
	"slices"

	"github.com/dorellpay/onelog/internal/format"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Another store at a node's address does not prove that the previous one is lost: its
// volume may only be unmounted. Each shard's membership decides which store it uses, so
// a descriptor lists the previous stores, and takes one back when it returns.

// MaxFormerStoreCount bounds NodeDescriptor.FormerStoreIds. At the bound a new store waits for its adoption,
// until a former one is removed from all shards or fenced.
const MaxFormerStoreCount = 8

// hasReturned reports whether status, which may be nil, comes from a former store that may serve again.
func hasReturned(topology *nodev1.Topology, descriptor *nodev1.NodeDescriptor, status *nodev1.NodeStatus) bool {
	storeID := status.GetNode().GetStoreId()
	isTrusted := storeID != descriptor.StoreId && isNeededAfterTrust(topology, status)
	return (isTrusted || slices.Contains(descriptor.FormerStoreIds, storeID)) && !slices.Contains(topology.LostStoreIds, storeID)
}

// isNeededAfterTrust reports whether a store that topology does not list is missing only because trust-disks has accepted old disks.
func isNeededAfterTrust(topology *nodev1.Topology, status *nodev1.NodeStatus) bool {
	return status.GetIsMissingFromTrustedPlan() || format.HasTrustedReplica(topology, status.GetReplicas())
}

// replaceStore makes storeID, which differs from the descriptor's store, the current one.
func replaceStore(descriptor *nodev1.NodeDescriptor, storeID uint64) {
	descriptor.HasReturnedStore = slices.Contains(descriptor.FormerStoreIds, storeID)
	descriptor.FormerStoreIds = slices.DeleteFunc(append(descriptor.FormerStoreIds, descriptor.StoreId), func(formerID uint64) bool { return formerID == storeID })
	descriptor.StoreId = storeID
}

// AdoptReturnedStores returns topology as the controller will change it for the former stores
// among statuses. The metadata group may have no leader that could. The version stays the same.
func AdoptReturnedStores(topology *nodev1.Topology, statuses map[uint32]*nodev1.NodeStatus) *nodev1.Topology {
	adopted := topology
	for index, descriptor := range topology.Nodes {
		if status := statuses[descriptor.Id]; hasReturned(topology, descriptor, status) {
			if adopted == topology {
				adopted = topology.CloneVT()
			}
			replaceStore(adopted.Nodes[index], status.Node.StoreId)
		}
	}
	return adopted
}

// adoptStore records the store that a node reports in next, a copy of its descriptor, if that store may be used or erased.
func (p *Planner) adoptStore(node *nodeState, next *nodev1.NodeDescriptor) {
	isNewStore, reported := NeedsRebuild(node.status), node.status.GetNode()
	if !node.isCurrent || isNewStore && CheckAdoption(p.plan.Topology, node.descriptor, node.status) != nil || !isNewStore && !node.isActive() && !hasReturned(p.plan.Topology, next, node.status) {
		return
	}
	// The memberships of a trusted store are later than those that the planner has.
	mayBeObsolete := !isNewStore && !isNeededAfterTrust(p.plan.Topology, node.status)
	switch {
	case reported.StoreId == next.StoreId:
	case p.isKept(node):
		// The descriptor's store ID may be the only evidence that the directory is that of a lost store.
		return
	case mayBeObsolete && p.isRemovedEverywhere(next.Id, reported.StoreId):
		// Neither a shard nor a recovery needs the returned store, so it is rejected as an old disk.
		next.FormerStoreIds = slices.DeleteFunc(next.FormerStoreIds, func(storeID uint64) bool { return storeID == reported.StoreId })
		return
	case mayBeObsolete && !p.mayNeedStore(next.Id, reported.StoreId):
		// Every shard is about to confirm that, so a change of leaders does not decide.
		return
	default:
		needed := slices.DeleteFunc(slices.Clone(next.FormerStoreIds), func(storeID uint64) bool {
			return storeID == reported.StoreId || p.isRemovedEverywhere(next.Id, storeID)
		})
		if len(needed) >= MaxFormerStoreCount {
			needed = slices.DeleteFunc(needed, func(storeID uint64) bool { return slices.Contains(p.plan.Topology.LostStoreIds, storeID) })
		}
		if len(needed) >= MaxFormerStoreCount {
			return
		}
		if hasReturned(p.plan.Topology, next, node.status) {
			needed = append(needed, reported.StoreId)
		}
		next.FormerStoreIds = needed
		node.recordPosition(next)
		replaceStore(next, reported.StoreId)
		maps.DeleteFunc(next.FormerPositions, func(storeID uint64, _ *nodev1.LogPosition) bool { return !next.HasStore(storeID) })
	}
	next.PeerAddress, next.HttpAddress, next.Zone = reported.PeerAddress, reported.HttpAddress, reported.Zone
}

// recordPosition keeps the last polled position of next's store, which is about to be replaced. It reveals an older copy.
func (n *nodeState) recordPosition(next *nodev1.NodeDescriptor) {
	if position := n.lastReady.GetLogPosition(); position != nil && n.lastReady.Node.StoreId == next.StoreId {
		if next.FormerPositions == nil {
			next.FormerPositions = make(map[uint64]*nodev1.LogPosition)
		}
		next.FormerPositions[next.StoreId] = position
	}
}

// mayNeedStore reports whether some shard has the store as a member, or lacks a serving majority and so may need a recovery.
func (p *Planner) mayNeedStore(nodeID uint32, storeID uint64) bool {
	for id := range p.shards {
		membership, balance := p.shards[id].membership, 0
		for _, member := range membership.GetMembers() {
			switch node := p.nodes[member.NodeId]; {
			case member.Learner:
			case node != nil && node.isServing() && node.descriptor.StoreId == member.StoreId:
				balance++
			default:
				balance--
			}
		}
		if balance <= 0 || FindMember(membership, nodeID).GetStoreId() == storeID {
			return true
		}
	}
	return false
}

// isRemovedEverywhere reports whether every shard has a leader, and has stored a membership without the store.
func (p *Planner) isRemovedEverywhere(nodeID uint32, storeID uint64) bool {
	for id := range p.shards {
		shard := &p.shards[id]
		if !shard.report.HasConfirmedLeader() || shard.storedVersion < shard.membership.GetVersion() || FindMember(shard.membership, nodeID).GetStoreId() == storeID {
			return false
		}
	}
	return true
}
