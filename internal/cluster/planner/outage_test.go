package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func (m *model) countShardsByCopyset() map[string]int {
	counts := map[string]int{}
	for _, copyset := range placement.ListCopysets(m.plan.Topology) {
		counts[copyset.Key] = len(copyset.ShardIDs)
	}
	return counts
}

func TestPlanner_RestoresTheCopysetsAfterAZoneReturns(t *testing.T) {
	delayRoundCount := int(modelReplacementDelay / time.Second)
	// The rounds between the changes of the zone's nodes.
	for name, roundCount := range map[string]int{"at once": 0, "during moves": 2, "one node at a time": 2 * delayRoundCount} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 20, 40, 5)
			planner, original := m.startPlanner(), m.countShardsByCopyset()
			for _, isDown := range []bool{true, false} {
				for id := uint32(2); id <= 20; id += 5 {
					m.nodes[id].isDown = isDown
					m.runRounds(planner, roundCount)
				}
				m.runRounds(planner, delayRoundCount+1)
				// A new controller continues.
				planner = New(m.plan, modelReplacementDelay)
				m.runUntilConverged(planner, 30)
				require.Equal(t, isDown, len(m.countShardsByCopyset()) > len(original), "%v", m.countShardsByCopyset())
			}
			require.Equal(t, original, m.countShardsByCopyset())
			require.Empty(t, m.plan.OriginalCopysets)
		})
	}
}

// Node 7 has lost its replicas, and must not become a target while too few nodes are active.
func TestPlanner_RestoresNoReplicaOnADeadNode(t *testing.T) {
	m := newModel(t, 10, 20, 5)
	planner := m.startPlanner()
	m.nodes[7].isDown = true
	m.runRounds(planner, 2*int(modelReplacementDelay/time.Second))
	m.editNodes(func(topology *nodev1.Topology) {
		for _, descriptor := range topology.Nodes[:5] {
			descriptor.State = nodev1.NodeDescriptor_STATE_DEAD
		}
	})
	m.plan.IsRestoringCopysets = true
	Retarget(m.plan)
	for id, target := range m.plan.Targets {
		require.NotContains(t, target.NodeIds, uint32(7), "shard %d", id)
	}
}
