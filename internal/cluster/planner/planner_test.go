package planner

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestPlanner_DoesNothingAndPollsLightlyWhenSettled(t *testing.T) {
	m := newModel(t, 10, 40, 5)
	planner, plan := m.startPlanner(), m.plan
	fullCount := 0
	for range 2 * fullPollRounds {
		polls := m.startPolls(planner)
		if !polls[0].OmitReplicas {
			fullCount++
		}
		m.finishPolls(planner, polls)
		require.Empty(t, planner.StartActions())
	}
	require.Same(t, plan, m.plan)
	require.LessOrEqual(t, fullCount, 3)
}

func TestPlanner_RebuildsWipedNodeWithoutWaitingForPolls(t *testing.T) {
	m := newModel(t, 45, 1500, 5)
	planner := m.startPlanner()
	replicaCount := len(m.nodes[1].replicas)
	m.wipeNode(1)
	require.LessOrEqual(t, m.runUntilConverged(planner, 10), 3)
	require.Equal(t, replicaCount, m.actionCounts[AddLearner])
	require.Equal(t, 1, m.actionCounts[Join])
}

// A higher quorum would stop the shard when the rebuilt nodes fail again, and a
// lower one would acknowledge writes on too few disks.
func TestPlanner_KeepsTheQuorumWhileItRebuildsAMinority(t *testing.T) {
	for replicaCount := 3; replicaCount <= placement.MaxReplicaCount; replicaCount++ {
		for _, isDamaged := range []bool{false, true} {
			m := newModel(t, replicaCount, 10, replicaCount)
			planner := m.startPlanner()
			for index := range uint32(replicaCount-1) / 2 {
				nodeID := uint32(replicaCount) - index
				if m.nodes[nodeID].state = nodev1.NodeStatus_STATE_DAMAGED; !isDamaged {
					m.wipeNode(nodeID)
				}
			}
			for round := 0; m.findDifference() != ""; round++ {
				require.Less(t, round, 100, m.findDifference())
				m.runRound(planner, 1)
				for id, shard := range m.shards[1:] {
					require.Equal(t, replicaCount/2, countVoters(shard.membership)/2, "shard %d has %v", id+1, shard.membership)
				}
			}
		}
	}
}

func TestPlanner_RebuildsOneWipedNodeWhileTheOtherIsDown(t *testing.T) {
	for _, downNodeID := range []uint32{1, 2} {
		m := newModel(t, 5, 10, 5)
		planner := m.startPlanner()
		m.wipeNode(1)
		m.wipeNode(2)
		m.holdsSnapshots = true
		for range 5 {
			m.runRound(planner, 20)
		}
		m.holdsSnapshots, m.nodes[downNodeID].isDown = false, true
		for range 5 {
			m.runRound(planner, 20)
		}
		require.Equal(t, len(m.shards), m.actionCounts[Promote])
	}
}

func TestPlanner_BoundsLearnersPerNode(t *testing.T) {
	m := newModel(t, 5, 100, 5)
	planner := m.startPlanner()
	m.wipeNode(2)
	m.holdsSnapshots = true
	for range 5 {
		m.runRound(planner, 20)
	}
	require.Equal(t, MaxLearnersPerNode, m.actionCounts[AddLearner])
}

func TestPlanner_ErasesDamagedStoreOnlyAfterEveryRemoval(t *testing.T) {
	m := newModel(t, 10, 20, 5)
	planner := m.startPlanner()
	shard := m.plan.Topology.Shards[1].NodeIds
	m.nodes[shard[0]].state = nodev1.NodeStatus_STATE_DAMAGED
	m.nodes[shard[1]].isDown, m.nodes[shard[2]].isDown = true, true
	for range 10 {
		m.runRound(planner, 20)
	}
	require.Zero(t, m.actionCounts[EraseStore])
	m.nodes[shard[1]].isDown, m.nodes[shard[2]].isDown = false, false
	m.runUntilConverged(planner, 10)
	require.Equal(t, 1, m.actionCounts[EraseStore])
}

func TestPlanner_ErasesRemovedReplicaOnlyAfterChangeIsStored(t *testing.T) {
	m := newModel(t, 5, 1, 3)
	planner, shard := m.startPlanner(), &m.shards[1]
	next := shard.membership.CloneVT()
	next.Version, next.Members = next.Version+1, next.Members[:2]
	shard.membership, m.holdsChanges = next, true
	m.advanceShard(1)
	hasErasure := func() bool {
		planner.RequestFullPoll()
		m.finishPolls(planner, m.startPolls(planner))
		return slices.ContainsFunc(planner.StartActions(), func(action Action) bool { return action.Kind == EraseReplica })
	}
	require.False(t, hasErasure())
	m.holdsChanges = false
	require.True(t, hasErasure())
}

func TestPlanner_KeepsDamagedStoreWhileOnlyStaleStatusExcludesIt(t *testing.T) {
	for name, editStatus := range map[string]func(replica *nodev1.ReplicaStatus){
		"deposed leader": func(replica *nodev1.ReplicaStatus) {
			if !replica.IsLeader {
				replica.Term++
			}
		},
		"leader with unapplied entries": func(replica *nodev1.ReplicaStatus) { replica.AppliedIndex-- },
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 15, 1, 5)
			planner := m.startPlanner()
			for _, node := range m.nodes {
				if len(node.replicas) == 0 {
					node.state = nodev1.NodeStatus_STATE_DAMAGED
					break
				}
			}
			for range 10 {
				polls := m.startPolls(planner)
				for _, poll := range polls {
					for _, replica := range poll.Status.Replicas {
						editStatus(replica)
					}
				}
				m.finishPolls(planner, polls)
				require.Empty(t, planner.StartActions())
			}
			m.runUntilConverged(planner, 5)
			require.Equal(t, 1, m.actionCounts[EraseStore])
		})
	}
}

// Each empty start draws a new store ID.
func TestPlanner_KeepsTheStoresOfALeaderlessShardThroughManyEmptyStarts(t *testing.T) {
	m := newModel(t, 10, 20, 5)
	planner, original := m.startPlanner(), map[uint32]*modelNode{}
	for id, node := range m.nodes {
		if node.replicas[0] == nil {
			original[id] = node
		}
	}
	for range 2 * MaxFormerStoreCount {
		for id := range original {
			m.wipeNode(id)
		}
		m.runRound(planner, 20)
	}
	for id, node := range original {
		require.Len(t, FindNode(m.plan.Topology, id).FormerStoreIds, MaxFormerStoreCount)
		m.nodes[id] = node
	}
	m.runUntilConverged(planner, 5)
	require.Zero(t, m.actionCounts[RemoveMember])

	// With leaders again, the next replacement ends the list.
	for id, node := range original {
		m.wipeNode(id)
		m.runUntilConverged(planner, 2*fullPollRounds)
		require.Equal(t, []uint64{node.descriptor.StoreId}, FindNode(m.plan.Topology, id).FormerStoreIds)
	}
}

// Two nodes are down, so the empty start of a third leaves only some of its shards with a majority.
func TestPlanner_RevokesAFormerStoreOnlyInShardsThatHaveRemovedIt(t *testing.T) {
	m := newModel(t, 7, 20, 5)
	planner, placements := m.startPlanner(), m.plan.Topology.Shards
	isOutsideMetadata := func(nodeID uint32) bool { return !slices.Contains(placements[0].NodeIds, nodeID) }
	leaderless := placements[slices.IndexFunc(placements, func(placed *nodev1.Placement) bool { return slices.ContainsFunc(placed.NodeIds, isOutsideMetadata) })].NodeIds
	inside := slices.DeleteFunc(slices.Clone(leaderless), isOutsideMetadata)
	swappedID, downIDs := inside[0], []uint32{inside[1], leaderless[slices.IndexFunc(leaderless, isOutsideMetadata)]}
	original := m.nodes[swappedID]
	m.nodes[downIDs[0]].isDown, m.nodes[downIDs[1]].isDown = true, true
	m.swapDirectory(swappedID)
	m.runRound(planner, 20)
	m.runRound(planner, 20)
	m.swapDirectory(swappedID)
	revokedCounts := map[bool]int{}
	for id, replica := range original.replicas {
		nodeIDs := placements[id].NodeIds
		hadMajority := !slices.Contains(nodeIDs, downIDs[0]) || !slices.Contains(nodeIDs, downIDs[1])
		require.Equal(t, hadMajority, m.plan.Topology.IsRevoked(id, replica.id, nil), "shard %d", id)
		revokedCounts[hadMajority]++
	}
	require.Len(t, revokedCounts, 2)

	m.runRound(planner, 20)
	m.nodes[downIDs[0]].isDown, m.nodes[downIDs[1]].isDown = false, false
	m.runUntilConverged(planner, 2*fullPollRounds)
	require.Same(t, original, m.nodes[swappedID])
}

// The new store has joined before the removals, so a round could also add and promote its replicas.
func TestPlanner_PromotesNoLearnerBeforeTheRevocation(t *testing.T) {
	m := newModel(t, 5, 4, 5)
	planner := m.startPlanner()
	m.wipeNode(1)
	m.finishPolls(planner, m.startPolls(planner))
	m.joinNode(m.nodes[1], m.plan.Topology)
	m.runRound(planner, 20)
	require.Equal(t, len(m.shards), m.actionCounts[AddLearner])
	require.Zero(t, m.actionCounts[Promote])
	m.runRound(planner, 20)
	require.Equal(t, len(m.shards), m.actionCounts[Promote])
}

func TestPlanner_ReplacesDeadNodeAfterDelayAndUsesItAgain(t *testing.T) {
	m := newModel(t, 10, 40, 5)
	planner := m.startPlanner()
	m.nodes[1].isDown = true
	for range int(modelReplacementDelay / time.Second) {
		m.runRound(planner, 20)
	}
	require.Empty(t, m.actionCounts)
	m.runUntilConverged(planner, 5)
	m.nodes[1].isDown = false
	m.runUntilConverged(planner, 10)
	require.Len(t, slices.DeleteFunc(slices.Clone(m.shards[1:]), func(shard modelShard) bool { return FindMember(shard.membership, 1) == nil }), 20)
}

func TestPlanner_DeclaresNoNodeDeadWhenHalfAreDown(t *testing.T) {
	m := newModel(t, 10, 40, 3)
	planner, plan := m.startPlanner(), m.plan
	for id := range uint32(5) {
		m.nodes[id+1].isDown = true
	}
	for range 2 * int(modelReplacementDelay/time.Second) {
		m.runRound(planner, 20)
	}
	expected := plan.CloneVT()
	expected.DowntimesMs = m.plan.DowntimesMs
	require.True(t, expected.EqualVT(m.plan), "the plan has changed beyond its downtimes: %v", m.plan)
}

func TestPlanner_NeverTouchesNodeOfAnotherCluster(t *testing.T) {
	for _, state := range []nodev1.NodeStatus_State{nodev1.NodeStatus_STATE_ACTIVE, nodev1.NodeStatus_STATE_DAMAGED} {
		m := newModel(t, 10, 40, 5)
		planner, storeID := m.startPlanner(), m.nodes[3].descriptor.StoreId
		m.wipeNode(3)
		m.nodes[3].state, m.nodes[3].clusterID = state, 99
		for range 2 * int(modelReplacementDelay/time.Second) {
			m.runRound(planner, 20)
		}
		descriptor := FindNode(m.plan.Topology, 3)
		require.Equal(t, storeID, descriptor.StoreId)
		require.Equal(t, nodev1.NodeDescriptor_STATE_DEAD, descriptor.State)
	}
}

func TestPlanner_CompletesInterruptedInit(t *testing.T) {
	for _, version := range []uint64{BootstrapVersion, BootstrapVersion + 1} {
		m := newModel(t, 5, 10, 5)
		m.plan.Topology.Version = version
		m.nodes[5] = &modelNode{descriptor: m.nodes[5].descriptor, replicas: make(map[uint32]*modelReplica)}
		m.runUntilConverged(New(m.plan, modelReplacementDelay), 10)
		// A node that joins a later topology has no replicas, and receives snapshots.
		require.Equal(t, int(version-BootstrapVersion)*len(m.shards), m.actionCounts[AddLearner])
	}
}

func TestPlanner_PublishesOnlyVotersWhileGrowingAndShrinking(t *testing.T) {
	m := newModel(t, 45, 1500, 5)
	planner := m.startPlanner()
	runMoves := func() {
		clear(m.actionCounts)
		for round := 0; m.findDifference() != ""; round++ {
			require.Less(t, round, 100, m.findDifference())
			m.runRound(planner, 10)
			for id, placed := range m.plan.Topology.Shards {
				for _, nodeID := range placed.NodeIds {
					member := FindMember(m.shards[id].membership, nodeID)
					require.True(t, member != nil && !member.Learner, "shard %d is published on node %d", id, nodeID)
				}
			}
		}
		require.Equal(t, 15*125, m.actionCounts[AddLearner])
	}
	m.editNodes(func(topology *nodev1.Topology) {
		for range 15 {
			m.appendNode(topology)
		}
	})
	runMoves()
	m.editNodes(func(topology *nodev1.Topology) {
		for _, descriptor := range topology.Nodes[45:] {
			descriptor.State = nodev1.NodeDescriptor_STATE_DRAINING
		}
	})
	runMoves()
}

// overlappingController delays its polls and actions without bound.
type overlappingController struct {
	planner *Planner
	polls   []Poll
	actions []Action
}

// injectFault applies a fault unless a shard would lose its majority of intact voters.
func injectFault(t *rapid.T, m *model) {
	nodeID := uint32(rapid.IntRange(1, len(m.nodes)).Draw(t, "node"))
	isIntact := func(member *nodev1.Member) bool {
		node := m.nodes[member.NodeId]
		return node != nil && member.NodeId != nodeID && node.state == nodev1.NodeStatus_STATE_ACTIVE && node.descriptor.StoreId == member.StoreId
	}
	canLoseStore := !slices.ContainsFunc(m.shards, func(shard modelShard) bool { return !HasMajority(shard.membership, isIntact) })
	switch fault := rapid.SampledFrom([]string{"stop", "start", "start", "wipe", "swap", "swap", "unmount", "damage", "add", "drain", "wait"}).Draw(t, "fault"); {
	case fault == "stop" || fault == "start":
		m.nodes[nodeID].isDown = fault == "stop"
	case m.nodes[nodeID].descriptor.Location == mountPointLocation && fault != "unmount" && fault != "add" && fault != "drain" && fault != "wait":
	case fault == "unmount" && (m.nodes[nodeID].unmounted == nil || m.nodes[nodeID].descriptor.Location == mountPointLocation):
		m.exchangeDirectory(nodeID, mountPointLocation)
	case fault == "wipe" && canLoseStore:
		m.wipeNode(nodeID)
	case fault == "swap" && canLoseStore:
		m.swapDirectory(nodeID)
	case fault == "damage" && canLoseStore && m.nodes[nodeID].state == nodev1.NodeStatus_STATE_ACTIVE:
		m.nodes[nodeID].state = nodev1.NodeStatus_STATE_DAMAGED
	case fault == "add":
		m.editNodes(m.appendNode)
	case fault == "drain":
		m.editNodes(func(topology *nodev1.Topology) {
			remaining := slices.DeleteFunc(slices.Clone(topology.Nodes), func(node *nodev1.NodeDescriptor) bool { return node.State != nodev1.NodeDescriptor_STATE_ACTIVE })
			if len(remaining) > int(topology.ReplicaCount) {
				FindNode(topology, nodeID).State = nodev1.NodeDescriptor_STATE_DRAINING
			}
		})
	case fault == "wait":
		m.now = m.now.Add(modelReplacementDelay)
	}
}

func TestPlanner_IsSafeAndConvergesWithOverlappingControllers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicaCount := rapid.SampledFrom([]int{3, 4, 5, 7}).Draw(t, "replicaCount")
		m := newModel(t, rapid.IntRange(replicaCount, 9).Draw(t, "nodeCount"), rapid.IntRange(1, 8).Draw(t, "shardCount"), replicaCount)
		controllers := []*overlappingController{{planner: m.startPlanner()}, {planner: m.startPlanner()}}
		execute := func(c *overlappingController, count int, losesReply bool) {
			for _, action := range c.actions[:count] {
				membership, succeeded := m.executeAction(action)
				c.planner.FinishAction(action, membership, succeeded && !losesReply)
			}
			c.actions = c.actions[count:]
		}
		for range 300 {
			c := controllers[rapid.IntRange(0, 1).Draw(t, "controller")]
			switch step := rapid.IntRange(0, 9).Draw(t, "step"); {
			case step < 3:
				c.actions = append(c.actions, c.planner.StartActions()...)
				execute(c, len(c.actions)-rapid.IntRange(0, len(c.actions)).Draw(t, "delayedCount"), step == 2)
			case step < 6:
				m.now = m.now.Add(time.Second)
				m.advanceShards()
				c.polls = append(c.polls, m.startPolls(c.planner)...)
			case step < 9:
				count := len(c.polls) - rapid.IntRange(0, len(c.polls)).Draw(t, "delayedCount")
				m.finishPolls(c.planner, c.polls[:count])
				c.polls = c.polls[count:]
			default:
				injectFault(t, m)
			}
		}
		for _, id := range slices.Sorted(maps.Keys(m.nodes)) {
			if m.nodes[id].isDown = false; m.nodes[id].descriptor.Location == mountPointLocation {
				m.exchangeDirectory(id, volumeLocation)
			}
		}
		for _, c := range controllers {
			execute(c, len(c.actions), false)
			m.finishPolls(c.planner, c.polls)
		}
		m.runUntilConverged(controllers[0].planner, 2*fullPollRounds)
	})
}

func TestPlanner_RepairsTenfoldFleetWithinValueLimit(t *testing.T) {
	m := newModel(t, 450, 15000, 5)
	planner := m.startPlanner()
	fullBytes := m.pollBytes
	m.runRound(planner, 1)
	m.pollBytes = 0
	m.runRound(planner, 1)
	t.Logf("topology: %d bytes; poll of all nodes: %d bytes with replicas, %d without", m.plan.SizeVT(), fullBytes, m.pollBytes)
	require.Less(t, m.pollBytes, fullBytes/50)

	for id := range uint32(10) {
		m.wipeNode(1 + 41*id)
	}
	roundCount := m.runUntilConverged(planner, 5)
	t.Logf("10 wiped nodes: %d rounds, %v", roundCount, m.actionCounts)

	// The largest plan moves a replica of every shard.
	m.editNodes(func(topology *nodev1.Topology) {
		for _, descriptor := range topology.Nodes {
			if descriptor.Zone == "zone0" {
				descriptor.State = nodev1.NodeDescriptor_STATE_DRAINING
			}
		}
	})
	t.Logf("plan with %d pending moves: %d bytes", len(m.plan.Targets), m.plan.SizeVT())
	require.Len(t, m.plan.Targets, 15001)
	require.Less(t, m.plan.SizeVT(), request.MaxValueSize)
	clear(m.actionCounts)
	roundCount = m.runUntilConverged(planner, 30)
	t.Logf("90 drained nodes: %d rounds, %v", roundCount, m.actionCounts)
}

// BenchmarkPlanner_FullRound measures the planning after a poll with replicas.
func BenchmarkPlanner_FullRound(b *testing.B) {
	m := newModel(b, 450, 15000, 5)
	planner := New(m.plan, modelReplacementDelay)
	polls := m.startPolls(planner)
	for b.Loop() {
		m.finishPolls(planner, polls)
		planner.StartActions()
	}
}
