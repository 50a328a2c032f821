package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestAppendExpiryDelay_CoversFurtherDelaysWithTheLastOne(t *testing.T) {
	var delays []*nodev1.ExpiryDelay
	for index, delayMs := range []int64{clock.MaxDeviationMs + 1, 0, -1, 1, 2, 30, 4} {
		delays = appendExpiryDelay(delays, delayMs, uint64(index))
	}
	require.Equal(t, []*nodev1.ExpiryDelay{
		{DelayMs: clock.MaxDeviationMs}, {DelayMs: 1, EndTimeMs: 3}, {DelayMs: 2, EndTimeMs: 4}, {DelayMs: 30, EndTimeMs: 6},
	}, delays)
}
