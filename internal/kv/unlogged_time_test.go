package kv

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestObserveClusterTime_ReturnsTheTimeThatWasReachedBeforeAStepBack(t *testing.T) {
	const startMs, idleMs, stepMs = 1 << 30, 700, 60_000
	shard := newTestShard(t)
	shard.now = startMs
	require.Zero(t, shard.evaluator.ObserveClusterTime(startMs))
	shard.now += idleMs
	require.EqualValues(t, startMs+idleMs, shard.evaluator.ObserveClusterTime(shard.now-stepMs))
	shard.evaluator.ConfirmStepBack()
	require.Zero(t, shard.evaluator.ObserveClusterTime(shard.now-stepMs))
}
