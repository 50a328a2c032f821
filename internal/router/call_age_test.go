package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestEncodeBatch_SendsTheCallAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, wallMs := &link{router: &Router{startTime: time.Now()}}, time.Now().UnixMilli()
		time.Sleep(time.Second)
		for name, test := range map[string]struct {
			call     *call
			expected uint32
		}{
			"young":               {&call{startedAt: time.Millisecond}, 0},
			"old":                 {&call{}, 1000},
			"forwarded":           {&call{priorAgeMs: 40_000}, 41_000},
			"suspended":           {&call{retryDurationMs: 1, wallOriginMs: wallMs - 60_000}, 61_000},
			"wall clock set back": {&call{retryDurationMs: 1, wallOriginMs: wallMs + 60_000}, 1000},
		} {
			batch := &onelogv1.RequestBatch{}
			require.NoError(t, batch.UnmarshalVT(sender.encodeBatch(nil, []attempt{{call: test.call}}, 0)[rpc.FrameHeaderSize:]))
			require.Equal(t, test.expected, batch.Requests[0].CallAgeMs, name)
		}
	})
}
