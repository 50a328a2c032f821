package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Spreading a copyset with many calls costs much of the CPU of a shared machine. There a shard with more than isolationShare of its requests
// gets a leader of its own, until it has half of that share (journal/direct-calls.md).
const (
	isolationShare = 1.0 / 3
	// minRelievedRate is the request rate of the other shards below which that gains nothing.
	minRelievedRate = 1000
	// isolationInterval separates two such changes of one copyset.
	isolationInterval = 10 * time.Second
)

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
		startCounts[replica.ShardId] = countRequests(replica)
	}
	*r = shardRates{start: status, byShard: make(map[uint32]float64)}
	for _, replica := range status.Replicas {
		if count, startCount := countRequests(replica), startCounts[replica.ShardId]; count > startCount {
			r.byShard[replica.ShardId] = float64(count-startCount) / elapsed.Seconds()
		}
	}
}

// countRequests includes the steps of transactions, which load a leader as its clients' requests do.
func countRequests(replica *nodev1.ReplicaStatus) uint64 {
	return replica.WriteCount + replica.ReadCount + replica.StepCount
}

// proposeBalance returns the published placements with the leaders of spread copysets divided
// by capacity, and those of hot shards isolated. It returns nil if no leader should change.
func (p *Planner) proposeBalance(now time.Time) []*nodev1.Placement {
	shards := slices.Clone(p.plan.Topology.Shards)
	hasChanged := p.proposeShares(shards, now)
	for index := range p.copysets {
		if state := &p.copysets[index]; state.IsConcentrated && now.Sub(state.isolatedAt) >= isolationInterval && p.updateIsolation(shards, state, p.listFitNodes(state.NodeIDs)) {
			state.isolatedAt, hasChanged = now, true
		}
	}
	if !hasChanged {
		return nil
	}
	return shards
}

// updateIsolation replaces at most one element of shards, and reports whether it has. fitNodeIDs belong to the concentrated copyset.
func (p *Planner) updateIsolation(shards []*nodev1.Placement, state *copysetState, fitNodeIDs []uint32) (hasChanged bool) {
	isolatedIndex := slices.IndexFunc(state.ShardIDs, func(id uint32) bool { return shards[id].IsLeaderPinned })
	sharedIndex := slices.IndexFunc(state.ShardIDs, func(id uint32) bool { return !shards[id].IsLeaderPinned })
	if sharedIndex < 0 || slices.ContainsFunc(fitNodeIDs, func(id uint32) bool { return p.nodes[id].shardRates.byShard == nil }) {
		return false
	}
	leaderID := shards[state.ShardIDs[sharedIndex]].NodeIds[0]
	if load := p.sumLoads(state.NodeIDs); isolatedIndex < 0 && (!p.nodes[leaderID].load.isBusyWithCalls() || !load.sharesCores) {
		return false
	}
	rates, totalRate := p.sumShardRates(), 0.0
	for _, id := range state.ShardIDs {
		totalRate += rates[id]
	}
	if isolatedIndex >= 0 {
		id := state.ShardIDs[isolatedIndex]
		if hasChanged = rates[id] <= totalRate*isolationShare/2 || shards[id].NodeIds[0] == leaderID; hasChanged {
			shards[id] = placement.ReplaceLeader(shards[id], leaderID, false)
		}
		return hasChanged
	}
	hotID := slices.MaxFunc(state.ShardIDs, func(a, b uint32) int { return cmp.Compare(rates[a], rates[b]) })
	targetIDs := slices.DeleteFunc(fitNodeIDs, func(id uint32) bool { return id == leaderID })
	if hasChanged = rates[hotID] > totalRate*isolationShare && totalRate-rates[hotID] >= minRelievedRate && len(targetIDs) > 0; hasChanged {
		targetID := slices.MinFunc(targetIDs, func(a, b uint32) int { return cmp.Compare(p.nodes[a].load.utilization, p.nodes[b].load.utilization) })
		shards[hotID] = placement.ReplaceLeader(shards[hotID], targetID, true)
	}
	return hasChanged
}

// divideAroundHotShards returns new leaders for the other shards of a hot shard's leader, and the shards that it has considered.
// It covers the spread copysets without a node that has room, whose utilizations are all equal and so move no leader.
func (p *Planner) divideAroundHotShards(now time.Time) (leaderIDs map[uint32]uint32, movable []placement.LedShard) {
	hotShardIDs := p.findHotShardsWithoutRoom()
	if len(hotShardIDs) == 0 {
		return nil, nil
	}
	nodes, movable := p.describeShares(now)
	for id, node := range nodes {
		if node.MayGain = hotShardIDs[id] == 0 && p.nodes[id].share.showsNoLag(); hotShardIDs[id] != 0 {
			// The hot shard takes all of the node's capacity.
			node.Capacity, node.MustYield, node.IsOverloaded, node.KeepsLastShard = 0, true, true, false
		}
	}
	movable = slices.DeleteFunc(movable, func(shard placement.LedShard) bool {
		return hotShardIDs[shard.LeaderID] == 0 || hotShardIDs[shard.LeaderID] == shard.ShardID
	})
	return placement.DivideLeaders(nodes, movable), movable
}

// findHotShardsWithoutRoom returns, by the ID of its lastingly saturated leader, a shard with over isolationShare of its copyset's offered requests.
func (p *Planner) findHotShardsWithoutRoom() (hotShardIDs map[uint32]uint32) {
	var rates []float64
	hotShardIDs = make(map[uint32]uint32)
	for _, state := range p.copysets {
		fitNodeIDs := p.listFitNodes(state.NodeIDs)
		if state.IsConcentrated || len(fitNodeIDs) < 2 || slices.ContainsFunc(fitNodeIDs, func(id uint32) bool {
			return p.nodes[id].mayGainLeaders() || p.nodes[id].shardRates.byShard == nil
		}) {
			continue
		}
		if rates == nil {
			rates = p.sumShardRates()
		}
		var hotID uint32
		var hotRate, totalRate float64
		for _, id := range state.ShardIDs {
			if leader := p.nodes[p.shards[id].leaderID]; leader != nil {
				// Only a node counts its refusals, so its shards share them in proportion.
				offeredRate := rates[id] * (1 + leader.load.refusedRate/max(leader.load.requestRate, 1))
				if totalRate += offeredRate; offeredRate > hotRate {
					hotID, hotRate = id, offeredRate
				}
			}
		}
		if leaderID := p.shards[hotID].leaderID; hotRate > max(totalRate*isolationShare, minRelievedRate) && p.nodes[leaderID].load.saturatedSampleCount >= minLagSampleCount {
			hotShardIDs[leaderID] = hotID
		}
	}
	return hotShardIDs
}

// listFitNodes returns those of nodeIDs that may take more load.
func (p *Planner) listFitNodes(nodeIDs []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(nodeIDs), func(id uint32) bool { return !p.nodes[id].isFit() })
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
