package placement

import (
	"cmp"
	"maps"
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// LeaderNode is a node that can yield or gain leaders.
type LeaderNode struct {
	// These have the unit of LedShard.Weight.
	Load, MaxLoad, Capacity float64
	// A leader moves only from a node with MustYield or to one with MustGain, and only to one with MayGain.
	MustYield, MustGain, MayGain bool
	// Only a node with IsOverloaded takes another above its MaxLoad.
	IsOverloaded, KeepsLastShard bool
}

func (n *LeaderNode) predictUtilization(addedLoad float64) float64 {
	return (n.Load + addedLoad) / n.Capacity
}

// LedShard is a shard whose leader may move to another of NodeIDs.
type LedShard struct {
	ShardID, LeaderID uint32
	NodeIDs           []uint32
	Weight            float64
}

// DivideLeaders returns, by shard ID, the new leaders that bring the nodes' loads nearest to the proportions of their
// capacities. It updates the loads.
func DivideLeaders(nodes map[uint32]*LeaderNode, shards []LedShard) (leaderIDs map[uint32]uint32) {
	shardsByLeader := make(map[uint32][]LedShard)
	for _, shard := range slices.SortedStableFunc(slices.Values(shards), func(a, b LedShard) int { return cmp.Compare(b.Weight, a.Weight) }) {
		if nodes[shard.LeaderID] != nil {
			shardsByLeader[shard.LeaderID] = append(shardsByLeader[shard.LeaderID], shard)
		}
	}
	leaderIDs = make(map[uint32]uint32)
	// Each step tries the heaviest remaining shard of the busiest node.
	for sourceIDs := slices.Sorted(maps.Keys(shardsByLeader)); len(sourceIDs) > 0; {
		sourceID := slices.MaxFunc(sourceIDs, func(a, b uint32) int {
			return cmp.Compare(nodes[a].predictUtilization(0), nodes[b].predictUtilization(0))
		})
		source, remaining := nodes[sourceID], shardsByLeader[sourceID]
		index, targetID := 0, uint32(0)
		for ; index < len(remaining) && (len(remaining) > 1 || !source.KeepsLastShard); index++ {
			if targetID = findTarget(nodes, remaining[index]); targetID != 0 {
				break
			}
		}
		if targetID == 0 {
			sourceIDs = slices.DeleteFunc(sourceIDs, func(id uint32) bool { return id == sourceID })
			continue
		}
		shard := remaining[index]
		source.Load, nodes[targetID].Load = source.Load-shard.Weight, nodes[targetID].Load+shard.Weight
		leaderIDs[shard.ShardID], shardsByLeader[sourceID] = targetID, slices.Delete(remaining, index, index+1)
	}
	return leaderIDs
}

// findTarget returns the node that would be the least busy with a shard, or 0 if the move would gain less than half
// of the shard's weight. A hot shard would only take the imbalance elsewhere.
func findTarget(nodes map[uint32]*LeaderNode, shard LedShard) (targetID uint32) {
	source := nodes[shard.LeaderID]
	limit := source.predictUtilization(-shard.Weight / 2)
	for _, id := range shard.NodeIDs {
		if target := nodes[id]; target != nil && target.MayGain && (source.MustYield || target.MustGain) &&
			(source.IsOverloaded || target.Load+shard.Weight <= target.MaxLoad) && target.predictUtilization(shard.Weight) < limit {
			targetID, limit = id, target.predictUtilization(shard.Weight)
		}
	}
	return targetID
}

// ReplaceLeader returns a copy of a placement that prefers another of its nodes.
func ReplaceLeader(current *nodev1.Placement, leaderID uint32, isPinned bool) *nodev1.Placement {
	next := current.CloneVT()
	index := slices.Index(next.NodeIds, leaderID)
	next.NodeIds[0], next.NodeIds[index], next.IsLeaderPinned = leaderID, next.NodeIds[0], isPinned
	return next
}
