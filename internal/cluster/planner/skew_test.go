package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
		m.runWithHotShard(planner, 3*balanceInterval, hotID, true)
		require.Zero(t, m.countColocatedShards(hotID))
		plan = m.plan
		m.runWithHotShard(planner, time.Minute, hotID, true)
		require.Same(t, plan, m.plan)
	}
	require.Equal(t, minConcentrationDelay, m.measureConcentrationDelay(planner, modelLoad{}, time.Hour))
}
