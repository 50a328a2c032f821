package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/format"
)

func TestPlanner_RaisesFormatVersionOnlyAfterEveryNodeHasStoredReservation(t *testing.T) {
	m := newModel(t, 5, 4, 5)
	m.plan.Topology.FormatVersion = 0
	planner := m.startPlanner()
	// runRound publishes no topology. Node 5 supports lastSupported, and the others version 2.
	runRound := func(lastSupported uint32) [2]uint32 {
		polls := m.startPolls(planner)
		for _, poll := range polls {
			if poll.Status != nil {
				poll.Status.MaxFormatVersion = map[bool]uint32{true: lastSupported, false: 2}[poll.Node.Id == 5]
			}
		}
		planner.Update(m.plan, polls, time.Time{})
		if proposed := planner.ProposePlan(time.Time{}); proposed != nil {
			m.plan = proposed
		}
		return [2]uint32{format.GetVersion(m.plan.Topology), format.GetReservedVersion(m.plan.Topology)}
	}
	require.Equal(t, [2]uint32{1, 1}, runRound(0), "a node of the first release")
	m.nodes[5].isDown = true
	require.Equal(t, [2]uint32{1, 1}, runRound(2), "a node is down")
	m.nodes[5].isDown = false
	require.Equal(t, [2]uint32{1, 2}, runRound(2))
	for _, node := range m.nodes {
		require.Equal(t, [2]uint32{1, 2}, runRound(2), "a node lacks the reservation")
		node.topologyVersion = m.plan.Topology.Version
	}
	require.Equal(t, [2]uint32{1, 2}, runRound(0), "the first release stored the reservation without a mark")
	require.Equal(t, [2]uint32{2, 2}, runRound(2))
}
