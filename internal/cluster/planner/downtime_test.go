package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// runNewPlanner runs one period of leadership, with one round per second.
func (m *model) runNewPlanner(roundCount int) {
	planner := New(m.plan, modelReplacementDelay)
	for range roundCount {
		m.runRound(planner, 200)
	}
}

func TestPlanner_ContinuesReplacementDelayOfPreviousController(t *testing.T) {
	m := newModel(t, 7, 14, 5)
	m.startPlanner()
	version := m.plan.Topology.Version
	m.nodes[7].isDown = true
	m.runNewPlanner(11)
	require.Nil(t, New(m.plan, modelReplacementDelay).RecordDowntimes(nil, m.now), "no poll has finished")
	m.runNewPlanner(6)
	m.runNewPlanner(5)
	require.Equal(t, version, m.plan.Topology.Version, "after 19 s of observed downtime")
	m.runNewPlanner(7)
	require.Equal(t, nodev1.NodeDescriptor_STATE_DEAD, FindNode(m.plan.Topology, 7).State)
	require.Empty(t, m.plan.DowntimesMs)
}

func TestPlanner_RestartsReplacementDelayAfterNodeHasServed(t *testing.T) {
	m := newModel(t, 7, 14, 5)
	m.startPlanner()
	for range 3 {
		m.nodes[7].isDown = true
		m.runNewPlanner(19)
		require.Equal(t, nodev1.NodeDescriptor_STATE_ACTIVE, FindNode(m.plan.Topology, 7).State)
		require.Equal(t, map[uint32]uint64{7: 15000}, m.plan.DowntimesMs)
		m.nodes[7].isDown = false
		m.runNewPlanner(1)
	}
}
