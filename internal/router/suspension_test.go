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
	c := r.newCall(t.Context(), message, 0, nil, r.getNow())
	// The call is held, so it needs no link.
	c.wallOriginMs, c.isHeld = c.wallOriginMs-time.Hour.Milliseconds(), true
	require.True(t, r.getShard(1).renewExpiry(c, &onelogv1.ShardTime{TimeMs: shardTimeMs}, r.getNow()))
	require.NoError(t, message.UnmarshalVT(c.encoded))
	require.Less(t, message.RetryDeadlineMs, uint64(shardTimeMs))
}
