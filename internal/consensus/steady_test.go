package consensus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dorellpay/onelog/internal/wire"
)

// describeGroup renders all that the replicas have logged, applied, held and sent.
func describeGroup(g *testGroup, sent []wire.Message) (lines []string) {
	describeMessages := func(messages []wire.Message) {
		for _, m := range messages {
			entryCount := len(m.Entries)
			m.Entries = nil
			lines = append(lines, fmt.Sprintf("%+v with %d entries", m, entryCount))
		}
	}
	for _, h := range g.hosts[1:] {
		r := h.replica
		lines = append(lines, fmt.Sprint(r.id, r.role, r.leaderID, r.hardState, r.appliedIndex, r.log.terms, r.log.lastIndex, len(h.responses)))
		for _, record := range h.records {
			lines = append(lines, fmt.Sprint(record.state))
			for _, entry := range record.entries {
				lines = append(lines, fmt.Sprintf("%d %d %x", entry.GetIndex(), entry.GetTerm(), entry.Data))
			}
		}
		describeMessages(h.held)
	}
	describeMessages(sent)
	return lines
}

// runStep performs one action, and then delivers the messages whose bit in
// lossMask is 0. It returns the Raft messages that were sent.
func (g *testGroup) runStep(action string, nodeID uint32, lossMask uint64) (sent []wire.Message) {
	h := g.hosts[nodeID]
	switch action {
	case "write":
		g.submitOperation(nodeID, "value")
	case "heartbeat":
		h.replica.broadcastHeartbeat()
	case "campaign":
		h.replica.startCampaign()
	case "failover":
		g.startCampaign(nodeID)
	case "stall":
		h.isStalled = !h.isStalled
	case "restart":
		g.restartAfterPowerLoss(nodeID)
	}
	g.runUntilIdle(func(m wire.Message) bool {
		// Read index requests have random sequence numbers.
		if m.Kind == wire.KindReadIndex {
			return false
		}
		sent = append(sent, m)
		return lossMask>>len(sent)&1 == 0
	})
	return sent
}

func TestFollowLeader_MatchesTheLibraryUnderLossElectionsAndRestarts(t *testing.T) {
	actions := []string{"write", "write", "write", "write", "heartbeat", "campaign", "failover", "stall", "restart"}
	rapid.Check(t, func(random *rapid.T) {
		actual, expected := newTestGroup(t, 3), newTestGroup(t, 3)
		expected.usesOnlyLibrary, expected.processesEachMessage, actual.processesEachMessage = true, true, true
		actual.runStep("failover", 1, 0)
		expected.runStep("failover", 1, 0)
		for range 40 {
			action, nodeID := rapid.SampledFrom(actions).Draw(random, "action"), rapid.Uint32Range(1, 3).Draw(random, "nodeID")
			lossMask := rapid.Uint64().Draw(random, "lossMask") & rapid.Uint64().Draw(random, "lossFilter")
			require.Equal(random, describeGroup(expected, expected.runStep(action, nodeID, lossMask)), describeGroup(actual, actual.runStep(action, nodeID, lossMask)))
		}
	})
}

func TestFollower_WithoutLibraryInstanceGrantsNoVoteWhileItHasALeader(t *testing.T) {
	g, leader := newLedGroup(t)
	g.submitOperation(1, "value")
	g.runUntilIdle(deliverAll)
	require.Nil(t, g.hosts[2].replica.library)

	term := leader.term
	g.hosts[3].replica.startCampaign()
	g.runUntilIdle(connectNodes(2, 3))
	require.Equal(t, term, g.hosts[2].replica.term)
	require.Equal(t, term, g.hosts[3].replica.term)
	g.submitOperation(1, "next value")
	g.runUntilIdle(deliverAll)
	g.requireResponse(1, outcomeApplied)
}

func TestFollower_RejectsAppendAfterAnEntryOfAnotherTerm(t *testing.T) {
	g, leader := newLedGroup(t)
	host, lastIndex := g.hosts[2], leader.log.lastIndex
	// The leader of the next term replaced the entry at lastIndex.
	message := wire.Message{Kind: kindHeartbeat, From: 3, To: 2, Term: leader.term + 1}
	g.processesEachMessage = true
	g.deliverMessage(message)
	message.Kind, message.Index, message.LogTerm = kindAppend, lastIndex, message.Term
	message.Entries = append(message.Entries, wire.NewEntry(lastIndex+1, message.Term, 0, nil))
	g.deliverMessage(message)
	require.Equal(t, lastIndex, host.replica.log.lastIndex)
	require.Len(t, host.held, 1)
	require.True(t, host.held[0].Reject)
}
