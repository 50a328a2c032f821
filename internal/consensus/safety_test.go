package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/wire"
)

// The other voters alone are a majority. If they elect a candidate that then
// loses its term with its power, it can win that term again, and write other
// entries with the same index and term.
func TestElection_LosesNoWriteWhenCandidateLosesItsUnsyncedTerm(t *testing.T) {
	g := newTestGroup(t, 5)
	g.startCampaign(1)
	g.runUntilIdle(connectNodes(1, 2, 3, 4, 5))
	g.hosts[2].isStalled = true
	g.submitOperation(1, "never acknowledged")
	g.runUntilIdle(connectNodes(1, 2, 3))
	require.Empty(t, g.hosts[1].responses)

	g.startCampaign(2)
	g.runUntilIdle(func(m wire.Message) bool { return connectNodes(2, 3, 4, 5)(m) && (m.Kind != kindAppend || m.To == 3) })
	g.restartAfterPowerLoss(2)
	g.startCampaign(2)
	g.runUntilIdle(connectNodes(2, 4, 5))
	g.submitOperation(2, "acknowledged")
	g.runUntilIdle(connectNodes(2, 4, 5))
	g.requireResponse(2, outcomeApplied)

	for _, nodeID := range []uint32{3, 4} {
		g.startCampaign(nodeID)
		if g.runUntilIdle(connectNodes(3, 4, 5)); g.hosts[nodeID].replica.IsLeader() {
			g.submitOperation(nodeID, "")
			g.runUntilIdle(connectNodes(3, 4, 5))
			require.Equal(t, "acknowledged", g.requireResponse(nodeID, outcomeApplied))
			return
		}
	}
	require.Fail(t, "neither node 3 nor node 4 won an election")
}

// Nodes 1 and 3 campaign in one term, and node 2 loses power between their vote requests.
// With a stalled log it loses its first vote, so it must not have sent it.
func TestElection_HasOneLeaderPerTermWhenVoterLosesPower(t *testing.T) {
	for name, isStalled := range map[string]bool{"synced": false, "unsynced": true} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t, 3)
			first, second := g.hosts[1].replica, g.hosts[3].replica
			// The vote requests are delayed until node 2 has granted both pre-votes.
			voteRequests := map[uint64]wire.Message{}
			for _, nodeID := range []uint32{1, 3} {
				g.startCampaign(nodeID)
				g.runUntilIdle(func(m wire.Message) bool {
					if m.Kind == kindVote && m.To == 2 {
						voteRequests[m.From] = m
					}
					return connectNodes(2, uint64(nodeID))(m) && m.Kind != kindVote
				})
			}
			require.Len(t, voteRequests, 2)

			g.hosts[2].isStalled = isStalled
			g.deliverMessage(voteRequests[1])
			// An entry of node 1 would make node 2 reject the shorter log of node 3.
			g.runUntilIdle(func(m wire.Message) bool { return connectNodes(1, 2)(m) && m.Kind != kindAppend })
			require.EqualValues(t, 1, g.hosts[2].replica.hardState.Vote)

			g.restartAfterPowerLoss(2)
			g.deliverMessage(voteRequests[3])
			g.runUntilIdle(connectNodes(2, 3))
			require.Equal(t, first.term, second.term)
			require.Equal(t, []bool{!isStalled, isStalled}, []bool{first.IsLeader(), second.IsLeader()}, "IsLeader of nodes 1 and 3")
		})
	}
}

// A sole voter always passes the library's quorum check.
func TestDeactivate_AnswersProposedWriteOfSoleVoter(t *testing.T) {
	g := newTestGroup(t, 1)
	g.startCampaign(1)
	g.runUntilIdle(connectNodes())
	g.submitOperation(1, "value")
	sole := g.hosts[1].replica
	sole.Process()
	sole.Deactivate()
	g.runUntilIdle(connectNodes())
	g.requireResponse(1, outcomeUnknown)

	sole.Activate()
	g.runUntilIdle(connectNodes())
	g.submitOperation(1, "value")
	g.runUntilIdle(connectNodes())
	g.requireResponse(1, outcomeApplied)
}

func TestRestartedReplica_IsNotServingBeforeItHasAppliedAReadIndex(t *testing.T) {
	g, leader := newLedGroup(t)
	g.submitOperation(1, "missed")
	g.runUntilIdle(connectNodes(1, 2))
	g.restartAfterPowerLoss(3)
	leader.broadcastHeartbeat()
	g.runUntilIdle(func(m wire.Message) bool { return m.Kind != kindAppend })
	require.NotZero(t, g.hosts[3].replica.reads.catchUpIndex)
	require.False(t, g.hosts[3].replica.IsServing())

	leader.broadcastHeartbeat()
	g.runUntilIdle(deliverAll)
	require.True(t, g.hosts[3].replica.IsServing())
}
