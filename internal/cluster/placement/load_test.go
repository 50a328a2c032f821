package placement

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// newSkewedCopyset returns five nodes with 100 spread shards of 100 requests per second. The first
// shards of one node have hotRates instead.
func newSkewedCopyset(t *testing.T, hotRates ...float64) (topology *nodev1.Topology, rates []float64, balance func() bool) {
	topology = createTopology(t, Options{ShardCount: 100, ReplicaCount: 5}, 1, 1, 1, 1, 1)
	copyset := ListCopysets(topology)[0]
	rates = slices.Repeat([]float64{100}, len(topology.Shards))
	for _, id := range copyset.ShardIDs {
		if len(hotRates) > 0 && topology.Shards[id].NodeIds[0] == copyset.NodeIDs[0] {
			rates[id], hotRates = hotRates[0], hotRates[1:]
		}
	}
	return topology, rates, func() bool {
		nodes := map[uint32]*LeaderNode{}
		for _, id := range copyset.NodeIDs {
			nodes[id] = &LeaderNode{Capacity: 1, MustYield: true, MayGain: true, IsOverloaded: true}
		}
		var shards []LedShard
		for _, id := range copyset.ShardIDs {
			nodeIDs := topology.Shards[id].NodeIds
			nodes[nodeIDs[0]].Load += rates[id]
			shards = append(shards, LedShard{ShardID: id, LeaderID: nodeIDs[0], NodeIDs: nodeIDs, Weight: rates[id]})
		}
		leaderIDs := DivideLeaders(nodes, shards)
		for _, shard := range shards {
			topology.Shards[shard.ShardID] = ReplaceLeader(topology.Shards[shard.ShardID], cmp.Or(leaderIDs[shard.ShardID], shard.LeaderID), true)
		}
		return len(leaderIDs) > 0
	}
}

func getHighestLoad(topology *nodev1.Topology, rates []float64) float64 {
	loads := map[uint32]float64{}
	for id := 1; id < len(rates); id++ {
		loads[topology.Shards[id].NodeIds[0]] += rates[id]
	}
	return slices.Max(slices.Collect(maps.Values(loads)))
}

func TestDivideLeaders_LowersTheHighestLoadAndConverges(t *testing.T) {
	for name, test := range map[string]struct {
		hotRates     []float64
		expectedLoad float64
	}{
		"less than one shard":        {[]float64{140}, 2040},
		"one warm shard":             {[]float64{2100}, 2400},
		"one hot shard stays alone":  {[]float64{50_000}, 50_000},
		"two hot shards on one node": {[]float64{50_000, 50_000}, 50_000},
	} {
		topology, rates, balance := newSkewedCopyset(t, test.hotRates...)
		balance()
		balance()
		require.Equal(t, test.expectedLoad, getHighestLoad(topology, rates), name)
		require.False(t, balance(), name)
	}
}

func TestPinnedLeaders_StayUntilTheirNodesOrTheirArrangementChange(t *testing.T) {
	hasPinnedLeader := func(shards []*nodev1.Placement) bool {
		return slices.ContainsFunc(shards, (*nodev1.Placement).GetIsLeaderPinned)
	}
	topology, _, balance := newSkewedCopyset(t, 50_000)
	require.True(t, balance())
	requireStableLeaders(t, topology)
	require.Equal(t, topology.Shards, Rebalance(topology))

	copysets := ListCopysets(topology)
	copysets[0].IsConcentrated = true
	require.False(t, hasPinnedLeader(ArrangeLeaders(topology, copysets)))

	topology.Nodes[0].State = nodev1.NodeDescriptor_STATE_DRAINING
	topology.Shards = ArrangeLeaders(topology, nil)
	requireStableLeaders(t, topology)
	addNodes(topology, 1)
	require.False(t, hasPinnedLeader(Rebalance(topology)))
}
