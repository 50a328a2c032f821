package consensus

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/wire"
)

// No election here needs Tick: one that follows a lost connection waits for no timeout.

// newFailoverGroup returns five voters, of which node 1 leads, and the others in the order in which they campaign.
func newFailoverGroup(t *testing.T) (g *testGroup, successorIDs []uint32) {
	g = newTestGroup(t, 5)
	for _, h := range g.hosts[1:] {
		h.replica.SetPreferredNode(1, false)
	}
	g.startCampaign(1)
	g.runUntilIdle(deliverAll)
	successorIDs = []uint32{2, 3, 4, 5}
	getPriority := func(nodeID uint32) uint64 { return g.hosts[1].replica.getPriority(uint64(nodeID), nodeID) }
	slices.SortFunc(successorIDs, func(a, b uint32) int { return cmp.Compare(getPriority(a), getPriority(b)) })
	return g, successorIDs
}

// reportLoss tells each of observerIDs in turn that its connection to nodeID has ended.
func (g *testGroup) reportLoss(nodeID uint32, observerIDs ...uint32) {
	for _, observerID := range observerIDs {
		g.hosts[observerID].replica.HandlePeerChange(testLink{g, nodeID}, false)
	}
	g.runUntilIdle(func(m wire.Message) bool { return m.From != 1 && m.To != 1 })
}

func (g *testGroup) requireLeaderOfNextTerm(nodeID uint32) {
	g.t.Helper()
	require.True(g.t, g.hosts[nodeID].replica.IsReadyLeader(), "node %d leads", nodeID)
	require.Equal(g.t, g.hosts[1].replica.GetTerm()+1, g.hosts[nodeID].replica.GetTerm())
}

func TestElection_StartsWhenAMajorityHasLostTheLeader(t *testing.T) {
	g, successorIDs := newFailoverGroup(t)
	successor := g.hosts[successorIDs[0]].replica
	// The other voters get this request for pre-votes while they still know the leader.
	successor.HandlePeerChange(testLink{g, 1}, false)
	successor.startCampaign()
	g.reportLoss(1)
	g.reportLoss(1, successorIDs[1])
	for _, h := range g.hosts[1:] {
		require.Equal(t, g.hosts[1].replica.GetTerm(), h.replica.GetTerm())
	}
	g.reportLoss(1, successorIDs[2])
	g.requireLeaderOfNextTerm(successorIDs[0])
}

func TestElection_IgnoresTheRejectionsOfAnEarlierRequest(t *testing.T) {
	g, successorIDs := newFailoverGroup(t)
	// The other voters defer the request of this short disconnection, and their logs outgrow it.
	g.reportLoss(1, successorIDs[0])
	g.hosts[successorIDs[0]].replica.startCampaign()
	g.reportLoss(1)
	g.submitOperation(1, "on five disks")
	g.runUntilIdle(deliverAll)
	g.downNodeIDs = []uint32{1}
	g.reportLoss(1, successorIDs...)
	g.requireLeaderOfNextTerm(successorIDs[0])
}

func TestElection_GoesToTheLongestLogIfTheSuccessorLags(t *testing.T) {
	g, successorIDs := newFailoverGroup(t)
	// The messages are delivered in the order of the node IDs, so these two complete the successor's majority.
	answerIDs := slices.Sorted(slices.Values(successorIDs[1:]))[:2]
	g.submitOperation(1, "on three disks")
	g.runUntilIdle(connectNodes(1, uint64(answerIDs[0]), uint64(answerIDs[1])))
	g.submitOperation(1, "on two disks")
	g.runUntilIdle(connectNodes(1, uint64(answerIDs[1])))
	g.downNodeIDs = []uint32{1}
	g.reportLoss(1, successorIDs...)
	g.requireLeaderOfNextTerm(answerIDs[1])
}

func TestElection_SplitsNoVoteIfALateGrantFollowsTheDelegation(t *testing.T) {
	g, successorIDs := newFailoverGroup(t)
	longestID := slices.Min(successorIDs[1:])
	g.submitOperation(1, "on two disks")
	g.runUntilIdle(connectNodes(1, uint64(longestID)))
	g.downNodeIDs = []uint32{1}
	g.reportLoss(1, successorIDs...)
	g.requireLeaderOfNextTerm(longestID)
}

func TestElection_IsWonInTheNextRoundIfTheDelegationIsLost(t *testing.T) {
	g, successorIDs := newFailoverGroup(t)
	g.submitOperation(1, "on two disks")
	g.runUntilIdle(connectNodes(1, uint64(slices.Min(successorIDs[1:]))))
	g.downNodeIDs = []uint32{1}
	isDelivered := func(m wire.Message) bool { return m.Kind != wire.KindCampaign }
	for _, nodeID := range successorIDs {
		g.hosts[nodeID].replica.HandlePeerChange(testLink{g, 1}, false)
	}
	g.runUntilIdle(isDelivered)
	g.hosts[successorIDs[0]].replica.startCampaign()
	g.runUntilIdle(isDelivered)
	g.requireLeaderOfNextTerm(successorIDs[0])
}

func TestElection_SkipsASuccessorThatFailsAfterTheLeader(t *testing.T) {
	g, successorIDs := newFailoverGroup(t)
	g.downNodeIDs = []uint32{1}
	g.reportLoss(1, successorIDs[1:]...)
	g.downNodeIDs = []uint32{1, successorIDs[0]}
	g.reportLoss(successorIDs[0], successorIDs[1:]...)
	g.requireLeaderOfNextTerm(successorIDs[1])
}

func TestLeader_StepsDownWhenItLosesItsMajority(t *testing.T) {
	g, _ := newFailoverGroup(t)
	for _, nodeID := range []uint32{2, 3, 4} {
		require.True(t, g.hosts[1].replica.IsLeader())
		g.downNodeIDs = append(g.downNodeIDs, nodeID)
		g.reportLoss(nodeID, 1)
	}
	require.False(t, g.hosts[1].replica.IsLeader())
}

// A connection with a wrong MTU carries votes, fails at the first entries, and is dialed again at once.
func TestLeader_AbstainsAfterItLosesItsMajorityBeforeItsFirstCommit(t *testing.T) {
	g := newTestGroup(t, 3)
	replica := g.hosts[1].replica
	g.startCampaign(1)
	g.runUntilIdle(func(m wire.Message) bool { return m.Kind != kindAppend })
	require.True(t, replica.IsLeader())
	g.downNodeIDs = []uint32{2, 3}
	g.reportLoss(2, 1)
	g.downNodeIDs = nil
	replica.HandlePeerChange(testLink{g, 2}, true)
	isElectedWithin := func(tickCount int) bool {
		for range tickCount {
			replica.Tick()
			g.runUntilIdle(func(m wire.Message) bool { return m.From == 1 || m.Kind != kindPreVote })
		}
		return replica.IsLeader()
	}
	require.False(t, isElectedWithin(abstentionTicks-1))
	require.True(t, isElectedWithin(stableTicks+1))
}

func TestFollower_NamesTheCandidateUntilItsFirstEntry(t *testing.T) {
	g, _ := newFailoverGroup(t)
	require.NoError(t, g.hosts[1].replica.TransferLeadership(2))
	g.runUntilIdle(func(m wire.Message) bool { return !IsFromLeader(m.Kind) })
	require.EqualValues(t, 2, g.hosts[1].replica.GetCandidateNodeID())
	g.hosts[2].replica.broadcastHeartbeat()
	g.runUntilIdle(deliverAll)
	require.Zero(t, g.hosts[1].replica.GetCandidateNodeID())
}

func TestFollower_AwaitsTheElectionUntilItKnowsACandidate(t *testing.T) {
	g, successorIDs := newFailoverGroup(t)
	follower := g.hosts[successorIDs[3]].replica
	require.False(t, follower.AwaitsElection())
	g.downNodeIDs = []uint32{1}
	g.reportLoss(1, successorIDs[3])
	require.True(t, follower.AwaitsElection())
	for _, nodeID := range successorIDs[:3] {
		g.hosts[nodeID].replica.HandlePeerChange(testLink{g, 1}, false)
	}
	g.runUntilIdle(func(m wire.Message) bool { return m.To != 1 && !IsFromLeader(m.Kind) })
	require.Equal(t, successorIDs[0], follower.GetCandidateNodeID())
	require.False(t, follower.AwaitsElection())
}

// The other voters still know the leader, so no election follows.
func TestFollower_AwaitsAnElectionForAtMostTwoTicks(t *testing.T) {
	g, successorIDs := newFailoverGroup(t)
	follower := g.hosts[successorIDs[0]].replica
	g.reportLoss(1, successorIDs[0])
	for range 2 {
		require.True(t, follower.AwaitsElection())
		follower.Tick()
	}
	require.False(t, follower.AwaitsElection())
}

// The test host loads no entry from disk.
func TestLeader_KeepsItsFirstEntriesInMemoryForASlowFollower(t *testing.T) {
	g := newTestGroup(t, 3)
	leader := g.hosts[1].replica
	leader.log.retainTicks = 0
	g.startCampaign(1)
	g.runUntilIdle(connectNodes(1, 2))
	g.submitOperation(1, "committed without node 3")
	g.runUntilIdle(connectNodes(1, 2))
	leader.broadcastHeartbeat()
	g.runUntilIdle(deliverAll)
	require.Equal(t, leader.GetLastIndex(), g.hosts[3].replica.GetLastIndex())
}

// The replica IDs of an epoch and of a recovery exceed 32 bits.
func TestGetPriority_DividesShardsWithLargeReplicaIDs(t *testing.T) {
	const shardCount, successorCount = 64, 4
	for _, firstID := range []uint64{2, 1_875_000_000 * format.ReplicaIDsPerSecond, 1_920_000_255 * format.VersionsPerSecond} {
		var shardCounts [successorCount]int
		for shard := range uint32(shardCount) {
			g := &Group{host: &testHost{}, shard: shard + 1}
			var priorities []uint64
			for index := range uint64(successorCount) {
				priorities = append(priorities, g.getPriority(firstID+index, 1))
			}
			shardCounts[slices.Index(priorities, slices.Min(priorities))]++
		}
		require.LessOrEqual(t, slices.Max(shardCounts[:]), 3*shardCount/successorCount/2, "first replica ID %d: %v", firstID, shardCounts)
	}
}

type previousFormatHost struct{ Host }

func (previousFormatHost) GetFormatVersion() uint32 { return format.EpochVersion - 1 }

func TestGetPriority_MatchesThePreviousReleaseBelowFormatVersion6(t *testing.T) {
	g := &Group{host: previousFormatHost{}, shard: 7}
	// 992f56b7 returns this priority.
	require.Equal(t, uint64(0x4ff5daa96056ec0f), g.getPriority(1_920_000_020*format.VersionsPerSecond, 1))
}
