package planner

import (
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// balanceInterval separates two changes of one copyset's leaders by request rate (journal/leader-placement.md).
const balanceInterval = 10 * time.Second

// shardRates is the request rate of each of a node's replicas, between two polls with replicas.
type shardRates struct {
	// start is the status that begins the next sample.
	start   *nodev1.NodeStatus
	byShard map[uint32]float64
}

// observeStatus takes the node's latest status with replicas, or nil while it does not serve.
func (r *shardRates) observeStatus(status *nodev1.NodeStatus) {
	elapsed := time.Duration(status.GetLoad().GetElapsedNs()) - time.Duration(r.start.GetLoad().GetElapsedNs())
	if r.start == nil || status == nil || elapsed < 0 {
		*r = shardRates{start: status}
		return
	} else if elapsed < minSampleTime {
		return
	}
	startCounts := make(map[uint32]uint64, len(r.start.Replicas))
	for _, replica := range r.start.Replicas {
		startCounts[replica.ShardId] = replica.WriteCount + replica.ReadCount
	}
	*r = shardRates{start: status, byShard: make(map[uint32]float64)}
	for _, replica := range status.Replicas {
		if count, startCount := replica.WriteCount+replica.ReadCount, startCounts[replica.ShardId]; count > startCount {
			r.byShard[replica.ShardId] = float64(count-startCount) / elapsed.Seconds()
		}
	}
}

// proposeBalance returns the published placements with the leaders of each spread copyset
// that has a saturated node balanced by request rate, or nil if no leader should change.
func (p *Planner) proposeBalance(now time.Time) []*nodev1.Placement {
	shards, hasChanged := slices.Clone(p.plan.Topology.Shards), false
	for index := range p.copysets {
		state := &p.copysets[index]
		nodeIDs := p.listFitNodes(state.NodeIDs)
		isDue := !state.IsConcentrated && now.Sub(state.balancedAt) >= balanceInterval &&
			slices.ContainsFunc(nodeIDs, func(id uint32) bool { return p.nodes[id].load.isSaturated() })
		if isDue && placement.BalanceLoad(shards, state.ShardIDs, nodeIDs, p.sumShardRates()) {
			state.balancedAt, hasChanged = now, true
		}
	}
	if !hasChanged {
		return nil
	}
	return shards
}

// listFitNodes returns those of nodeIDs that may take more load.
func (p *Planner) listFitNodes(nodeIDs []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(nodeIDs), func(id uint32) bool {
		node := p.nodes[id]
		return !node.isActive() || node.descriptor.State != nodev1.NodeDescriptor_STATE_ACTIVE || node.status.SlowReason != ""
	})
}

// sumShardRates returns the request rates by shard ID.
func (p *Planner) sumShardRates() []float64 {
	rates := make([]float64, len(p.shards))
	for _, descriptor := range p.plan.Topology.Nodes {
		for id, rate := range p.nodes[descriptor.Id].shardRates.byShard {
			if int(id) < len(rates) {
				rates[id] += rate
			}
		}
	}
	return rates
}
