package planner

import (
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A recovery does not wait for a node whose shards all keep their majority. Another recovery may have given that node
// replicas with higher membership versions, which would replace those majorities. This release fences its own store then,
// but an earlier one does not. So the topology lists such stores until the controller has seen their replicas, or fenced them.

// isUnsurveyed ignores a list that the recover command of an earlier release has carried over.
func isUnsurveyed(topology *nodev1.Topology, storeID uint64) bool {
	return slices.Contains(topology.Unsurveyed.GetStoreIds(), storeID) && !IsSuperseded(topology.Unsurveyed.TopologyVersion, topology.Version) &&
		!slices.Contains(topology.LostStoreIds, storeID)
}

// HasOtherHistory reports whether status, which may be nil, comes from an unfenced store with a replica of a recovery that topology lacks.
func HasOtherHistory(topology *nodev1.Topology, status *nodev1.NodeStatus) bool {
	versions := topology.Unsurveyed.GetMembershipVersions()
	return isUnsurveyed(topology, status.GetNode().GetStoreId()) && slices.ContainsFunc(status.GetReplicas(), func(replica *nodev1.ReplicaStatus) bool {
		return int(replica.ShardId) < len(versions) && versions[replica.ShardId] != 0 && IsSuperseded(versions[replica.ShardId], getHistoryVersion(replica))
	})
}

// AddLostStores adds to the topology's sets of lost stores and of their addresses.
func AddLostStores(topology *nodev1.Topology, storeIDs []uint64) {
	for _, descriptor := range topology.Nodes {
		if slices.Contains(storeIDs, descriptor.StoreId) && !slices.Contains(topology.LostAddresses, descriptor.ClientAddress) {
			topology.LostAddresses = append(topology.LostAddresses, descriptor.ClientAddress)
		}
	}
	topology.LostStoreIds = mergeStoreIDs(topology.LostStoreIds, storeIDs)
}

// AddDiscardedStores lets the controller erase lost stores although they cannot be read.
func AddDiscardedStores(topology *nodev1.Topology, storeIDs []uint64) {
	topology.DiscardedStoreIds = mergeStoreIDs(topology.DiscardedStoreIds, storeIDs)
}

func mergeStoreIDs(a, b []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// proposeUnsurveyedStores returns the next Topology.Unsurveyed, and the stores to fence.
func (p *Planner) proposeUnsurveyedStores() (_ *nodev1.UnsurveyedStores, fencedIDs []uint64) {
	topology := p.plan.Topology
	var remainingIDs []uint64
	for _, descriptor := range topology.Nodes {
		switch node := p.nodes[descriptor.Id]; {
		case !isUnsurveyed(topology, descriptor.StoreId):
		case HasOtherHistory(topology, node.status):
			fencedIDs = append(fencedIDs, descriptor.StoreId)
		case node.full.Status == nil:
			remainingIDs = append(remainingIDs, descriptor.StoreId)
		}
	}
	if len(remainingIDs) == 0 {
		return nil, fencedIDs
	}
	return &nodev1.UnsurveyedStores{StoreIds: remainingIDs, MembershipVersions: topology.Unsurveyed.MembershipVersions, TopologyVersion: topology.Unsurveyed.TopologyVersion}, fencedIDs
}
