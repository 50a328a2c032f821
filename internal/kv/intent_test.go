package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestPrepare_IsRefusedForOverdueIntentsOnlyIfItsHomeHasOne(t *testing.T) {
	const shardCount = 64
	shard, attemptID := newTestShard(t), uint64(0)
	prepare := func(homeShard uint32, valueSize int) onelogv1.Outcome {
		attemptID++
		message, task := buildPut(fmt.Sprint("key", attemptID), make([]byte, valueSize), 0), &Task{}
		message.Step = &onelogv1.Step{Type: request.Prepare, AttemptId: attemptID, SenderSlot: uint32(keyspace.GetFirstSlot(homeShard, shardCount)) + uint32(attemptID)}
		task.Initialize(1, shardCount, message)
		return shard.evaluator.EvaluateRequest(task, shard.now, &shard.scratch).Outcome
	}
	fillBudget := func(homeShard uint32) {
		for prepare(homeShard, request.MaxValueSize) == request.Applied {
			require.Less(t, attemptID, uint64(100))
		}
	}
	shard.sessionBudget = maxTransactionBudget
	fillBudget(2)
	require.Equal(t, request.NotApplied, prepare(3, 1))
	shard.now += overdueAgeMs
	require.Equal(t, request.NotApplied, prepare(2, 1))
	require.Equal(t, request.Applied, prepare(3, request.MaxValueSize))

	shard.applyAll()
	shard.restartShard()
	require.Equal(t, request.NotApplied, prepare(2, 1))
	require.Equal(t, request.Applied, prepare(4, 1))

	for homeShard := uint32(5); homeShard < 15; homeShard++ {
		shard.now += overdueAgeMs
		fillBudget(homeShard)
	}
	require.InDelta(t, maxTransactionBudget+maxOverdueSize, shard.evaluator.locks.GetSize(), request.MaxValueSize+storedOverhead)
}

// BenchmarkEscrow measures a prepare and a commit on one counter, with their application on the leader.
func BenchmarkEscrow(b *testing.B) {
	const stepsPerEntry = 32
	for _, pendingCount := range []int{2 * stepsPerEntry, 16384} {
		b.Run(fmt.Sprint(pendingCount, " pending"), func(b *testing.B) {
			shard, intentIDs := newTestShard(b), make([]uint64, pendingCount)
			shard.sessionBudget = maxTransactionBudget
			shard.executeRequest(buildIncrement(1, 1, 5000))
			step, credit := &onelogv1.Step{}, buildIncrement(1, 1, 5000).Operations
			message, task := &onelogv1.Request{Step: step}, &Task{}
			evaluateStep := func(stepType onelogv1.Step_Type, attemptNumber int, operations []*onelogv1.Operation) uint64 {
				step.Type, step.AttemptId, step.IntentId = stepType, uint64(attemptNumber+1), intentIDs[attemptNumber%pendingCount]
				*task, message.Operations = Task{}, operations
				task.Initialize(1, 1, message)
				response := shard.evaluator.EvaluateRequest(task, shard.now, &shard.scratch)
				if response.GetOutcome() != request.Applied {
					b.Fatalf("step %v has the response %v", step, response)
				}
				return response.IntentId
			}
			shard.applyAll()
			b.ReportAllocs()
			loggedBytes := 0
			for number := 0; b.Loop(); number++ {
				if number >= pendingCount {
					evaluateStep(request.Commit, number-pendingCount, nil)
				}
				if intentIDs[number%pendingCount] = evaluateStep(request.Prepare, number, credit); number%stepsPerEntry == 0 {
					loggedBytes += shard.evaluator.GetEntrySize()
					shard.applyAll()
					shard.log, shard.appliedCount = nil, 0
				}
			}
			b.ReportMetric(float64(loggedBytes)/float64(b.N), "log-B/op")
		})
	}
}
