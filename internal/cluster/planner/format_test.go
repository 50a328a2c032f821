package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/format"
)

func TestPlanner_RaisesFormatVersionOnlyAfterEveryNodeHasStoredReservation(t *testing.T) {
	m := newModel(t, 5, 4, 5)
	m.plan.Topology.FormatVersion = 5
	planner := m.startPlanner()
	// runRound publishes no topology. Node 5 supports lastSupported, and the others version 6.
	runRound := func(lastSupported uint32) [2]uint32 {
		polls := m.startPolls(planner)
		for _, poll := range polls {
			if poll.Status != nil {
				poll.Status.MaxFormatVersion = map[bool]uint32{true: lastSupported, false: 6}[poll.Node.Id == 5]
			}
		}
		planner.Update(m.plan, polls, time.Time{})
		if proposed := planner.ProposePlan(time.Time{}); proposed != nil {
			m.plan = proposed
		}
		return [2]uint32{format.GetVersion(m.plan.Topology), format.GetReservedVersion(m.plan.Topology)}
	}
	require.Equal(t, [2]uint32{5, 5}, runRound(5), "a node of the previous release")
	m.nodes[5].isDown = true
	require.Equal(t, [2]uint32{5, 5}, runRound(6), "a node is down")
	m.nodes[5].isDown = false
	require.Equal(t, [2]uint32{5, 6}, runRound(6))
	for _, node := range m.nodes {
		require.Equal(t, [2]uint32{5, 6}, runRound(6), "a node lacks the reservation")
		node.topologyVersion = m.plan.Topology.Version
	}
	require.Equal(t, [2]uint32{5, 6}, runRound(5), "the previous release stored the reservation without a mark")
	require.Equal(t, [2]uint32{6, 6}, runRound(6))
}

// A stored version of 5 would let the earlier releases connect again.
func TestPlanner_KeepsAnOldStoredFormatVersionUntilEveryNodeRunsThisRelease(t *testing.T) {
	m := newModel(t, 6, 4, 5)
	m.plan.Topology.FormatVersion = 3
	for _, node := range m.nodes {
		node.maxFormatVersion = format.CurrentVersion
	}
	m.nodes[6].isDown = true
	planner := New(m.plan, modelReplacementDelay)
	m.runRounds(planner, int(modelReplacementDelay/time.Second)+10)
	require.True(t, isDead(FindNode(m.plan.Topology, 6)))
	require.EqualValues(t, 3, m.plan.Topology.FormatVersion)

	m.nodes[6].isDown, m.nodes[6].maxFormatVersion = false, format.PreviousVersion
	require.ErrorIs(t, CheckIdentity(m.plan.Topology, 6, m.getStatus(Poll{Node: FindNode(m.plan.Topology, 6)})), format.ErrOlderRelease)

	m.nodes[6].maxFormatVersion = format.CurrentVersion
	m.runRounds(planner, 30)
	require.Equal(t, format.CurrentVersion, m.plan.Topology.FormatVersion)
}
