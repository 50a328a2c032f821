package kv

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSession_KeepsItsTableWithinTheBudgetOfTheNode(t *testing.T) {
	const requestCount = 2000
	shard := newTestShard(t)
	shard.sessionBudget = 8 << 10
	// The second round repeats every request.
	for range 2 {
		for number := uint64(1); number <= requestCount; number++ {
			require.EqualValues(t, number, shard.executeRequest(setSession(buildIncrement(0, 0, 0), 1, number)).Results[0].Counter)
			shard.applyAll()
		}
		require.InDelta(t, shard.sessionBudget, shard.state.sessions.size, 1<<10)
		shard.flushAll()
		shard.restartShard()
	}
}
