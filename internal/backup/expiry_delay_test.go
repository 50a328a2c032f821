package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestComputeAdvance_BoundsTheLeadOverTheFormerMajority(t *testing.T) {
	target := installation{membership: &nodev1.Membership{Members: []*nodev1.Member{{NodeId: 1}}}}
	for thirdNodeID, expectedMs := range map[uint32]uint32{3: 5000, 4: 100, nodev1.PlaceholderNodeID: 8000} {
		former := &nodev1.Membership{Members: []*nodev1.Member{{NodeId: 1}, {NodeId: 2}, {NodeId: thirdNodeID}}}
		target.statuses = nil
		require.Zero(t, target.computeAdvance(former), "a restore has no statuses")
		target.statuses = map[uint32]*nodev1.NodeStatus{1: {PeerClockLagsMs: map[uint32]uint32{2: 8000, 3: 5000}}}
		require.Equal(t, expectedMs, target.computeAdvance(former), "thirdNodeID %d", thirdNodeID)
	}
}
