package backup

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// VersionGap separates the record versions after a restore or an import from
	// those of lost writes, so that a condition on such a version cannot hold.
	VersionGap = 1 << 40
	// An installation is attempted for about half a minute.
	maxInstallAttempts = 30
	installRetryDelay  = time.Second
)

// installation creates the first replicas of a shard from a file.
type installation struct {
	connections *cluster.Connections
	topology    *nodev1.Topology
	shardID     uint32
	membership  *nodev1.Membership
	// source is not read for the metadata group, which starts empty and takes
	// its plan from the topology.
	source Directory
	// versionGap is added to the source's highest version.
	versionGap uint64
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
		node := i.connections.GetNode(planner.FindNode(i.topology, member.NodeId).ClientAddress)
		for attempt := 1; ; attempt++ {
			err := i.sendSnapshot(ctx, node, member)
			if err == nil || i.isInstalled(ctx, node, member) {
				return nil
			}
			if attempt == maxInstallAttempts || clock.Sleep(ctx, installRetryDelay) != nil {
				return fmt.Errorf("install shard %d on node %d: %w", i.shardID, member.NodeId, err)
			}
		}
	})
}

// isInstalled resolves an attempt whose reply was lost, or that was so slow that
// the controller replaced the member.
func (i installation) isInstalled(ctx context.Context, node nodev1.NodeClient, member *nodev1.Member) bool {
	ctx, cancel := context.WithTimeout(ctx, installRetryDelay)
	defer cancel()
	status, _ := node.GetStatus(ctx, &nodev1.GetStatusRequest{})
	for _, replica := range status.GetReplicas() {
		if replica.ShardId == i.shardID && replica.ReplicaId >= member.ReplicaId {
			return status.Node.GetStoreId() == member.StoreId
		}
	}
	return false
}

func (i installation) sendSnapshot(ctx context.Context, node nodev1.NodeClient, member *nodev1.Member) error {
	target := &nodev1.SnapshotTarget{ClusterId: i.topology.ClusterId, StoreId: member.StoreId, ShardId: i.shardID, ReplicaId: member.ReplicaId, Bootstrap: true}
	return snapshot.Install(ctx, node, target, stallTimeout, func(send snapshot.SendFunc) error { return i.writeSnapshot(ctx, send) })
}

func (i installation) writeSnapshot(ctx context.Context, send snapshot.SendFunc) error {
	if i.shardID == keyspace.MetadataShard {
		return snapshot.WriteEmpty(&nodev1.AppliedState{Index: 1, Term: 1, Membership: i.membership}, send)
	}
	return readShardFile(i.source, i.shardID, io.Discard, func(receive snapshot.ReceiveFunc) error {
		return snapshot.Rewrite(ctx, receive, func(state *nodev1.AppliedState) {
			state.Membership = i.membership
			// Lost writes may have deleted keys, so the fence is no longer valid.
			state.LastVersion, state.ImportFence = state.LastVersion+i.versionGap, nil
		}, send)
	})
}
