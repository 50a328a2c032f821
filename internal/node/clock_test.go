package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestStatus_ConfirmsNoTimeToAPeerOfAnEarlierRelease(t *testing.T) {
	for version, expected := range map[uint32]bool{confirmationFormatVersion - 1: true, confirmationFormatVersion: false} {
		status := &nodev1.NodeStatus{ClusterTimeMs: 1, IsClusterTimeConfirmed: true}
		withholdConfirmation(status, &nodev1.Topology{FormatVersion: version})
		require.Equal(t, expected, status.AwaitsAcceptClock)
		require.True(t, status.IsClusterTimeConfirmed)
	}
}
