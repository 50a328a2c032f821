package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/dorellpay/onelog/internal/wire"
)

// A damaged replica campaigns after a delay, as an unfit one does.
func TestElection_IsNotPostponedByAFlappingPeer(t *testing.T) {
	g, _ := newLedGroup(t)
	replica := g.hosts[2].replica
	replica.SetDamaged(true)
	g.downNodeIDs = []uint32{1}
	for range stableTicks + retryTicks {
		replica.HandlePeerChange(testLink{g, 1}, false)
		replica.Tick()
	}
	require.Equal(t, raft.StatePreCandidate, replica.role)
}

// startDelayedCampaign makes node 1 of five a candidate, and returns the undelivered votes by sender.
func startDelayedCampaign(t *testing.T) (*testGroup, *Group, map[uint64]wire.Message) {
	g, votes := newTestGroup(t, 5), map[uint64]wire.Message{}
	g.startCampaign(1)
	g.runUntilIdle(func(m wire.Message) bool {
		if m.Kind == kindVoteResponse {
			votes[m.From] = m
		}
		return m.Kind != kindVoteResponse
	})
	return g, g.hosts[1].replica, votes
}

func TestCandidate_KeepsItsVotesWhenAnotherConnectionChanges(t *testing.T) {
	g, candidate, votes := startDelayedCampaign(t)
	g.deliverMessage(votes[2])
	candidate.HandlePeerChange(testLink{g, 5}, false)
	candidate.HandlePeerChange(testLink{g, 5}, true)
	g.deliverMessage(votes[3])
	require.True(t, candidate.IsLeader())
}

// A message can be processed after the loss of its connection was.
func TestCandidate_CountsNoVoteFromAConnectionThatHasChanged(t *testing.T) {
	g, candidate, votes := startDelayedCampaign(t)
	candidate.HandlePeerChange(testLink{g, 2}, false)
	g.deliverMessage(votes[2])
	g.deliverMessage(votes[3])
	require.False(t, candidate.IsLeader())
	g.deliverMessage(votes[4])
	require.True(t, candidate.IsLeader())
}

func TestCandidate_StartsAgainIfTooManyConnectionsHaveChanged(t *testing.T) {
	g, candidate, _ := startDelayedCampaign(t)
	for nodeID := uint32(3); nodeID <= 5; nodeID++ {
		candidate.HandlePeerChange(testLink{g, nodeID}, true)
	}
	g.runUntilIdle(deliverAll)
	require.True(t, candidate.IsLeader())
}
