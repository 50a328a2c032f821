package backup

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// InstallsPerNode bounds the snapshots that one node receives at a time.
const InstallsPerNode = 2

// Installation creates the first replicas of a shard from a file.
type Installation struct {
	Connections *cluster.Connections
	Topology    *nodev1.Topology
	ShardID     uint32
	archive.NewHistory
	// Conditions is indexed by node ID. Without one, a node replaces no replica.
	Conditions map[uint32]*nodev1.RecoveryCondition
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
	return i.hasMember(nodeStatus, member)
}

func (i Installation) hasMember(nodeStatus *nodev1.NodeStatus, member *nodev1.Member) bool {
	for _, replica := range nodeStatus.GetReplicas() {
		if replica.ShardId == i.ShardID && replica.ReplicaId >= member.ReplicaId {
			return nodeStatus.Node.GetStoreId() == member.StoreId
		}
	}
	return false
}

func (i Installation) newTarget(member *nodev1.Member) *nodev1.SnapshotTarget {
	return &nodev1.SnapshotTarget{
		ClusterId: i.Topology.ClusterId, StoreId: member.StoreId, ShardId: i.ShardID, ReplicaId: member.ReplicaId,
		Bootstrap: true, Condition: i.Conditions[member.NodeId],
	}
}

func (i Installation) sendSnapshot(ctx context.Context, address string, member *nodev1.Member, progress *transferProgress) error {
	return snapshot.Install(ctx, i.Connections.GetNode(address), i.newTarget(member), cluster.LimitAttemptTimeout(ctx, stallTimeout), func(send snapshot.SendFunc) error {
		var sendErr error
		err := i.WriteSnapshot(ctx, i.ShardID, func(chunk *nodev1.SnapshotChunk) error {
			if sendErr = send(chunk); sendErr == nil {
				progress.chunkCount++
			}
			return sendErr
		})
		return cmp.Or(sendErr, err)
	})
}
