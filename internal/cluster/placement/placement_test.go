package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// addNodes appends zoneSizes[i] nodes to zone i.
func addNodes(topology *nodev1.Topology, zoneSizes ...int) {
	for zone, size := range zoneSizes {
		for range size {
			topology.NextNodeId++
			topology.Nodes = append(topology.Nodes, &nodev1.NodeDescriptor{Id: topology.NextNodeId, Zone: fmt.Sprint("zone", zone)})
		}
	}
}

func createTopology(t require.TestingT, options Options, zoneSizes ...int) *nodev1.Topology {
	topology := &nodev1.Topology{ReplicaCount: uint32(options.ReplicaCount)}
	addNodes(topology, zoneSizes...)
	var err error
	topology.Shards, err = Create(topology.Nodes, options)
	require.NoError(t, err)
	return topology
}

// applyRebalance returns the number of data replicas that the rebalance copies.
func applyRebalance(topology *nodev1.Topology) (moveCount int) {
	shards := Rebalance(topology)
	for id := 1; id < len(shards); id++ {
		for _, nodeID := range shards[id].NodeIds {
			if !slices.Contains(topology.Shards[id].NodeIds, nodeID) {
				moveCount++
			}
		}
	}
	topology.Shards = shards
	return moveCount
}

func requireValid(t require.TestingT, topology *nodev1.Topology, loadTolerance float64) {
	l := newLayout(topology)
	for id, members := range l.shards {
		expectedSize, zoneLimit := l.replicaCount, l.zoneLimit
		if id == 0 {
			expectedSize, zoneLimit = min(MetadataReplicaCount, len(l.active)), computeShares(l.active, MetadataReplicaCount).zoneLimit
		}
		require.Len(t, members, expectedSize, "shard %d", id)
		for index, node := range members {
			require.True(t, l.isActive(node) && l.canAdd(members[:index], node, zoneLimit), "shard %d on nodes %v", id, topology.Shards[id].NodeIds)
		}
	}
	for node := range l.nodes {
		require.InDelta(t, l.quota[node], l.load[node], loadTolerance, "load of node %d", l.nodes[node].Id)
	}
}

var fleetOptions = Options{ShardCount: 1500, ReplicaCount: 5}

func TestCreate_GivesFewPeersAndEvenLoads(t *testing.T) {
	for _, test := range []struct {
		zoneSizes []int
		options   Options
		// Copysets, replicas, leaders, peers and replicas per zone.
		expected [7]int
	}{
		{[]int{1}, Options{ShardCount: 8, ReplicaCount: 1}, [7]int{1, 8, 8, 8, 8, 0, 1}},
		{[]int{1, 1, 1}, Options{ShardCount: 64, ReplicaCount: 3}, [7]int{1, 64, 64, 21, 22, 2, 1}},
		{[]int{7}, Options{ShardCount: 70, ReplicaCount: 5}, [7]int{7, 50, 50, 10, 10, 6, 5}},
		{[]int{9, 9, 9, 9, 9}, fleetOptions, [7]int{9, 166, 167, 33, 34, 4, 1}},
		{[]int{15, 15, 15}, fleetOptions, [7]int{9, 166, 167, 33, 34, 4, 2}},
		{[]int{46}, fleetOptions, [7]int{14, 162, 164, 32, 33, 5, 5}},
	} {
		topology := createTopology(t, test.options, test.zoneSizes...)
		requireValid(t, topology, 2)
		s := Summarize(topology)
		require.Equal(t, test.expected, [7]int{s.CopysetCount, s.MinReplicas, s.MaxReplicas, s.MinLeaders, s.MaxLeaders, s.MaxPeers, s.MaxReplicasPerZone}, "zones %v", test.zoneSizes)
	}
}

func TestCreate_RelievesSmallZoneOnlyIfZoneLossStaysTolerated(t *testing.T) {
	require.Equal(t, 2, Summarize(createTopology(t, fleetOptions, 10, 10, 10, 10, 1)).MaxReplicasPerZone)
	require.Equal(t, 1, Summarize(createTopology(t, Options{ShardCount: 100, ReplicaCount: 3}, 10, 10, 1)).MaxReplicasPerZone)
	require.LessOrEqual(t, Summarize(createTopology(t, fleetOptions, 45, 1)).MaxReplicas, 164)
}

func TestCreate_WidensScatterOnRequest(t *testing.T) {
	doubled := createTopology(t, Options{ShardCount: 1500, ReplicaCount: 5, Scatter: 2}, 9, 9, 9, 9, 9)
	requireValid(t, doubled, 1)
	require.InDelta(t, 10, Summarize(doubled).MaxPeers, 2)
	random := createTopology(t, Options{ShardCount: 1500, ReplicaCount: 5, Random: true}, 9, 9, 9, 9, 9)
	requireValid(t, random, 1)
	require.Equal(t, 36, Summarize(random).MaxPeers)
}

func TestCreate_RefusesInvalidOptions(t *testing.T) {
	nodes := []*nodev1.NodeDescriptor{{Id: 1}, {Id: 2}}
	for message, options := range map[string]Options{
		"shard count 0":                        {ReplicaCount: 1},
		"shard count 20001":                    {ShardCount: MaxShardCount + 1, ReplicaCount: 1},
		"replica count 0":                      {ShardCount: 1},
		"replica count 3 exceeds node count 2": {ShardCount: 1, ReplicaCount: 3},
		"scatter -1":                           {ShardCount: 1, ReplicaCount: 1, Scatter: -1},
	} {
		_, err := Create(nodes, options)
		require.ErrorContains(t, err, message)
	}
}

func TestRebalance_MovesTheMinimumAndKeepsCopysetsWhenGrowingAndShrinking(t *testing.T) {
	topology := createTopology(t, fleetOptions, 9, 9, 9, 9, 9)
	require.Zero(t, applyRebalance(topology))
	addNodes(topology, 3, 3, 3, 3, 3)
	require.Equal(t, 15*125, applyRebalance(topology))
	requireValid(t, topology, 0.01)
	summary := Summarize(topology)
	require.Equal(t, []int{12, 4, 25, 25}, []int{summary.CopysetCount, summary.MaxPeers, summary.MinLeaders, summary.MaxLeaders})

	for _, node := range topology.Nodes[45:] {
		node.State = nodev1.NodeDescriptor_STATE_DRAINING
	}
	require.Equal(t, 15*125, applyRebalance(topology))
	requireValid(t, topology, 1)
	summary = Summarize(topology)
	require.Equal(t, []int{9, 4, 33, 34}, []int{summary.CopysetCount, summary.MaxPeers, summary.MinLeaders, summary.MaxLeaders})
}

func TestRebalance_RestoresCopysetsWhenDeadNodeReturns(t *testing.T) {
	topology := createTopology(t, fleetOptions, 9, 9, 9, 9, 9)
	topology.Nodes[10].State = nodev1.NodeDescriptor_STATE_DEAD
	require.Equal(t, 167, applyRebalance(topology))
	requireValid(t, topology, 1)
	topology.Nodes[10].State = nodev1.NodeDescriptor_STATE_ACTIVE
	require.LessOrEqual(t, applyRebalance(topology), 167)
	requireValid(t, topology, 1)
	require.LessOrEqual(t, Summarize(topology).CopysetCount, 10)
}

func TestRebalance_KeepsDeadNodeWithoutRoom(t *testing.T) {
	topology := createTopology(t, Options{ShardCount: 20, ReplicaCount: 5}, 5)
	topology.Nodes[0].State = nodev1.NodeDescriptor_STATE_DEAD
	require.Zero(t, applyRebalance(topology))
	for _, shard := range topology.Shards {
		require.ElementsMatch(t, []uint32{1, 2, 3, 4, 5}, shard.NodeIds)
		require.NotEqual(t, uint32(1), shard.NodeIds[0])
	}
}

func TestPlacement_IsValidAndBalancedForAnyFleet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneSizes := rapid.SliceOfN(rapid.IntRange(1, 9), 1, 7).Draw(t, "zoneSizes")
		nodeCount := 0
		for _, size := range zoneSizes {
			nodeCount += size
		}
		options := Options{
			ShardCount:   rapid.IntRange(1, 400).Draw(t, "shardCount"),
			ReplicaCount: rapid.IntRange(1, min(7, nodeCount)).Draw(t, "replicaCount"),
			Scatter:      rapid.IntRange(0, 3).Draw(t, "scatter"),
			Concentrate:  rapid.Bool().Draw(t, "concentrate"),
		}
		topology := createTopology(t, options, zoneSizes...)
		requireValid(t, topology, 2)
		for range 3 {
			addNodes(topology, rapid.SliceOfN(rapid.IntRange(0, 3), 0, 7).Draw(t, "addedSizes")...)
			for _, node := range topology.Nodes {
				if len(newLayout(topology).active) > options.ReplicaCount && rapid.IntRange(0, 9).Draw(t, "drain") == 9 {
					node.State = nodev1.NodeDescriptor_STATE_DRAINING
				}
			}
			applyRebalance(topology)
			requireValid(t, topology, 1)
			requireStableLeaders(t, topology)
			changed := rapid.SampledFrom(ListCopysets(topology)).Draw(t, "changed")
			changed.IsConcentrated = !changed.IsConcentrated
			topology.Shards = ArrangeLeaders(topology, []Copyset{changed})
			requireStableLeaders(t, topology)
		}
	})
}

// BenchmarkPlacement measures a fleet of ten times the target size.
func BenchmarkPlacement(b *testing.B) {
	options := Options{ShardCount: 15000, ReplicaCount: 5}
	b.Run("create", func(b *testing.B) {
		for b.Loop() {
			createTopology(b, options, 90, 90, 90, 90, 90)
		}
	})
	for name, change := range map[string]func(*nodev1.Topology){
		"dead_node":      func(topology *nodev1.Topology) { topology.Nodes[0].State = nodev1.NodeDescriptor_STATE_DEAD },
		"grow_one_third": func(topology *nodev1.Topology) { addNodes(topology, 30, 30, 30, 30, 30) },
	} {
		topology := createTopology(b, options, 90, 90, 90, 90, 90)
		change(topology)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Rebalance(topology)
			}
		})
	}
}
