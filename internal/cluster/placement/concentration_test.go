package placement

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// requireStableLeaders requires one active leader per concentrated copyset, which ArrangeLeaders keeps.
func requireStableLeaders(t require.TestingT, topology *nodev1.Topology) {
	l := newLayout(topology)
	for _, copyset := range ListCopysets(topology) {
		for _, id := range copyset.ShardIDs {
			require.Equal(t, copyset.IsConcentrated, topology.Shards[id].IsConcentrated, "shard %d", id)
			require.True(t, l.isActive(l.shards[id][0]), "shard %d", id)
			require.True(t, !copyset.IsConcentrated || topology.Shards[id].NodeIds[0] == copyset.NodeIDs[0], "shard %d", id)
		}
	}
	require.Equal(t, topology.Shards, ArrangeLeaders(topology, nil))
}

// countLeadersByZone returns the sorted numbers of nodes that lead data shards.
func countLeadersByZone(topology *nodev1.Topology) []int {
	leaders := map[uint32]*nodev1.NodeDescriptor{}
	for _, placed := range topology.Shards[1:] {
		leaders[placed.NodeIds[0]] = topology.Nodes[placed.NodeIds[0]-1]
	}
	return slices.Sorted(maps.Values(countByZone(slices.Collect(maps.Values(leaders)))))
}

func TestCreate_GivesEachCopysetOneLeaderInEvenZones(t *testing.T) {
	topology := createTopology(t, Options{ShardCount: 1500, ReplicaCount: 5, Concentrate: true}, 9, 9, 9, 9, 9)
	requireStableLeaders(t, topology)
	require.Equal(t, []int{1, 2, 2, 2, 2}, countLeadersByZone(topology))
	for _, placed := range topology.Shards[1:] {
		require.NotEqual(t, topology.Shards[0].NodeIds[0], placed.NodeIds[0], "the metadata leader leads data shards")
	}

	addNodes(topology, 1, 1, 1, 1, 1)
	applyRebalance(topology)
	requireStableLeaders(t, topology)
	require.Equal(t, []int{2, 2, 2, 2, 2}, countLeadersByZone(topology))
}

func TestArrangeLeaders_ChangesOnlyTheGivenCopyset(t *testing.T) {
	topology := createTopology(t, Options{ShardCount: 100, ReplicaCount: 5, Concentrate: true}, 2, 2, 2, 2, 2)
	copysets, original := ListCopysets(topology), topology.Shards
	for _, test := range []struct {
		isConcentrated bool
		expected       []int
	}{{false, []int{1, 1, 1, 1, 2}}, {true, []int{1, 1}}} {
		copysets[0].IsConcentrated = test.isConcentrated
		topology.Shards = ArrangeLeaders(topology, copysets[:1])
		requireStableLeaders(t, topology)
		require.Equal(t, test.expected, countLeadersByZone(topology))
		for _, id := range copysets[1].ShardIDs {
			require.Equal(t, original[id], topology.Shards[id])
		}
	}
}
