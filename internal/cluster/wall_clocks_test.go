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

func TestCheckPreviousRelease_RefusesAStepThatWouldEndItsRecordsEarly(t *testing.T) {
	const minuteMs = 60_000
	for name, test := range map[string]struct {
		status    *nodev1.NodeStatus
		isRefused bool
	}{
		"it has a confirmation": {&nodev1.NodeStatus{MaxFormatVersion: 5, WallClockMs: 17 * minuteMs}, true},
		"it awaits the step":    {&nodev1.NodeStatus{MaxFormatVersion: 5, WallClockMs: 17 * minuteMs, AwaitsAcceptClock: true}, false},
		"it has made the step":  {&nodev1.NodeStatus{MaxFormatVersion: 5, WallClockMs: minuteMs}, false},
		"it runs this release":  {&nodev1.NodeStatus{MaxFormatVersion: 6, WallClockMs: 17 * minuteMs}, false},
	} {
		test.status.ClusterTimeMs = minuteMs
		survey := &Survey{}
		survey.Statuses = map[uint32]*nodev1.NodeStatus{1: test.status}
		require.Equal(t, test.isRefused, checkPreviousRelease(survey, []*nodev1.NodeDescriptor{{Id: 1}}) != nil, name)
	}
}

func TestCheckEarlyTTLs_RefusesAStepAfterTheUpgrade(t *testing.T) {
	const minuteMs = 60_000
	for name, test := range map[string]struct {
		status    *nodev1.NodeStatus
		isRefused bool
	}{
		"the previous release has run":   {&nodev1.NodeStatus{WallClockMs: 17 * minuteMs, HasEarlyTtls: true}, true},
		"the wall clocks were corrected": {&nodev1.NodeStatus{WallClockMs: minuteMs, HasEarlyTtls: true}, false},
		"only this release has run":      {&nodev1.NodeStatus{WallClockMs: 17 * minuteMs}, false},
	} {
		test.status.ClusterTimeMs = minuteMs
		survey := &Survey{}
		survey.Statuses = map[uint32]*nodev1.NodeStatus{1: test.status}
		require.Equal(t, test.isRefused, checkEarlyTTLs(survey, []*nodev1.NodeDescriptor{{Id: 1}}) != nil, name)
	}
}

func TestCheckEarlyTTLs_RefusesWhileMostNodesOfAShardAreAbsent(t *testing.T) {
	for _, awaitsAcceptClock := range []bool{false, true} {
		survey := &Survey{}
		survey.Topology = &nodev1.Topology{Shards: []*nodev1.Placement{{NodeIds: []uint32{1, 2, 3}}}}
		status := &nodev1.NodeStatus{WallClockMs: 3_600_000, ClusterTimeMs: 1, AwaitsAcceptClock: awaitsAcceptClock}
		survey.Statuses = map[uint32]*nodev1.NodeStatus{1: status, 2: status}
		require.NoError(t, checkEarlyTTLs(survey, []*nodev1.NodeDescriptor{{Id: 1}, {Id: 2}}))
		require.Equal(t, awaitsAcceptClock, checkEarlyTTLs(survey, []*nodev1.NodeDescriptor{{Id: 1}}) != nil)
	}
}
