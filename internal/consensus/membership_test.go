package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestNewLeader_ReportsChangeUntilMajorityStoresItsCommit(t *testing.T) {
	g, leader := newLedGroup(t)
	removal := &nodev1.ChangeMembershipRequest{ExpectedVersion: 1, Action: nodev1.ChangeMembershipRequest_ACTION_REMOVE, NodeId: 3}
	require.NoError(t, leader.ChangeMembership(removal, 3, func(error) {}))
	g.runUntilIdle(func(m wire.Message) bool { return m.From == 1 })

	successor := g.hosts[2].replica
	g.startCampaign(2)
	g.runUntilIdle(func(wire.Message) bool { return successor.membership.Version == 1 })
	require.EqualValues(t, 2, successor.GetStatus().Membership.Version)
	require.True(t, successor.GetStatus().IsChangingMembership)

	for range 3 {
		successor.Tick()
		g.runUntilIdle(deliverAll)
	}
	require.False(t, successor.GetStatus().IsChangingMembership)
	for _, nodeID := range []uint32{1, 2} {
		g.restartAfterPowerLoss(nodeID)
		require.EqualValues(t, 2, g.hosts[nodeID].replica.membership.Version)
	}
}

// The shard would commit nothing until the lagging voter has caught up, perhaps by a snapshot.
func TestChangeMembership_RefusesRemovalThatLeavesLaggingVoterInMajority(t *testing.T) {
	g, leader := newLedGroup(t)
	for range maxLagEntries + 1 {
		g.submitOperation(1, "value")
		g.runUntilIdle(connectNodes(1, 2))
	}
	removal := &nodev1.ChangeMembershipRequest{ExpectedVersion: 1, Action: nodev1.ChangeMembershipRequest_ACTION_REMOVE, NodeId: 2}
	require.ErrorIs(t, leader.ChangeMembership(removal, 3, func(error) {}), ErrRefused)
	removal.NodeId = 3
	require.NoError(t, leader.ChangeMembership(removal, 3, func(error) {}))
}

// removeMember asks the leader of a shard of five replicas to remove the member on nodeID.
func removeMember(leader *Group, nodeID uint32) error {
	request := &nodev1.ChangeMembershipRequest{ExpectedVersion: leader.membership.Version, Action: nodev1.ChangeMembershipRequest_ACTION_REMOVE, NodeId: nodeID}
	return leader.ChangeMembership(request, 5, func(error) {})
}

func TestChangeMembership_KeepsAQuorumOfThreeAfterTwoOfFiveAreRemoved(t *testing.T) {
	g := newTestGroup(t, 5)
	g.startCampaign(1)
	g.runUntilIdle(deliverAll)
	leader := g.hosts[1].replica
	for _, nodeID := range []uint32{5, 4} {
		require.NoError(t, removeMember(leader, nodeID))
		g.runUntilIdle(deliverAll)
	}
	require.Nil(t, leader.findMemberOnNode(4))
	require.ErrorIs(t, removeMember(leader, nodev1.PlaceholderNodeID), ErrRefused)
	require.ErrorIs(t, removeMember(leader, 3), ErrRefused)

	g.submitOperation(1, "three disks")
	g.runUntilIdle(connectNodes(1, 2, 3))
	g.requireResponse(1, outcomeApplied)
	// The removed replicas still run.
	g.submitOperation(1, "two disks")
	g.runUntilIdle(connectNodes(1, 2, 4, 5))
	require.Empty(t, g.hosts[1].responses)
}

func TestLeader_MakesFollowersCampaignAfterItCommitsItsOwnRemoval(t *testing.T) {
	for name, voterCount := range map[string]uint32{"dropped": 5, "placeholder": 4} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t, voterCount)
			g.startCampaign(1)
			g.runUntilIdle(deliverAll)
			require.NoError(t, removeMember(g.hosts[1].replica, 2))
			g.runUntilIdle(func(m wire.Message) bool { return m.From == 1 })

			g.startCampaign(2)
			g.runUntilIdle(deliverAll)
			require.EqualValues(t, 2, g.hosts[2].replica.membership.Version)
			// This is far below the audits that end a silent leader's term.
			for range 2 * stableTicks {
				for _, h := range g.hosts[1:] {
					h.replica.Tick()
				}
				g.runUntilIdle(deliverAll)
			}
			index := slices.IndexFunc(g.hosts[1:], func(h *testHost) bool { return h.replica.IsLeader() })
			require.NotContains(t, []int{0, 2}, index+1, "node ID of the leader")
			g.submitOperation(uint32(index+1), "value")
			g.runUntilIdle(deliverAll)
			g.requireResponse(uint32(index+1), outcomeApplied)
		})
	}
}

func (passiveMachine) PrepareMembership(*nodev1.Membership) error { return nil }
