package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestTTL_HasItsOwnMarginBesideALongerOne(t *testing.T) {
	const shortMs, longMs = 1000, 1 << 40
	shard, bounds := newTestShard(t), &clock.Bounds{TTLStart: 1}
	shard.evaluator.SetClockBounds(bounds)
	transaction := buildPut("{a}lease", nil, shortMs)
	transaction.Operations = append(transaction.Operations, buildPut("{a}archive", nil, longMs).Operations...)
	shard.executeRequest(transaction)
	results := shard.executeRequest(&onelogv1.Request{Operations: []*onelogv1.Operation{buildGet("{a}lease"), buildGet("{a}archive")}}).Results
	require.Equal(t, shard.now+shortMs+bounds.GetTTLMargin(shortMs), results[0].ExpiresAtMs)
	require.Equal(t, shard.now+longMs+bounds.GetTTLMargin(longMs), results[1].ExpiresAtMs)
}
