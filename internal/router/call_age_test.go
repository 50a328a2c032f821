package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestEncodeBatch_SendsTheCallAgeFromTheShortestRetryDeadlineOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := &link{router: &Router{startTime: time.Now()}}
		attempts := []attempt{{call: &call{}}, {call: &call{startedAt: time.Millisecond}}}
		time.Sleep(request.MinRetryDuration)
		batch := &onelogv1.RequestBatch{}
		require.NoError(t, batch.UnmarshalVT(sender.encodeBatch(nil, attempts, 0)[rpc.FrameHeaderSize:]))
		require.EqualValues(t, request.MinRetryDuration.Milliseconds(), batch.Requests[0].CallAgeMs)
		require.Zero(t, batch.Requests[1].CallAgeMs)
	})
}
