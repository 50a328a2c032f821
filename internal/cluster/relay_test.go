package cluster

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestRelayCall_RefusesOtherAddressesAndMethods(t *testing.T) {
	service := &adminService{
		metadata: metadata{&recordNode{topology: &nodev1.Topology{Nodes: []*nodev1.NodeDescriptor{{Id: 1, ClientAddress: "member"}}}}},
		dial:     func(address string) (*grpc.ClientConn, error) { return nil, errors.New("dialed " + address) },
	}
	for _, test := range []struct{ address, method, expected string }{
		{"member", nodev1.Node_GetStatus_FullMethodName, "dialed member"},
		{"other", nodev1.Node_GetStatus_FullMethodName, `no node with client address "other"`},
		{"member", nodev1.Node_ReadShard_FullMethodName, "no unary method"},
		{"member", adminv1.Admin_RelayCall_FullMethodName, "no unary method"},
	} {
		_, err := service.RelayCall(t.Context(), &adminv1.RelayCallRequest{ClientAddress: test.address, Method: test.method})
		require.ErrorContains(t, err, test.expected)
	}
}

func TestIsIsolated_RequiresAVoterAndNoLeader(t *testing.T) {
	newReplica := func(isLearner bool, leaderID uint32) *nodev1.ReplicaStatus {
		return &nodev1.ReplicaStatus{LeaderNodeId: leaderID, Membership: &nodev1.Membership{Members: []*nodev1.Member{{NodeId: 1, Learner: isLearner}}}}
	}
	newStatus := func(state nodev1.NodeStatus_State, replicas ...*nodev1.ReplicaStatus) *nodev1.NodeStatus {
		return &nodev1.NodeStatus{State: state, Node: &nodev1.NodeDescriptor{Id: 1}, Replicas: replicas}
	}
	const active = nodev1.NodeStatus_STATE_ACTIVE
	require.True(t, isIsolated(newStatus(active, newReplica(false, 0), newReplica(true, 0))))
	require.False(t, isIsolated(newStatus(active, newReplica(false, 0), newReplica(true, 2))))
	require.True(t, isIsolated(newStatus(active, newReplica(false, 0), newReplica(false, 0), newReplica(false, 2))))
	require.True(t, isIsolated(newStatus(active, newReplica(true, 0), newReplica(true, 0), newReplica(false, 2))))
	require.False(t, isIsolated(newStatus(active, newReplica(true, 0))))
	require.False(t, isIsolated(newStatus(active)))
	require.False(t, isIsolated(newStatus(nodev1.NodeStatus_STATE_DAMAGED, newReplica(false, 0))))
	require.False(t, isIsolated(nil))
}

func TestCanRejoinWithout_RequiresRemovedReplicasWithOtherLeaders(t *testing.T) {
	const controllerID, returnedID = 1, 4
	topology := &nodev1.Topology{Shards: []*nodev1.Placement{
		{NodeIds: []uint32{controllerID, 2, 3}}, {NodeIds: []uint32{2, controllerID, 3}}, {NodeIds: []uint32{2, 3, returnedID}}, {NodeIds: []uint32{2, controllerID}},
	}}
	canRejoin := func(shardIDs ...uint32) bool {
		nodeStatus := &nodev1.NodeStatus{Node: &nodev1.NodeDescriptor{Id: returnedID}}
		for _, shardID := range shardIDs {
			nodeStatus.Replicas = append(nodeStatus.Replicas, &nodev1.ReplicaStatus{ShardId: shardID})
		}
		return canRejoinWithout(controllerID, topology, nodeStatus)
	}
	require.True(t, canRejoin(0, 1))
	require.False(t, canRejoin(0), "the controller leads most shards")
	require.False(t, canRejoin(1, 2), "a replica is placed")
	require.False(t, canRejoin(1, 3), "a comparison needs the controller")
	require.False(t, canRejoin(1, 4), "the topology lacks a shard")
}
