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
