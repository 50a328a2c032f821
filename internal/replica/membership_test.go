package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestNewLeader_ReportsChangeUntilMajorityStoresItsCommit(t *testing.T) {
	g, leader := newLedGroup(t)
	removal := &nodev1.ChangeMembershipRequest{ExpectedVersion: 1, Action: nodev1.ChangeMembershipRequest_ACTION_REMOVE, NodeId: 3}
	require.NoError(t, leader.ChangeMembership(removal, func(error) {}))
	g.runUntilIdle(func(m wire.Message) bool { return m.From == 1 })

	successor := g.hosts[2].replica
	g.startCampaign(2)
	g.runUntilIdle(func(wire.Message) bool { return successor.membership.Version == 1 })
	require.EqualValues(t, 2, successor.GetStatus().Membership.Version)
	require.True(t, successor.GetStatus().IsChangingMembership)

	for range 3 {
		successor.Tick()
		g.runUntilIdle(connectAll)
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
	require.ErrorIs(t, leader.ChangeMembership(removal, func(error) {}), ErrRefused)
	removal.NodeId = 3
	require.NoError(t, leader.ChangeMembership(removal, func(error) {}))
}
