package kv

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func (s *testShard) beginErasure() {
	s.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Erase, Key: []byte("p")}}})
}

// listLiveKeys returns the engine keys of the applied records, without their prefixes.
func (s *testShard) listLiveKeys() (keys []string) {
	for key, record := range s.listRecords() {
		if len(record) > 0 {
			keys = append(keys, key[keyspace.PrefixSize:])
		}
	}
	return keys
}

func TestErasure_RunsNoOnExpiryAndLeavesNoRecord(t *testing.T) {
	shard := newTestShard(t)
	shard.executeRequest(buildPut("{q}/other", nil, 0))
	shard.executeRequest(buildPut("{p}/name", nil, 0))
	shard.executeRequest(buildHold(t, "{p}/overdue", 5, 1))
	shard.executeRequest(buildHold(t, "{p}/pending", 5000, 1))
	shard.beginErasure()
	shard.now += 10
	shard.sweepAll()
	require.Equal(t, []string{"{q}/other"}, shard.listLiveKeys())
	require.Empty(t, shard.state.erasures)
}

// Otherwise a read of several shards could return an erased record beside a write that has followed the erasure.
func TestErasure_WaitsForTheReadLocksOfItsPartition(t *testing.T) {
	shard, step := newTestShard(t), &onelogv1.Step{Type: request.Lock, AttemptId: 1}
	shard.executeRequest(buildPut("{p}/name", []byte("secret"), 0))
	step.IntentId = shard.executeRequest(&onelogv1.Request{Step: step, Operations: []*onelogv1.Operation{buildGet("{p}/name")}}).IntentId
	shard.beginErasure()
	shard.sweepAll()
	require.Equal(t, []string{"{p}/name"}, shard.listLiveKeys())
	require.True(t, shard.evaluator.UnlockRead(step, shard.now))
	shard.sweepAll()
	require.Empty(t, shard.listLiveKeys())
}

func TestErasure_WaitsForTheIntentsOfItsPartition(t *testing.T) {
	shard, prepare := newTestShard(t), buildPut("{p}/name", []byte("secret"), 0)
	prepare.Session, prepare.Step = nil, &onelogv1.Step{Type: request.Prepare, AttemptId: 1}
	intentID := shard.executeRequest(prepare).IntentId
	shard.beginErasure()
	shard.sweepAll()
	require.Len(t, shard.state.erasures, 1)
	shard.executeRequest(&onelogv1.Request{Step: &onelogv1.Step{Type: request.Commit, AttemptId: 1, IntentId: intentID}})
	shard.sweepAll()
	require.Empty(t, shard.state.erasures)
	require.NotContains(t, strings.Join(shard.listLiveKeys(), " "), "{p}")
}
