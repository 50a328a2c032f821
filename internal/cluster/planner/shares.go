package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The policy that divides the leaders of spread copysets by capacity (journal/leaders-by-capacity.md).
const (
	// followerCost is the work of a node that leads nothing, relative to the further work of leading an equal share.
	// It is near 0 for reads and up to 3 for writes. A value that is too low only makes the steps smaller, and a higher one overshoots.
	followerCost = 0.5

	// A latency counts with latencyMargin, in seconds. It counts saturationFactor times if the node is saturated or
	// above fullUtilization, because requests then also wait in its sockets and in its clients.
	latencyMargin    = 0.002
	saturationFactor = 2
	fullUtilization  = 0.95
	// The p99 grows with this power of the time that the cores need for a given work.
	stealExponent = 3
	// Up to maxQuietStealFactor, at which hosts withhold an eighth of the CPU time, the noise stays within toleratedRatio.
	maxQuietStealFactor = 1.5
	// Each sample adds the binary logarithm of a node's latency, over toleratedRatio times its peers' median, to its excess.
	// At maxExcess the node is lagging: after 22 samples at 1.5 times the median, or 8 at twice. That takes at least minLagSampleCount
	// samples, so that pauses of its host move nothing, or half as many if the node is overloaded.
	toleratedRatio    = 1.3
	maxExcess         = 4.5
	minLagSampleCount = 4
	// A node is underused after maxSpareCount samples in which it had little excess, and under
	// spareShare of its peers' utilization. A sample in which most peers are saturated counts urgentSpareWeight times.
	spareShare        = 0.85
	maxSpareCount     = 30
	urgentSpareWeight = 10
	// Such a node gains leaders up to maxRestoredFactor times its peers' utilization, so that it does not lag again.
	maxRestoredFactor = 1.12
	// idleUtilization is added to each utilization, so that the noise of a light load moves nothing.
	idleUtilization = 0.1
	// A lagging node is at its limit, whatever its counters show. Its utilization counts as minLagFactor to maxLagFactor times
	// its peers', at which it keeps one shard. The lower bound is squared with each move that has not ended the lag.
	minLagFactor, maxLagFactor = 1.1, 3.5
	// backlogSlowdown takes half of the shards from a node whose requests wait for over maxWaitingTime.
	backlogSlowdown = 1.5

	// shareInterval separates two moves in the cluster, because each sends the topology to all nodes and clients.
	shareInterval = 2 * time.Second
	// minLeaderTime is how long a moved leader stays on average, which bounds the moves of a shard that delays any node.
	minLeaderTime = time.Minute
	// lastingSlowTime exceeds the time for which one brief fault makes a node slow.
	lastingSlowTime = 15 * time.Second
)

// shareState is the evidence, since a node's leaders last changed, that it has too many or too few.
//
// Invariants:
//   - A leader moves only away from a lagging node or to an underused one, and only if the
//     estimated capacities predict a lower utilization for the busier of the two. Only divideAroundHotShards needs neither.
//   - No single sample makes a node lagging, so one pause of its host moves nothing.
//   - The published leaders are the only lasting state, so a new controller reverses nothing.
type shareState struct {
	// peerIDs are the nodes of the node's spread copysets, including itself.
	peerIDs      []uint32
	hasNewSample bool
	// isSettling discards the next sample, which includes the transfers.
	isSettling bool
	excess     float64
	spareCount int
	// These are moving means, or 0 before the first sample. utilization includes idleUtilization.
	// stealRatio is the part of latencyRatio that the host explains. It counts as 1 while most peers are saturated.
	utilization, latencyRatio, stealRatio float64
	// moveCount counts the consecutive moves that have not ended the lag.
	moveCount int
}

func (s *shareState) isLagging() bool   { return s.excess >= maxExcess }
func (s *shareState) isUnderused() bool { return s.spareCount >= maxSpareCount }

func (s *shareState) showsNoLag() bool {
	return s.excess <= maxExcess/minLagSampleCount && s.stealRatio < toleratedRatio
}

func (n *nodeState) mayGainLeaders() bool {
	return n.share.showsNoLag() && getSaturationFactor(n) == 1 &&
		// A node that is this busy as a mere follower has no room, although no request shows that.
		(n.load.requestRate >= minRelievedRate || n.share.utilization <= busyUtilization)
}

func (p *Planner) updatePeers() {
	for _, node := range p.nodes {
		node.share.peerIDs = nil
	}
	for _, state := range p.copysets {
		for _, id := range state.NodeIDs {
			if node := p.nodes[id]; node != nil && !state.IsConcentrated {
				node.share.peerIDs = append(node.share.peerIDs, state.NodeIDs...)
			}
		}
	}
	for _, node := range p.nodes {
		slices.Sort(node.share.peerIDs)
		node.share.peerIDs = slices.Compact(node.share.peerIDs)
	}
}

// restartShares discards the evidence about nodes whose leaders change. A lagging
// node keeps enough that it gains no leader before further samples have cleared it.
func (p *Planner) restartShares(nodeIDs []uint32) {
	for _, id := range nodeIDs {
		if node := p.nodes[id]; node != nil {
			next := shareState{peerIDs: node.share.peerIDs, isSettling: true}
			if node.share.isLagging() {
				next.excess, next.moveCount = maxExcess*0.4, node.share.moveCount+1
			}
			node.share = next
		}
	}
}

// findPeerMedian returns the lower median of the values above 0 that getValue returns for a node and its fit peers, or 0.
func (p *Planner) findPeerMedian(node *nodeState, getValue func(*nodeState) float64) float64 {
	var values []float64
	for _, id := range node.share.peerIDs {
		if peer := p.nodes[id]; peer.isFit() && getValue(peer) > 0 {
			values = append(values, getValue(peer))
		}
	}
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[(len(values)-1)/2]
}

func getLatency(node *nodeState) float64 { return node.load.latency }

func getMeanUtilization(node *nodeState) float64 { return node.share.utilization }

func getSaturationFactor(node *nodeState) float64 {
	if node.load.isSaturated() || node.share.utilization > fullUtilization {
		return saturationFactor
	}
	return 1
}

// getStealFactor predicts by how much the host delays a node's slowest requests. The stolen
// share of the time in which the cores have work needs no requests, so a follower shows it too.
func getStealFactor(node *nodeState) float64 {
	slowdown := 1 + node.load.stolenUtilization/max(node.load.machineUtilization-node.load.stolenUtilization, idleUtilization)
	return math.Pow(slowdown, stealExponent)
}

func addToMean(mean, value float64) float64 { return (value + 2*cmp.Or(mean, value)) / 3 }

// areIdle reports whether the nodes have so little work that their machines' utilizations show only other processes.
func (p *Planner) areIdle(nodeIDs []uint32) bool {
	load := p.sumLoads(nodeIDs)
	return load.requestRate < minRelievedRate && !slices.ContainsFunc(load.nodes, (*nodeLoad).isUnderLoad)
}

// trackShares adds the new samples to the evidence.
func (p *Planner) trackShares() {
	var sampled []*nodeState
	for _, node := range p.nodes {
		share := &node.share
		switch {
		case !node.isFit() || !node.load.hasSample || p.areIdle(share.peerIDs):
			*share = shareState{peerIDs: share.peerIDs}
		case share.hasNewSample && !share.isSettling:
			utilization := node.load.utilization
			if !p.sumLoads(share.peerIDs).sharesCores {
				utilization = max(utilization, node.load.machineUtilization)
			}
			utilization = idleUtilization + (1-idleUtilization)*min(utilization, 1)
			share.utilization, sampled = addToMean(share.utilization, utilization), append(sampled, node)
		}
		share.isSettling, share.hasNewSample = share.isSettling && !share.hasNewSample, false
	}
	for _, node := range sampled {
		share, peerSaturation := &node.share, p.findPeerMedian(node, getSaturationFactor)
		ratio := getSaturationFactor(node) / peerSaturation
		if latency := node.load.latency; latency > 0 {
			ratio *= (latency + latencyMargin) / (p.findPeerMedian(node, getLatency) + latencyMargin)
		}
		stealRatio := 1.0
		if peerSaturation == 1 {
			// The noise of a sample grows with the time that all hosts withhold, so a root reduces the ratio as much.
			peerFactor := p.findPeerMedian(node, getStealFactor)
			stealRatio = math.Pow(getStealFactor(node)/peerFactor, min(maxQuietStealFactor/peerFactor, 1))
		}
		ratio, share.stealRatio = max(ratio, stealRatio), addToMean(share.stealRatio, min(stealRatio, maxLagFactor))
		maxIncrease := maxExcess / minLagSampleCount
		if node.load.isOverloaded() {
			maxIncrease *= 2
		}
		share.latencyRatio = addToMean(share.latencyRatio, min(ratio, maxLagFactor))
		if share.excess = min(max(share.excess+min(math.Log2(ratio/toleratedRatio), maxIncrease), 0), maxExcess); share.excess == 0 {
			share.moveCount = 0
		}
		switch {
		case !node.mayGainLeaders() || p.estimateUtilization(node) >= spareShare*p.findPeerMedian(node, getMeanUtilization):
			share.spareCount = max(share.spareCount-2, 0)
		case peerSaturation > 1:
			share.spareCount = min(share.spareCount+urgentSpareWeight, maxSpareCount)
		default:
			share.spareCount = min(share.spareCount+1, maxSpareCount)
		}
	}
}

// estimateUtilization returns the share of its capacity that a node with a sample uses.
func (p *Planner) estimateUtilization(node *nodeState) float64 {
	share, peerUtilization := &node.share, p.findPeerMedian(node, getMeanUtilization)
	if !share.isLagging() {
		peers := p.sumLoads(share.peerIDs)
		if peers.requestRate < minRelievedRate || share.utilization > busyUtilization || slices.ContainsFunc(peers.nodes, (*nodeLoad).isOverloaded) {
			return share.utilization
		}
		// Below the limit, batches adapt to the load, so a utilization hardly shows a share. The assumption of
		// equal machines has half of the weight, or the moves after each brief lag would add up to uneven shares.
		relativeLoad := (followerCost + node.load.requestRate*float64(len(peers.nodes))/peers.requestRate) / (followerCost + 1)
		return math.Sqrt(share.utilization * peerUtilization * relativeLoad)
	}
	slowdown := share.stealRatio
	if !node.load.isOverloaded() && peerUtilization < busyUtilization {
		// A queue shows only that the capacity is exceeded. Without one, the latency shows the node's speed.
		slowdown = share.latencyRatio
	} else if node.load.latency > max(maxWaitingTime.Seconds(), 2*p.findPeerMedian(node, getLatency)) {
		// Small steps would take until its callers time out. Its peers return any surplus within seconds.
		slowdown = max(slowdown, backlogSlowdown)
	}
	factor := max(1/peerUtilization, math.Pow(minLagFactor, math.Exp2(float64(share.moveCount))), math.Pow(slowdown, float64(1+share.moveCount)))
	return max(share.utilization, peerUtilization*min(factor, maxLagFactor))
}

// proposeShares replaces the elements of shards whose preferred leader should change, and reports whether there are any.
func (p *Planner) proposeShares(shards []*nodev1.Placement, now time.Time) (hasChanged bool) {
	if now.Sub(p.sharesChangedAt) < shareInterval {
		return false
	}
	leaderIDs := p.adoptSuccessors(now)
	if len(leaderIDs) == 0 {
		leaderIDs = p.divideLeaders(now)
	}
	if len(leaderIDs) == 0 {
		return false
	}
	for _, state := range p.copysets {
		if slices.ContainsFunc(state.ShardIDs, func(id uint32) bool { return leaderIDs[id] != 0 }) {
			// All are pinned, or the balance by count would move the others instead.
			for _, id := range state.ShardIDs {
				shards[id] = placement.ReplaceLeader(shards[id], cmp.Or(leaderIDs[id], shards[id].NodeIds[0]), true)
			}
		}
	}
	p.sharesChangedAt = now
	p.requestLeaders()
	return true
}

// requestLeaders schedules a poll with replicas for when the transfers that begin now have ended.
func (p *Planner) requestLeaders() { p.nextFullRound = min(p.nextFullRound, p.round+2) }

// adoptSuccessors returns, by shard ID, the fit nodes that lead for a lastingly slow one. That node would otherwise
// get its whole share back once it looks normal as a follower. It now gains leaders only while it is underused.
func (p *Planner) adoptSuccessors(now time.Time) (leaderIDs map[uint32]uint32) {
	leaderIDs = make(map[uint32]uint32)
	for _, state := range p.copysets {
		for _, id := range state.ShardIDs {
			nodeIDs, leaderID := p.plan.Topology.Shards[id].NodeIds, p.shards[id].leaderID
			switch slowSince := p.nodes[nodeIDs[0]].slowSince; {
			case state.IsConcentrated || slowSince.IsZero() || now.Sub(slowSince) < lastingSlowTime || p.plan.Targets[id] != nil:
			case slices.Contains(nodeIDs, leaderID) && p.nodes[leaderID].isFit():
				leaderIDs[id] = leaderID
			default:
				p.requestLeaders()
			}
		}
	}
	return leaderIDs
}

// divideLeaders returns the new leaders by shard ID, and discards the evidence that has led to them.
func (p *Planner) divideLeaders(now time.Time) (leaderIDs map[uint32]uint32) {
	leaderIDs, movable := p.divideAroundHotShards(now)
	if len(leaderIDs) == 0 && slices.ContainsFunc(p.plan.Topology.Nodes, func(node *nodev1.NodeDescriptor) bool {
		return p.nodes[node.Id].share.isLagging() || p.nodes[node.Id].share.isUnderused()
	}) {
		var nodes map[uint32]*placement.LeaderNode
		nodes, movable = p.describeShares(now)
		leaderIDs = placement.DivideLeaders(nodes, movable)
	}
	var changedIDs []uint32
	for _, shard := range movable {
		if targetID := leaderIDs[shard.ShardID]; targetID != 0 {
			movedAt := &p.shards[shard.ShardID].leaderMovedAt
			*movedAt = slices.MaxFunc([]time.Time{now, movedAt.Add(minLeaderTime)}, time.Time.Compare)
			changedIDs = append(changedIDs, shard.LeaderID, targetID)
		}
	}
	slices.Sort(changedIDs)
	p.restartShares(slices.Compact(changedIDs))
	return leaderIDs
}

// mayMoveLeader limits a shard to one move per minLeaderTime in the long run. It may take its next move early from a
// lagging node whose peers have room, because that node may have slowed down after it had gained the shard.
func (p *Planner) mayMoveLeader(shardID, leaderID uint32, now time.Time) bool {
	elapsed, leader := now.Sub(p.shards[shardID].leaderMovedAt), p.nodes[leaderID]
	return elapsed >= minLeaderTime || elapsed >= 0 && leader != nil && leader.share.isLagging() && p.findPeerMedian(leader, getSaturationFactor) == 1
}

// describeShares returns the arguments of placement.DivideLeaders. A capacity follows from the shards that a node
// leads, and its load from those that it should lead, so transfers that are still pending cause no further moves.
func (p *Planner) describeShares(now time.Time) (nodes map[uint32]*placement.LeaderNode, movable []placement.LedShard) {
	rates := p.sumShardRates()
	ledLoads, plannedLoads := make(map[uint32]float64), make(map[uint32]float64)
	for _, state := range p.copysets {
		var totalRate float64
		for _, id := range state.ShardIDs {
			totalRate += rates[id]
		}
		for _, id := range state.ShardIDs {
			// The shards of a stalled node have a low rate, although their clients send as much as to the others.
			placed, weight := p.plan.Topology.Shards[id], 1+max(rates[id], totalRate/float64(4*len(state.ShardIDs)))
			for _, nodeID := range placed.NodeIds {
				followerLoad := followerCost * weight / float64(len(placed.NodeIds))
				ledLoads[nodeID], plannedLoads[nodeID] = ledLoads[nodeID]+followerLoad, plannedLoads[nodeID]+followerLoad
			}
			leaderID := placed.NodeIds[0]
			if !p.nodes[leaderID].isFit() {
				leaderID = p.shards[id].leaderID
			}
			ledLoads[p.shards[id].leaderID] += weight
			if plannedLoads[leaderID] += weight; !state.IsConcentrated && p.plan.Targets[id] == nil && p.mayMoveLeader(id, leaderID, now) {
				movable = append(movable, placement.LedShard{ShardID: id, LeaderID: leaderID, NodeIDs: placed.NodeIds, Weight: weight})
			}
		}
	}
	nodes = make(map[uint32]*placement.LeaderNode)
	for id, node := range p.nodes {
		if node.share.utilization > 0 {
			maxUtilization := fullUtilization
			if node.share.isUnderused() {
				maxUtilization = min(maxRestoredFactor*p.findPeerMedian(node, getMeanUtilization), maxUtilization)
			}
			nodes[id] = &placement.LeaderNode{
				Load: plannedLoads[id], MaxLoad: ledLoads[id] * maxUtilization / node.share.utilization, Capacity: ledLoads[id] / p.estimateUtilization(node),
				MustYield: node.share.isLagging(), MustGain: node.share.isUnderused(), MayGain: node.mayGainLeaders(),
				IsOverloaded: node.load.isOverloaded(),
				// Its requests show when a node's latency is normal again. Stolen CPU time needs none.
				KeepsLastShard: !node.load.isOverloaded() && node.share.stealRatio < toleratedRatio,
			}
		}
	}
	return nodes, movable
}
