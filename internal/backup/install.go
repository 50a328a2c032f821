package backup

import (
	"context"
	"fmt"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// VersionGap separates the record versions after a restore or an import from
// those of lost writes, so that a condition on such a version cannot hold.
const VersionGap = 1 << 40

// SkipLostVersions returns a multiple of VersionGap that exceeds lastVersion by more than VersionGap.
func SkipLostVersions(lastVersion uint64) uint64 { return (lastVersion/VersionGap + 2) * VersionGap }

// installation creates the first replicas of a shard from a file.
type installation struct {
	connections *cluster.Connections
	topology    *nodev1.Topology
	shardID     uint32
	membership  *nodev1.Membership
	// source is not read for the metadata group, which starts empty and takes
	// its plan from the topology.
	source Directory
	// raiseCounter maps the source's highest record version to that of the new replicas.
	raiseCounter func(lastVersion uint64) uint64
	// conditions is indexed by node ID. Without one, a node replaces no replica.
	conditions map[uint32]*nodev1.RecoveryCondition
	// lastExpiryMs is the last expiry time of the source's data records. It is 0 if the source is from another cluster.
	lastExpiryMs uint64
}

// createMembership returns voters on the nodes, with IDs from firstID.
func createMembership(topology *nodev1.Topology, nodeIDs []uint32, firstID uint64) *nodev1.Membership {
	membership := &nodev1.Membership{Version: firstID, NextReplicaId: firstID}
	for _, nodeID := range nodeIDs {
		storeID := planner.FindNode(topology, nodeID).StoreId
		membership.Members = append(membership.Members, &nodev1.Member{ReplicaId: membership.NextReplicaId, NodeId: nodeID, StoreId: storeID})
		membership.NextReplicaId++
	}
	return membership
}

// installMembers installs members of the membership. Each has a stream of its own, because one stream to
// all would hold one node's admission while it waits for another's.
func (i installation) installMembers(ctx context.Context, members []*nodev1.Member) error {
	return cluster.RunAll(len(members), func(index int) error {
		member := members[index]
		address := planner.FindNode(i.topology, member.NodeId).ClientAddress
		var progress transferProgress
		if err := cluster.Retry(ctx, func() error {
			err := i.sendSnapshot(ctx, address, member, &progress)
			if status.Code(err) == codes.Aborted {
				return markFinalRefusal(err)
			} else if err == nil || i.isInstalled(ctx, address, member) {
				return nil
			}
			return progress.finishAttempt(err)
		}); err != nil {
			return fmt.Errorf("install shard %d on node %d at %s: %w", i.shardID, member.NodeId, address, err)
		}
		return nil
	})
}

// isInstalled resolves an attempt whose reply was lost, or that was so slow that
// the controller replaced the member.
func (i installation) isInstalled(ctx context.Context, address string, member *nodev1.Member) bool {
	nodeStatus, _ := i.connections.GetStatus(ctx, address, false)
	for _, replica := range nodeStatus.GetReplicas() {
		if replica.ShardId == i.shardID && replica.ReplicaId >= member.ReplicaId {
			return nodeStatus.Node.GetStoreId() == member.StoreId
		}
	}
	return false
}

func (i installation) sendSnapshot(ctx context.Context, address string, member *nodev1.Member, progress *transferProgress) error {
	target := &nodev1.SnapshotTarget{
		ClusterId: i.topology.ClusterId, StoreId: member.StoreId, ShardId: i.shardID, ReplicaId: member.ReplicaId,
		Bootstrap: true, Condition: i.conditions[member.NodeId],
	}
	return snapshot.Install(ctx, i.connections.GetNode(address), target, cluster.LimitAttemptTimeout(ctx, stallTimeout), func(send snapshot.SendFunc) error {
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

func (i installation) writeSnapshot(ctx context.Context, send snapshot.SendFunc) error {
	if i.shardID == keyspace.MetadataShard {
		return snapshot.WriteEmpty(&nodev1.AppliedState{Index: 1, Term: 1, Membership: i.membership}, send)
	}
	return readShardFile(i.source, i.shardID, io.Discard, func(receive snapshot.ReceiveFunc) error {
		return snapshot.Rewrite(ctx, receive, func(state *nodev1.AppliedState) {
			membership := i.membership.CloneVT()
			membership.ExpiryDelays = i.computeExpiryDelays(state)
			state.Membership, state.IsUnmodifiedCopy = membership, i.membership.Origin != nil
			// Lost writes may have deleted keys, so the fence is no longer valid.
			state.LastVersion, state.ImportFence = i.raiseCounter(state.LastVersion), nil
		}, send)
	})
}
