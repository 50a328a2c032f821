package cluster

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// recordNode is a metadata group of one record.
type recordNode struct {
	LocalNode
	topology *nodev1.Topology
	value    []byte
	version  uint64
}

func (n *recordNode) LoadTopology() *nodev1.Topology { return n.topology }

func (n *recordNode) Execute(_ context.Context, _ uint32, request *onelogv1.Request) *onelogv1.Response {
	if operation := request.Operations[0]; operation.Type == onelogv1.OperationType_OPERATION_TYPE_PUT {
		n.value, n.version = operation.Value, n.version+1
	}
	return &onelogv1.Response{Outcome: onelogv1.Outcome_OUTCOME_APPLIED, Results: []*onelogv1.Result{{Value: n.value, Version: n.version}}}
}

// A controller can outlast a recovery, whose empty metadata group repeats the record's versions.
func TestLoadPlan_ReplacesACachedPlanWithTheSameRecordVersion(t *testing.T) {
	node := &recordNode{topology: &nodev1.Topology{Version: 1}}
	cached, err := metadata{node}.loadPlan(t.Context(), storedPlan{})
	require.NoError(t, err)
	unchanged, err := metadata{node}.loadPlan(t.Context(), cached)
	require.NoError(t, err)
	require.Same(t, cached.plan, unchanged.plan)

	*node = recordNode{topology: &nodev1.Topology{Version: 100}}
	seeded, err := metadata{node}.loadPlan(t.Context(), storedPlan{})
	require.NoError(t, err)
	require.Equal(t, cached.version, seeded.version)
	loaded, err := metadata{node}.loadPlan(t.Context(), cached)
	require.NoError(t, err)
	require.EqualValues(t, 100, loaded.plan.Topology.Version)
}

func TestStorePlan_HoldsTheRevocationsOfTheMostShardsAfterARecovery(t *testing.T) {
	node := &recordNode{topology: &nodev1.Topology{}}
	for index := range uint64(placement.MaxShardCount + 1) {
		first := 1<<60 + index%7
		node.topology.Shards = append(node.topology.Shards, &nodev1.Placement{NodeIds: []uint32{1, 2, 3, 4, 5}})
		node.topology.ValidReplicas = append(node.topology.ValidReplicas, &nodev1.ValidReplicas{
			ReplicaIds: []uint64{first, first + 1, first + 2, first + 3, first + 4}, NextReplicaId: first + 5, MembershipVersion: first + 6,
		})
	}
	require.Greater(t, node.topology.SizeVT(), request.MaxValueSize)
	_, err := metadata{node}.loadPlan(t.Context(), storedPlan{})
	require.NoError(t, err)
	loaded, err := metadata{node}.loadPlan(t.Context(), storedPlan{})
	require.NoError(t, err)
	require.True(t, node.topology.EqualVT(loaded.plan.Topology))
}
