package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestForeignResults_AreCountedAndMoveTheErasureEndToTheirLastExpiry(t *testing.T) {
	shard := newTestShard(t)
	shard.executeRequest(buildPut("{p}/name", []byte("secret"), 0))
	writeWithGet := func(homeKey, readKey string, retentionMs uint64) {
		message := buildPut(homeKey, nil, 0)
		message.Operations = append(message.Operations, buildGet(readKey))
		message.Session, message.Idempotency = nil, &onelogv1.Idempotency{Key: []byte(homeKey), RetentionMs: retentionMs}
		require.Len(t, shard.executeRequest(message).Results, 2)
		shard.applyAll()
	}
	writeWithGet("{p}/own", "{p}/name", 600_000)
	writeWithGet("{q}/absent", "{p}/absent", 600_000)
	require.Zero(t, shard.state.GetErasureEnd())

	writeWithGet("{q}/long", "{p}/name", 600_000)
	end := shard.state.GetErasureEnd()
	require.Greater(t, end, shard.now+600_000)
	writeWithGet("{q}/short", "{p}/name", 60_000)
	restarted, err := NewState(shard.state.Export())
	require.NoError(t, err)
	require.Equal(t, end, restarted.GetErasureEnd())
	require.Equal(t, foreignResults{count: 2, retentionEndMs: end}, restarted.foreignResults)

	// Retention time stands still, as in an outage.
	shard.stepClock(5000)
	shard.executeRequest(buildPut("{p}/name", nil, 0))
	shard.applyAll()
	require.Equal(t, end+5000, shard.state.GetErasureEnd())
	require.True(t, shard.state.HasUnloggedExpiry(end+5000))
}
