package nodev1

import (
	"fmt"
	"slices"
	"strings"
)

// lostStoreProblem is part of the NodeStatus.Problem of a lost store in every release that obeys a fence.
const lostStoreProblem = "was declared lost by a recovery"

// IsStoppedByFence reports whether the node's store ran until a recovery excluded it, whether or not it can be read now.
func (x *NodeStatus) IsStoppedByFence() bool {
	return x.GetState() == NodeStatus_STATE_DAMAGED && IsLostStoreProblem(x.Problem)
}

// IsLostStoreProblem reports whether the problem of a damaged store is that a recovery has excluded it.
func IsLostStoreProblem(problem string) bool { return strings.Contains(problem, lostStoreProblem) }

// OmitsLastWrites reports whether the replicas show a release that does not compare the writes of fenced stores.
func (x *NodeStatus) OmitsLastWrites() bool {
	return slices.ContainsFunc(x.GetReplicas(), func(replica *ReplicaStatus) bool { return replica.AppliedIndex > 0 && replica.LastWriteIndex == 0 })
}

// FindValidReplicas returns a shard's entry in ValidReplicas, or nil.
func (x *Topology) FindValidReplicas(shardID uint32) *ValidReplicas {
	if int(shardID) >= len(x.GetValidReplicas()) {
		return nil
	}
	return x.ValidReplicas[shardID]
}

// IsRevoked reports whether a replica must not take part in Raft, because its shard has removed it.
func (x *Topology) IsRevoked(shardID uint32, replicaID uint64) bool {
	valid := x.FindValidReplicas(shardID)
	return replicaID < valid.GetNextReplicaId() && !slices.Contains(valid.ReplicaIds, replicaID)
}

// CheckStoreIsCurrent returns an error if the topology, which is at least as new as a store's own, excludes that store.
func (x *Topology) CheckStoreIsCurrent(nodeID uint32, storeID uint64) error {
	index := slices.IndexFunc(x.Nodes, func(descriptor *NodeDescriptor) bool { return descriptor.Id == nodeID })
	switch {
	// A node ID that is not assigned yet was assigned by the lost metadata group.
	case slices.Contains(x.LostStoreIds, storeID) || nodeID >= x.NextNodeId && index < 0:
		return fmt.Errorf("store %016x of node %d %s", storeID, nodeID, lostStoreProblem)
	case index >= 0 && !x.Nodes[index].HasStore(storeID):
		return fmt.Errorf("old disk: store %016x of node %d was replaced by store %016x", storeID, nodeID, x.Nodes[index].StoreId)
	}
	return nil
}

// FencesStore reports whether a recovery may be the reason for which CheckStoreIsCurrent fails. The topology
// of a recovery lacks the stores that the lost metadata group has added since. It is false for a nil topology.
func (x *Topology) FencesStore(nodeID uint32, storeID uint64) bool {
	return len(x.GetLostStoreIds()) > 0 && x.CheckStoreIsCurrent(nodeID, storeID) != nil
}

// IsDiskFull reports whether the node's free space is below its reserve.
func (x *NodeStatus) IsDiskFull() bool { return x.GetFreeBytes() < x.GetReserveBytes() }
