package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// newGroupWithDownNodes returns a group that node 1 leads.
func newGroupWithDownNodes(t *testing.T, voterCount uint32, downNodeIDs ...uint32) *testGroup {
	g := newTestGroup(t, voterCount)
	g.startCampaign(1)
	g.runUntilIdle(deliverAll)
	g.downNodeIDs = downNodeIDs
	return g
}

func (g *testGroup) tickLeader(nodeID uint32, tickCount int, isDelivered func(wire.Message) bool) {
	for range tickCount {
		g.runUntilIdle(isDelivered)
		g.hosts[nodeID].replica.Tick()
	}
	g.runUntilIdle(isDelivered)
}

func (g *testGroup) removeVoter(nodeID uint32, isDelivered func(wire.Message) bool) {
	require.NoError(g.t, removeMember(g.hosts[1].replica, nodeID))
	g.tickLeader(1, retryTicks, isDelivered)
}

// removeVoterWithoutPendingPoll drops the reports of the poll before the commit, so that only the later one can have a result.
func (g *testGroup) removeVoterWithoutPendingPoll(nodeID uint32, isDelivered func(wire.Message) bool) {
	isDeliveredAfterCommit := func(m wire.Message) bool { return (isNoSightingsResponse(m) || m.Commit == 0) && isDelivered(m) }
	require.NoError(g.t, removeMember(g.hosts[1].replica, nodeID))
	if g.hosts[1].GetFormatVersion() >= pendingPollFormatVersion {
		g.tickLeader(1, stableTicks, isDeliveredAfterCommit)
	}
	g.tickLeader(1, retryTicks, isDeliveredAfterCommit)
}

// runAtPollFormats runs test at the format versions without and with a poll before the commit.
func runAtPollFormats(t *testing.T, test func(t *testing.T, formatVersion uint32)) {
	for _, formatVersion := range []uint32{pendingPollFormatVersion - 1, format.CurrentVersion} {
		t.Run(fmt.Sprint("format ", formatVersion), func(t *testing.T) { test(t, formatVersion) })
	}
}

// restartWithMarker restarts node 5 with its first recordCount log records, and starts a campaign of node 2.
func (g *testGroup) restartWithMarker(recordCount int) *Group {
	r := g.rollBack(5, recordCount)
	r.AssumeCurrent()
	g.downNodeIDs = []uint32{3, 4, 6, 7}
	g.startCampaign(2)
	return r
}

// pollActivation delivers the messages between the nodes 2 and 5. Node 5 has handshakes and answers only from the nodes 1 and 2.
func (g *testGroup) pollActivation() (canActivate bool) {
	g.runUntilIdle(func(m wire.Message) bool {
		return connectNodes(2, 5)(m) || connectNodes(1, 5)(m) && isComparisonMessage(m)
	})
	return g.hosts[5].replica.CanActivate()
}

// canActivateWithMarker reports whether node 5 can activate within retryTicks after restartWithMarker.
func (g *testGroup) canActivateWithMarker(recordCount int) bool {
	r := g.restartWithMarker(recordCount)
	for range retryTicks {
		if g.pollActivation() {
			return true
		}
		r.Tick()
	}
	return false
}

func isNoSightingsResponse(m wire.Message) bool { return m.Kind != wire.KindSightingsResponse }

func TestAbsence_LetsAReplicaThatMissedRemovalsCompleteAMajority(t *testing.T) {
	for _, voterCount := range []uint32{6, 7} {
		g := newGroupWithDownNodes(t, voterCount, 5, 6, 7)
		for nodeID := voterCount; nodeID > 5; nodeID-- {
			g.removeVoter(nodeID, deliverAll)
		}
		require.True(t, g.canActivateWithMarker(len(g.hosts[5].records)), "%d voters", voterCount)
	}
}

// The witness of the first poll is gone at the second.
func TestAbsence_IsNoEvidenceForALogThatLacksASeenBoot(t *testing.T) {
	g := newGroupWithDownNodes(t, 7, 5, 6, 7)
	g.seenBootID = 1
	g.removeVoter(7, deliverAll)
	g.seenBootID = 0
	g.removeVoter(6, deliverAll)
	require.False(t, g.canActivateWithMarker(len(g.hosts[5].records)))
}

func TestAbsence_IsNoEvidenceForAnOldCopyOfAReporter(t *testing.T) {
	g := newGroupWithDownNodes(t, 7, 6, 7)
	recordCount := len(g.hosts[5].records)
	g.removeVoter(7, deliverAll)
	g.downNodeIDs = []uint32{5, 6, 7}
	g.removeVoter(6, deliverAll)
	require.False(t, g.canActivateWithMarker(recordCount))
}

func TestAbsence_IsNoEvidenceAcrossAChangeWithoutAPoll(t *testing.T) {
	runAtPollFormats(t, func(t *testing.T, formatVersion uint32) {
		for _, unpolledNodeID := range []uint32{6, 7} {
			g := newGroupWithDownNodes(t, 8, 5, 6, 7)
			g.hosts[1].formatVersion = formatVersion
			for nodeID := uint32(8); nodeID > 5; nodeID-- {
				isDelivered := func(m wire.Message) bool { return nodeID != unpolledNodeID || isNoSightingsResponse(m) }
				g.removeVoterWithoutPendingPoll(nodeID, isDelivered)
				g.tickLeader(1, stableTicks, isDelivered)
			}
			require.False(t, g.canActivateWithMarker(len(g.hosts[5].records)), "no poll after the removal of node %d", unpolledNodeID)
		}
	})
}

// Node 4 could lose the removal in a restart, and then answer a comparison without it.
func TestAbsence_TakesNoReportOfAVoterThatHasNotStoredTheChange(t *testing.T) {
	runAtPollFormats(t, func(t *testing.T, formatVersion uint32) {
		g := newGroupWithDownNodes(t, 6, 5)
		g.hosts[1].formatVersion = formatVersion
		g.hosts[4].isStalled = true
		g.removeVoterWithoutPendingPoll(6, func(m wire.Message) bool { return m.From != 3 || isNoSightingsResponse(m) })
		require.EqualValues(t, 2, g.hosts[4].replica.membership.Version)
		require.True(t, g.hosts[1].replica.membership.NeedsPoll)
	})
}

func TestAbsence_IsCollectedByTheNextLeaderAfterAPollWithoutReports(t *testing.T) {
	runAtPollFormats(t, func(t *testing.T, formatVersion uint32) {
		g := newGroupWithDownNodes(t, 6, 5, 6)
		g.hosts[1].formatVersion = formatVersion
		g.removeVoterWithoutPendingPoll(6, isNoSightingsResponse)
		require.True(t, g.hosts[1].replica.GetStatus().IsChangingMembership)
		g.tickLeader(1, stableTicks, isNoSightingsResponse)
		require.False(t, g.hosts[1].replica.GetStatus().IsChangingMembership)

		g.startCampaign(3)
		g.tickLeader(3, retryTicks, deliverAll)
		require.True(t, g.canActivateWithMarker(len(g.hosts[5].records)))
	})
}

func TestAbsence_RequiresReportsFromAMajority(t *testing.T) {
	runAtPollFormats(t, func(t *testing.T, formatVersion uint32) {
		for _, test := range []struct {
			voterCount, reporterCount uint32
			isAbsenceExpected         bool
		}{{6, 2, false}, {6, 3, true}, {7, 3, false}, {7, 4, true}} {
			g := newGroupWithDownNodes(t, test.voterCount, 5, test.voterCount)
			g.hosts[1].formatVersion = formatVersion
			isDelivered := func(m wire.Message) bool { return m.From <= uint64(test.reporterCount) || isNoSightingsResponse(m) }
			g.removeVoterWithoutPendingPoll(test.voterCount, isDelivered)
			g.tickLeader(1, stableTicks, isDelivered)
			membership := g.hosts[1].replica.membership
			require.EqualValues(t, 2, membership.Version, "%+v", test)
			require.Equal(t, test.isAbsenceExpected, findAbsence(membership, 5) != nil, "%+v", test)
			if test.voterCount == 6 { // The handshakes of node 5 are a majority only of five voters.
				require.Equal(t, test.isAbsenceExpected, g.canActivateWithMarker(len(g.hosts[5].records)), "%+v", test)
			}
		}
	})
}

func TestAbsence_IsNotRecordedIfAllVotersHaveStoredTheChange(t *testing.T) {
	g := newGroupWithDownNodes(t, 6)
	g.removeVoter(6, deliverAll)
	status := g.hosts[1].replica.GetStatus()
	require.EqualValues(t, 2, status.Membership.Version)
	require.EqualValues(t, 2, status.Membership.PolledVersion)
	require.False(t, status.Membership.NeedsPoll)
	require.Empty(t, status.Membership.Absences)
	require.False(t, status.IsChangingMembership)
}

func TestMarker_WithoutEvidenceIsAWaitThatTrustDiskEnds(t *testing.T) {
	runAtPollFormats(t, func(t *testing.T, formatVersion uint32) {
		g := newGroupWithDownNodes(t, 6, 5, 6)
		g.hosts[1].formatVersion = formatVersion
		g.removeVoterWithoutPendingPoll(6, isNoSightingsResponse)
		r := g.restartWithMarker(len(g.hosts[5].records))
		for tickCount := range stableTicks {
			require.False(t, g.pollActivation(), "CanActivate after %d ticks", tickCount)
			require.False(t, r.TrustDisk(time.Time{}), "TrustDisk after %d ticks", tickCount)
			r.Tick()
		}
		require.Contains(t, r.GetStatus().WaitReason, "nodes [3 4 6] have not answered")
		require.True(t, r.TrustDisk(time.Time{}))
		require.True(t, r.CanActivate())
	})
}

// Other stores run on the nodes of all voters that the replica knows.
func TestMarker_WithoutHandshakesIsReplacedByAComparison(t *testing.T) {
	g := newLedGroupOfFive(t)
	recordCount := len(g.hosts[3].records)
	g.submitOperation(1, "acknowledged")
	g.runUntilIdle(deliverAll)
	r := g.rollBack(3, recordCount)
	r.AssumeCurrent()
	r.membership = r.membership.CloneVT()
	r.membership.Version--
	for _, voter := range r.membership.Members {
		if voter.NodeId != 3 {
			voter.StoreId++
		}
	}
	require.False(t, g.runComparison(r, deliverAll))
	for range 2 {
		g.hosts[1].replica.Audit()
		g.runComparison(r, deliverAll)
	}
	require.True(t, r.IsActive())
	require.False(t, r.IsDiskCurrent())
}

// A result that is too high would keep the marker of a repaired log whose next change another process has stored.
func TestPreviousVersion_IsLowerOnlyForAChange(t *testing.T) {
	for polledVersion, expectedVersion := range map[uint64]uint64{0: 4, 4: 4, 5: 5} {
		context, err := (&nodev1.Membership{Version: 5, PolledVersion: polledVersion}).MarshalVT()
		require.NoError(t, err)
		data, err := proto.Marshal(&raftpb.ConfChange{Context: context})
		require.NoError(t, err)
		require.Equal(t, expectedVersion, GetPreviousVersion(&raftpb.Entry{Data: data}), "PolledVersion %d", polledVersion)
	}
	require.Zero(t, GetPreviousVersion(&raftpb.Entry{Data: []byte{0xff}}))
}
