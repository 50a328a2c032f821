package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Node 5 has adopted the topology, as an earlier release does.
func TestPlanner_FencesAnUnsurveyedStoreOnlyIfItHasAnotherHistory(t *testing.T) {
	const nodeID, shardID = 5, 1
	for _, hasOtherHistory := range []bool{true, false} {
		m := newModel(t, 5, 1, 5)
		node, topology := m.nodes[nodeID], m.plan.Topology
		storeIDs := []uint64{node.descriptor.StoreId}
		topology.Unsurveyed = &nodev1.UnsurveyedStores{StoreIds: storeIDs, MembershipVersions: []uint64{0, 1}, TopologyVersion: topology.Version}
		if hasOtherHistory {
			node.replicas[shardID] = &modelReplica{id: RecoveryGap, term: 9, isLeader: true, membership: &nodev1.Membership{
				Version: RecoveryGap, NextReplicaId: RecoveryGap + 1, Members: []*nodev1.Member{{ReplicaId: RecoveryGap, NodeId: nodeID, StoreId: storeIDs[0]}},
			}}
		}
		node.isDown = true
		planner := New(m.plan, modelReplacementDelay)
		planner.Update(m.plan, m.startPolls(planner), m.now)
		require.Nil(t, planner.ProposePlan(m.now))

		node.isDown = false
		planner.Update(m.plan, m.startPolls(planner), m.now)
		require.Empty(t, planner.StartActions())
		proposed := planner.ProposePlan(m.now).Topology
		require.Nil(t, proposed.Unsurveyed)
		require.Equal(t, hasOtherHistory, proposed.FencesStore(nodeID, storeIDs[0]))

		topology.Version += RecoveryGap
		require.False(t, HasOtherHistory(topology, m.getStatus(Poll{Node: node.descriptor})), "a later recovery has carried the list over")
	}
}
