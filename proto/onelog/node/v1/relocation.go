package nodev1

import "slices"

// Relocate gives the topology clusterID, and those of its nodes that are in nodes their addresses. A repeat changes nothing.
func (x *Topology) Relocate(clusterID uint64, nodes []*NodeDescriptor) {
	for _, storeID := range x.LostStoreIds {
		if x.ClusterId != clusterID && x.LostStoreClusterIds[storeID] == 0 {
			if x.LostStoreClusterIds == nil {
				x.LostStoreClusterIds = make(map[uint64]uint64)
			}
			x.LostStoreClusterIds[storeID] = x.ClusterId
		}
	}
	x.ClusterId = clusterID
	for _, reported := range nodes {
		for _, node := range x.Nodes {
			if node.Id == reported.Id {
				x.SetAddresses(node, reported)
			}
		}
	}
}

// FencesAcrossRelocation reports whether a recovery had declared a store of clusterID lost while the topology had that ID.
// A later recovery does not count, because it may have run on copies of a cluster that still uses the store.
func (x *Topology) FencesAcrossRelocation(clusterID, storeID, topologyVersion uint64) bool {
	return clusterID != 0 && x.LostStoreClusterIds[storeID] == clusterID && topologyVersion < x.Version
}

// ExtendFence returns the successor of lost, a topology with an earlier cluster ID, that has the fence of that time.
// It keeps the nodes of lost, because the relocated addresses must not spread under the earlier ID.
func (x *Topology) ExtendFence(lost *Topology) *Topology {
	fence := lost.CloneVT()
	fence.Version++
	for _, storeID := range x.LostStoreIds {
		if x.LostStoreClusterIds[storeID] == lost.ClusterId && !slices.Contains(fence.LostStoreIds, storeID) {
			fence.LostStoreIds = append(fence.LostStoreIds, storeID)
		}
	}
	return fence
}
