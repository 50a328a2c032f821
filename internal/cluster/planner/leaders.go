package planner

import (
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster/placement"
)

// The policy that concentrates and spreads a copyset's leaders (journal/leaders-by-capacity.md).
const (
	// A leader on a machine of its own is relieved once it is saturated, or has had no reserve in minExhaustedSampleCount samples.
	minExhaustedSampleCount = 2
	// Two such leaders within surgeTime show a surge. A closed loop would saturate the others one after another.
	surgeTime = 10 * time.Second

	// Spread leaders need more CPU in total: spreadCostFactor times as much with minCostlySocketCount connections
	// (journal/cpu-per-request.md), or if calls exceed minCallShare of the requests (journal/direct-calls.md).
	spreadCostFactor     = 1.45
	minCostlySocketCount = 100
	minCallShare         = 0.25
	// A shared machine's room for that is judged after costlySampleCount samples of saturation. The first ones may
	// include the idle time before the load, and the isolation of a hot shard may end it.
	costlySampleCount = 4

	// A load fits one node if it needs less than fittingUtilization of it, or has less than fittingShare of the rate that saturated it.
	fittingUtilization = 0.6
	fittingShare       = 0.7
	// A lower rate proves nothing while a node is above busyUtilization, because the requests may have become more expensive.
	busyUtilization = 0.85
	// One cache holds less than those of all nodes, so their table reads fit one node only below fittingReaderUtilization in sum.
	fittingReaderUtilization = 0.1

	// The load must have fitted for maxConcentrationDelay, so a pause between two peaks changes nothing. Nodes that share
	// cores take the CPU for spread leaders from each other. They start at minConcentrationDelay, which doubles with each reversal.
	minConcentrationDelay = 2 * time.Second
	maxConcentrationDelay = 512 * minConcentrationDelay
)

type copysetState struct {
	placement.Copyset
	// concentratedAt and spreadAt are when this planner last saw the copyset get that arrangement, or zero.
	concentratedAt, spreadAt time.Time
	// fitsSince is zero unless the copyset is spread and its load fits one node.
	fitsSince          time.Time
	concentrationDelay time.Duration
	// isolatedAt is when this planner last began or ended the isolation of a hot shard.
	isolatedAt time.Time
}

// updateCopysets takes the copysets from a new plan, and keeps the history of those that remain.
func (p *Planner) updateCopysets(now time.Time) {
	previous := make(map[string]copysetState, len(p.copysets))
	for _, state := range p.copysets {
		previous[state.Key] = state
	}
	p.copysets = p.copysets[:0]
	for _, copyset := range placement.ListCopysets(p.plan.Topology) {
		state, found := previous[copyset.Key]
		switch {
		case !found:
			state.concentrationDelay = minConcentrationDelay
		case copyset.IsConcentrated == state.IsConcentrated:
		case copyset.IsConcentrated:
			state.concentratedAt = now
		case !state.concentratedAt.IsZero() && now.Sub(state.concentratedAt) < maxConcentrationDelay:
			state.spreadAt, state.concentrationDelay = now, min(2*state.concentrationDelay, maxConcentrationDelay)
		default:
			state.spreadAt, state.concentrationDelay = now, minConcentrationDelay
		}
		if found && copyset.IsConcentrated != state.IsConcentrated {
			p.restartShares(copyset.NodeIDs)
		}
		state.Copyset = copyset
		p.copysets = append(p.copysets, state)
	}
	p.updatePeers()
}

// copysetLoad combines the loads of a copyset's serving nodes.
type copysetLoad struct {
	nodes                 []*nodeLoad
	requestRate, callRate float64
	// sharesCores is set if all of them are known to run on the same cores.
	sharesCores bool
}

func (p *Planner) sumLoads(nodeIDs []uint32) copysetLoad {
	total := copysetLoad{sharesCores: true}
	for _, id := range nodeIDs {
		if node := p.nodes[id]; node.isServing() {
			total.nodes = append(total.nodes, &node.load)
			total.requestRate, total.callRate = total.requestRate+node.load.requestRate, total.callRate+node.load.callRate
			machineID := node.load.counters.GetMachineId()
			total.sharesCores = total.sharesCores && machineID != 0 && machineID == total.nodes[0].counters.GetMachineId()
		}
	}
	return total
}

func (l *copysetLoad) hasManyCalls() bool { return l.callRate > minCallShare*l.requestRate }

// predictUtilization returns the highest utilization of a resource that one of the nodes would have as the only leader.
// The leaders' work includes their connections and packets, and is assumed to gain nothing from larger batches.
func (l *copysetLoad) predictUtilization(getOwn, getTotal func(*nodeLoad) float64) (highest float64) {
	var ownSum float64
	for _, node := range l.nodes {
		ownSum += getOwn(node)
	}
	for _, node := range l.nodes {
		highest = max(highest, getTotal(node)+(ownSum-getOwn(node))/(1+followerCost))
	}
	return highest
}

// trackFittingCopysets trusts no load while any node is overloaded or any shard
// has no leader. Callers that wait for those send less to all others.
func (p *Planner) trackFittingCopysets(now time.Time) {
	isLoadWithheld := slices.ContainsFunc(p.shards, func(shard shardState) bool { return shard.leaderID == 0 })
	for _, node := range p.nodes {
		isLoadWithheld = isLoadWithheld || node.isServing() && node.load.isOverloaded()
	}
	for index := range p.copysets {
		if state := &p.copysets[index]; state.IsConcentrated || !p.fitsOneNode(state.NodeIDs, isLoadWithheld) {
			state.fitsSince = time.Time{}
		} else if state.fitsSince.IsZero() {
			state.fitsSince = now
		}
	}
}

// fitsOneNode reports whether the measurements of a spread copyset predict that any of its nodes could lead for all.
func (p *Planner) fitsOneNode(nodeIDs []uint32, isLoadWithheld bool) bool {
	load := p.sumLoads(nodeIDs)
	if len(load.nodes) == 0 || slices.ContainsFunc(load.nodes, func(node *nodeLoad) bool { return !node.hasSample }) {
		return false
	}
	var capacity, readerUtilization float64
	for _, id := range nodeIDs {
		if rate := float64(p.plan.SaturationRates[id]); rate > 0 && (capacity == 0 || rate < capacity) {
			capacity = rate
		}
	}
	if load.sharesCores && load.hasManyCalls() && load.nodes[0].machineUtilization > fullMachineUtilization && load.requestRate < capacity {
		// The messages between all pairs of leaders fill the machine, so the nodes serve less than one leader has.
		return true
	}
	for _, node := range load.nodes {
		isLoadWithheld, readerUtilization = isLoadWithheld || node.utilization > busyUtilization, readerUtilization+node.readerUtilization
	}
	getUtilization := func(node *nodeLoad) float64 { return node.utilization }
	fitsWorkers := load.requestRate < fittingShare*capacity || load.predictUtilization(getUtilization, getUtilization) < fittingUtilization
	// The rate that saturated a leader may have come from fewer connections, so it says nothing about the cores.
	fitsCores := load.sharesCores || load.predictUtilization(func(node *nodeLoad) float64 { return node.coreUtilization },
		func(node *nodeLoad) float64 { return max(node.machineUtilization, node.coreUtilization) }) < fittingUtilization
	return !isLoadWithheld && fitsWorkers && fitsCores && readerUtilization < fittingReaderUtilization
}

func (p *Planner) isConcentrationDue(state *copysetState, now time.Time) bool {
	fittingTime := now.Sub(state.fitsSince)
	return !state.fitsSince.IsZero() && (fittingTime >= maxConcentrationDelay || fittingTime >= state.concentrationDelay && p.sumLoads(state.NodeIDs).sharesCores)
}

// proposeArrangements returns the copysets whose IsConcentrated should change, with
// the new value, and the plan's saturation rates after that change.
func (p *Planner) proposeArrangements(now time.Time) (changed []placement.Copyset, saturationRates map[uint32]uint64) {
	spreadCount := 0
	for index := range p.copysets {
		if state := &p.copysets[index]; now.Sub(state.spreadAt) < surgeTime || p.findExhaustedLeader(state, false) != 0 {
			spreadCount++
		}
	}
	saturationRates = make(map[uint32]uint64)
	for index := range p.copysets {
		state := &p.copysets[index]
		next, leaderID := state.Copyset, p.findExhaustedLeader(state, spreadCount >= 2)
		if next.IsConcentrated = state.IsConcentrated && leaderID == 0 || p.isConcentrationDue(state, now); next.IsConcentrated != state.IsConcentrated {
			changed = append(changed, next)
		}
		for _, id := range state.NodeIDs {
			if id == leaderID {
				saturationRates[id] = p.nodes[id].load.getCapacity()
			} else if rate, found := p.plan.SaturationRates[id]; found && !next.IsConcentrated && saturationRates[id] == 0 {
				saturationRates[id] = rate
			}
		}
	}
	return changed, saturationRates
}

// findExhaustedLeader returns the node for whose sake a concentrated copyset should be spread, or 0.
func (p *Planner) findExhaustedLeader(state *copysetState, isSurge bool) uint32 {
	if !state.IsConcentrated {
		return 0
	}
	load := p.sumLoads(state.NodeIDs)
	for _, id := range state.NodeIDs {
		if node := p.nodes[id]; node.isServing() && load.needsSpreading(&node.load, isSurge) && p.leadsAnyShard(id, state.ShardIDs) {
			return id
		}
	}
	return 0
}

// needsSpreading reports whether leader lacks capacity that another of the nodes has, or whether there is none to burden.
func (l *copysetLoad) needsSpreading(leader *nodeLoad, isSurge bool) bool {
	isExhausted, costFactor := leader.isSaturated(), 1.0
	if !l.sharesCores {
		isExhausted = isExhausted || leader.exhaustedSampleCount >= minExhaustedSampleCount ||
			isSurge && max(leader.utilization, leader.machineUtilization) > fittingUtilization
	} else if l.hasManyCalls() || leader.counters.GetClientSocketCount() >= minCostlySocketCount {
		isExhausted, costFactor = leader.saturatedSampleCount >= costlySampleCount, spreadCostFactor
	}
	return isExhausted && (len(l.nodes) == 1 || slices.ContainsFunc(l.nodes, func(other *nodeLoad) bool {
		return other != leader && other.hasSample && costFactor*other.machineUtilization <= fullMachineUtilization
	}))
}

// leadsAnyShard omits an isolated shard. It includes the preferred leader, because the latest poll with replicas may predate a transfer.
func (p *Planner) leadsAnyShard(nodeID uint32, shardIDs []uint32) bool {
	return slices.ContainsFunc(shardIDs, func(id uint32) bool {
		placed := p.plan.Topology.Shards[id]
		return !placed.IsLeaderPinned && (p.shards[id].leaderID == nodeID || placed.NodeIds[0] == nodeID)
	})
}
