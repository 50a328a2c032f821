package cluster

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestInitialize_RefusesTooManyReplicasPerNode(t *testing.T) {
	// The refusal precedes every call, so it needs no live context.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Initialize(ctx, InitOptions{Addresses: make([]string, 3), ShardCount: 7501, ReplicaCount: 2})
	require.ErrorContains(t, err, "5001 replicas per node, expected at most 5000")
	require.NoError(t, checkReplicasPerNode(placement.Options{ShardCount: 7500, ReplicaCount: 2}, 3))
}

func TestCheckDrain_RefusesTooManyReplicasPerNodeUnlessTheNodeIsDown(t *testing.T) {
	drainFourthNode := func(shardCount int, isRunning bool) error {
		topology := &nodev1.Topology{ReplicaCount: 3}
		for range shardCount + 1 {
			topology.Shards = append(topology.Shards, &nodev1.Placement{})
		}
		survey := &Survey{Statuses: map[uint32]*nodev1.NodeStatus{}, Shards: make([]planner.ShardReport, shardCount+1)}
		for nodeID := uint32(1); nodeID <= 4; nodeID++ {
			descriptor := &nodev1.NodeDescriptor{Id: nodeID, StoreId: uint64(nodeID), State: nodev1.NodeDescriptor_STATE_ACTIVE}
			topology.Nodes = append(topology.Nodes, descriptor)
			survey.Statuses[nodeID] = &nodev1.NodeStatus{State: nodev1.NodeStatus_STATE_ACTIVE, Node: descriptor}
		}
		if topology.Nodes[3].State = nodev1.NodeDescriptor_STATE_DRAINING; !isRunning {
			delete(survey.Statuses, 4)
		}
		topology.Nodes = append(topology.Nodes, &nodev1.NodeDescriptor{Id: 5, State: nodev1.NodeDescriptor_STATE_DEAD})
		return checkDrain(topology, survey, []uint32{4})
	}
	require.ErrorContains(t, drainFourthNode(5001, true), "5001 replicas per node, expected at most 5000")
	require.NoError(t, drainFourthNode(5000, true))
	require.NoError(t, drainFourthNode(5001, false))
}
