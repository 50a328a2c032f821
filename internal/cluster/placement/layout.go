package placement

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// layout is a mutable placement. It identifies nodes by their index in nodes.
type layout struct {
	nodes        []*nodev1.NodeDescriptor
	active       []*nodev1.NodeDescriptor
	replicaCount int
	zoneLimit    int
	// shards holds each shard's nodes. Shard 0 counts toward no load.
	shards [][]int
	// hasLeader is true while a shard's first node is its preferred leader.
	hasLeader []bool
	// isConcentrated is each shard's Placement.is_concentrated, and isPinned its is_leader_pinned.
	isConcentrated, isPinned []bool
	// load is each node's replica count, and quota its ideal value.
	load  []int
	quota []float64
	// sharedCount[a][b] is the number of data shards on both nodes.
	sharedCount [][]int32
}

func newLayout(topology *nodev1.Topology) *layout {
	nodeCount := len(topology.Nodes)
	l := &layout{
		nodes:          topology.Nodes,
		replicaCount:   int(topology.ReplicaCount),
		shards:         make([][]int, len(topology.Shards)),
		hasLeader:      make([]bool, len(topology.Shards)),
		isConcentrated: make([]bool, len(topology.Shards)),
		isPinned:       make([]bool, len(topology.Shards)),
		load:           make([]int, nodeCount),
		quota:          make([]float64, nodeCount),
		sharedCount:    make([][]int32, nodeCount),
	}
	indexByID := make(map[uint32]int, nodeCount)
	for node, descriptor := range l.nodes {
		indexByID[descriptor.Id] = node
		l.sharedCount[node] = make([]int32, nodeCount)
		if l.isActive(node) {
			l.active = append(l.active, descriptor)
		}
	}
	ideal := computeShares(l.active, l.replicaCount)
	l.zoneLimit = ideal.zoneLimit
	for node, descriptor := range l.nodes {
		if l.isActive(node) {
			l.quota[node] = ideal.byZone[descriptor.Zone] * float64(len(l.shards)-1)
		}
	}
	for shard, placement := range topology.Shards {
		var members []int
		for _, id := range placement.NodeIds {
			if node, found := indexByID[id]; found {
				members = append(members, node)
			}
		}
		l.shards[shard], l.hasLeader[shard], l.isConcentrated[shard] = members, len(members) > 0, placement.IsConcentrated
		if l.isPinned[shard] = placement.IsLeaderPinned; shard > 0 {
			l.countMembers(members, 1)
		}
	}
	return l
}

func (l *layout) isActive(node int) bool {
	return l.nodes[node].State == nodev1.NodeDescriptor_STATE_ACTIVE
}

func (l *layout) getFloor(node int) int       { return int(l.quota[node] + epsilon) }
func (l *layout) getCeiling(node int) int     { return int(math.Ceil(l.quota[node] - epsilon)) }
func (l *layout) getSurplus(node int) float64 { return float64(l.load[node]) - l.quota[node] }

// countMembers adds delta to the loads and pair counts of one shard's members.
func (l *layout) countMembers(members []int, delta int) {
	for _, a := range members {
		l.load[a] += delta
		for _, b := range members {
			l.sharedCount[a][b] += int32(delta)
		}
	}
}

// setMembers replaces a shard's nodes, and keeps its leader if that remains.
func (l *layout) setMembers(shard int, members []int) {
	previous := l.shards[shard]
	if l.hasLeader[shard] {
		index := slices.Index(members, previous[0])
		if l.hasLeader[shard] = index >= 0; index >= 0 {
			members[0], members[index] = members[index], members[0]
		}
	}
	if l.shards[shard], l.isPinned[shard] = members, false; shard > 0 {
		l.countMembers(previous, -1)
		l.countMembers(members, 1)
	}
}

func (l *layout) canAdd(members []int, node, zoneLimit int) bool {
	for _, member := range members {
		if l.nodes[member].Zone == l.nodes[node].Zone {
			zoneLimit--
		}
	}
	return zoneLimit > 0 && !slices.Contains(members, node)
}

// extendMembers appends accepted active nodes to members, up to size. It prefers nodes
// below their quota, then existing peers of the members, then low loads.
func (l *layout) extendMembers(members []int, size, zoneLimit int, accept func(node int) bool) []int {
	for len(members) < size {
		best, bestCost, bestSurplus := -1, 0, 0.0
		for node := range l.nodes {
			if !l.isActive(node) || !accept(node) || !l.canAdd(members, node, zoneLimit) {
				continue
			}
			cost := 0
			if size == l.replicaCount && l.load[node] >= l.getCeiling(node) {
				cost = size
			}
			for _, member := range members {
				if l.sharedCount[node][member] == 0 {
					cost++
				}
			}
			if surplus := l.getSurplus(node); best < 0 || cost < bestCost || cost == bestCost && surplus < bestSurplus-epsilon {
				best, bestCost, bestSurplus = node, cost, surplus
			}
		}
		if best < 0 {
			break
		}
		members = append(members, best)
	}
	return members
}

// retainMembers appends as many candidates as fit to members, least loaded first.
func (l *layout) retainMembers(members, candidates []int, size, zoneLimit int) []int {
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(l.getSurplus(a), l.getSurplus(b)) })
	for _, node := range candidates {
		if len(members) < size && l.canAdd(members, node, zoneLimit) {
			members = append(members, node)
		}
	}
	return members
}

// repairShard replaces the members that are not active or exceed zoneLimit.
func (l *layout) repairShard(shard, size, zoneLimit int) {
	previous := l.shards[shard]
	members := l.retainMembers(nil, slices.DeleteFunc(slices.Clone(previous), func(node int) bool { return !l.isActive(node) }), size, zoneLimit)
	if len(members) == size && len(previous) == size {
		return
	}
	members = l.extendMembers(members, size, zoneLimit, func(int) bool { return true })
	// Without enough active nodes, a shard prefers a draining node to a dead one,
	// but no drain waits for replicas beyond the replica count.
	keep := func(state nodev1.NodeDescriptor_State, limit int) {
		for _, node := range previous {
			if len(members) < limit && l.nodes[node].State == state {
				members = append(members, node)
			}
		}
	}
	keep(nodev1.NodeDescriptor_STATE_DRAINING, min(size, l.replicaCount))
	if slices.ContainsFunc(previous, func(node int) bool { return l.nodes[node].State == nodev1.NodeDescriptor_STATE_DRAINING }) {
		size = min(size, l.replicaCount)
	}
	keep(nodev1.NodeDescriptor_STATE_DEAD, size)
	if len(members) > 0 && !isSameSet(members, previous) {
		l.setMembers(shard, members)
	}
}

func (l *layout) repairShards() {
	for shard := 1; shard < len(l.shards); shard++ {
		l.repairShard(shard, l.replicaCount, l.zoneLimit)
	}
}

// balanceReplicas moves replicas from nodes above their quota to nodes below it.
// It moves all surplus replicas of a shard together, and visits rare copysets
// first, so that new nodes form whole copysets and irregular ones disappear.
func (l *layout) balanceReplicas() {
	keys := make([]string, len(l.shards))
	shardCounts := make(map[string]int)
	var order []int
	for shard := 1; shard < len(l.shards); shard++ {
		keys[shard] = GetCopysetKey(l.shards[shard])
		shardCounts[keys[shard]]++
		order = append(order, shard)
	}
	slices.SortStableFunc(order, func(a, b int) int { return shardCounts[keys[a]] - shardCounts[keys[b]] })
	for _, getBound := range []func(int) int{l.getCeiling, l.getFloor} {
		isReceiver := func(node int) bool { return l.load[node] < getBound(node) }
		for _, shard := range order {
			var members, donors []int
			for _, node := range l.shards[shard] {
				if l.isActive(node) && l.load[node] > getBound(node) {
					donors = append(donors, node)
				} else {
					members = append(members, node)
				}
			}
			keptCount := len(members)
			if members = l.extendMembers(members, l.replicaCount, l.zoneLimit, isReceiver); len(members) > keptCount {
				l.setMembers(shard, l.retainMembers(members, donors, l.replicaCount, l.zoneLimit))
			}
		}
	}
	// Each shift lowers the sum of squared surpluses, so this terminates.
	for shifted := true; shifted; {
		shifted = false
		for node := range l.nodes {
			shifted = l.isActive(node) && l.shiftReplica(node, order) || shifted
		}
	}
}

// shiftReplica handles what zone limits keep direct moves from balancing. It
// finds the shortest chain of moves, each of another shard, from source to a
// less loaded node, one of which is outside its quota, and applies it.
func (l *layout) shiftReplica(source int, order []int) bool {
	isSink := func(node int) bool {
		return l.isActive(node) && l.getSurplus(source)-l.getSurplus(node) > 1+epsilon &&
			(l.load[source] > l.getCeiling(source) || l.load[node] < l.getFloor(node))
	}
	hasSink := false
	for node := range l.nodes {
		hasSink = hasSink || isSink(node)
	}
	type move struct {
		shard   int
		members []int
	}
	chains := map[int][]move{source: nil}
	for queue := []int{source}; hasSink && len(queue) > 0; queue = queue[1:] {
		chain := chains[queue[0]]
		for _, shard := range order {
			index := slices.Index(l.shards[shard], queue[0])
			if index < 0 || slices.ContainsFunc(chain, func(m move) bool { return m.shard == shard }) {
				continue
			}
			others := slices.Clip(slices.Delete(slices.Clone(l.shards[shard]), index, index+1))
			for node := range l.nodes {
				if _, reached := chains[node]; reached || !l.isActive(node) || !l.canAdd(others, node, l.zoneLimit) {
					continue
				}
				chains[node], queue = append(slices.Clip(chain), move{shard, append(others, node)}), append(queue, node)
				if isSink(node) {
					for _, m := range chains[node] {
						l.setMembers(m.shard, m.members)
					}
					return true
				}
			}
		}
	}
	return false
}

// finishPlacements places the metadata group, picks leaders and returns the placements.
func (l *layout) finishPlacements() []*nodev1.Placement {
	l.repairShard(0, MetadataReplicaCount, computeShares(l.active, MetadataReplicaCount).zoneLimit)
	return l.chooseLeaders()
}

func (l *layout) chooseLeaders() []*nodev1.Placement {
	l.concentrateLeaders()
	l.balanceLeaders()
	return l.getPlacements()
}

func (l *layout) getPlacements() []*nodev1.Placement {
	placements := make([]*nodev1.Placement, len(l.shards))
	for shard, members := range l.shards {
		placements[shard] = &nodev1.Placement{NodeIds: make([]uint32, len(members)), IsConcentrated: l.isConcentrated[shard], IsLeaderPinned: l.isPinned[shard]}
		for i, node := range members {
			placements[shard].NodeIds[i] = l.nodes[node].Id
		}
	}
	return placements
}

func isSameSet(a, b []int) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(node int) bool { return !slices.Contains(b, node) })
}

// GetCopysetKey returns the same key for every order of members.
func GetCopysetKey[T int | uint32](members []T) string {
	return fmt.Sprint(slices.Sorted(slices.Values(members)))
}
