package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
)

func TestPrintStatus_NamesProblemsAndEscapesNodeText(t *testing.T) {
	var output strings.Builder
	require.NoError(t, printStatus(&output, &cluster.Status{
		Nodes: []cluster.NodeStatus{
			{ID: 1, State: "active", PlacementState: "draining", Ready: true, PinningShards: []uint32{17}},
			{ID: 2, State: "damaged", PlacementState: "active", Zone: "a\x1b[2J", Problem: "old\ndisk"},
		},
		PinningShards:    []uint32{17},
		LeaderlessShards: make([]uint32, 25),
	}))
	for _, expected := range []string{"partly unavailable", "active, draining", "Node 1: log pinned by shards 17", `Node 2 (damaged): old\ndisk`, "and 5 more"} {
		require.Contains(t, output.String(), expected)
	}
	require.NotContains(t, output.String(), "\x1b")
}

func TestPrintStatus_NamesShardsWhoseTimeIsAheadAndByHowMuch(t *testing.T) {
	var output strings.Builder
	require.NoError(t, printStatus(&output, &cluster.Status{
		AllShardsHaveLeader: true,
		TimeAheadShards:     []cluster.ShardStatus{{ID: 7, TimeAheadMs: 86_399_900}, {ID: 2, TimeAheadMs: 61_000}},
	}))
	require.Contains(t, output.String(), "shard time is ahead of the clocks")
	require.Contains(t, output.String(), "7 (24h0m0s) 2 (1m1s)")
}
