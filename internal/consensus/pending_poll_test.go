package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/wire"
)

func isNoReportAfterCommit(m wire.Message) bool { return isNoSightingsResponse(m) || m.Commit != 0 }

func TestPendingPoll_IsEvidenceOnlyForALogWithTheSeenBoots(t *testing.T) {
	for seenBootID, isActivationExpected := range map[uint64]bool{0: true, 1: false} {
		g := newGroupWithDownNodes(t, 6, 5, 6)
		g.seenBootID = seenBootID
		g.removeVoter(6, isNoReportAfterCommit)
		require.EqualValues(t, 2, g.hosts[1].replica.membership.Version)
		require.Equal(t, isActivationExpected, g.canActivateWithMarker(len(g.hosts[5].records)), "seen boot %d", seenBootID)
	}
}

// The poll after the commit meets no witness of the boot.
func TestPendingPoll_PassesItsSightingsToTheNextPoll(t *testing.T) {
	g := newGroupWithDownNodes(t, 6, 5, 6)
	g.seenBootID = 1
	g.removeVoter(6, func(m wire.Message) bool {
		if m.Kind == wire.KindSightings && m.Commit == 0 {
			g.seenBootID = 0
		}
		return true
	})
	require.False(t, g.hosts[1].replica.membership.NeedsPoll)
	require.False(t, g.canActivateWithMarker(len(g.hosts[5].records)))
}

// Node 5 has reported, and has stored neither the result nor the commit.
func TestPendingPoll_IsEvidenceForAReporter(t *testing.T) {
	g := newGroupWithDownNodes(t, 6, 6)
	hasReported := false
	g.removeVoter(6, func(m wire.Message) bool {
		isDelivered := isNoReportAfterCommit(m) && (m.To != 5 || !hasReported) && (m.From != 4 || isNoSightingsResponse(m))
		hasReported = hasReported || m.To == 5 && m.Kind == wire.KindSightings
		return isDelivered
	})
	require.EqualValues(t, 2, g.hosts[1].replica.membership.Version)
	require.EqualValues(t, 1, g.hosts[5].replica.membership.Version)
	require.True(t, g.canActivateWithMarker(len(g.hosts[5].records)))
}

// The reporters 1, 2 and 3 are a majority only of the next membership. Node 4 could still answer a comparison without the change.
func TestPendingPoll_NeedsAMajorityOfThePreviousVotersThatHasStoredTheChange(t *testing.T) {
	g := newGroupWithDownNodes(t, 6, 5, 6)
	g.hosts[4].isStalled = true
	g.removeVoter(6, deliverAll)
	memberships := g.hosts[1].replica.listMemberships()
	require.Len(t, memberships, 2)
	require.Empty(t, memberships[1].Absences)
}

func TestPendingPoll_RequiresReportsFromAMajorityOfThePreviousVoters(t *testing.T) {
	for _, test := range []struct {
		voterCount, reporterCount uint32
		isAbsenceExpected         bool
	}{{6, 3, false}, {6, 4, true}, {7, 3, false}, {7, 4, true}} {
		g := newGroupWithDownNodes(t, test.voterCount, 5, test.voterCount)
		isDelivered := func(m wire.Message) bool {
			return isNoReportAfterCommit(m) && (m.From <= uint64(test.reporterCount) || isNoSightingsResponse(m))
		}
		g.removeVoter(test.voterCount, isDelivered)
		g.tickLeader(1, 2*stableTicks, isDelivered)
		membership := g.hosts[1].replica.membership
		require.EqualValues(t, 2, membership.Version, "%+v", test)
		require.Equal(t, test.isAbsenceExpected, findAbsence(membership, 5) != nil, "%+v", test)
		if test.voterCount == 6 { // The handshakes of node 5 are a majority only of five voters.
			require.Equal(t, test.isAbsenceExpected, g.canActivateWithMarker(len(g.hosts[5].records)), "%+v", test)
		}
	}
}

func TestPendingPoll_TakesNoReportOfAnEarlierPoll(t *testing.T) {
	g := newGroupWithDownNodes(t, 6, 5, 6)
	g.removeVoter(6, isNoSightingsResponse)
	leader := g.hosts[1].replica
	for senderID := uint64(2); senderID <= 4; senderID++ {
		g.deliverMessage(wire.Message{Kind: wire.KindSightingsResponse, From: senderID, To: 1, Term: leader.term, Index: 1})
	}
	require.Len(t, leader.listMemberships(), 2)
}

func TestPendingPoll_HoldsTheCommitUntilAMajorityHasStoredItsResult(t *testing.T) {
	g := newGroupWithDownNodes(t, 6, 5, 6)
	g.removeVoter(6, func(m wire.Message) bool {
		g.hosts[4].isStalled = g.hosts[4].isStalled || m.From == 4 && m.Kind == wire.KindSightingsResponse
		return true
	})
	leader := g.hosts[1].replica
	require.Len(t, leader.listMemberships(), 3)
	require.EqualValues(t, 1, leader.membership.Version)
	g.hosts[4].isStalled = false
	g.runUntilIdle(deliverAll)
	require.EqualValues(t, 2, leader.membership.Version)
	require.False(t, leader.GetStatus().IsChangingMembership)
}

func TestPendingPoll_ReleasesTheCommitIfItsResultIsNotStored(t *testing.T) {
	g := newGroupWithDownNodes(t, 6, 5, 6)
	g.removeVoter(6, func(m wire.Message) bool {
		g.hosts[4].isFull = g.hosts[4].isFull || m.From == 4 && m.Kind == wire.KindSightingsResponse
		g.hosts[4].isThrottled = g.hosts[4].isFull
		return true
	})
	require.EqualValues(t, 1, g.hosts[1].replica.membership.Version)
	g.tickLeader(1, stableTicks, deliverAll)
	require.EqualValues(t, 2, g.hosts[1].replica.membership.Version)
}

func TestPendingPoll_IsMadeByTheNextLeader(t *testing.T) {
	g := newGroupWithDownNodes(t, 6, 5, 6)
	g.removeVoter(6, isNoSightingsResponse)
	require.EqualValues(t, 1, g.hosts[1].replica.membership.Version)
	g.hosts[1].replica.stepDown()
	g.startCampaign(3)
	g.tickLeader(3, retryTicks, isNoReportAfterCommit)
	require.EqualValues(t, 2, g.hosts[3].replica.membership.Version)
	require.True(t, g.canActivateWithMarker(len(g.hosts[5].records)))
}

// A change without a result is no evidence, and ends the absences of the earlier ones.
func TestPendingPoll_WithoutReportsReleasesTheCommit(t *testing.T) {
	for _, unpolledNodeID := range []uint32{6, 7} {
		g := newGroupWithDownNodes(t, 8, 5, 6, 7)
		for nodeID := uint32(8); nodeID > 5; nodeID-- {
			isDelivered := func(m wire.Message) bool { return nodeID != unpolledNodeID || isNoSightingsResponse(m) }
			g.removeVoter(nodeID, isDelivered)
			g.tickLeader(1, 2*stableTicks, isDelivered)
		}
		require.EqualValues(t, 4, g.hosts[1].replica.membership.Version)
		require.False(t, g.canActivateWithMarker(len(g.hosts[5].records)), "no poll of the removal of node %d", unpolledNodeID)
	}
}
