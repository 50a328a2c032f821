package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	shortRetentionMs = 2000
	minGraceMs       = 30_000
)

// startCall returns the attempt of an increment that starts now.
func (s *testShard) startCall(key string, delta int64, retentionMs uint64) *onelogv1.Request {
	call := buildIncrement(0, 0, 0)
	call.Operations[0].Delta, call.Session, call.Idempotency = delta, nil, &onelogv1.Idempotency{Key: []byte(key), RetentionMs: retentionMs}
	call.RetryDeadlineMs, call.RetryTimeEpoch = s.now+uint64(request.GetRetryDurationMs(call.Idempotency)), s.evaluator.getTimeEpoch()
	return call
}

// applyAttempt lets waitMs pass, and then applies an attempt.
func (s *testShard) applyAttempt(waitMs uint64, call *onelogv1.Request) *onelogv1.Response {
	s.now += waitMs
	response := s.executeRequest(call)
	s.applyAll()
	return response
}

func TestIdempotency_CountsARecordUntilItExpires(t *testing.T) {
	shard := newTimedShard(t)
	shard.applyAttempt(0, shard.startCall("payment", 1, shortRetentionMs))
	for _, step := range []struct {
		waitMs          uint64
		counter         int64
		isPastRetention bool
	}{{shortRetentionMs - 1, 1, false}, {2, 1, true}, {minGraceMs - 2, 1, true}, {1, 2, false}} {
		shard.now += step.waitMs
		response := shard.applyAttempt(0, shard.startCall("payment", 1, shortRetentionMs))
		require.Equal(t, step.counter, response.Results[0].Counter)
		require.Equal(t, step.isPastRetention, response.IsPastRetention)
	}
}

func TestIdempotency_GivesNoCallTheResultOfALaterWrite(t *testing.T) {
	for _, laterDelta := range []int64{1, 100} {
		shard := newTimedShard(t)
		call := shard.startCall("payment", 1, shortRetentionMs)
		shard.applyAttempt(0, call)
		shard.now += shortRetentionMs + 1
		shard.applyAttempt(0, shard.startCall("payment", laterDelta, shortRetentionMs))
		require.EqualValues(t, 1, shard.applyAttempt(0, call).Results[0].Counter)

		shard.now += minGraceMs
		require.Equal(t, 1+laterDelta, shard.applyAttempt(0, shard.startCall("payment", laterDelta, shortRetentionMs)).Results[0].Counter)
		requireError(t, shard.applyAttempt(0, call), request.Unknown, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED)
	}
}
