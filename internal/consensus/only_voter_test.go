package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestOnlyVoter_IsOutdatedOnlyByALaterMembershipOrReplica(t *testing.T) {
	r := newTestGroup(t, 1).hosts[1].replica
	r.setMembership(&nodev1.Membership{Version: 4, NextReplicaId: 3, Members: r.membership.Members})
	require.False(t, r.IsOutdatedBy(&nodev1.ReplicaStatus{ReplicaId: 2, Membership: &nodev1.Membership{Version: 4}}))
	require.True(t, r.IsOutdatedBy(&nodev1.ReplicaStatus{ReplicaId: 2, Membership: &nodev1.Membership{Version: 5}}))
	require.True(t, r.IsOutdatedBy(&nodev1.ReplicaStatus{ReplicaId: 3}))
}
