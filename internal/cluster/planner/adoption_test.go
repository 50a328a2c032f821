package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// runRounds stays below modelReplacementDelay for a count of up to 19.
func (m *model) runRounds(planner *Planner, count int) {
	for range count {
		m.runRound(planner, 20)
	}
}

func (m *model) checkReplacement(nodeID uint32) error {
	descriptor := FindNode(m.plan.Topology, nodeID)
	return CheckAdoption(m.plan.Topology, descriptor, m.getStatus(Poll{Node: descriptor}))
}

func TestPlanner_KeepsTheStoreOfANodeThatStartsAtAnotherLocation(t *testing.T) {
	for name, changeDirectory := range map[string]func(directory, original *modelNode){
		"empty":        func(_, _ *modelNode) {},
		"unidentified": func(directory, _ *modelNode) { directory.state = nodev1.NodeStatus_STATE_DAMAGED },
		"old copy": func(directory, original *modelNode) {
			directory.state, directory.clusterID, directory.descriptor.StoreId = nodev1.NodeStatus_STATE_DAMAGED, original.clusterID, original.descriptor.StoreId
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 5, 4, 5)
			planner, original := m.startPlanner(), m.nodes[5]
			m.exchangeDirectory(5, mountPointLocation)
			changeDirectory(m.nodes[5], original)
			m.runRounds(planner, 15)
			require.Empty(t, m.actionCounts)
			require.ErrorContains(t, m.checkReplacement(5), "the data directory is mount point, but the store was in volume")

			m.editNodes(func(topology *nodev1.Topology) { FindNode(topology, 5).Location = mountPointLocation })
			m.nodes[5].unmounted = nil
			m.runUntilConverged(planner, 2*fullPollRounds)
		})
	}
}

func TestPlanner_RecordsTheLocationOfAStoreOnceItIsReady(t *testing.T) {
	m := newModel(t, 5, 4, 5)
	planner, moved := m.startPlanner(), m.nodes[5]
	moved.descriptor = moved.descriptor.CloneVT()
	moved.descriptor.Location, moved.isCatchingUp = "other volume", true
	m.runRounds(planner, 3)
	require.Equal(t, volumeLocation, FindNode(m.plan.Topology, 5).Location)
	moved.isCatchingUp = false
	m.runRounds(planner, 3)
	require.Equal(t, "other volume", FindNode(m.plan.Topology, 5).Location)
}

func TestPlanner_AdoptsOnlyAnEmptyNodeThatNamesTheClusterOrWasAccepted(t *testing.T) {
	// A node of the previous release reports no token, or the last cluster at its address.
	for name, token := range map[string]*nodev1.AdoptionToken{"unnamed": {ProcessId: 1}, "no token": nil, "other cluster": {ClusterId: 8}} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 5, 4, 5)
			planner := m.startPlanner()
			m.wipeNode(5)
			m.nodes[5].descriptor.AdoptionToken = token
			m.runRounds(planner, 15)
			require.Empty(t, m.actionCounts)
			require.ErrorContains(t, m.checkReplacement(5), "--cluster-id 7")

			m.editNodes(func(topology *nodev1.Topology) {
				descriptor := FindNode(topology, 5)
				AcceptProcess(descriptor, m.getStatus(Poll{Node: descriptor}))
			})
			m.runUntilConverged(planner, 2*fullPollRounds)
			require.Equal(t, nodev1.NodeStatus_STATE_ACTIVE, m.nodes[5].state)
		})
	}
}
