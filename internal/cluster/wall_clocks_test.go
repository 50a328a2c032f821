package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestCheckWallClocks_RequiresEveryPairToAgree(t *testing.T) {
	nodes := []*nodev1.NodeDescriptor{{Id: 1}, {Id: 2}, {Id: 3}}
	survey := &Survey{}
	survey.Statuses = map[uint32]*nodev1.NodeStatus{1: {WallClockMs: 60_000}, 2: {WallClockMs: 69_000}, 3: {WallClockMs: 59_000}}
	require.NoError(t, checkWallClocks(survey, nodes))
	survey.Statuses[3].WallClockMs = 51_000
	require.ErrorContains(t, checkWallClocks(survey, nodes), "node 3 is 1970-01-01T00:00:51Z, but that of node 2 is 1970-01-01T00:01:09Z")
}
