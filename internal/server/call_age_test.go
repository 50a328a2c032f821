package server_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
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
