package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// runWithHotShard makes one shard's leader serve 50,000 requests per second, and each other shard's 1,000.
func (m *model) runWithHotShard(planner *Planner, duration time.Duration, hotID int, isSaturating bool) {
	for range duration / time.Second {
		for id := 1; id < len(m.shards); id++ {
			m.nodes[m.shards[id].leaderID].replicas[uint32(id)].writeCount += map[bool]uint64{true: 50_000, false: 1000}[id == hotID]
		}
		m.runUnderLoad(planner, time.Second, func(nodeID uint32) modelLoad {
			return modelLoad{worker: 0.8, requestRate: 40_000, isSaturated: isSaturating && nodeID == m.shards[hotID].leaderID}
		})
	}
}

// countColocatedShards returns the number of other data shards that have the leader of a shard.
func (m *model) countColocatedShards(shardID int) (count int) {
	for id := 1; id < len(m.shards); id++ {
		if id != shardID && m.shards[id].leaderID == m.shards[shardID].leaderID {
			count++
		}
	}
	return count
}

func TestPlanner_MovesOtherShardsAwayFromAHotOneOnlyIfItSaturatesItsNode(t *testing.T) {
	m, planner := newSpreadModel(t)
	plan := m.plan
	m.runWithHotShard(planner, time.Minute, 1, false)
	require.Same(t, plan, m.plan)
	for _, hotID := range []int{1, 2} {
		require.NotZero(t, m.countColocatedShards(hotID))
		m.runWithHotShard(planner, 30*time.Second, hotID, true)
		require.Zero(t, m.countColocatedShards(hotID))
		plan = m.plan
		m.runWithHotShard(planner, time.Minute, hotID, true)
		require.Same(t, plan, m.plan)
	}
	require.Equal(t, minConcentrationDelay, m.measureConcentrationDelay(planner, modelLoad{}, time.Hour))
}

func TestPlanner_GivesAHotShardOfALoadOfCallsItsOwnLeaderWhileItIsHot(t *testing.T) {
	m, planner := newLoadedModel(t, 5)
	runWithRate := func(hotRate uint64, load modelLoad) {
		for range 3 * isolationInterval / time.Second {
			for id := 1; id < len(m.shards); id++ {
				m.nodes[m.shards[id].leaderID].replicas[uint32(id)].writeCount += map[bool]uint64{true: hotRate, false: 1000}[id == 1]
			}
			m.runUnderLoad(planner, time.Second, applyToAll(load))
		}
	}
	callLoad := modelLoad{worker: 0.8, cores: 0.1, requestRate: 40_000, callRate: 20_000}
	withoutCalls, light := callLoad, callLoad
	withoutCalls.callRate, light.worker = 0, 0.3
	runWithRate(15_000, callLoad)
	runWithRate(50_000, withoutCalls)
	runWithRate(50_000, light)
	require.Equal(t, 1, m.countLeaders())

	runWithRate(50_000, callLoad)
	require.Equal(t, 2, m.countLeaders())
	require.Zero(t, m.countColocatedShards(1))
	require.True(t, slices.EqualFunc(m.plan.Topology.Shards, placement.Rebalance(m.plan.Topology), (*nodev1.Placement).EqualVT))
	// Neither a new planner, which has no rates yet, nor a rate between the two thresholds ends that.
	plan := m.plan
	planner = m.startPlanner()
	runWithRate(15_000, light)
	require.Same(t, plan, m.plan)

	runWithRate(1000, callLoad)
	require.Equal(t, 1, m.countLeaders())
	require.False(t, m.plan.Topology.Shards[1].IsLeaderPinned)
}

func TestPlanner_AwaitsShardRatesOnlyInTheRoundInWhichANodeBecomesBusyWithCalls(t *testing.T) {
	m, planner := newLoadedModel(t, 5)
	callLoad := modelLoad{worker: 0.8, cores: 0.1, requestRate: 40_000, callRate: 20_000}
	var awaited []bool
	for _, load := range []modelLoad{{}, callLoad, callLoad, {}, callLoad} {
		m.runUnderLoad(planner, time.Second, applyToAll(load))
		awaited = append(awaited, planner.AwaitsShardRates())
	}
	require.Equal(t, []bool{false, true, false, false, true}, awaited)
}

func TestPlanner_DividesTheShardsOfSlowNodesThatASaturatedLeaderKeeps(t *testing.T) {
	m, planner := newLoadedModel(t, 5)
	nodeIDs := slices.Clone(m.plan.Topology.Shards[1].NodeIds)
	m.nodes[nodeIDs[3]].slowReason, m.nodes[nodeIDs[4]].slowReason = "test", "test"
	m.runUnderLoad(planner, time.Second, applyToAll(modelLoad{}))
	for range 20 {
		for id := 1; id < len(m.shards); id++ {
			m.nodes[m.shards[id].leaderID].replicas[uint32(id)].writeCount += 1000
		}
		m.runUnderLoad(planner, time.Second, func(nodeID uint32) modelLoad {
			return modelLoad{worker: 0.9, requestRate: 15_000, isSaturated: nodeID == nodeIDs[0]}
		})
	}
	require.Equal(t, 3, m.countLeaders())
	for id := 1; id < len(m.shards); id++ {
		require.LessOrEqual(t, m.countColocatedShards(id), len(m.shards)/3, "shard %d", id)
	}
}
