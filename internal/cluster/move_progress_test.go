package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestCountSnapshotBytes_OmitsFullDisks(t *testing.T) {
	require.EqualValues(t, 7, countSnapshotBytes(map[uint32]*nodev1.NodeStatus{
		1: {FreeBytes: 10, ReserveBytes: 10, Counters: map[string]uint64{"snapshot_received_bytes": 7}},
		2: {FreeBytes: 9, ReserveBytes: 10, Counters: map[string]uint64{"snapshot_received_bytes": 100}},
	}))
}
