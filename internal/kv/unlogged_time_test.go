package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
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

// A change of the voters delays the expiries until this time, and the part's TTL runs from its prepare.
func TestGetLastExpiry_CoversAnUndecidedPart(t *testing.T) {
	const ttlMs = 40_000
	for _, hasOnExpiry := range []bool{false, true} {
		shard, prepare := newTestShard(t), buildPut("{a}/hold", nil, ttlMs)
		prepare.Step = &onelogv1.Step{Type: request.Prepare, AttemptId: 1}
		if hasOnExpiry {
			require.Nil(t, request.SetOnExpiry(prepare.Operations[0], []*onelogv1.Operation{{Type: request.Increment, Key: []byte("{a}"), Delta: 1}}))
		}
		task := &Task{}
		task.Initialize(1, 1, prepare)
		require.Equal(t, request.Applied, shard.evaluator.EvaluateRequest(task, shard.now, &shard.scratch).GetOutcome())
		require.GreaterOrEqual(t, shard.evaluator.GetLastExpiry(), shard.now+ttlMs, "proposed")
		shard.applyAll()
		shard.restartShard()
		require.GreaterOrEqual(t, shard.evaluator.GetLastExpiry(), shard.now+ttlMs, "inherited")
	}
}
