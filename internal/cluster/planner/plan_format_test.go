package planner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlanner_KeepsTheLostStoreFormatUntilEveryLostNodeServes(t *testing.T) {
	m := newModel(t, 5, 1, 5)
	planner := m.startPlanner()
	runRound := func() uint32 {
		planner.Update(m.plan, m.startPolls(planner), m.now)
		if proposed := planner.ProposePlan(m.now); proposed != nil {
			m.plan = proposed
		}
		return m.plan.FormatVersion
	}
	m.plan.FormatVersion, m.nodes[5].isDown = BasePlanFormatVersion, true
	require.EqualValues(t, BasePlanFormatVersion, runRound(), "a node is down")
	m.plan.Topology.LostStoreIds = []uint64{m.nodes[5].descriptor.StoreId}
	require.EqualValues(t, LostStorePlanFormatVersion, runRound(), "an earlier release has stored a fence")
	m.plan.Topology.LostStoreIds = []uint64{1000}
	FindNode(m.plan.Topology, 5).FormerStoreIds = []uint64{1000}
	require.EqualValues(t, LostStorePlanFormatVersion, runRound(), "the node has an unlisted store that may be fenced")
	m.nodes[4].isDown, m.nodes[5].isDown = true, false
	require.EqualValues(t, BasePlanFormatVersion, runRound(), "a node that was not lost is down")
}
