package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
)

func formatStatus(t *testing.T, status *cluster.Status) string {
	var output strings.Builder
	status.AssessHealth()
	require.NoError(t, printStatus(&output, status))
	return output.String()
}

func TestPrintStatus_NamesProblemsAndEscapesNodeText(t *testing.T) {
	output := formatStatus(t, &cluster.Status{
		Nodes: []cluster.NodeStatus{
			{ID: 1, State: "active", PlacementState: "draining", Ready: true, PinningShards: []uint32{17}},
			{ID: 2, State: "damaged", PlacementState: "active", PlacedCount: 1, ClientAddress: "\x1b[2J", Zone: "a\x1b[2J", Problem: "old\ndisk"},
		},
		Shards:           []cluster.ShardStatus{{ID: 1, State: cluster.ShardLeaderless}},
		PinningShards:    []uint32{17},
		LeaderlessShards: make([]uint32, 25),
	})
	for _, expected := range []string{
		"critical", "Writes are refused", "active, draining", "Node 1: log pinned by shards 17", `Node 2 (damaged): old\ndisk`, "and 5 more",
	} {
		require.Contains(t, output, expected)
	}
	require.NotContains(t, output, "\x1b")
}

func TestPrintStatus_NamesShardsWhoseTimeIsAheadAndByHowMuch(t *testing.T) {
	output := formatStatus(t, &cluster.Status{TimeAheadShards: []cluster.ShardStatus{{ID: 7, TimeAheadMs: 86_399_900}, {ID: 2, TimeAheadMs: 61_000}}})
	require.Contains(t, output, "shard time is ahead of the clocks")
	require.Contains(t, output, "7 (24h0m0s) 2 (1m1s)")
}

func TestCheckHealth_PassesWithAWarningIfOneZoneHasAMajority(t *testing.T) {
	status := &cluster.Status{Shards: []cluster.ShardStatus{{ID: 1, Placement: []uint32{1, 2, 3}}}}
	for index, zone := range []string{"a", "a", "b"} {
		status.Nodes = append(status.Nodes, cluster.NodeStatus{ID: uint32(index + 1), Zone: zone, State: "active"})
	}
	require.Contains(t, formatStatus(t, status), `The loss of zone "a" stops 1 shard`)
	var diagnostics strings.Builder
	require.NoError(t, checkHealth(&diagnostics, status))
	require.Equal(t, "Warning: the cluster does not survive the loss of one zone\n", diagnostics.String())
}
