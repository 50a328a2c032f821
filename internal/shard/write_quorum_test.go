package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The recovered membership has no origin, like one of a release before format version 4.
func TestOnlyVoter_AnswersBelowItsReplicaCountOnlyAfterARecovery(t *testing.T) {
	for version, expectedReason := range map[uint64]onelogv1.RefusalReason{1: request.ReasonNoMajority, 1 + nodev1.RecoveryGap: 0} {
		g := newTestGroup(t, 1)
		voter := g.hosts[1].replica
		g.submitOperation("value")
		g.runUntilIdle(connectAll)
		voter.GetMembership().Version = version
		voter.SetReplicaCount(3)
		g.submitOperation("")
		g.runUntilIdle(connectAll)
		require.Len(t, g.hosts[1].responses, 1)
		require.Equal(t, expectedReason, g.hosts[1].responses[0].Error.GetReason(), "version %d", version)
	}
}
