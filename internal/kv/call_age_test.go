package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// unloggedStepMs is a step back of cluster time between the start of a call and its first attempt.
const unloggedStepMs = 600_000

func TestCall_DatedBeforeAnUnloggedStepBackAppliesOnceAfterAnyDelay(t *testing.T) {
	for delayMs := uint64(0); delayMs <= 2*unloggedStepMs; delayMs += 5000 {
		shard := newTimedShard(t)
		call := shard.startCall("payment", 1, shortRetentionMs)
		shard.applyAttempt(0, call.CloneVT())
		call.RetryDeadlineMs, call.CallAgeMs = call.RetryDeadlineMs+unloggedStepMs, uint32(delayMs)
		if response := shard.applyAttempt(delayMs, call); response.Outcome != request.Unknown || delayMs < shortRetentionMs+minGraceMs {
			require.Nil(t, response.Error, "delay %d ms", delayMs)
			require.EqualValues(t, 1, response.Results[0].Counter, "delay %d ms", delayMs)
		}
	}
}

func TestCall_DatedBeforeAnUnloggedStepBackGetsNoResultOfALaterWrite(t *testing.T) {
	shard := newTimedShard(t)
	call := shard.startCall("payment", 1, shortRetentionMs)
	shard.applyAttempt(0, call.CloneVT())
	shard.now += unloggedStepMs
	require.EqualValues(t, 2, shard.applyAttempt(0, shard.startCall("payment", 1, shortRetentionMs)).Results[0].Counter)
	call.RetryDeadlineMs, call.CallAgeMs = call.RetryDeadlineMs+unloggedStepMs, unloggedStepMs
	requireError(t, shard.applyAttempt(0, call), request.Unknown, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED)
}
