package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/placement"
)

const observationTime = rateSampleCount * rateSampleInterval

// runWithHotShards gives each of hotIDs 50,000 requests per second, and each other shard 1,000. Two
// hot shards saturate the nodes of a copyset. It returns the number of replicas that were added.
func (m *model) runWithHotShards(planner *Planner, duration time.Duration, hotIDs ...uint32) int {
	previousCount := m.actionCounts[AddLearner]
	for range duration / time.Second {
		hotCounts := map[uint32]int{}
		for id := uint32(1); int(id) < len(m.shards); id++ {
			replica := m.nodes[m.shards[id].leaderID].replicas[id]
			if replica.writeCount += 1000; slices.Contains(hotIDs, id) {
				replica.writeCount += 49_000
				for _, nodeID := range m.plan.Topology.Shards[id].NodeIds {
					hotCounts[nodeID]++
				}
			}
		}
		m.runUnderLoad(planner, time.Second, func(nodeID uint32) modelLoad {
			return modelLoad{worker: 0.8, requestRate: 40_000, isSaturated: hotCounts[nodeID] >= 2}
		})
	}
	return m.actionCounts[AddLearner] - previousCount
}

func (m *model) listCopysets() []placement.Copyset { return placement.ListCopysets(m.plan.Topology) }

func TestPlanner_SwapsHotShardsOnlyForALastingLoadAndOncePerInterval(t *testing.T) {
	m, planner := newLoadedModel(t, 15)
	hotIDs := m.listCopysets()[0].ShardIDs[:3]
	require.Zero(t, m.runWithHotShards(planner, observationTime/3, hotIDs...), "a burst")
	require.Zero(t, m.runWithHotShards(planner, 2*observationTime))

	require.Equal(t, 2*minSwapLimit*5, m.runWithHotShards(planner, 3*observationTime, hotIDs...))
	require.Empty(t, m.findDifference())
	copysets := m.listCopysets()
	require.Len(t, copysets, 3)
	for _, copyset := range copysets {
		require.Len(t, copyset.ShardIDs, 50)
		require.Len(t, slices.DeleteFunc(slices.Clone(hotIDs), func(id uint32) bool { return !slices.Contains(copyset.ShardIDs, id) }), 1)
	}
	spreadCount := len(slices.DeleteFunc(slices.Clone(copysets), func(copyset placement.Copyset) bool { return copyset.IsConcentrated }))
	require.LessOrEqual(t, spreadCount, 1, "a hot shard keeps the arrangement of its destination")

	hotIDs = copysets[1].ShardIDs[10:13]
	require.Zero(t, m.runWithHotShards(planner, 3*observationTime, hotIDs...), "within swapInterval")
	m.now = m.now.Add(swapInterval)
	require.NotZero(t, m.runWithHotShards(planner, 2*observationTime, hotIDs...))
}

// A bulk load overloads every copyset, and the slower ones serve less of it.
func TestPlanner_SwapsNoShardWithACopysetThatServesLittleBecauseItIsOverloaded(t *testing.T) {
	m, planner := newLoadedModel(t, 10)
	slowCopyset := m.listCopysets()[1]
	for range 3 * observationTime / time.Second {
		for id := uint32(1); int(id) < len(m.shards); id++ {
			m.nodes[m.shards[id].leaderID].replicas[id].writeCount += map[bool]uint64{true: 500, false: 1000}[slices.Contains(slowCopyset.ShardIDs, id)]
		}
		m.runUnderLoad(planner, time.Second, applyToAll(saturatingLoad))
	}
	require.Zero(t, m.actionCounts[AddLearner])
}

func TestPlanner_SwapsNoShardOfACopysetWithAFailedNode(t *testing.T) {
	m, _ := newLoadedModel(t, 10)
	planner, copysets := New(m.plan, time.Hour), m.listCopysets()
	failedID := copysets[1].NodeIDs[4]
	m.nodes[failedID].isDown = true
	require.Zero(t, m.runWithHotShards(planner, 2*observationTime, copysets[0].ShardIDs[:2]...))
	m.nodes[failedID].isDown = false
	require.NotZero(t, m.runWithHotShards(planner, 2*observationTime, copysets[0].ShardIDs[:2]...))
}
