package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A partition ends, and the controller polls a node before that node has asked for a topology.
func TestPlanner_SendsOnlyTheTopologyToANodeThatHasMissedARecovery(t *testing.T) {
	const nodeID, shardID = 5, 1
	for name, test := range map[string]struct {
		versionStep          uint64
		isLost, hasRecovered bool
	}{
		"lost store":                       {versionStep: RecoveryGap, isLost: true},
		"lost store of an earlier release": {isLost: true},
		"store of another recovery":        {versionStep: RecoveryGap, hasRecovered: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 5, 1, 5)
			node, forked := m.nodes[nodeID], m.shards[shardID].membership.CloneVT()
			forked.Version, forked.NextReplicaId, forked.Members = RecoveryGap, RecoveryGap+10, nil
			for _, member := range m.shards[shardID].membership.Members {
				if (member.NodeId == nodeID) == test.hasRecovered {
					forked.Members = append(forked.Members, &nodev1.Member{ReplicaId: RecoveryGap + member.ReplicaId, NodeId: member.NodeId, StoreId: member.StoreId})
					replica := m.nodes[member.NodeId].replicas[shardID]
					replica.id, replica.membership = RecoveryGap+member.ReplicaId, forked
				}
			}
			if node.replicas[shardID].isLeader = false; !test.hasRecovered {
				m.shards[shardID].membership = forked
			}
			m.advanceShards()
			m.editNodes(func(topology *nodev1.Topology) {
				if topology.Version += test.versionStep; test.isLost {
					topology.LostStoreIds = []uint64{node.descriptor.StoreId}
				}
			})
			for id := uint32(1); id < nodeID; id++ {
				m.nodes[id].topologyVersion = m.plan.Topology.Version
			}
			planner := New(m.plan, modelReplacementDelay)
			planner.Update(m.plan, m.startPolls(planner), m.now)
			actions := planner.StartActions()
			require.Len(t, actions, 1)
			require.Equal(t, SetTopology, actions[0].Kind)
			require.EqualValues(t, nodeID, actions[0].NodeID)
		})
	}
}

// Node 5 has adopted the topology, but has the only voter of a recovery that the topology does not include.
func TestPlanner_ErasesNoReplicaWithWritesAfterTheFork(t *testing.T) {
	const nodeID, shardID = 5, 1
	// The model's replicas report this log end.
	const lastIndex = 1 << 30
	for forkIndex, expectedActionCount := range map[uint64]int{lastIndex - 1: 0, lastIndex: 1} {
		m := newModel(t, 5, 1, 5)
		m.nodes[nodeID].replicas[shardID] = &modelReplica{id: RecoveryGap, term: 9, isLeader: true, membership: &nodev1.Membership{
			Version: RecoveryGap, NextReplicaId: RecoveryGap + 1, Origin: &nodev1.RecoveryOrigin{MembershipVersion: 1, HistoryIndex: forkIndex},
			Members: []*nodev1.Member{{ReplicaId: RecoveryGap, NodeId: nodeID, StoreId: m.nodes[nodeID].descriptor.StoreId}},
		}}
		planner := New(m.plan, modelReplacementDelay)
		planner.Update(m.plan, m.startPolls(planner), m.now)
		require.Len(t, planner.StartActions(), expectedActionCount)
	}
}
