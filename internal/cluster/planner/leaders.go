package planner

import (
	"maps"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/cluster/placement"
)

// The policy that concentrates and spreads a copyset's leaders (journal/leader-placement.md).
const (
	// LoadPollInterval separates the rounds while a node is above watchedUtilization.
	LoadPollInterval   = time.Second
	watchedUtilization = 0.2
	// minSampleTime allows for the jitter of one such round.
	minSampleTime = LoadPollInterval * 9 / 10
	// peakRateHalfLife is how long a request rate that a node has served shows its capacity.
	peakRateHalfLife = time.Minute

	// A copyset is spread as soon as its leader reports saturation, unless the machines of all its other nodes are
	// above fullMachineUtilization. Spread leaders need more CPU in total, so those would only get slower.
	fullMachineUtilization = 0.8
	// A machine is shared if other processes use more than minForeignUtilization of it. Those may be the leader and its
	// clients. Spreading multiplies the connections, so from minCostlySocketCount on, that machine must have room for
	// spreadCostFactor times its load (journal/cpu-per-request.md).
	minForeignUtilization = 0.25
	minCostlySocketCount  = 100
	spreadCostFactor      = 1.45
	// A copyset is bound by its calls if they exceed minCallShare of its requests, and the machine of each of its nodes is shared.
	minCallShare = 0.25
	// It is concentrated once its utilizations have added up
	// to less than fittingUtilization, or its request rate has been below fittingShare of one leader's capacity,
	// for minConcentrationDelay. The delay doubles with each concentration that lasts less than the maximum.
	fittingUtilization    = 0.6
	fittingShare          = 0.8
	minConcentrationDelay = 2 * time.Second
	maxConcentrationDelay = 512 * minConcentrationDelay
	// A lower rate proves nothing while a node is above busyUtilization, because the requests may have become more expensive.
	busyUtilization = 0.85
	// One cache holds less than those of all nodes, so their table reads fit one node only below fittingReaderUtilization in sum.
	fittingReaderUtilization = 0.1
)

type copysetState struct {
	placement.Copyset
	// concentratedAt is when this planner last saw the copyset become concentrated, or zero.
	concentratedAt time.Time
	// fitsSince is zero unless the copyset is spread and its load fits one node.
	fitsSince          time.Time
	concentrationDelay time.Duration
	// balancedAt is when this planner last changed leaders by request rate.
	balancedAt time.Time
}

func (s *copysetState) isConcentrationDue(now time.Time) bool {
	return !s.fitsSince.IsZero() && now.Sub(s.fitsSince) >= s.concentrationDelay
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
			state.concentrationDelay = min(2*state.concentrationDelay, maxConcentrationDelay)
		default:
			state.concentrationDelay = minConcentrationDelay
		}
		state.Copyset = copyset
		p.copysets = append(p.copysets, state)
	}
}

// trackFittingCopysets trusts no load while any node is saturated. Callers that wait for it send less to all others.
func (p *Planner) trackFittingCopysets(now time.Time) {
	isAnySaturated := false
	for _, node := range p.nodes {
		isAnySaturated = isAnySaturated || node.isServing() && node.load.isSaturated()
	}
	for index := range p.copysets {
		state := &p.copysets[index]
		isBusy := slices.ContainsFunc(state.NodeIDs, func(id uint32) bool { return p.nodes[id].isServing() && p.nodes[id].load.utilization > busyUtilization })
		if state.IsConcentrated || (isAnySaturated || isBusy || !p.fitsOneNode(state.NodeIDs)) &&
			!p.isBoundByCalls(state.NodeIDs, (*nodeLoad).isMachineShared) {
			state.fitsSince = time.Time{}
		} else if state.fitsSince.IsZero() {
			state.fitsSince = now
		}
	}
}

// isBoundByCalls reports whether a copyset serves many calls, on machines that it shares. Calls are batched per pair of
// leaders, so five times the leaders cost such a host more CPU than it has, and every further node then saturates.
func (p *Planner) isBoundByCalls(nodeIDs []uint32, isShared func(*nodeLoad) bool) bool {
	var callRate, requestRate float64
	for _, id := range nodeIDs {
		if node := p.nodes[id]; node.isServing() {
			if !isShared(&node.load) {
				return false
			}
			callRate, requestRate = callRate+node.load.callRate, requestRate+node.load.requestRate
		}
	}
	return callRate > minCallShare*requestRate
}

// fitsOneNode reports whether one of the nodes could lead for all.
//
// The sum of their utilizations overestimates that work, because it counts replication and the
// overhead of small batches on every node. So a request rate below fittingShare of the one that saturated a leader also fits.
// That rate is obsolete once the nodes serve more per unit of utilization, because the requests have become cheaper.
// Without a rate, as after an upgrade or a saturation by table reads, only the readers can show that one leader is too few.
func (p *Planner) fitsOneNode(nodeIDs []uint32) bool {
	var utilization, readerUtilization, requestRate float64
	var saturationRates []uint64
	for _, id := range nodeIDs {
		node := p.nodes[id]
		if node.isServing() {
			if !node.load.hasSample || node.load.isSaturated() {
				return false
			}
			utilization, requestRate = utilization+node.load.utilization, requestRate+node.load.requestRate
			readerUtilization += node.load.readerUtilization
		}
		if rate, found := p.plan.SaturationRates[id]; found {
			saturationRates = append(saturationRates, rate)
		}
	}
	if len(saturationRates) == 0 || readerUtilization >= fittingReaderUtilization {
		return readerUtilization < fittingReaderUtilization
	}
	capacity := float64(slices.Min(saturationRates))
	return utilization < fittingUtilization || requestRate < fittingShare*capacity || requestRate > utilization*capacity
}

// proposeArrangements returns the copysets whose IsConcentrated should change, with
// the new value, and the plan's saturation rates after that change.
func (p *Planner) proposeArrangements(now time.Time) (changed []placement.Copyset, saturationRates map[uint32]uint64) {
	saturationRates = make(map[uint32]uint64)
	newRates := make(map[uint32]uint64)
	for _, state := range p.copysets {
		next := state.Copyset
		next.IsConcentrated = state.IsConcentrated || state.isConcentrationDue(now)
		for _, id := range state.NodeIDs {
			if node := p.nodes[id]; state.IsConcentrated && node.isServing() && node.load.isSaturated() &&
				p.leadsAnyShard(id, state.ShardIDs) && p.hasSpareMachine(state.NodeIDs, id) && !p.isBoundByCalls(state.NodeIDs, (*nodeLoad).mayShareMachine) {
				if next.IsConcentrated = false; !node.load.counters.IsReadBound {
					newRates[id] = node.load.getCapacity()
				}
			}
		}
		if next.IsConcentrated != state.IsConcentrated {
			changed = append(changed, next)
		}
		for _, id := range state.NodeIDs {
			if rate, found := p.plan.SaturationRates[id]; found && !next.IsConcentrated {
				saturationRates[id] = rate
			}
		}
	}
	maps.Copy(saturationRates, newRates)
	return changed, saturationRates
}

// hasSpareMachine reports whether one of the nodes besides the leader could take more work, or whether there is none to burden.
func (p *Planner) hasSpareMachine(nodeIDs []uint32, leaderID uint32) bool {
	clientSocketCount := p.nodes[leaderID].load.counters.GetClientSocketCount()
	return len(nodeIDs) == 1 || slices.ContainsFunc(nodeIDs, func(id uint32) bool {
		node := p.nodes[id]
		return id != leaderID && node.isServing() && node.load.hasSample && node.load.hasSpareCPU(clientSocketCount)
	})
}

// leadsAnyShard includes the preferred leader, because the latest poll with replicas may predate a transfer.
func (p *Planner) leadsAnyShard(nodeID uint32, shardIDs []uint32) bool {
	return slices.ContainsFunc(shardIDs, func(id uint32) bool {
		return p.shards[id].leaderID == nodeID || p.plan.Topology.Shards[id].NodeIds[0] == nodeID
	})
}
