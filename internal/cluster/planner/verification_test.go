package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// reduceReplicaCount lowers the count to 3, and fails each VerifyShard that passesChecksum refuses.
func (m *model) reduceReplicaCount(passesChecksum func(Action) bool) {
	planner := m.startPlanner()
	m.editNodes(func(topology *nodev1.Topology) { topology.ReplicaCount = 3 })
	for range 40 {
		m.now = m.now.Add(time.Second)
		m.advanceShards()
		m.finishPolls(planner, m.startPolls(planner))
		for _, action := range planner.StartActions() {
			membership, succeeded := m.executeAction(action)
			planner.FinishAction(action, membership, succeeded && (action.Kind != VerifyShard || passesChecksum(action)))
		}
	}
}

func TestPlanner_ReducesTheOtherShardsWhileOneChecksumFails(t *testing.T) {
	m := newModel(t, 4, 8, 4)
	m.reduceReplicaCount(func(action Action) bool { return action.ShardID != 1 })
	require.Len(t, m.plan.Topology.Shards[1].NodeIds, 4)
	for _, shard := range m.plan.Topology.Shards[2:] {
		require.Len(t, shard.NodeIds, 3)
	}
}

func TestPlanner_VerifiesTheLeaderIfAReductionKeepsIt(t *testing.T) {
	m, keptLeaderCount := newModel(t, 5, 16, 5), 0
	m.reduceReplicaCount(func(action Action) bool {
		if slices.Contains(m.plan.Targets[action.ShardID].NodeIds, action.Recipient.Id) {
			keptLeaderCount++
			require.Equal(t, action.Recipient.Id, action.NodeID)
		}
		return true
	})
	require.Positive(t, keptLeaderCount)
}
