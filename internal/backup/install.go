package backup

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// VersionGap separates the record versions after a restore or an import from
// those of lost writes, so that a condition on such a version cannot hold.
const VersionGap = 1 << 40

// SkipLostVersions returns a multiple of VersionGap that exceeds lastVersion by more than VersionGap.
func SkipLostVersions(lastVersion uint64) uint64 { return (lastVersion/VersionGap + 2) * VersionGap }

// InstallsPerNode bounds the snapshots that one node receives at a time.
const InstallsPerNode = 2

// Installation creates the first replicas of a shard from a file.
type Installation struct {
	Connections *cluster.Connections
	Topology    *nodev1.Topology
	ShardID     uint32
	Membership  *nodev1.Membership
	// Source is nil for a shard that starts empty. The metadata group does, and takes its plan from the topology.
	Source *Directory
	// RaiseCounter maps the source's highest record version to that of the new replicas.
	RaiseCounter func(lastVersion uint64) uint64
	// Conditions is indexed by node ID. Without one, a node replaces no replica.
	Conditions map[uint32]*nodev1.RecoveryCondition
	// LastExpiryMs is the last expiry time of the source's data records. It is 0 if the source is from another cluster.
	LastExpiryMs uint64
	// LossTime follows the entries that the shard has lost. It is zero if all shards return to one cut.
	LossTime time.Time
}

// CreateMembership returns voters on the nodes, with IDs from firstID.
func CreateMembership(topology *nodev1.Topology, nodeIDs []uint32, firstID, historyNumber uint64) *nodev1.Membership {
	membership := &nodev1.Membership{Version: firstID, NextReplicaId: firstID, HistoryNumber: historyNumber}
	for _, nodeID := range nodeIDs {
		storeID := planner.FindNode(topology, nodeID).StoreId
		membership.Members = append(membership.Members, &nodev1.Member{ReplicaId: membership.NextReplicaId, NodeId: nodeID, StoreId: storeID})
		membership.NextReplicaId++
	}
	return membership
}

// InstallMembers installs members of the membership. Each has a stream of its own, because one stream to
// all would hold one node's admission while it waits for another's.
func (i Installation) InstallMembers(ctx context.Context, members []*nodev1.Member) error {
	return cluster.RunAll(len(members), func(index int) error {
		member := members[index]
		address := planner.FindNode(i.Topology, member.NodeId).ClientAddress
		var progress transferProgress
		if err := cluster.Retry(ctx, func() error {
			err := i.sendSnapshot(ctx, address, member, &progress)
			if status.Code(err) == codes.Aborted {
				return cluster.MarkFinalRefusal(err)
			} else if err == nil || i.isInstalled(ctx, address, member) {
				return nil
			}
			return progress.finishAttempt(err)
		}); err != nil {
			return fmt.Errorf("install shard %d on node %d at %s: %w", i.ShardID, member.NodeId, address, err)
		}
		return nil
	})
}

// isInstalled resolves an attempt whose reply was lost, or that was so slow that
// the controller replaced the member.
func (i Installation) isInstalled(ctx context.Context, address string, member *nodev1.Member) bool {
	nodeStatus, _ := i.Connections.GetStatus(ctx, address, false)
	for _, replica := range nodeStatus.GetReplicas() {
		if replica.ShardId == i.ShardID && replica.ReplicaId >= member.ReplicaId {
			return nodeStatus.Node.GetStoreId() == member.StoreId
		}
	}
	return false
}

func (i Installation) sendSnapshot(ctx context.Context, address string, member *nodev1.Member, progress *transferProgress) error {
	target := &nodev1.SnapshotTarget{
		ClusterId: i.Topology.ClusterId, StoreId: member.StoreId, ShardId: i.ShardID, ReplicaId: member.ReplicaId,
		Bootstrap: true, Condition: i.Conditions[member.NodeId],
	}
	return snapshot.Install(ctx, i.Connections.GetNode(address), target, cluster.LimitAttemptTimeout(ctx, stallTimeout), func(send snapshot.SendFunc) error {
		var sendErr error
		err := i.writeSnapshot(ctx, func(chunk *nodev1.SnapshotChunk) error {
			if sendErr = send(chunk); sendErr == nil {
				progress.chunkCount++
			}
			return sendErr
		})
		if sendErr != nil {
			return sendErr
		}
		return retry.MarkPermanent(err) // The source file is missing or damaged.
	})
}

func (i Installation) writeSnapshot(ctx context.Context, send snapshot.SendFunc) error {
	if i.Source == nil {
		state := &nodev1.AppliedState{Index: 1, Term: 1, Membership: i.Membership}
		if i.ShardID != keyspace.MetadataShard {
			state.LastVersion = i.RaiseCounter(0)
			i.suspendShard(state)
		}
		return snapshot.WriteEmpty(state, send)
	}
	return i.Source.ReadFile(i.ShardID, func(receive snapshot.ReceiveFunc) error {
		return snapshot.Rewrite(ctx, receive, func(state *nodev1.AppliedState) {
			membership := i.Membership.CloneVT()
			membership.ExpiryDelays = i.computeExpiryDelays(state)
			state.Membership = membership
			// Lost writes may have deleted keys, so the fence is no longer valid.
			state.LastVersion, state.ImportFence = i.RaiseCounter(state.LastVersion), nil
			i.suspendShard(state)
		}, send)
	})
}

// suspendShard makes the work that may depend on lost entries wait for the operator. Earlier format versions have none.
func (i Installation) suspendShard(state *nodev1.AppliedState) {
	if format.GetVersion(i.Topology) > format.PreviousVersion {
		kv.Suspend(state, uint64(max(i.LossTime.UnixMilli(), 0)))
	}
}

// computeExpiryDelays returns one delay that covers those of source and the change to the new voters, or none.
func (i Installation) computeExpiryDelays(source *nodev1.AppliedState) []*nodev1.ExpiryDelay {
	result := &nodev1.ExpiryDelay{}
	for _, delay := range source.Membership.GetExpiryDelays() {
		if delay.EndTimeMs > source.ShardTimeMs {
			result.DelayMs, result.EndTimeMs = max(result.DelayMs, delay.DelayMs), max(result.EndTimeMs, delay.EndTimeMs)
		}
	}
	if i.LastExpiryMs > source.ShardTimeMs {
		// No survivor may have measured the lost voters' clocks, so they count as late by the most that agreeing clocks can be.
		result.DelayMs, result.EndTimeMs = clock.MaxDeviationMs, max(result.EndTimeMs, i.LastExpiryMs)
	}
	if result.EndTimeMs == 0 {
		return nil
	}
	return []*nodev1.ExpiryDelay{result}
}
