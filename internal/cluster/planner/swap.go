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
	samples              [][]float64
	sampledAt, swappedAt time.Time
}

// trackShardRates takes a sample if one is due.
func (p *Planner) trackShardRates(now time.Time) {
	s := &p.swaps
	hasSpreadCopyset := slices.ContainsFunc(p.copysets, func(state copysetState) bool { return !state.IsConcentrated })
	if len(p.unsettled) > 0 || len(p.plan.Targets) > 0 || len(p.copysets) < 2 || !hasSpreadCopyset || p.plan.Topology.HasFixedMembers() {
		s.samples = nil
	} else if now.Sub(s.sampledAt) >= rateSampleInterval {
		s.samples, s.sampledAt = append(s.samples, p.sumShardRates()), now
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
	var copysets []placement.Copyset
	for _, state := range p.copysets {
		if len(p.listFitNodes(state.NodeIDs)) == len(state.NodeIDs) {
			copysets = append(copysets, state.Copyset)
		}
	}
	targets := placement.PlanSwaps(p.plan.Topology.Shards, copysets, rates, max(len(p.shards)/shardsPerSwap, minSwapLimit))
	if len(targets) > 0 {
		p.swaps.swappedAt = now
	}
	return targets
}
