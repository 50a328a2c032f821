package planner

import (
	"fmt"

	"github.com/dorellpay/onelog/internal/format"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Replica is the status of a replica, with the node that reported it.
type Replica struct {
	NodeID uint32
	Status *nodev1.ReplicaStatus
}

// ShardReport merges what the nodes report about one shard.
type ShardReport struct {
	// Membership is the newest that any replica has applied, or nil.
	Membership *nodev1.Membership
	// Leader is the self-declared leader with the highest term, or zero. It may
	// have been deposed.
	Leader   Replica
	Replicas []Replica
}

// MergeReports groups the replicas of the topology's running stores by shard ID.
func MergeReports(topology *nodev1.Topology, statuses map[uint32]*nodev1.NodeStatus) []ShardReport {
	reports := make([]ShardReport, len(topology.Shards))
	for _, descriptor := range topology.Nodes {
		status := statuses[descriptor.Id]
		if !IsServing(descriptor, status) {
			continue
		}
		for _, replica := range status.Replicas {
			if int(replica.ShardId) >= len(reports) {
				continue
			}
			report := &reports[replica.ShardId]
			report.Replicas = append(report.Replicas, Replica{descriptor.Id, replica})
			if replica.Membership.IsLaterThan(report.Membership) {
				report.Membership = replica.Membership
			}
			if replica.IsLeader && replica.Term > report.Leader.Status.GetTerm() {
				report.Leader = Replica{descriptor.Id, replica}
			}
		}
	}
	return reports
}

// FindReplica returns the reported status of a member, or nil.
func (r *ShardReport) FindReplica(member *nodev1.Member) *nodev1.ReplicaStatus {
	for _, replica := range r.Replicas {
		if replica.NodeID == member.NodeId && replica.Status.ReplicaId == member.ReplicaId {
			return replica.Status
		}
	}
	return nil
}

// HasConfirmedLeader reports whether a majority of the voters is in the leader's
// term. If so, no later leader existed when the earliest status was requested.
func (r *ShardReport) HasConfirmedLeader() bool {
	if r.Leader.Status == nil {
		return false
	}
	return HasMajority(r.Membership, func(member *nodev1.Member) bool {
		return r.FindReplica(member).GetTerm() == r.Leader.Status.Term
	})
}

// HasMajority reports whether more than half of the voters satisfy predicate.
func HasMajority(membership *nodev1.Membership, predicate func(*nodev1.Member) bool) bool {
	voterCount, matchCount := 0, 0
	for _, member := range membership.GetMembers() {
		if !member.Learner {
			voterCount++
			if predicate(member) {
				matchCount++
			}
		}
	}
	return 2*matchCount > voterCount
}

// IsServing reports whether status, which may be nil, comes from the
// descriptor's store while that takes part in Raft.
func IsServing(descriptor *nodev1.NodeDescriptor, status *nodev1.NodeStatus) bool {
	state := status.GetState()
	return (state == nodev1.NodeStatus_STATE_ACTIVE || state == nodev1.NodeStatus_STATE_STOPPING) &&
		status.GetNode().GetStoreId() == descriptor.GetStoreId()
}

// CheckIdentity returns an error if status comes from another cluster, another
// node, or a release that cannot run in the cluster. Nothing may be sent to such a node.
func CheckIdentity(topology *nodev1.Topology, nodeID uint32, status *nodev1.NodeStatus) error {
	if status.ClusterName != topology.ClusterName || status.ClusterId != 0 && status.ClusterId != topology.ClusterId {
		return fmt.Errorf("address belongs to cluster %q (ID %d), expected %q (ID %d)",
			status.ClusterName, status.ClusterId, topology.ClusterName, topology.ClusterId)
	}
	if namedID := status.GetNode().GetAdoptionToken().GetClusterId(); status.ConfiguredClusterId != 0 && namedID != 0 && namedID != topology.ClusterId {
		return fmt.Errorf("the node has no identity and names cluster %d; restart it with --cluster-id %d if it is meant for this one", namedID, topology.ClusterId)
	}
	if id := status.GetNode().GetId(); id != 0 && id != nodeID {
		return fmt.Errorf("address belongs to node %d, expected node %d", id, nodeID)
	}
	if err := format.CheckRelease(status, topology.FormatVersion); err != nil {
		return err
	}
	if supported := format.GetSupportedVersion(status); supported < format.GetVersion(topology) {
		return fmt.Errorf("the node's release supports format version %d, but the cluster has format version %d; upgrade the node", supported, format.GetVersion(topology))
	}
	// An empty node needs snapshots, which have the reserved version.
	if supported, reserved := format.GetSupportedVersion(status), format.GetReservedVersion(topology); status.State == nodev1.NodeStatus_STATE_EMPTY && supported < reserved {
		return fmt.Errorf("the empty node's release supports format version %d, but the cluster has reserved format version %d; upgrade the node", supported, reserved)
	}
	return nil
}

// FindNode returns the descriptor of a node, or nil.
func FindNode(topology *nodev1.Topology, nodeID uint32) *nodev1.NodeDescriptor {
	for _, descriptor := range topology.Nodes {
		if descriptor.Id == nodeID {
			return descriptor
		}
	}
	return nil
}

// FindMember returns the member on a node, or nil.
func FindMember(membership *nodev1.Membership, nodeID uint32) *nodev1.Member {
	for _, member := range membership.GetMembers() {
		if member.NodeId == nodeID {
			return member
		}
	}
	return nil
}
