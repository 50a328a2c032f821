package placement

import (
	"cmp"
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Copyset is a set of nodes, with the data shards that are placed on exactly those.
type Copyset struct {
	// Key identifies the set of nodes in any topology.
	Key               string
	NodeIDs, ShardIDs []uint32
	// IsConcentrated is true if all the shards have Placement.is_concentrated.
	IsConcentrated bool
}

// ListCopysets returns the topology's copysets in the order of their first shards.
func ListCopysets(topology *nodev1.Topology) []Copyset {
	var copysets []Copyset
	indexByKey := make(map[string]int)
	for id := 1; id < len(topology.Shards); id++ {
		placement := topology.Shards[id]
		key := GetCopysetKey(placement.NodeIds)
		index, found := indexByKey[key]
		if !found {
			index, indexByKey[key] = len(copysets), len(copysets)
			copysets = append(copysets, Copyset{Key: key, NodeIDs: placement.NodeIds, IsConcentrated: true})
		}
		copyset := &copysets[index]
		copyset.ShardIDs, copyset.IsConcentrated = append(copyset.ShardIDs, uint32(id)), copyset.IsConcentrated && placement.IsConcentrated
	}
	return copysets
}

// ArrangeLeaders returns the topology's placements on the same nodes, with one
// preferred leader for each concentrated copyset and balanced ones for the others.
// The shards of changed get its IsConcentrated first.
func ArrangeLeaders(topology *nodev1.Topology, changed []Copyset) []*nodev1.Placement {
	l := newLayout(topology)
	for _, copyset := range changed {
		l.setConcentrated(copyset)
	}
	return l.chooseLeaders()
}

// setConcentrated discards the leader of each shard whose arrangement changes.
func (l *layout) setConcentrated(copyset Copyset) {
	for _, shard := range copyset.ShardIDs {
		if l.isConcentrated[shard] != copyset.IsConcentrated {
			l.isConcentrated[shard], l.hasLeader[shard], l.isPinned[shard] = copyset.IsConcentrated, false, false
		}
	}
}

// concentrateLeaders gives the shards of each concentrated copyset one preferred
// leader, so that they share one replication stream. It skips pinned shards. A copyset keeps the leader of most of
// its shards, unless another node would then lead fewer shards than that one does.
func (l *layout) concentrateLeaders() {
	var groups [][]uint32
	for _, copyset := range ListCopysets(&nodev1.Topology{Shards: l.getPlacements()}) {
		if l.setConcentrated(copyset); !copyset.IsConcentrated {
			continue
		}
		if shards := slices.DeleteFunc(copyset.ShardIDs, l.isIsolated); len(shards) > 0 {
			groups = append(groups, shards)
		}
	}
	slices.SortStableFunc(groups, func(a, b []uint32) int { return cmp.Compare(len(b), len(a)) })
	nodeCounts, zoneCounts := make([]int, len(l.nodes)), make(map[string]int)
	countLeader := func(node, shardCount int) {
		nodeCounts[node] += shardCount
		zoneCounts[l.nodes[node].Zone] += shardCount
	}
	// The metadata leader comes last, because a saturated controller reacts late.
	getRank := func(node int) []int {
		return []int{countIf(!l.isActive(node)), nodeCounts[node], zoneCounts[l.nodes[node].Zone], countIf(l.hasLeader[0] && l.shards[0][0] == node), node}
	}
	chooseLeader := func(shards []uint32) int {
		return slices.MinFunc(l.shards[shards[0]], func(a, b int) int { return slices.Compare(getRank(a), getRank(b)) })
	}
	leaders := make([]int, len(groups))
	for index, shards := range groups {
		if leaders[index] = l.findMajorityLeader(shards); leaders[index] >= 0 {
			countLeader(leaders[index], len(shards))
		}
	}
	for index, shards := range groups {
		if leaders[index] < 0 {
			leaders[index] = chooseLeader(shards)
			countLeader(leaders[index], len(shards))
		}
	}
	// Each shift lowers the sum of squared leader counts, so this terminates.
	for shifted := true; shifted; {
		shifted = false
		for index, shards := range groups {
			countLeader(leaders[index], -len(shards))
			if best := chooseLeader(shards); nodeCounts[best] < nodeCounts[leaders[index]] {
				leaders[index], shifted = best, true
			}
			countLeader(leaders[index], len(shards))
		}
	}
	for index, shards := range groups {
		for _, shard := range shards {
			l.setLeader(int(shard), leaders[index])
			l.hasLeader[shard], l.isPinned[shard] = true, false
		}
	}
}

// isIsolated reports whether a shard of a concentrated copyset keeps a leader of its own.
func (l *layout) isIsolated(shard uint32) bool {
	return l.isPinned[shard] && l.hasLeader[shard] && l.isActive(l.shards[shard][0])
}

// findMajorityLeader returns the active node that more than half of shards prefer, or -1.
func (l *layout) findMajorityLeader(shards []uint32) int {
	counts := make(map[int]int)
	for _, shard := range shards {
		if leader := l.shards[shard][0]; l.hasLeader[shard] && l.isActive(leader) {
			if counts[leader]++; 2*counts[leader] > len(shards) {
				return leader
			}
		}
	}
	return -1
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
