package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func newLedGroupOfFive(t *testing.T) *testGroup {
	g := newTestGroup(t, 5)
	g.startCampaign(1)
	g.runUntilIdle(deliverAll)
	return g
}

// rollBack restarts a replica with its first recordCount log records, and without evidence.
func (g *testGroup) rollBack(nodeID uint32, recordCount int) *Group {
	g.hosts[nodeID].durableCount = recordCount
	g.restartAfterPowerLoss(nodeID)
	r := g.hosts[nodeID].replica
	r.active, r.activation = false, activation{}
	return r
}

// runComparison reports whether the replica gets its evidence, and then activates it.
func (g *testGroup) runComparison(r *Group, isDelivered func(wire.Message) bool) bool {
	for range 3 * retryTicks {
		if r.CanActivate() {
			r.active = true
			return true
		}
		r.Tick()
		g.runUntilIdle(isDelivered)
	}
	return false
}

func TestComparison_NeedsAnAnswerFromEveryMajority(t *testing.T) {
	for voterCount, expectedCount := range map[uint32]uint64{1: 0, 2: 1, 3: 2, 4: 2, 5: 3, 6: 3, 7: 4} {
		g := newTestGroup(t, voterCount)
		r := g.rollBack(1, 0)
		for answerCount := range expectedCount + 1 {
			hasEvidence := g.runComparison(r, func(m wire.Message) bool { return m.From <= answerCount+1 })
			require.Equal(t, answerCount == expectedCount, hasEvidence, "%d answers among %d voters", answerCount, voterCount)
		}
	}
}

func TestComparison_GivesNoVoteToALogWithoutAnAcknowledgedWrite(t *testing.T) {
	g := newLedGroupOfFive(t)
	recordCount := len(g.hosts[3].records)
	g.submitOperation(1, "acknowledged")
	g.runUntilIdle(connectNodes(1, 2, 3))
	g.requireResponse(1, outcomeApplied)
	r := g.rollBack(3, recordCount)
	require.True(t, g.runComparison(r, connectNodes(2, 3, 4, 5)))
	require.False(t, r.IsDiskCurrent())

	for _, nodeID := range []uint32{3, 4, 5} {
		g.startCampaign(nodeID)
		g.runUntilIdle(connectNodes(3, 4, 5))
		require.False(t, g.hosts[nodeID].replica.IsLeader(), "node %d", nodeID)
	}
	g.startCampaign(2)
	g.runUntilIdle(connectNodes(2, 3, 4))
	require.True(t, r.IsDiskCurrent())
	g.submitOperation(2, "")
	g.runUntilIdle(connectNodes(2, 3, 4))
	require.Equal(t, "acknowledged", g.requireResponse(2, outcomeApplied))
}

func TestComparison_RepeatsNoVoteInATerm(t *testing.T) {
	g := newTestGroup(t, 3)
	g.startCampaign(1)
	g.runUntilIdle(func(m wire.Message) bool { return connectNodes(1, 2)(m) && m.Kind != kindAppend })
	term := g.hosts[1].replica.term
	r := g.rollBack(2, 0)
	require.True(t, g.runComparison(r, deliverAll))
	g.deliverMessage(wire.Message{Kind: kindVote, From: 3, To: 2, Term: term, LogTerm: term, Index: 100})
	r.Process()
	require.Equal(t, term, r.hardState.Term)
	require.NotEqualValues(t, 3, r.hardState.Vote)
}

// The leader gives no answer, and holds an acknowledgement from before the rollback.
func TestComparison_KeepsASilentLeaderFromCommittingWithALostAcknowledgement(t *testing.T) {
	g := newLedGroupOfFive(t)
	recordCount := len(g.hosts[3].records)
	g.submitOperation(1, "on two disks")
	g.runUntilIdle(connectNodes(1, 3))
	require.True(t, g.runComparison(g.rollBack(3, recordCount), connectNodes(2, 3, 4, 5)))
	for range 3 {
		g.hosts[1].replica.Tick()
		g.runUntilIdle(connectNodes(1, 2))
	}
	g.requireResponse(1, outcomeUnknown)
}

func TestComparison_DeposesNoLeaderThatAnswers(t *testing.T) {
	g := newLedGroupOfFive(t)
	term := g.hosts[1].replica.term
	require.True(t, g.runComparison(g.rollBack(3, 0), connectNodes(1, 2, 3, 4)))
	require.Equal(t, term, g.hosts[2].replica.term)
	require.Equal(t, term, g.hosts[3].replica.term)
}

// Node 2's uncommitted entry sets the floor of the others, and node 2 then fails.
func TestComparison_IsRepeatedWhenTheLongestLogIsGone(t *testing.T) {
	g := newLedGroupOfFive(t)
	g.submitOperation(1, "on two disks")
	g.runUntilIdle(connectNodes(1, 2))
	r := g.rollBack(3, len(g.hosts[3].records))
	require.True(t, g.runComparison(r, connectNodes(2, 3, 4, 5)))
	r.HandlePeerChange(testLink{g, 2}, false)
	for range 2 * retryTicks {
		r.Tick()
		g.runUntilIdle(connectNodes(3, 4, 5))
	}
	require.Contains(t, r.GetStatus().WaitReason, "nodes [1 2]")
	require.True(t, r.TrustDisk(time.Time{}))
	g.startCampaign(4)
	g.runUntilIdle(connectNodes(3, 4, 5))
	require.True(t, g.hosts[4].replica.IsLeader())
}

// Six voters need three answers, and so do the five that remain. Node 6 is not among those.
func TestComparison_CountsTheVotersOfAChangeThatIsNotApplied(t *testing.T) {
	g := newTestGroup(t, 6)
	g.startCampaign(1)
	g.runUntilIdle(deliverAll)
	recordCount := len(g.hosts[3].records)
	removal := &nodev1.ChangeMembershipRequest{ExpectedVersion: 1, Action: nodev1.ChangeMembershipRequest_ACTION_REMOVE, NodeId: 6}
	require.NoError(t, g.hosts[1].replica.ChangeMembership(removal, 5, func(error) {}))
	g.runUntilIdle(connectNodes(1, 4))
	r := g.rollBack(3, recordCount)
	require.False(t, g.runComparison(r, connectNodes(3, 4, 5, 6)))
	require.True(t, g.runComparison(r, connectNodes(2, 3, 4, 5, 6)))
}

// The last member is a learner, and has the longest log.
func TestComparison_TakesTheFloorFromALearnerUnlessTheVotersCoverEveryMajority(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount, silentCount uint32
		isPromoted               bool
		expectedIndex            uint64
	}{
		"pending promotion":    {5, 0, true, 36},
		"two voters":           {3, 0, true, 37},
		"silent voter":         {7, 1, true, 37},
		"superseded promotion": {5, 0, false, 37},
	} {
		r := newTestGroup(t, test.memberCount).rollBack(1, 0)
		promoted, applied := r.membership.CloneVT(), r.membership.CloneVT()
		promoted.Version++
		applied.Members[test.memberCount-1].Learner = true
		c := &comparison{fenceTerm: 1, memberships: []*nodev1.Membership{applied}, answers: map[uint64]answer{}}
		if test.isPromoted {
			c.memberships = append(c.memberships, promoted)
		}
		for _, other := range applied.Members[1+test.silentCount:] {
			end := logEnd{term: 1, index: 36}
			if other.Learner {
				end.index++
			}
			c.answers[other.ReplicaId] = answer{nodeID: other.NodeId, term: 1, end: end}
		}
		r.activation.comparison = c
		r.advanceComparison()
		require.Equal(t, test.expectedIndex, r.activation.floor.index, name)
	}
}

func TestCandidate_DiscardsItsVotesWhenAConnectionChanges(t *testing.T) {
	g := newTestGroup(t, 5)
	candidate := g.hosts[1].replica
	var delayed wire.Message
	g.startCampaign(1)
	g.runUntilIdle(func(m wire.Message) bool {
		if m.Kind == kindVote && m.To == 3 {
			delayed = m
		}
		return m.Kind != kindVote || m.To == 2
	})
	candidate.HandlePeerChange(testLink{g, 2}, false)
	g.deliverMessage(delayed)
	g.runUntilIdle(connectNodes(1, 3))
	require.False(t, candidate.IsLeader())
}

func TestDivergence_StopsEveryReplica(t *testing.T) {
	// The follower cannot see the conflict in an append without entries, and acknowledges its commit index.
	for name, entryCount := range map[string]int{"found by the follower": 1, "found by the leader": 0} {
		t.Run(name, func(t *testing.T) {
			g, _ := newLedGroup(t)
			recordCount, common := len(g.hosts[2].records), g.hosts[2].replica.getLogEnd()
			for range 3 {
				g.submitOperation(1, "first history")
				g.runUntilIdle(connectNodes(1, 2))
			}
			leader := g.rollBack(2, recordCount)
			require.False(t, g.runComparison(leader, connectNodes(2, 3)))
			require.True(t, leader.TrustDisk(time.Time{}))
			leader.active = true
			g.startCampaign(2)
			g.runUntilIdle(connectNodes(2, 3))
			require.True(t, leader.IsLeader())

			entries := []*raftpb.Entry{wire.NewEntry(common.index+1, leader.term, raftpb.EntryNormal, nil)}
			g.deliverMessage(wire.Message{Kind: kindAppend, From: 2, To: 1, Term: leader.term, Index: common.index, LogTerm: common.term, Entries: entries[:entryCount]})
			require.Equal(t, entryCount == 0, g.hosts[1].replica.IsActive())
			g.runUntilIdle(deliverAll)
			require.Contains(t, leader.GetStatus().Divergence, "nodes [1]")
			for _, h := range g.hosts[1:] {
				require.False(t, h.replica.IsActive() || h.replica.CanActivate(), "node %d", h.replica.nodeID)
			}
		})
	}
}

// The replica's log has only voters that no longer answer. Its leader has a later membership.
func TestComparison_AsksALeaderThatItsMembershipLacks(t *testing.T) {
	g := newLedGroupOfFive(t)
	r := g.rollBack(3, len(g.hosts[3].records))
	r.membership = r.membership.CloneVT()
	r.membership.Version--
	for _, voter := range r.membership.Members {
		if voter.NodeId != 3 {
			voter.StoreId++
		}
	}
	require.False(t, g.runComparison(r, func(m wire.Message) bool { return !IsFromLeader(m.Kind) }))
	g.hosts[1].replica.Audit()
	require.True(t, g.runComparison(r, deliverAll))
}

// Nodes 4 and 5 answer no comparison, so the answers of the others suffice only after the removal of one.
func TestComparison_AsksAVoterAgainAfterARemoval(t *testing.T) {
	for name, sendMessage := range map[string]func(g *testGroup){
		"heartbeat": func(g *testGroup) { g.hosts[1].replica.Audit() },
		"pre-vote":  func(g *testGroup) { g.startCampaign(2) },
	} {
		g := newLedGroupOfFive(t)
		r := g.rollBack(3, len(g.hosts[3].records))
		require.False(t, g.runComparison(r, connectNodes(1, 2, 3)))
		require.NoError(t, removeMember(g.hosts[1].replica, 5))
		g.runUntilIdle(connectNodes(1, 2, 4, 5))
		sendMessage(g)
		require.True(t, g.runComparison(r, connectNodes(1, 2, 3)), name)
	}
}

// passFloorTimeout runs the ticks after which a replica has the lowest floor.
func (g *testGroup) passFloorTimeout(r *Group, isDelivered func(wire.Message) bool) {
	for range floorTimeoutTicks + 2*stableTicks {
		r.tickActivation()
		g.runUntilIdle(isDelivered)
	}
}

func isComparisonMessage(m wire.Message) bool {
	return m.Kind == wire.KindCompare || m.Kind == wire.KindCompareResponse
}

func TestComparison_LowersAnUnreachableFloorOnlyPastUncommittedEntries(t *testing.T) {
	for name, holders := range map[string][]uint64{"uncommitted": {1}, "committed": {1, 2, 3}} {
		g := newLedGroupOfFive(t)
		recordCount := len(g.hosts[3].records)
		g.submitOperation(1, name)
		g.runUntilIdle(connectNodes(holders...))
		r := g.rollBack(3, recordCount)
		require.True(t, g.runComparison(r, isComparisonMessage))
		require.False(t, r.IsDiskCurrent())
		g.passFloorTimeout(r, isComparisonMessage)
		require.Equal(t, len(holders) == 1, r.IsDiskCurrent(), name)

		term := g.hosts[2].replica.term
		g.passFloorTimeout(r, isComparisonMessage)
		require.Equal(t, term, g.hosts[2].replica.term, "%s: a second fence", name)
	}
}

// The leader holds an acknowledgement from before the rollback, and answers only the first comparison.
func TestComparison_LowersAnUnreachableFloorOnlyAfterAFence(t *testing.T) {
	g := newLedGroupOfFive(t)
	recordCount := len(g.hosts[3].records)
	g.submitOperation(1, "on two disks")
	g.runUntilIdle(connectNodes(1, 3))
	r := g.rollBack(3, recordCount)
	require.True(t, g.runComparison(r, isComparisonMessage))
	g.passFloorTimeout(r, func(m wire.Message) bool { return isComparisonMessage(m) && connectNodes(2, 3, 4, 5)(m) })
	require.True(t, r.IsDiskCurrent())
	for range 3 {
		g.hosts[1].replica.Tick()
		g.runUntilIdle(connectNodes(1, 2))
	}
	g.requireResponse(1, outcomeUnknown)
}

func TestComparison_LowersAnUnreachableFloorNotPastTheOnlyAnswerWithTheNewestMembership(t *testing.T) {
	r := newTestGroup(t, 5).rollBack(1, 0)
	newest := r.membership.CloneVT()
	newest.Version++
	c := &comparison{fenceTerm: 1, seeksLowestFloor: true, memberships: []*nodev1.Membership{newest}, answers: map[uint64]answer{}}
	for _, other := range newest.Members[1:] {
		c.answers[other.ReplicaId] = answer{term: 1, end: logEnd{1, 36}, membershipVersion: r.membership.Version}
	}
	c.answers[newest.Members[1].ReplicaId] = answer{term: 1, end: logEnd{1, 37}, membershipVersion: newest.Version}
	r.activation.comparison = c
	r.advanceComparison()
	require.EqualValues(t, 37, r.activation.floor.index)
}

func TestComparison_ReportsAFloorThatNoCandidateReaches(t *testing.T) {
	g, _ := newLedGroup(t)
	recordCount := len(g.hosts[3].records)
	g.submitOperation(1, "on one disk")
	g.runUntilIdle(connectNodes(1))
	r := g.rollBack(3, recordCount)
	require.True(t, g.runComparison(r, isComparisonMessage))
	g.passFloorTimeout(r, isComparisonMessage)
	require.False(t, r.TrustDisk(time.Time{}), "elections have had no time for the lowest floor")
	g.passFloorTimeout(r, isComparisonMessage)
	g.downNodeIDs = []uint32{1, 2}
	require.False(t, r.TrustDisk(time.Time{}), "no majority is connected")
	g.downNodeIDs = nil
	require.Contains(t, r.GetStatus().WaitReason, "as that of node 1 does")
	require.True(t, r.TrustDisk(time.Time{}))
	require.Empty(t, r.GetStatus().WaitReason)
	g.startCampaign(2)
	g.runUntilIdle(connectNodes(2, 3))
	require.True(t, g.hosts[2].replica.IsLeader())
}
