package nodev1

import (
	"fmt"
	"slices"
	"strings"
)

// lostStoreProblem is part of the NodeStatus.Problem of a lost store in every release that obeys a fence.
const lostStoreProblem = "was declared lost by a recovery"

// IsLostStoreProblem reports whether the problem of a damaged store is that a recovery has excluded it.
func IsLostStoreProblem(problem string) bool { return strings.Contains(problem, lostStoreProblem) }

// GetRoutingVersion returns Routing.version. A client takes a rise by RecoveryGap for a possible loss of writes.
func (x *Topology) GetRoutingVersion() uint64 { return x.Version + x.TrustNumber*RecoveryGap }

// FindValidReplicas returns a shard's entry in ValidReplicas, or nil.
func (x *Topology) FindValidReplicas(shardID uint32) *ValidReplicas {
	if int(shardID) >= len(x.GetValidReplicas()) {
		return nil
	}
	return x.ValidReplicas[shardID]
}

// Precedes reports whether x, which may be nil, comes from an earlier membership.
func (x *ValidReplicas) Precedes(membership *Membership) bool {
	return membership.IsLaterThan(x.ToMembership())
}

// ToMembership returns the membership that x, which may be nil, comes from, without its members.
func (x *ValidReplicas) ToMembership() *Membership {
	return &Membership{
		NextReplicaId: x.GetNextReplicaId(), Version: x.GetMembershipVersion(),
		HistoryNumber: x.GetHistoryNumber(), EarlierHistoryNumbers: x.GetEarlierHistoryNumbers(),
		Origin: &RecoveryOrigin{KnownHistoryNumbers: x.GetKnownHistoryNumbers()},
	}
}

// IsRevoked reports whether a replica must not take part in Raft, because its shard has removed it. membership is an applied one, or nil.
// A later one can have a removed replica only if trust-disks has accepted the loss of that removal.
func (x *Topology) IsRevoked(shardID uint32, replicaID uint64, membership *Membership) bool {
	valid := x.FindValidReplicas(shardID)
	if replicaID >= valid.GetNextReplicaId() || slices.Contains(valid.ReplicaIds, replicaID) {
		return false
	}
	conflict := x.HistoryConflicts[shardID]
	isKept := conflict.Abandons(valid.HistoryNumber) && conflict.Keeps(membership)
	return !valid.Precedes(membership) && !isKept ||
		!slices.ContainsFunc(membership.Members, func(member *Member) bool { return member.ReplicaId == replicaID && !member.IsPlaceholder() })
}

// CheckStoreIsCurrent returns an error if the topology, which is at least as new as a store's own, excludes that store.
func (x *Topology) CheckStoreIsCurrent(nodeID uint32, storeID uint64) error {
	index := slices.IndexFunc(x.Nodes, func(descriptor *NodeDescriptor) bool { return descriptor.Id == nodeID })
	switch {
	case x.FencesStore(nodeID, storeID):
		return fmt.Errorf("store %016x of node %d %s", storeID, nodeID, lostStoreProblem)
	case index >= 0 && !x.Nodes[index].HasStore(storeID):
		return fmt.Errorf("old disk: store %016x of node %d was replaced by store %016x", storeID, nodeID, x.Nodes[index].StoreId)
	}
	return nil
}

// UndoesReplacement reports whether the topology names a store that own, which is a node's earlier one, has replaced by storeID, and no recovery separates the two.
func (x *Topology) UndoesReplacement(own *Topology, nodeID uint32, storeID uint64) bool {
	descriptor := own.FindNode(nodeID)
	return x.Version <= own.Version+RecoveryGap/2 && descriptor.GetStoreId() == storeID && slices.Contains(descriptor.FormerStoreIds, x.FindNode(nodeID).GetStoreId())
}

// FencesStore reports whether a recovery has excluded a store. It is false for a nil topology.
func (x *Topology) FencesStore(nodeID uint32, storeID uint64) bool {
	// A node ID that is not assigned yet was assigned by the lost metadata group.
	return slices.Contains(x.GetLostStoreIds(), storeID) || x != nil && nodeID >= x.NextNodeId &&
		!slices.ContainsFunc(x.Nodes, func(descriptor *NodeDescriptor) bool { return descriptor.Id == nodeID })
}

// CheckLostNodes returns an error if a node still has a store that "recover --lost-nodes" of an earlier release
// declared lost. It may be serving behind a partition, or hold writes that only that release can restore.
func (x *Topology) CheckLostNodes() error {
	var nodeIDs []uint32
	for _, descriptor := range x.GetNodes() {
		if slices.Contains(x.LostStoreIds, descriptor.StoreId) && !slices.Contains(x.AnsweredStoreIds, descriptor.StoreId) {
			nodeIDs = append(nodeIDs, descriptor.Id)
		}
	}
	if len(nodeIDs) == 0 {
		return nil
	}
	return fmt.Errorf(`the cluster cannot be upgraded, because an earlier release has declared nodes %v lost: start this node with release 9b471f3, `+
		`start each lost node with an empty data directory or run "onelog node remove" for it, and upgrade once "onelog status --check" passes`, nodeIDs)
}

// IsDiskFull reports whether the node's free space is below its reserve.
func (x *NodeStatus) IsDiskFull() bool { return x.GetFreeBytes() < x.GetReserveBytes() }
