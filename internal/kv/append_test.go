package kv

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const entryPrefix = "{p}/entries/"

func buildAppend() *onelogv1.Request {
	return &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Append, Key: []byte(entryPrefix), Value: []byte("appended")}}}
}

func formatEntryKey(version int) string { return fmt.Sprintf("%s%020d", entryPrefix, version) }

func TestAppend_SkipsKeysThatACallerHasPut(t *testing.T) {
	const putCount = 300
	for name, storePuts := range map[string]func(*testShard){
		"proposed": func(*testShard) {},
		"applied":  (*testShard).applyAll,
		"flushed":  (*testShard).flushAll,
	} {
		t.Run(name, func(t *testing.T) {
			shard := newTestShard(t)
			for index := range putCount {
				shard.executeRequest(buildPut(formatEntryKey(putCount+1+index), []byte("put"), 0))
			}
			storePuts(shard)
			task := newTask(buildAppend())
			response := shard.evaluator.EvaluateRequest(task, shard.now, &shard.scratch)
			for fetchCount := 1; response == nil; fetchCount++ {
				require.LessOrEqual(t, fetchCount, 3)
				shard.fetchRecords(task)
				response = shard.evaluator.EvaluateRequest(task, shard.now, &shard.scratch)
			}
			result := response.Results[0]
			require.Greater(t, result.Version, uint64(2*putCount))
			require.Equal(t, formatEntryKey(int(result.Version)), string(result.Key))

			shard.applyAll()
			shard.restartShard()
			require.Greater(t, shard.executeRequest(buildPut("{p}", nil, 0)).Results[0].Version, result.Version)
		})
	}
}

func TestAppend_OutlivesTheRewindOfItsEntry(t *testing.T) {
	shard := newTimedShard(t)
	shard.stepClock(3_600_000)
	shard.executeRequest(buildPut("{p}/key", nil, 0))
	shard.flushAll()
	shard.stepClock(-3_600_000)
	shard.restartShard()
	message := buildAppend()
	message.Operations[0].TtlMs = 60_000
	shard.scratch.MayContain = func([]byte) bool { return false }
	version := shard.executeRequest(message).Results[0].Version
	shard.applyAll()
	require.Equal(t, version, shard.readRecord(formatEntryKey(int(version))).Version)
}

func TestAppend_SkipsKeysThatItsRequestNames(t *testing.T) {
	shard, message := newTestShard(t), buildPut(formatEntryKey(2), []byte("put"), 0)
	message.Operations = append(message.Operations, buildAppend().Operations[0], buildGet(formatEntryKey(3)))
	require.Equal(t, formatEntryKey(4), string(shard.executeRequest(message).Results[1].Key))
}

func TestAppend_NeedsOneFetchWhileOtherWritesTakeVersions(t *testing.T) {
	shard := newTestShard(t)
	shard.scratch.MayContain = nil
	task := newTask(buildAppend())
	require.Nil(t, shard.evaluator.EvaluateRequest(task, shard.now, &shard.scratch))
	shard.fetchRecords(task)
	for range 1000 {
		shard.executeRequest(buildPut("{p}", nil, 0))
	}
	require.Equal(t, formatEntryKey(1001), string(shard.evaluator.EvaluateRequest(task, shard.now, &shard.scratch).Results[0].Key))
}

func TestAppend_KeepsItsFetchAfterAnOperationThatEndsTheRequest(t *testing.T) {
	shard := newTestShard(t)
	shard.scratch.MayContain = nil
	shard.executeRequest(buildPut("{p}", bytes.Repeat([]byte("x"), 2*largeValueSize), 0))
	message := buildAppend()
	message.Operations = append([]*onelogv1.Operation{{Type: request.Check, Key: []byte("{p}"), Condition: onelogv1.Condition_CONDITION_ABSENT}}, message.Operations...)
	require.Equal(t, request.ConditionFailed, shard.executeRequest(message).GetOutcome())
}

func TestIncrement_ReadsALargeCounterThatMustBePresent(t *testing.T) {
	shard := newTestShard(t)
	shard.executeRequest(buildPut("counter", append(bytes.Repeat([]byte("0"), 2*largeValueSize), '7'), 0))
	shard.flushAll()
	message := buildIncrement(1, 1, 5000)
	message.Operations[0].Condition = onelogv1.Condition_CONDITION_PRESENT
	require.EqualValues(t, 8, shard.executeRequest(message).Results[0].Counter)
}
