package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func newMembership(version uint64, voterIDs ...uint32) *nodev1.Membership {
	membership := &nodev1.Membership{Version: version}
	for _, nodeID := range voterIDs {
		membership.Members = append(membership.Members, &nodev1.Member{ReplicaId: uint64(nodeID), NodeId: nodeID, StoreId: testStoreID})
	}
	return membership
}

// addAbsence records a poll that has seen one boot of replica 1. Its log contains only the boot 0.
func addAbsence(membership *nodev1.Membership, bootID uint64) *nodev1.Membership {
	membership.PolledVersion = membership.Version
	membership.Absences = []*nodev1.Absence{{ReplicaId: 1, FirstVersion: 1, Sightings: []*nodev1.Sighting{{ReplicaId: 1, BootId: bootID}}}}
	return membership
}

// Node 1 has a marker. Each answer lists an applied membership and then the pending ones. The answers are too few for a comparison.
func TestMarker_NeedsAMajorityOfEveryMembershipThatNoAbsenceCovers(t *testing.T) {
	type answerLists = map[uint64][]*nodev1.Membership
	three, five := newMembership(1, 1, 2, 3), newMembership(1, 1, 2, 3, 4, 5)
	grown, polled := newMembership(5, 1, 2, 3, 4, 5), addAbsence(newMembership(5, 1, 2, 3, 4, 5), 0)
	for name, test := range map[string]struct {
		local                *nodev1.Membership
		answers              answerLists
		isActivationExpected bool
	}{
		"no answer":                     {three, nil, false},
		"no change":                     {three, answerLists{2: {three}}, true},
		"one change with a majority":    {three, answerLists{2: {newMembership(2, 1, 2, 3)}}, true},
		"applied promotion":             {three, answerLists{2: {newMembership(2, 1, 2, 3, 4)}}, false},
		"pending promotion":             {three, answerLists{2: {three, newMembership(2, 1, 2, 3, 4)}}, false},
		"removal":                       {newMembership(1, 1, 2, 3, 4), answerLists{2: {newMembership(2, 1, 2, 3)}}, false},
		"unknown membership in between": {five, answerLists{2: {five}, 3: {newMembership(3, 1, 2, 3, 4, 6)}}, false},
		"absence":                       {three, answerLists{2: {polled}, 4: {grown}}, true},
		"absence with an unknown boot":  {three, answerLists{2: {addAbsence(grown.CloneVT(), 1)}, 4: {grown}}, false},
		"change after an absence":       {three, answerLists{2: {polled}, 4: {newMembership(6, 1, 2, 3, 4, 5, 6)}}, false},
		"known first boot":              {setFirstBoot(three, 0), answerLists{2: {three}}, true},
		"unknown first boot":            {setFirstBoot(three, 1), answerLists{2: {three}}, false},
		"repaired log":                  {addAbsence(three.CloneVT(), 0), answerLists{2: {three}}, true},
		"repaired old log":              {addAbsence(three.CloneVT(), 1), answerLists{2: {three}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			g := newTestGroup(t, 6)
			r := g.rollBack(1, 0)
			r.setMembership(test.local)
			r.AssumeCurrent()
			require.False(t, r.CanActivate())
			nonce := r.activation.comparison.nonce
			for senderID, memberships := range test.answers {
				response := wire.Message{Kind: wire.KindCompareResponse, From: senderID, To: 1, Term: 1, Commit: nonce}
				for _, membership := range memberships {
					encoded, err := membership.MarshalVT()
					require.NoError(t, err)
					response.Context = wire.AppendBytes(response.Context, encoded)
				}
				g.deliverMessage(response)
			}
			require.Equal(t, test.isActivationExpected, r.CanActivate())
		})
	}
}

func TestMarker_CountsNoHandshakeOfAnotherStore(t *testing.T) {
	for storeID, isActivationExpected := range map[uint64]bool{testStoreID: true, testStoreID + 1: false} {
		g := newTestGroup(t, 3)
		g.membership.Members[1].StoreId = storeID
		r := g.rollBack(1, 0)
		r.AssumeCurrent()
		require.False(t, r.CanActivate())
		encoded, err := g.membership.MarshalVT()
		require.NoError(t, err)
		g.deliverMessage(wire.Message{Kind: wire.KindCompareResponse, From: 2, To: 1, Term: 1, Commit: r.activation.comparison.nonce, Context: wire.AppendBytes(nil, encoded)})
		require.Equal(t, isActivationExpected, r.CanActivate(), "store ID %d", storeID)
	}
}

// Node 5 has the answers of a majority of its own voters, but not of those that a pending removal leaves.
func TestMarker_WithoutAMajorityOfALaterMembershipIsAWaitThatTrustDiskEnds(t *testing.T) {
	g := newLedGroupOfFive(t)
	require.NoError(t, removeMember(g.hosts[1].replica, 2))
	g.runUntilIdle(connectNodes(1, 2))
	r := g.rollBack(5, len(g.hosts[5].records))
	r.AssumeCurrent()
	require.False(t, g.runComparison(r, connectNodes(1, 2, 5)))
	require.Contains(t, r.GetStatus().WaitReason, "nodes [3 4] have not answered")
	require.True(t, r.TrustDisk(time.Time{}))
	require.True(t, r.CanActivate())
}

// setFirstBoot returns a copy of membership in which replica 1 has that boot.
func setFirstBoot(membership *nodev1.Membership, bootID uint64) *nodev1.Membership {
	membership = membership.CloneVT()
	membership.Members[0].FirstBoot = &nodev1.LogPosition{BootId: bootID}
	return membership
}
