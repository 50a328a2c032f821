package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestRenewExpiry_CountsASuspensionAfterTheStartOfTheCall(t *testing.T) {
	const shardTimeMs = 1 << 40
	r := New(Config{}, &onelogv1.Routing{Shards: []*onelogv1.Routing_Shard{{}}})
	defer r.Close()
	message := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Put}}, Idempotency: &onelogv1.Idempotency{RetentionMs: 1}}
	c := r.newCall(t.Context(), message, nil, r.getNow())
	// The call is held, so it needs no link.
	c.wallOriginMs, c.clusterStartMs, c.isHeld = c.wallOriginMs-time.Hour.Milliseconds(), 1, true
	refusal := &onelogv1.Response{Outcome: request.Unknown, Error: &onelogv1.Error{
		Code: onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED, TimeEpoch: &onelogv1.TimeEpoch{Epoch: 2, AgeMs: 600_000},
	}}
	require.False(t, r.getShard(1).retryCall(attempt{call: c}, nil, refusal, r.getNow()), "the call precedes the epoch")
	refusal.Error.ShardTime = &onelogv1.ShardTime{TimeMs: shardTimeMs}
	require.True(t, r.getShard(1).retryCall(attempt{call: c}, nil, refusal, r.getNow()))
	require.NoError(t, message.UnmarshalVT(c.encoded))
	require.Less(t, message.RetryDeadlineMs, uint64(shardTimeMs))
}

func TestRenewEpoch_CountsASuspensionOfASessionCall(t *testing.T) {
	r := New(Config{}, &onelogv1.Routing{Shards: []*onelogv1.Routing_Shard{{}}})
	defer r.Close()
	refusal := &onelogv1.Response{Outcome: request.Unknown, Error: &onelogv1.Error{
		Code: onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED, TimeEpoch: &onelogv1.TimeEpoch{Epoch: 2, AgeMs: 600_000},
	}}
	for suspension, expected := range map[time.Duration]bool{0: true, time.Hour: false} {
		c := r.newCall(t.Context(), &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Put}}}, nil, r.getNow())
		c.wallOriginMs, c.isHeld, c.isUnknown = c.wallOriginMs-suspension.Milliseconds(), true, true
		s := &shard{id: 1, router: r, head: c}
		require.Equal(t, expected, s.retryCall(attempt{call: c}, nil, refusal, r.getNow()), "suspension %s", suspension)
	}
}
