package planner

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestPlanner_MovesNoFixedMemberOfADeadNode(t *testing.T) {
	for _, replicaCount := range []int{1, 2} {
		m := newModel(t, 7, 14, replicaCount)
		planner := m.startPlanner()
		m.nodes[1].isDown = true
		for range 20 {
			m.runRound(planner, 10)
			m.now = m.now.Add(time.Hour)
			require.Empty(t, m.plan.Targets)
		}
		require.Equal(t, nodev1.NodeDescriptor_STATE_DEAD, m.plan.Topology.Nodes[0].State)
		require.Zero(t, m.actionCounts[AddLearner]+m.actionCounts[RemoveMember])
	}
}

func TestPlanner_SwapsNoFixedMember(t *testing.T) {
	m, planner := newLoadedModel(t, 15)
	m.editNodes(func(topology *nodev1.Topology) { topology.ReplicaCount = 2 })
	require.Zero(t, m.runWithHotShards(planner, 3*observationTime, m.listCopysets()[0].ShardIDs[:3]...))
}

// Release 9b471f3 has accepted the change of the replica count, and has stored its moves.
func TestPlanner_FinishesTheMovesOfAnEarlierRelease(t *testing.T) {
	for _, counts := range [][2]int{{1, 3}, {1, 2}, {5, 1}, {5, 2}} {
		t.Run(fmt.Sprint(counts), func(t *testing.T) {
			m := newModel(t, 5, 10, counts[0])
			m.plan.Topology.ReplicaCount, m.plan.Targets = uint32(counts[1]), make(map[uint32]*nodev1.Placement)
			for id, target := range placement.Rebalance(m.plan.Topology)[1:] {
				m.plan.Targets[uint32(id+1)] = target
			}
			m.runUntilConverged(New(m.plan, time.Minute), 100)
			for _, shard := range m.shards[1:] {
				require.Equal(t, counts[1], countVoters(shard.membership))
			}
		})
	}
}
