package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/format"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestPlanner_AdoptsNoEmptyNodeBelowReservedFormatVersion(t *testing.T) {
	m := newModel(t, 5, 4, 5)
	topology := m.plan.Topology
	topology.FormatVersion, topology.ReservedFormatVersion = format.CurrentVersion-1, format.CurrentVersion
	planner := m.startPlanner()
	storeID := FindNode(topology, 4).StoreId
	checkIdentity := func() error {
		return CheckIdentity(m.plan.Topology, 4, m.getStatus(Poll{Node: FindNode(topology, 4)}))
	}
	require.NoError(t, checkIdentity(), "a node that has returned to the older release with its store")

	m.wipeNode(4)
	for range 5 {
		m.runRound(planner, 200)
	}
	require.Equal(t, nodev1.NodeStatus_STATE_EMPTY, m.nodes[4].state)
	require.Equal(t, storeID, FindNode(m.plan.Topology, 4).StoreId)
	require.ErrorContains(t, checkIdentity(), "upgrade the node")

	m.nodes[4].maxFormatVersion = format.CurrentVersion
	m.runUntilConverged(planner, 20)
}
