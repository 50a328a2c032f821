package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const yearMs = 365 * 24 * 60 * 60 * 1000

func (s *testShard) buildPositionedPut(position *onelogv1.ImportPosition) *onelogv1.Request {
	message := buildPut(fmt.Sprint("key", position.Index), nil, 0)
	message.ImportPosition, message.Session = position, &onelogv1.Session{ClientId: 1, Sequence: 1, ExpiresAtMs: s.now + 1000}
	return message
}

// writePosition reports whether the shard has stored a record.
func (s *testShard) writePosition(position *onelogv1.ImportPosition) (isWritten bool) {
	lastVersion := s.evaluator.lastVersion
	require.Equal(s.t, request.Applied, s.executeRequest(s.buildPositionedPut(position)).Outcome)
	return s.evaluator.lastVersion > lastVersion
}

func TestImportPosition_IsWrittenOnceInAnyOrderAndAfterAnyTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard, lastBatches, isWritten := newTestShard(t), map[uint64]uint64{}, map[[3]uint64]bool{}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				importID, batch := rapid.Uint64Range(1, 2).Draw(t, "importID"), rapid.Uint64Range(1, 3).Draw(t, "batch")
				firstIndex := rapid.SampledFrom([]uint32{0, 3, 9, 700, request.MaxImportBatchSize - 12}).Draw(t, "firstIndex")
				for offset := range rapid.Uint32Range(1, 12).Draw(t, "count") {
					id := [3]uint64{importID, batch, uint64(firstIndex + offset)}
					require.Equal(t, batch >= lastBatches[importID] && !isWritten[id],
						shard.writePosition(&onelogv1.ImportPosition{ImportId: importID, Batch: batch, Index: firstIndex + offset}))
					isWritten[id], lastBatches[importID] = true, max(lastBatches[importID], batch)
				}
			},
			"delete":      func(*rapid.T) { shard.deleteRecord("key0") },
			"advanceTime": func(*rapid.T) { shard.sealEntry(); shard.now += yearMs },
			"flush":       func(*rapid.T) { shard.flushAll() },
			"restart":     func(*rapid.T) { shard.applyAll(); shard.restartShard() },
		})
	})
}

func TestImportPosition_RepeatsTheOutcomeOfItsCondition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard, outcomes := newTestShard(t), map[uint32]onelogv1.Outcome{}
		shard.formatVersion = rapid.Uint32Range(failedPositionsFormatVersion-1, failedPositionsFormatVersion).Draw(t, "formatVersion")
		putIfAbsent := func(batch uint64, index uint32) onelogv1.Outcome {
			message := shard.buildPositionedPut(&onelogv1.ImportPosition{ImportId: 1, Batch: batch, Index: index})
			message.Operations[0].Condition = onelogv1.Condition_CONDITION_ABSENT
			return shard.executeRequest(message).Outcome
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				firstIndex, exists := rapid.SampledFrom([]uint32{0, 3, 9, 700, request.MaxImportBatchSize - 12}).Draw(t, "firstIndex"), rapid.Bool().Draw(t, "exists")
				for offset := range rapid.Uint32Range(1, 12).Draw(t, "count") {
					index := firstIndex + offset
					expected, isRepeat := outcomes[index]
					if !isRepeat && exists {
						shard.executeRequest(buildPut(fmt.Sprint("key", index), nil, 0))
						expected = request.ConditionFailed
					} else if !isRepeat || shard.formatVersion < failedPositionsFormatVersion {
						expected = request.Applied
					}
					require.Equal(t, expected, putIfAbsent(1, index))
					outcomes[index] = expected
				}
			},
			"restart": func(*rapid.T) { shard.flushAll(); shard.restartShard() },
		})
		shard.deleteRecord("key0")
		require.Equal(t, request.Applied, putIfAbsent(2, 0))
		require.Equal(t, request.Applied, putIfAbsent(2, 0), "a repeat in the next batch")
	})
}

func TestImportPosition_RaisesTheVersionsToTheTime(t *testing.T) {
	shard := newTimedShard(t)
	response := shard.executeRequest(shard.buildPositionedPut(&onelogv1.ImportPosition{ImportId: 1, Batch: 1}))
	require.Greater(t, response.Results[0].Version, shard.now*microsecondsPerMillisecond)
	shard.applyAll()
	require.Equal(t, response.Results[0].Version, shard.state.lastVersion)
}

func TestImportPosition_ExpiresAfterTheEndAndItsDelayedAttempts(t *testing.T) {
	shard, position := newTestShard(t), &onelogv1.ImportPosition{ImportId: 1, Batch: 5, Index: 7}
	delayed := shard.buildPositionedPut(position)
	require.True(t, shard.writePosition(position))
	require.False(t, shard.writePosition(&onelogv1.ImportPosition{ImportId: 1, Batch: 9, EndsImport: true}))
	require.False(t, shard.writePosition(position))
	shard.flushAll()
	progress, err := keyspace.DecodeRecord(shard.engine[string(newTask(delayed).appendKey(nil, 1))])
	require.NoError(t, err)
	require.Equal(t, shard.now+maxSessionLifetimeMs, progress.ExpiresAt)

	shard.now = progress.ExpiresAt
	requireError(t, shard.executeRequest(delayed), request.Unknown, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED)
}

// The import of release 992f56b7 sends such puts for a pipe without a checkpoint.
func TestImportWithoutPositions_RaisesTheVersionsToTheTime(t *testing.T) {
	shard := newTimedShard(t)
	require.EqualValues(t, 1, shard.executeRequest(buildPut("other", nil, 0)).Results[0].Version)
	for range 2 {
		message := buildPut("key", nil, 0)
		message.IsBulk = true
		version := shard.executeRequest(message).Results[0].Version
		require.Greater(t, version, shard.now*microsecondsPerMillisecond)
		shard.applyAll()
		require.Equal(t, version, shard.state.lastVersion)
		shard.now += yearMs
	}
}
