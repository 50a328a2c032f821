package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestDeclinedTransaction_ReportsNoVersionThatALaterWriteGets(t *testing.T) {
	shard := newTestShard(t)
	shard.executeRequest(buildPut("balance", []byte("26"), 0))
	buildDebit := func(amount int64) *onelogv1.Operation {
		return &onelogv1.Operation{Type: request.Increment, Key: []byte("balance"), Delta: -amount, Min: new(int64(0))}
	}
	declined := shard.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{buildDebit(25), buildDebit(2)}})
	require.Equal(t, request.ConditionFailed, declined.Outcome)
	require.EqualValues(t, 1, declined.Results[0].Counter)

	stale := buildPut("balance", []byte("0"), 0)
	stale.Operations[0].Condition, stale.Operations[0].ExpectedVersion = onelogv1.Condition_CONDITION_VERSION, declined.Results[0].Version
	require.Equal(t, request.ConditionFailed, shard.executeRequest(stale).Outcome)
	shard.executeRequest(buildPut("balance", []byte("526"), 0))
	require.Equal(t, request.ConditionFailed, shard.executeRequest(stale).Outcome)
}

func TestImportedPut_KeepsAVersionAboveTheLimitOnlyBelowTheCounter(t *testing.T) {
	const version = request.MaxImportedVersion + 5
	shard := newTestShard(t)
	require.EqualValues(t, 1, shard.importRecord(1, "a", version, 0))
	counter := buildPut("a", nil, 0)
	counter.Operations[0].Imported = &onelogv1.Imported{VersionCounter: version + 1, ImportId: 1}
	shard.executeRequest(counter)
	require.EqualValues(t, version, shard.importRecord(1, "b", version, 0))
}
