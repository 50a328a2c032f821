package consensus

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/wire"
)

func TestLeader_SendsOneSmallAppendAtATimeOverACongestedLink(t *testing.T) {
	g, leader := newLedGroup(t)
	const entrySize = 1 << 10
	for range 4 * maxLagEntries {
		g.submitOperation(1, strings.Repeat("x", entrySize))
		g.runUntilIdle(connectNodes(1, 2))
	}
	g.isCongested = true
	follower, maxUnacknowledgedCount := leader.findMember(3), uint64(0)
	leader.broadcastHeartbeat()
	g.runUntilIdle(func(m wire.Message) bool {
		if m.To == 3 && len(m.Entries) > 0 && m.Index+1+maxLagEntries < m.Commit {
			maxUnacknowledgedCount = max(maxUnacknowledgedCount, m.Index+uint64(len(m.Entries))-follower.Match)
		}
		return true
	})
	require.EqualValues(t, congestedAppendBytes/entrySize, maxUnacknowledgedCount)
	require.Equal(t, leader.GetLastIndex(), follower.Match)
}

func TestLeader_RepeatsOnlyASmallProbeToACongestedOrThrottledFollower(t *testing.T) {
	for _, isThrottled := range []bool{false, true} {
		g := newTestGroup(t, 3)
		g.startCampaign(1)
		g.runUntilIdle(connectNodes(1, 2))
		for range 8 {
			g.submitOperation(1, strings.Repeat("x", congestedAppendBytes))
			g.runUntilIdle(connectNodes(1, 2))
		}
		g.isCongested, g.hosts[3].isThrottled = !isThrottled, isThrottled
		g.hosts[1].replica.broadcastHeartbeat()
		probeSize := 0
		g.runUntilIdle(func(m wire.Message) bool {
			if m.To == 3 && m.Kind == kindAppend {
				probeSize = sumEntrySizes(m.Entries)
			}
			return m.Kind != kindAppend
		})
		require.InDelta(t, congestedAppendBytes, probeSize, congestedAppendBytes-1, "isThrottled: %t", isThrottled)
	}
}

func TestLeader_TakesTheAnswerToAnEarlierTermForNoAcknowledgement(t *testing.T) {
	g := newTestGroup(t, 3)
	g.startCampaign(1)
	g.runUntilIdle(connectNodes(1, 2))
	leader := g.hosts[1].replica
	nextIndex := leader.findMember(3).Next
	g.deliverMessage(wire.Message{Kind: kindAppendResponse, From: 3, To: 1, Term: leader.term})
	require.False(t, leader.findMember(3).receivesSnapshot)
	require.Equal(t, nextIndex, leader.findMember(3).Next)
}

func TestLeader_SendsNoEntryWhileTheQueueOfALinkIsFull(t *testing.T) {
	g, leader := newStreamingGroup(t, 3, 0)
	lastIndex := leader.GetLastIndex()
	g.hasFullLinks = true
	g.submitOperation(1, "value")
	leader.broadcastHeartbeat()
	g.runUntilIdle(deliverAll)
	require.Equal(t, lastIndex, g.hosts[2].replica.GetLastIndex())

	g.hasFullLinks = false
	for range retryTicks + 1 {
		leader.Tick()
		g.runUntilIdle(deliverAll)
	}
	g.requireResponse(1, outcomeApplied)
}

func TestLeader_KeepsTheSourcesOfAPostponedSnapshot(t *testing.T) {
	_, leader := newLedGroup(t)
	require.EqualValues(t, 2, leader.ListSnapshotSources(3)[0].NodeId)
	leader.PostponeSnapshot(3)
	require.EqualValues(t, 2, leader.ListSnapshotSources(3)[0].NodeId)
	leader.FinishSnapshot(3, false)
	require.EqualValues(t, 1, leader.ListSnapshotSources(3)[0].NodeId)
}
