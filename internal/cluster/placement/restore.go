package placement

import (
	"slices"

	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The replacement of dead nodes scatters copysets, and the fewest moves after their return do not
// reverse that. So the controller records the copysets beforehand (journal/placement.md).

// maxRecordedCopysetCount bounds the record. A placement with more copysets is scattered anyway.
const maxRecordedCopysetCount = 1000

// RecordCopysets returns the argument for RestoreCopysets, or nil if there are too many copysets.
func RecordCopysets(shards []*nodev1.Placement) (recorded []*adminv1.Copyset) {
	copysets := ListCopysets(&nodev1.Topology{Shards: shards})
	if len(copysets) > maxRecordedCopysetCount {
		return nil
	}
	for _, copyset := range copysets {
		recorded = append(recorded, &adminv1.Copyset{NodeIds: copyset.NodeIDs, ShardCount: uint32(len(copyset.ShardIDs))})
	}
	return recorded
}

// RestoreCopysets is Rebalance after the return of each shard to a recorded copyset, if that
// leaves fewer copysets and uses only active nodes. Otherwise it returns the result of Rebalance.
func RestoreCopysets(topology *nodev1.Topology, recorded []*adminv1.Copyset) []*nodev1.Placement {
	l, rebalanced := newLayout(topology), Rebalance(topology)
	// A recorded copyset may have no node left, and only active nodes can refill it.
	if len(l.active) < l.replicaCount {
		return rebalanced
	}
	l.assignCopysets(recorded)
	restored := l.rebalanceShards()
	lacksActiveNode := func(members []int) bool {
		return len(members) < l.replicaCount || slices.ContainsFunc(members, func(node int) bool { return !l.isActive(node) })
	}
	if slices.ContainsFunc(l.shards[1:], lacksActiveNode) || len(ListCopysets(&nodev1.Topology{Shards: restored})) >= len(ListCopysets(&nodev1.Topology{Shards: rebalanced})) {
		return rebalanced
	}
	return restored
}

// assignCopysets gives each recorded copyset its number of shards. The shards that have the most replicas on one are assigned first.
func (l *layout) assignCopysets(recorded []*adminv1.Copyset) {
	members, vacancies := make([][]int, len(recorded)), make([]uint32, len(recorded))
	copysetsByNode := make([][]int, len(l.nodes))
	for index, copyset := range recorded {
		vacancies[index] = copyset.ShardCount
		for node, descriptor := range l.nodes {
			if slices.Contains(copyset.NodeIds, descriptor.Id) {
				members[index], copysetsByNode[node] = append(members[index], node), append(copysetsByNode[node], index)
			}
		}
	}
	isAssigned, overlaps := make([]bool, len(l.shards)), make([]int, len(recorded))
	for minOverlap := l.replicaCount; minOverlap >= 0; minOverlap-- {
		for shard := 1; shard < len(l.shards); shard++ {
			if isAssigned[shard] {
				continue
			}
			clear(overlaps)
			for _, node := range l.shards[shard] {
				for _, index := range copysetsByNode[node] {
					overlaps[index]++
				}
			}
			for index, overlap := range overlaps {
				if isAssigned[shard] = overlap >= minOverlap && vacancies[index] > 0; isAssigned[shard] {
					if vacancies[index]--; !isSameSet(members[index], l.shards[shard]) {
						l.setMembers(shard, slices.Clone(members[index]))
					}
					break
				}
			}
		}
	}
}
