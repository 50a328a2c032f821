package server_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// requireCallAges checks the local attempt of node 2, and the one that it has forwarded.
func requireCallAges(t *testing.T, c *servertest.Cluster, expected time.Duration) {
	t.Helper()
	writes := c.TakeWrites()
	require.Equal(t, []uint32{2, 1}, listNodeIDs(writes))
	for _, write := range writes {
		require.InDelta(t, expected.Milliseconds(), write.Request.CallAgeMs, 500)
	}
}

func TestHTTP_CountsTheCallAgeFromTheHeaders(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		body, bodyWriter := io.Pipe()
		time.AfterFunc(20*time.Second, func() { _ = bodyWriter.Close() })
		put, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://node2/v1/kv/key", body)
		require.NoError(t, err)
		put.Header = http.Header{"Idempotency-Key": {"pay"}, "Idempotency-Retention": {"5s"}}
		response, err := c.NewHTTPClient().Do(put)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		requireCallAges(t, c, 20*time.Second)
	})
}

func TestStream_AddsTheDelayOfABatchToItsCallAge(t *testing.T) {
	const retention, delay = time.Minute, 5 * time.Second
	for age, isRefused := range map[time.Duration]bool{
		20 * time.Second: false, minRetryDuration - time.Second: true, minRetryDuration: false, retention + minRetryDuration - time.Second: true,
	} {
		runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
			stream, first, delayed := open(t.Context(), 2), newBatch(request.Get, 1), newIdempotentBatch(retention, time.Minute)
			first.SentAtMs, delayed.SentAtMs = 1, 1
			delayed.Requests[0].RetryDeadlineMs, delayed.Requests[0].CallAgeMs = 1, uint32(age.Milliseconds())
			require.NoError(t, stream.SendFrame(encodeFrame(first)))
			time.Sleep(delay)
			responses, _ := exchangeBatch(t, stream, delayed, 0)
			require.Len(t, responses, 2)
			if isRefused {
				require.Equal(t, request.NotApplied, responses[1].Outcome)
				require.Equal(t, request.ReasonAbandoned, responses[1].Error.Reason)
				require.Empty(t, c.TakeWrites())
			} else {
				requireCallAges(t, c, age+delay)
			}
		})
	}
}

// A sender without timeouts does not correct sent_at_ms after a suspension, and takes "abandoned" for an overload.
func TestStream_RefusesADelayedCallWithoutTimeoutAndDrains(t *testing.T) {
	for delay, isRefused := range map[time.Duration]bool{minRetryDuration / 2: false, 2 * minRetryDuration: true} {
		runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
			exchangeOne := func(stream rpc.RequestStream, batch *onelogv1.RequestBatch) *onelogv1.ResponseBatch {
				require.NoError(t, stream.SendFrame(encodeFrame(batch)))
				received, err := stream.Recv()
				require.NoError(t, err)
				require.Len(t, received.Responses, 1)
				return received
			}
			stream, first, delayed := open(t.Context(), 2), newBatch(request.Get, 1), newIdempotentBatch(time.Minute, 0)
			first.SentAtMs, delayed.SentAtMs, delayed.Requests[0].RetryDeadlineMs = 1+uint64(delay.Milliseconds()), 1, 1
			exchangeOne(stream, first)
			if !isRefused {
				require.False(t, exchangeOne(stream, delayed).Draining)
				requireCallAges(t, c, delay)
				return
			}
			// A refusal does not reset the estimate, because the next batch may have been held too.
			for range 2 {
				received := exchangeOne(stream, delayed)
				require.Equal(t, request.NotApplied, received.Responses[0].Outcome)
				require.Equal(t, onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, received.Responses[0].Error.Code)
				require.True(t, received.Draining)
			}
			require.Empty(t, c.TakeWrites())
			require.Equal(t, request.Applied, exchangeOne(open(t.Context(), 2), delayed).Responses[0].Outcome)
		})
	}
}
