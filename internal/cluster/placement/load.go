package placement

import (
	"cmp"
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A node sheds leaderships above imbalanceFactor times the mean request rate of a copyset's nodes, plus
// imbalanceMargin requests per second. It then sheds down to the mean, so that noise causes no further moves.
const (
	imbalanceFactor = 1.15
	imbalanceMargin = 500
)

// BalanceLoad evens out the request rates of nodeIDs, which have replicas of all shardIDs, by changing the preferred
// leaders of those shards. rates is indexed by shard ID. If it changes a leader, it pins them all and returns true.
// It replaces the elements of shards, and does not modify them.
func BalanceLoad(shards []*nodev1.Placement, shardIDs, nodeIDs []uint32, rates []float64) (hasChanged bool) {
	// An idle shard has a weight too, so that the idle ones do not all go to one node.
	getWeight := func(shardID uint32) float64 { return rates[shardID] + 1 }
	loads, leaderIDs := make(map[uint32]float64), make([]uint32, len(shards))
	for id := 1; id < len(shards); id++ {
		leaderIDs[id] = shards[id].NodeIds[0]
		loads[leaderIDs[id]] += getWeight(uint32(id))
	}
	var meanLoad float64
	for _, id := range nodeIDs {
		meanLoad += loads[id] / float64(len(nodeIDs))
	}
	sourceIDs := slices.DeleteFunc(slices.Clone(nodeIDs), func(id uint32) bool { return loads[id] <= imbalanceFactor*meanLoad+imbalanceMargin })
	for _, id := range slices.SortedStableFunc(slices.Values(shardIDs), func(a, b uint32) int { return cmp.Compare(rates[b], rates[a]) }) {
		sourceID, weight := leaderIDs[id], getWeight(id)
		if !slices.Contains(sourceIDs, sourceID) || loads[sourceID] <= meanLoad {
			continue
		}
		// A move must gain half of the shard's weight, or a hot shard would only take the imbalance elsewhere.
		targetID := slices.MinFunc(nodeIDs, func(a, b uint32) int { return cmp.Compare(loads[a], loads[b]) })
		if loads[targetID]+weight+weight/2 <= loads[sourceID] {
			loads[sourceID], loads[targetID] = loads[sourceID]-weight, loads[targetID]+weight
			leaderIDs[id], hasChanged = targetID, true
		}
	}
	if !hasChanged {
		return false
	}
	for _, id := range shardIDs {
		shards[id] = ReplaceLeader(shards[id], leaderIDs[id], true)
	}
	return true
}

// ReplaceLeader returns a copy of a placement that prefers another of its nodes.
func ReplaceLeader(current *nodev1.Placement, leaderID uint32, isPinned bool) *nodev1.Placement {
	next := current.CloneVT()
	index := slices.Index(next.NodeIds, leaderID)
	next.NodeIds[0], next.NodeIds[index], next.IsLeaderPinned = leaderID, next.NodeIds[0], isPinned
	return next
}
