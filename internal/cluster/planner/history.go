package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A recovery forks a shard's history, and a lost store can have acknowledged writes after the fork, both before the
// recovery and until it learned of the fence. It may hold their last copy, so only an operator may erase it.

// HistoryPosition orders the copies of a shard by the writes that they hold.
type HistoryPosition struct {
	// A recovery raises membershipVersion by RecoveryGap, and terms are comparable only between two recoveries.
	membershipVersion, term, index uint64
	// No entry after this one has an effect. lastWriteIndex is 0 if that entry is unknown.
	lastWriteTerm, lastWriteIndex uint64
}

// IsSupersededBy reports whether other belongs to the history of a later recovery.
func (p HistoryPosition) IsSupersededBy(other HistoryPosition) bool {
	return IsSuperseded(p.membershipVersion, other.membershipVersion)
}

// CompareTo returns a positive number if p is more recent than other.
func (p HistoryPosition) CompareTo(other HistoryPosition) int {
	if p.IsSupersededBy(other) || other.IsSupersededBy(p) {
		return cmp.Compare(p.membershipVersion, other.membershipVersion)
	}
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index))
}

// NewOrigin describes a copy of the log that ends at p.
func (p HistoryPosition) NewOrigin() *nodev1.RecoveryOrigin {
	return &nodev1.RecoveryOrigin{
		MembershipVersion: p.membershipVersion, HistoryTerm: p.term, HistoryIndex: p.index, LastWriteTerm: p.lastWriteTerm, LastWriteIndex: p.lastWriteIndex,
	}
}

// IsForkUnknown reports whether origin, which may be nil, cannot be compared with p. Only the last fork is recorded.
func (p HistoryPosition) IsForkUnknown(origin *nodev1.RecoveryOrigin) bool {
	return origin == nil || p.IsSupersededBy(getForkPosition(origin))
}

// MayHaveWritesBeyond is false only if the log that origin describes has every committed write of the log that ends at p.
func (p HistoryPosition) MayHaveWritesBeyond(origin *nodev1.RecoveryOrigin) bool {
	fork := getForkPosition(origin)
	if p.IsForkUnknown(origin) || fork.IsSupersededBy(p) {
		return true
	}
	// A log with an entry of some term has all earlier entries of that term, and the entries before them.
	precedesEntry := func(term, index uint64) bool {
		return p.lastWriteIndex != 0 && p.lastWriteTerm == term && p.lastWriteIndex <= index
	}
	return p.CompareTo(fork) > 0 && !precedesEntry(fork.term, fork.index) && !precedesEntry(fork.lastWriteTerm, fork.lastWriteIndex)
}

func getForkPosition(origin *nodev1.RecoveryOrigin) HistoryPosition {
	return HistoryPosition{origin.GetMembershipVersion(), origin.GetHistoryTerm(), origin.GetHistoryIndex(), origin.GetLastWriteTerm(), origin.GetLastWriteIndex()}
}

// getHistoryVersion returns a number from the history of a replica. A recovery raises replica IDs as it raises versions.
func getHistoryVersion(replica *nodev1.ReplicaStatus) uint64 {
	if replica.Membership == nil {
		return replica.ReplicaId // The replica is not loaded.
	}
	return replica.Membership.Version
}

// GetHistoryPosition ranks a recovered replica without a write of its own as its source, so that a later state of that source replaces it.
func GetHistoryPosition(replica *nodev1.ReplicaStatus) HistoryPosition {
	if replica.Membership != nil && replica.IsUnmodifiedCopy {
		return getForkPosition(replica.Membership.Origin)
	}
	return HistoryPosition{getHistoryVersion(replica), replica.LastTerm, replica.LastIndex, replica.LastWriteTerm, replica.LastWriteIndex}
}

// hasTwoHistories reports whether an intact replica on a running node has writes from after the fork of the shard's
// membership. That node was not fenced, because the recovery did not need it, or was one that the topology does not include.
func (s *shardState) hasTwoHistories() bool {
	origin := s.membership.GetOrigin()
	return slices.ContainsFunc(s.report.Replicas, func(replica Replica) bool {
		position := GetHistoryPosition(replica.Status)
		return replica.Status.Damage == "" && IsSuperseded(getHistoryVersion(replica.Status), s.membership.GetVersion()) &&
			!position.IsForkUnknown(origin) && position.MayHaveWritesBeyond(origin)
	})
}

// isUnreadableLostStore reports whether status, which may be nil, comes from a store that does not open, and that
// a recovery has declared lost without seeing it. Such a store never learns of the fence, and may have lost its ID.
func isUnreadableLostStore(topology *nodev1.Topology, descriptor *nodev1.NodeDescriptor, status *nodev1.NodeStatus) bool {
	if status.GetState() != nodev1.NodeStatus_STATE_DAMAGED || status.IsFenced {
		return false
	}
	for _, storeID := range []uint64{status.GetNode().GetStoreId(), descriptor.GetStoreId()} {
		if slices.Contains(topology.GetLostStoreIds(), storeID) {
			return !slices.Contains(topology.DiscardedStoreIds, storeID)
		}
	}
	return false
}

// ListErasableStores returns the stores of a node whose volumes may be erased with the store that it reports.
// It omits the lost ones that a recovery has not discarded, because only the reported store's writes were compared.
func ListErasableStores(topology *nodev1.Topology, descriptor *nodev1.NodeDescriptor) []uint64 {
	return slices.DeleteFunc(append([]uint64{descriptor.StoreId}, descriptor.FormerStoreIds...), func(storeID uint64) bool {
		return slices.Contains(topology.LostStoreIds, storeID) && !slices.Contains(topology.DiscardedStoreIds, storeID)
	})
}

// CheckFencedWrites returns an error if status, which lists its replicas, comes from a fenced
// store that may have writes which the shards lack or cannot read. getReport returns an empty report for an unknown shard.
func CheckFencedWrites(topology *nodev1.Topology, descriptor *nodev1.NodeDescriptor, status *nodev1.NodeStatus, getReport func(shardID uint32) ShardReport) error {
	const instruction = "To rebuild the node, move its data directory aside and start it empty"
	if !status.GetIsFenced() {
		if status.IsStoppedByFence() || isUnreadableLostStore(topology, descriptor, status) {
			return fmt.Errorf("the store is kept, because it cannot be read and may have writes that the cluster lacks. %s", instruction)
		}
		return nil
	}
	var shardIDs []uint32
	for _, replica := range status.Replicas {
		report := getReport(replica.ShardId)
		if replica.ShardId != keyspace.MetadataShard && report.HasOnlyDamagedVoters() {
			return fmt.Errorf("the store is kept, because every running voter of shard %d is damaged or lags. %s", replica.ShardId, instruction)
		}
		membership, version := report.Membership, getHistoryVersion(replica)
		isForked := IsSuperseded(version, membership.GetVersion()) || IsSuperseded(membership.GetVersion(), version)
		if replica.ShardId != keyspace.MetadataShard && replica.LastIndex > 0 && isForked && GetHistoryPosition(replica).MayHaveWritesBeyond(membership.GetOrigin()) {
			shardIDs = append(shardIDs, replica.ShardId)
		}
	}
	if status.OmitsLastWrites() {
		return errors.New("the store is kept until the node is upgraded, because its release cannot be the controller while a store is lost")
	}
	if len(shardIDs) == 0 {
		return nil
	}
	return fmt.Errorf(`the store is kept, because it may have writes that %d shards lack, such as shard %d. To restore them, repeat "onelog recover". %s`,
		len(shardIDs), shardIDs[0], instruction)
}
