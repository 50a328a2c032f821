package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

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

// canActivateWithMarker restarts node 5 with its first recordCount log records. It has handshakes only with the nodes 1 and 2.
func (g *testGroup) canActivateWithMarker(recordCount int) bool {
	r := g.rollBack(5, recordCount)
	r.AssumeCurrent()
	g.downNodeIDs = []uint32{3, 4, 6, 7}
	g.startCampaign(2)
	g.runUntilIdle(connectNodes(2, 5))
	return r.CanActivate(func(nodeID uint32) bool { return nodeID <= 2 })
}

func isNoSightingsResponse(m wire.Message) bool { return m.Kind != wire.KindSightingsResponse }

func TestRemoval_LetsAReplicaThatMissedItCompleteAMajority(t *testing.T) {
	for _, voterCount := range []uint32{6, 7} {
		g := newGroupWithDownNodes(t, voterCount, 5, 6, 7)
		for nodeID := voterCount; nodeID > 5; nodeID-- {
			g.removeVoter(nodeID, deliverAll)
		}
		require.True(t, g.canActivateWithMarker(len(g.hosts[5].records)), "%d voters", voterCount)
	}
}

func TestRemoval_IsNoEvidenceForALogThatLacksASeenBoot(t *testing.T) {
	g := newGroupWithDownNodes(t, 6, 5, 6)
	g.seenBootID = 1
	g.removeVoter(6, deliverAll)
	require.False(t, g.canActivateWithMarker(len(g.hosts[5].records)))
}

func TestRemoval_IsNoEvidenceForAnOldCopyOfAReporter(t *testing.T) {
	g := newGroupWithDownNodes(t, 6, 4, 6)
	recordCount := len(g.hosts[5].records)
	g.removeVoter(6, deliverAll)
	r := g.rollBack(5, recordCount)
	r.AssumeCurrent()
	encoded, err := g.hosts[1].replica.membership.MarshalVT()
	require.NoError(t, err)
	r.acceptRemovals(&wire.Message{Context: encoded})
	require.Empty(t, r.activation.removedIDs)
}

func TestRemoval_IsEvidenceOnlyForTheNextVersionAndWithEnoughReporters(t *testing.T) {
	for _, test := range []struct {
		version     uint64
		reporterIDs []uint64
		expectedIDs []uint64
	}{{2, []uint64{1, 2, 3}, []uint64{6}}, {3, []uint64{1, 2, 3}, nil}, {2, []uint64{1, 2, 7}, nil}} {
		r := newTestGroup(t, 6).rollBack(5, 0)
		r.AssumeCurrent()
		encoded, err := (&nodev1.Membership{Removals: []*nodev1.VoterRemoval{
			{Version: test.version, ReplicaId: 6, ReporterIds: test.reporterIDs, Sightings: []*nodev1.Sighting{{ReplicaId: 5}}},
		}}).MarshalVT()
		require.NoError(t, err)
		r.acceptRemovals(&wire.Message{Context: encoded})
		require.Equal(t, test.expectedIDs, r.activation.removedIDs, "%+v", test)
	}
}

// Node 4 could lose the removal in a restart, and then answer a comparison without it.
func TestRemoval_TakesNoReportOfAVoterThatHasNotStoredIt(t *testing.T) {
	g := newGroupWithDownNodes(t, 6, 5)
	g.hosts[4].isStalled = true
	g.removeVoter(6, deliverAll)
	require.EqualValues(t, 2, g.hosts[4].replica.membership.Version)
	require.Equal(t, []uint64{1, 2, 3}, g.hosts[1].replica.membership.Removals[0].ReporterIds)
}

func TestRemoval_EndsWithoutReportsAndTheNextLeaderCollectsThem(t *testing.T) {
	g := newGroupWithDownNodes(t, 6, 5, 6)
	g.removeVoter(6, isNoSightingsResponse)
	require.True(t, g.hosts[1].replica.GetStatus().IsChangingMembership)
	g.tickLeader(1, stableTicks, isNoSightingsResponse)
	require.False(t, g.hosts[1].replica.GetStatus().IsChangingMembership)

	g.startCampaign(3)
	g.tickLeader(3, retryTicks, deliverAll)
	require.True(t, g.canActivateWithMarker(len(g.hosts[5].records)))
}

func TestRemoval_LeavesNoRecordIfAllVotersHaveStoredIt(t *testing.T) {
	g := newGroupWithDownNodes(t, 6)
	g.removeVoter(6, deliverAll)
	status := g.hosts[1].replica.GetStatus()
	require.EqualValues(t, 2, status.Membership.Version)
	require.Empty(t, status.Membership.Removals)
	require.False(t, status.IsChangingMembership)
}

func TestRemoval_WithoutEvidenceIsAWaitThatTrustDiskEnds(t *testing.T) {
	g := newGroupWithDownNodes(t, 6, 5, 6)
	g.removeVoter(6, isNoSightingsResponse)
	require.False(t, g.canActivateWithMarker(len(g.hosts[5].records)))
	r := g.hosts[5].replica
	for range stableTicks {
		require.False(t, r.TrustDisk())
		r.Tick()
	}
	require.Contains(t, r.GetStatus().WaitReason, "nodes [3 4 6] have not answered")
	require.True(t, r.TrustDisk())
	require.True(t, r.CanActivate(func(uint32) bool { return false }))
}
