package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestImportedPut_KeepsVersionUnlessThatLowersOrReusesIt(t *testing.T) {
	shard := newTestShard(t)
	importRecord := func(key, value string, version uint64) uint64 {
		message := buildPut(key, []byte(value), 0)
		message.Operations[0].Imported = &onelogv1.Imported{Version: version}
		defer shard.flushAll()
		return shard.executeRequest(message).Results[0].Version
	}
	require.EqualValues(t, 100, importRecord("a", "x", 100))
	require.EqualValues(t, 7, importRecord("b", "x", 7), "a version below the shard's counter")
	require.EqualValues(t, 100, importRecord("a", "x", 100), "a repeat")
	require.EqualValues(t, 101, importRecord("a", "y", 100), "another value at the same version")
	require.EqualValues(t, 102, importRecord("a", "x", 100), "an older record")
	require.EqualValues(t, 102, importRecord("a", "x", 100), "a repeat of the older record")
	require.EqualValues(t, 500, importRecord("b", "z", 500))
	require.EqualValues(t, 8, importRecord("c", "z", 8))
	shard.restartShard()
	require.EqualValues(t, 501, shard.executeRequest(buildPut("c", nil, 0)).Results[0].Version)
}

func TestImportedIdempotencyRecord_IsRefusedWhenItsResponseDoesNotFit(t *testing.T) {
	shard, retry := newTestShard(t), buildPut("a", nil, 0)
	retry.Idempotency = &onelogv1.Idempotency{Key: []byte("payment")}
	fingerprint := computeFingerprint(retry.Operations, &Scratch{})
	damaged := newResponse(onelogv1.Outcome_OUTCOME_CONDITION_FAILED, 1)
	damaged.FailedIndex = 1
	message := buildPut("a", appendResponse(fingerprint[:], damaged), 1000)
	message.Operations[0].Imported = &onelogv1.Imported{Version: 1, IdempotencyKey: retry.Idempotency.Key}
	shard.executeRequest(message)
	requireError(t, shard.executeRequest(retry), onelogv1.Outcome_OUTCOME_NOT_APPLIED, onelogv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_MISMATCH)
}
