package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// checkEachChange requires check of every data shard after each change, until the cluster matches its plan.
func (m *model) checkEachChange(planner *Planner, check func(membership *nodev1.Membership)) {
	for round := 0; m.findDifference() != ""; round++ {
		require.Less(m.t, round, 200, m.findDifference())
		m.runRound(planner, 1)
		for _, shard := range m.shards[1:] {
			check(shard.membership)
		}
	}
}

func TestPlanner_KeepsTheQuorumWhileItReplacesDeadNodes(t *testing.T) {
	m := newModel(t, 7, 10, 5)
	planner := m.startPlanner()
	m.nodes[1].isDown, m.nodes[2].isDown = true, true
	m.checkEachChange(planner, func(membership *nodev1.Membership) {
		require.Equal(t, 2, countVoters(membership)/2, "%v", membership)
	})
}

func TestPlanner_MovesACopysetWithoutDependingOnOneZone(t *testing.T) {
	m := newModel(t, 5, 10, 5)
	m.editNodes(func(topology *nodev1.Topology) {
		for range 5 {
			m.appendNode(topology)
		}
		for index, descriptor := range topology.Nodes {
			descriptor.Zone = string("aabbc"[index%5])
			m.nodes[descriptor.Id].descriptor = descriptor.CloneVT()
		}
	})
	m.checkEachChange(New(m.plan, modelReplacementDelay), func(membership *nodev1.Membership) {
		for _, zone := range []string{"a", "b", "c"} {
			require.True(t, HasMajority(membership, func(voter *nodev1.Member) bool { return m.nodes[voter.NodeId].descriptor.Zone != zone }), "%v depends on zone %s", membership, zone)
		}
	})
	require.Equal(t, 25, m.actionCounts[AddLearner])
}

func TestPlanner_RepairsAWipedNodeWhileAMoveIsStuck(t *testing.T) {
	m := newModel(t, 5, 6, 5)
	planner := m.startPlanner()
	m.editNodes(m.appendNode)
	m.nodes[6].refusesSnapshots = true
	m.runRounds(planner, 5)
	m.wipeNode(1)
	m.runRounds(planner, 10)
	for id, shard := range m.shards {
		member := FindMember(shard.membership, 1)
		require.True(t, m.findLiveReplica(uint32(id), member) != nil && !member.Learner, "shard %d has %v", id, shard.membership)
	}
}

func TestPlanner_RemovesTheSurplusVotersThatAreDownFirst(t *testing.T) {
	m := newModel(t, 7, 8, 7)
	planner := m.startPlanner()
	m.editNodes(func(topology *nodev1.Topology) {
		topology.ReplicaCount = 3
		// These come last in each membership.
		for _, nodeID := range topology.Shards[1].NodeIds[4:] {
			m.nodes[nodeID].isDown, FindNode(topology, nodeID).State = true, nodev1.NodeDescriptor_STATE_DRAINING
		}
	})
	m.runUntilConverged(planner, 10)
}

func TestPlanner_DrainsAMetadataNodeWhileAnotherIsDead(t *testing.T) {
	m := newModel(t, 5, 4, 3)
	planner := m.startPlanner()
	m.nodes[5].isDown = true
	m.runRounds(planner, int(modelReplacementDelay/time.Second)+10)
	m.editNodes(func(topology *nodev1.Topology) { FindNode(topology, 4).State = nodev1.NodeDescriptor_STATE_DRAINING })
	m.runUntilConverged(planner, 10)
	require.False(t, slices.Contains(m.plan.Topology.Shards[0].NodeIds, 4))
}

func TestPlanner_MovesALeadershipOnlyToAVoterThatReachesTheLearner(t *testing.T) {
	m := newModel(t, 5, 1, 5)
	planner := m.startPlanner()
	m.runRounds(planner, 2)
	shard := &planner.shards[1]
	shard.membership = shard.membership.CloneVT()
	learner := FindMember(shard.membership, shard.leaderID%5+1)
	learner.Learner = true
	connectedID := learner.NodeId%5 + 1
	findLeader := func(isDisconnected func(nodeID uint32) bool) uint32 {
		for _, replica := range shard.report.Replicas {
			if replica.Status.DisconnectedLearnerNodeIds = nil; replica.NodeID != learner.NodeId && isDisconnected(replica.NodeID) {
				replica.Status.DisconnectedLearnerNodeIds = []uint32{learner.NodeId}
			}
		}
		return planner.findConnectedLeader(shard, learner)
	}
	require.Zero(t, findLeader(func(nodeID uint32) bool { return nodeID != shard.leaderID }))
	require.Zero(t, findLeader(func(uint32) bool { return true }))
	require.Equal(t, connectedID, findLeader(func(nodeID uint32) bool { return nodeID != connectedID }))
}

func TestPlanner_DrainsFullNodesWhileTheLeaderRefusesEachRemoval(t *testing.T) {
	m := newModel(t, 10, 1, 5)
	planner, oldIDs := m.startPlanner(), m.plan.Topology.Shards[1].NodeIds
	m.editNodes(func(topology *nodev1.Topology) { topology.ReplicaCount = 3 })
	for _, nodeID := range m.plan.Targets[1].NodeIds[:2] {
		m.nodes[nodeID].hasFullDisk = true
	}
	for range 20 {
		m.runRound(planner, 20)
	}
	require.Equal(t, 5, countVoters(m.shards[1].membership))

	m.editNodes(func(topology *nodev1.Topology) {
		for _, nodeID := range oldIDs {
			FindNode(topology, nodeID).State = nodev1.NodeDescriptor_STATE_DRAINING
		}
	})
	m.runUntilConverged(planner, 1000)
	for _, nodeID := range oldIDs {
		require.Nil(t, FindMember(m.shards[1].membership, nodeID))
	}
}
