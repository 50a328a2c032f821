package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/transport"
	"github.com/dorellpay/onelog/internal/wire"
)

type readyLink struct{ Link }

func (l readyLink) GetFlags() transport.Flags { return l.Link.GetFlags() | transport.FlagReady }

// countTicksUntilTransfer returns the tick at which the leader begins a transfer to its preferred member.
func countTicksUntilTransfer(t *testing.T, isThrottled func(tick int) bool) (tick int) {
	_, leader := newLedGroup(t)
	preferred := leader.findMemberOnNode(2)
	preferred.link = readyLink{preferred.link}
	leader.SetPreferredNode(2, false)
	for preferred.fitTicks = 0; !leader.IsTransferring(); leader.tickTransfer() {
		tick++
		require.Less(t, tick, 100*stableTicks, "no transfer")
		preferred.throttled = isThrottled(tick)
	}
	require.False(t, preferred.throttled)
	return tick
}

func TestPreferredMember_WaitsInProportionToItsThrottling(t *testing.T) {
	normalTicks := countTicksUntilTransfer(t, func(int) bool { return false })
	require.Less(t, countTicksUntilTransfer(t, func(tick int) bool { return tick%10 == 0 }), 2*normalTicks)
	for duration, expectedDelay := range map[int]int{throttledTicks / 2: throttledTicks, 10 * throttledTicks: 2 * throttledTicks} {
		require.Equal(t, duration+expectedDelay+normalTicks, countTicksUntilTransfer(t, func(tick int) bool { return tick <= duration }))
	}
}

func TestPreferredMember_LeadsAgainIfTheLeaderIsThrottledAsOften(t *testing.T) {
	g, leader := newLedGroup(t)
	preferred := leader.findMemberOnNode(2)
	preferred.link = readyLink{preferred.link}
	leader.SetPreferredNode(2, false)
	for tick := 0; !leader.IsTransferring(); tick++ {
		require.Less(t, tick, 4*stableTicks, "no transfer")
		preferred.throttled, g.hosts[1].isThrottled = tick%2 == 0, tick%2 == 0
		leader.tickTransfer()
	}
	require.False(t, preferred.throttled)
}

func TestThrottledLeader_YieldsOnlyToAMajorityThatIsNotThrottled(t *testing.T) {
	g, leader := newLedGroup(t)
	g.hosts[1].isThrottled = true
	follower := leader.findMemberOnNode(3)
	for tick := range 4 * throttledTicks {
		follower.throttled = tick%throttledTicks == throttledTicks-1
		leader.tickTransfer()
		require.False(t, leader.IsTransferring(), "tick %d", tick)
	}
	follower.throttled = false
	for range throttledTicks {
		leader.tickTransfer()
	}
	require.True(t, leader.IsTransferring())
}

func TestTransfer_WaitsForSlowCommitsUpToALimit(t *testing.T) {
	for delayTicks, expectedLeaderID := range map[int]uint32{maxDrainTicks: 2, maxDrainTicks + retryTicks + 1: 1} {
		g, leader := newLedGroup(t)
		g.submitOperation(1, "value")
		leader.Process()
		require.NoError(t, leader.TransferLeadership(2))
		for range delayTicks {
			leader.tickTransfer()
		}
		g.runUntilIdle(deliverAll)
		require.Equal(t, expectedLeaderID, g.hosts[3].replica.GetLeaderNodeID(), "commit after %d ticks", delayTicks)
	}
}

// An overloaded target reads its votes late, and its voters sync them late.
func TestTransfer_CausesNoElectionIfTheVotesAreLate(t *testing.T) {
	g, _ := newFailoverGroup(t)
	require.NoError(t, g.hosts[1].replica.TransferLeadership(2))
	var lateVotes []wire.Message
	for range stableTicks {
		for _, h := range g.hosts[1:] {
			h.replica.tickElection()
		}
		g.runUntilIdle(func(m wire.Message) bool {
			if m.Kind == kindVoteResponse && m.From != 2 && m.To == 2 {
				lateVotes = append(lateVotes, m)
				return false
			}
			return true
		})
	}
	g.messages = append(g.messages, lateVotes...)
	g.runUntilIdle(deliverAll)
	require.True(t, g.hosts[2].replica.IsReadyLeader())
	for _, h := range g.hosts[1:] {
		require.Equal(t, g.hosts[2].replica.election.transferTerm, h.replica.GetTerm())
	}
}

func TestTransfer_IsFollowedByAnElectionAtOnceIfTheTargetFails(t *testing.T) {
	g, _ := newFailoverGroup(t)
	require.NoError(t, g.hosts[1].replica.TransferLeadership(2))
	g.runUntilIdle(func(m wire.Message) bool { return !IsFromLeader(m.Kind) })
	g.downNodeIDs = []uint32{2}
	for _, nodeID := range []uint32{1, 3, 4, 5} {
		g.hosts[nodeID].replica.HandlePeerChange(testLink{g, 2}, false)
	}
	g.runUntilIdle(deliverAll)
	require.True(t, g.hosts[1].replica.IsReadyLeader())
}
