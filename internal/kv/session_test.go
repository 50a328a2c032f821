package kv

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const testSessionExpiry = 100_000

func setSession(request *onelogv1.Request, clientID, sequence uint64) *onelogv1.Request {
	request.Session = &onelogv1.Session{ClientId: clientID, Sequence: sequence, FirstUnanswered: 1, ExpiresAtMs: testSessionExpiry}
	return request
}

// buildLargeFailure returns a compare-and-set that fails with the value of the key "large".
func buildLargeFailure(clientID uint64) *onelogv1.Request {
	request := buildPut("large", nil, 0)
	request.Operations[0].Condition, request.Operations[0].ExpectedValue = onelogv1.Condition_CONDITION_VALUE, []byte("other")
	return setSession(request, clientID, 1)
}

// requireAtEveryStage runs check while the last entry is open, applied and flushed, and after restarts.
func (s *testShard) requireAtEveryStage(check func()) {
	for _, advance := range []func(){func() {}, s.applyAll, s.restartShard, s.flushAll, s.restartShard} {
		advance()
		check()
	}
}

func TestSession_RepeatsLargeResponsesWithoutKeepingThemInMemory(t *testing.T) {
	shard, value := newTestShard(t), bytes.Repeat([]byte{1}, 1<<20)
	shard.executeRequest(buildPut("large", value, 0))
	for clientID := uint64(1); clientID <= 40; clientID++ {
		shard.flushAll()
		require.Equal(t, onelogv1.Outcome_OUTCOME_CONDITION_FAILED, shard.executeRequest(buildLargeFailure(clientID)).Outcome)
	}
	// A second execution would now succeed.
	shard.executeRequest(buildPut("large", []byte("other"), 0))
	shard.requireAtEveryStage(func() {
		response := shard.executeRequest(buildLargeFailure(40))
		require.Equal(t, onelogv1.Outcome_OUTCOME_CONDITION_FAILED, response.Outcome)
		require.True(t, bytes.Equal(value, response.Results[0].Value))
	})
	require.Less(t, shard.state.sessions.size, 8<<10)

	// Other requests look for no session record.
	task := newTask(setSession(buildPut("small", nil, 0), 40, 2))
	require.Equal(t, onelogv1.Outcome_OUTCOME_APPLIED, shard.evaluator.EvaluateRequest(task, shard.now, &shard.scratch).GetOutcome())
	require.Len(t, task.lookups, 1)

	shard.applyAll()
	shard.now = testSessionExpiry
	requireError(t, shard.executeRequest(buildLargeFailure(40)), onelogv1.Outcome_OUTCOME_UNKNOWN, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED)
}

func TestSession_ExecutesOnceWhenTableIsFull(t *testing.T) {
	const requestCount = 250_000
	for name, build := range map[string]func(number uint64) *onelogv1.Request{
		"many clients":   func(number uint64) *onelogv1.Request { return setSession(buildIncrement(0, 0, 0), number, 1) },
		"never answered": func(number uint64) *onelogv1.Request { return setSession(buildIncrement(0, 0, 0), 1, number) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard := newTestShard(t)
			for number := uint64(1); number <= requestCount; number++ {
				shard.applyAll()
				if response := shard.executeRequest(build(number)); response.Error != nil {
					t.Fatalf("request %d: %v", number, response)
				}
			}
			shard.requireAtEveryStage(func() {
				for _, number := range []uint64{1, requestCount / 2, requestCount} {
					require.EqualValues(t, number, shard.executeRequest(build(number)).Results[0].Counter)
				}
			})
			require.InDelta(t, maxSessionTableSize, shard.state.sessions.size, 1<<10)

			shard.applyAll()
			shard.now = testSessionExpiry
			requireError(t, shard.executeRequest(build(requestCount)), onelogv1.Outcome_OUTCOME_UNKNOWN, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED)
			shard.applyAll()
			require.Zero(t, shard.state.sessions.size)
		})
	}
}
