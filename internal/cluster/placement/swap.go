package placement

import (
	"cmp"
	"slices"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The thresholds are multiples of the mean load of the copysets (journal/shard-swaps.md).
const (
	// Swaps begin above swapStartFactor and end at swapEndFactor, so that noise causes no further ones.
	swapStartFactor, swapEndFactor = 1.1, 1.03
	// imbalanceMargin is added to the first, in requests per second.
	imbalanceMargin = 500
	// minSwapGain is the lowest difference of two shards' rates that is worth copying both.
	minSwapGain = 0.005
)

// PlanSwaps returns, by shard ID, the targets of at most maxSwapCount swaps. Each exchanges a hot shard of one of overloaded
// for the coldest shard of one of unloaded, so every node keeps its replica count, and Rebalance reverses nothing.
// rates has the request rates by shard ID.
func PlanSwaps(shards []*nodev1.Placement, overloaded, unloaded []Copyset, rates []float64, maxSwapCount int) map[uint32]*nodev1.Placement {
	nodeRates := make(map[uint32]float64)
	addRate := func(nodeIDs []uint32, rate float64) {
		for _, id := range nodeIDs {
			nodeRates[id] += rate
		}
	}
	for id := 1; id < len(shards); id++ {
		addRate(shards[id].NodeIds, rates[id])
	}
	// A copyset's load is the mean of its nodes' rates, because a node can belong to several copysets.
	getLoad := func(copyset Copyset) (load float64) {
		for _, id := range copyset.NodeIDs {
			load += nodeRates[id] / float64(len(copyset.NodeIDs))
		}
		return load
	}
	compareLoads := func(a, b Copyset) int { return cmp.Compare(getLoad(a), getLoad(b)) }
	var meanLoad float64
	copysets := slices.Concat(overloaded, unloaded)
	for _, copyset := range copysets {
		meanLoad += getLoad(copyset) / float64(len(copysets))
	}
	targets := make(map[uint32]*nodev1.Placement)
	listUnmovedShards := func(copyset Copyset) []uint32 {
		unmoved := slices.DeleteFunc(slices.Clone(copyset.ShardIDs), func(id uint32) bool { return targets[id] != nil })
		slices.SortStableFunc(unmoved, func(a, b uint32) int { return cmp.Compare(rates[a], rates[b]) })
		return unmoved
	}
	// swapShard moves at most about half of the difference, so the destination does not become the hotter one.
	swapShard := func(source, destination Copyset) bool {
		coldIDs := listUnmovedShards(destination)
		if len(coldIDs) == 0 {
			return false
		}
		coldID, maxGain := coldIDs[0], 0.6*(getLoad(source)-getLoad(destination))
		for _, hotID := range slices.Backward(listUnmovedShards(source)) {
			if gain := rates[hotID] - rates[coldID]; gain <= maxGain && gain >= minSwapGain*meanLoad {
				targets[hotID], targets[coldID] = shards[coldID].CloneVT(), shards[hotID].CloneVT()
				addRate(source.NodeIDs, -gain)
				addRate(destination.NodeIDs, gain)
				return true
			}
		}
		return false
	}
	sources := slices.DeleteFunc(slices.Clone(overloaded), func(copyset Copyset) bool {
		return copyset.IsConcentrated || getLoad(copyset) <= swapStartFactor*meanLoad+imbalanceMargin
	})
	for len(sources) > 0 && len(unloaded) > 0 && len(targets) < 2*maxSwapCount {
		slices.SortStableFunc(sources, compareLoads)
		hottest := sources[len(sources)-1]
		if getLoad(hottest) <= swapEndFactor*meanLoad || !swapShard(hottest, slices.MinFunc(unloaded, compareLoads)) {
			sources = sources[:len(sources)-1]
		}
	}
	return targets
}
