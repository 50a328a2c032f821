package placement

import "slices"

// balanceLeaders gives every shard an active preferred leader, and balances the
// leader counts of data shards as evenly as the replica sets allow. It counts
// concentrated and pinned shards, but does not move them.
func (l *layout) balanceLeaders() {
	ledShards := make([][]int, len(l.nodes))
	var unassigned []int
	for shard, members := range l.shards {
		if !l.isConcentrated[shard] && (!l.hasLeader[shard] || !l.isActive(members[0])) {
			unassigned = append(unassigned, shard)
		} else if shard > 0 {
			ledShards[members[0]] = append(ledShards[members[0]], shard)
		}
	}
	for _, shard := range unassigned {
		leader := l.shards[shard][0]
		for _, node := range l.shards[shard] {
			if l.isActive(node) && (!l.isActive(leader) || len(ledShards[node]) < len(ledShards[leader])) {
				leader = node
			}
		}
		if l.setLeader(shard, leader); shard > 0 {
			ledShards[leader] = append(ledShards[leader], shard)
		}
	}
	// Each shift lowers the sum of squared leader counts, so this terminates.
	for shifted := true; shifted; {
		shifted = false
		for node := range l.nodes {
			shifted = l.shiftLeader(node, ledShards) || shifted
		}
	}
}

// shiftLeader finds the shortest chain of leader changes from source to a node
// that leads at least two shards fewer, and applies it.
func (l *layout) shiftLeader(source int, ledShards [][]int) bool {
	// reachedBy maps a node to the shard whose leadership it would take.
	reachedBy := map[int]int{source: 0}
	for queue := []int{source}; len(queue) > 0; queue = queue[1:] {
		for _, shard := range ledShards[queue[0]] {
			if l.isConcentrated[shard] || l.isPinned[shard] {
				continue
			}
			for _, node := range l.shards[shard] {
				if _, reached := reachedBy[node]; reached || !l.isActive(node) {
					continue
				}
				reachedBy[node], queue = shard, append(queue, node)
				if len(ledShards[node])+2 > len(ledShards[source]) {
					continue
				}
				for node != source {
					moved := reachedBy[node]
					previous := l.shards[moved][0]
					ledShards[previous] = slices.DeleteFunc(ledShards[previous], func(led int) bool { return led == moved })
					ledShards[node] = append(ledShards[node], moved)
					l.setLeader(moved, node)
					node = previous
				}
				return true
			}
		}
	}
	return false
}

func (l *layout) setLeader(shard, node int) {
	members := l.shards[shard]
	index := slices.Index(members, node)
	members[0], members[index] = node, members[0]
}
