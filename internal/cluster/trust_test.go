package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/retry"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestCheckNoSilentMajority_WaitsForAStartingNode(t *testing.T) {
	survey := &Survey{
		Topology: &nodev1.Topology{ReplicaCount: 3, Nodes: []*nodev1.NodeDescriptor{{Id: 1}, {Id: 2}, {Id: 3}}},
		Statuses: map[uint32]*nodev1.NodeStatus{1: {State: nodev1.NodeStatus_STATE_ACTIVE}},
		Shards:   make([]planner.ShardReport, 1),
	}
	require.True(t, retry.IsPermanent(checkNoSilentMajority(survey)))
	survey.Statuses[2] = &nodev1.NodeStatus{State: nodev1.NodeStatus_STATE_STARTING}
	err := checkNoSilentMajority(survey)
	require.ErrorContains(t, err, "node 2 is still opening its store")
	require.False(t, retry.IsPermanent(err))
	survey.Statuses[2].State = nodev1.NodeStatus_STATE_ACTIVE
	require.NoError(t, checkNoSilentMajority(survey))
}
