// Package placement assigns replicas and preferred leaders to nodes. It is
// deterministic and does no I/O.
//
// Its goals, in order of priority: spread each shard over zones, balance
// replica counts, move few replicas, and give each node few peers, because Raft
// messages batch per peer. A concentrated copyset has one preferred leader, and
// the leader counts of the others are balanced, unless BalanceLoad has chosen them.
package placement

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// MetadataReplicaCount is the size of the metadata group in a cluster with
	// enough nodes.
	MetadataReplicaCount = 5
	// MaxReplicaCount is the highest number of replicas per shard.
	MaxReplicaCount = 9
	// MaxShardCount keeps a plan that moves every five-replica shard within the
	// size limit of one value.
	MaxShardCount = 20000
)

// Options describes an initial placement.
type Options struct {
	ShardCount   int
	ReplicaCount int
	// Scatter is the number of independent groupings of the nodes; 0 means 1. A
	// node has about Scatter*(ReplicaCount-1) peers. Above 1, a rebuild has more
	// senders, but messages batch less and more failure combinations lose a
	// quorum. Raise it only if senders limit rebuilds (journal/placement.md).
	Scatter int
	// Random uses a new grouping for every few shards: the highest Scatter.
	Random bool
	// Concentrate gives each copyset one preferred leader.
	Concentrate bool
}

// Validate checks the options for a cluster of nodeCount nodes.
func (o Options) Validate(nodeCount int) error {
	switch {
	case o.ShardCount < 1 || o.ShardCount > MaxShardCount:
		return fmt.Errorf("shard count %d is outside the range 1 to %d", o.ShardCount, MaxShardCount)
	case o.ReplicaCount < 1 || o.ReplicaCount > MaxReplicaCount:
		return fmt.Errorf("replica count %d is outside the range 1 to %d", o.ReplicaCount, MaxReplicaCount)
	case o.ReplicaCount > nodeCount:
		return fmt.Errorf("replica count %d exceeds node count %d", o.ReplicaCount, nodeCount)
	case o.Scatter < 0:
		return fmt.Errorf("scatter %d is negative", o.Scatter)
	}
	return nil
}

// Create returns the placements of the metadata group and of all data shards,
// indexed by shard ID.
func Create(nodes []*nodev1.NodeDescriptor, options Options) ([]*nodev1.Placement, error) {
	if err := options.Validate(len(nodes)); err != nil {
		return nil, err
	}
	ideal := computeShares(nodes, options.ReplicaCount)
	groupingCount := max(1, options.ShardCount/(len(nodes)/options.ReplicaCount))
	if !options.Random {
		groupingCount = min(groupingCount, max(1, options.Scatter))
	}
	order := slices.Clone(nodes)
	random := rand.New(rand.NewPCG(1, 1))
	shards := []*nodev1.Placement{{}}
	for grouping := range groupingCount {
		slices.SortStableFunc(order, func(a, b *nodev1.NodeDescriptor) int { return cmp.Compare(a.Zone, b.Zone) })
		shardCount := options.ShardCount*(grouping+1)/groupingCount - options.ShardCount*grouping/groupingCount
		shards = append(shards, placeGrouping(order, ideal, shardCount, options.ReplicaCount)...)
		random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	}
	for _, placement := range shards[1:] {
		placement.IsConcentrated = options.Concentrate
	}
	layout := newLayout(&nodev1.Topology{Nodes: nodes, Shards: shards, ReplicaCount: uint32(options.ReplicaCount)})
	clear(layout.hasLeader)
	if groupingCount > 1 {
		layout.balanceReplicas() // Rounding errors of the groupings add up.
	}
	return layout.finishPlacements(), nil
}

// placeGrouping splits the nodes, which are sorted by zone, into as many
// disjoint groups as equal loads allow, and places shards within each group.
func placeGrouping(nodes []*nodev1.NodeDescriptor, ideal shares, shardCount, replicaCount int) []*nodev1.Placement {
	exceedsZoneLimit := func(group []*nodev1.NodeDescriptor) bool {
		for _, size := range countByZone(group) {
			if size*replicaCount > ideal.zoneLimit*len(group) {
				return true
			}
		}
		return false
	}
	for groupCount := len(nodes) / replicaCount; groupCount > 1; groupCount-- {
		groups := make([][]*nodev1.NodeDescriptor, groupCount)
		for i, node := range nodes {
			groups[i%groupCount] = append(groups[i%groupCount], node)
		}
		if slices.ContainsFunc(groups, exceedsZoneLimit) {
			continue
		}
		var shards []*nodev1.Placement
		nodeCount := 0
		for _, group := range groups {
			nodeCount += len(group)
			byZone, _ := distributeReplicas(countByZone(group), ideal.zoneLimit, replicaCount)
			shards = append(shards, placeGroup(group, byZone, shardCount*nodeCount/len(nodes)-len(shards))...)
		}
		return shards
	}
	return placeGroup(nodes, ideal.byZone, shardCount)
}

// placeGroup applies McNaughton's wrap-around rule: each node takes the next
// run of shards, modulo shardCount. A node's run never overlaps itself, a zone's
// runs overlap at most zoneLimit times, and there are at most len(nodes) copysets.
func placeGroup(nodes []*nodev1.NodeDescriptor, shareByZone map[string]float64, shardCount int) []*nodev1.Placement {
	shards := make([]*nodev1.Placement, shardCount)
	for i := range shards {
		shards[i] = &nodev1.Placement{}
	}
	position, end := 0, epsilon
	for _, node := range nodes {
		end += shareByZone[node.Zone] * float64(shardCount)
		for ; position < int(end); position++ {
			shard := shards[position%shardCount]
			shard.NodeIds = append(shard.NodeIds, node.Id)
		}
	}
	return shards
}

// Rebalance returns placements for the topology's active nodes that differ
// little from its current ones. A node that is not active keeps a replica only
// if no active node can take it.
func Rebalance(topology *nodev1.Topology) []*nodev1.Placement {
	return newLayout(topology).rebalanceShards()
}

func (l *layout) rebalanceShards() []*nodev1.Placement {
	l.repairShards()
	l.balanceReplicas()
	return l.finishPlacements()
}
