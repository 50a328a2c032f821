package planner

import (
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The policy that moves shards between copysets by request rate (journal/shard-swaps.md).
const (
	// A shard's rate is the median of rateSampleCount samples, so a burst moves no data.
	rateSampleInterval = fullPollRounds * LoadPollInterval
	rateSampleCount    = 12
	// Each swapInterval has at most one swap per shardsPerSwap shards, or minSwapLimit in a small cluster.
	swapInterval  = time.Hour
	shardsPerSwap = 100
	minSwapLimit  = 2
)

// swapState holds the shards' request rates since the cluster has been settled and has had a spread copyset.
type swapState struct {
	samples [][]float64
	// overloadCounts has, by the key of a copyset, the number of samples in which one of its nodes was overloaded or unfit.
	overloadCounts       map[string]int
	sampledAt, swappedAt time.Time
}

// trackShardRates takes a sample if one is due.
func (p *Planner) trackShardRates(now time.Time) {
	s := &p.swaps
	hasSpreadCopyset := slices.ContainsFunc(p.copysets, func(state copysetState) bool { return !state.IsConcentrated })
	if len(p.unsettled) > 0 || len(p.plan.Targets) > 0 || len(p.copysets) < 2 || !hasSpreadCopyset || p.plan.Topology.HasFixedMembers() {
		s.samples = nil
	} else if now.Sub(s.sampledAt) >= rateSampleInterval {
		if s.samples, s.sampledAt = append(s.samples, p.sumShardRates()), now; len(s.samples) == 1 {
			s.overloadCounts = make(map[string]int)
		}
		for _, state := range p.copysets {
			if slices.ContainsFunc(state.NodeIDs, func(id uint32) bool { return !p.nodes[id].isFit() || p.nodes[id].load.isOverloaded() }) {
				s.overloadCounts[state.Key]++
			}
		}
	}
}

// proposeSwaps consumes the samples once they are complete, and returns the targets of the shards that should move.
func (p *Planner) proposeSwaps(now time.Time) map[uint32]*nodev1.Placement {
	samples := p.swaps.samples
	if len(samples) < rateSampleCount {
		return nil
	}
	if p.swaps.samples = nil; now.Sub(p.swaps.swappedAt) < swapInterval {
		return nil
	}
	rates, values := make([]float64, len(p.shards)), make([]float64, len(samples))
	for id := range rates {
		for index, sample := range samples {
			values[index] = sample[id]
		}
		slices.Sort(values)
		rates[id] = values[(len(values)-1)/2]
	}
	// A copy is worth its cost only to a copyset that lacks capacity. The low rate of such a copyset shows no room either.
	var overloaded, unloaded []placement.Copyset
	for _, state := range p.copysets {
		switch overloadCount := p.swaps.overloadCounts[state.Key]; {
		case len(p.listFitNodes(state.NodeIDs)) < len(state.NodeIDs):
		case 2*overloadCount > len(samples):
			overloaded = append(overloaded, state.Copyset)
		case overloadCount == 0:
			unloaded = append(unloaded, state.Copyset)
		}
	}
	targets := placement.PlanSwaps(p.plan.Topology.Shards, overloaded, unloaded, rates, max(len(p.shards)/shardsPerSwap, minSwapLimit))
	if len(targets) > 0 {
		p.swaps.swappedAt = now
	}
	return targets
}
