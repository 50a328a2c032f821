package server_test

import (
	"cmp"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const minRetryDuration = 30 * time.Second

func newIdempotentBatch(retention, timeout time.Duration) *onelogv1.RequestBatch {
	batch := newBatch(request.Put, 1)
	batch.Requests[0].Idempotency = &onelogv1.Idempotency{Key: testKey, RetentionMs: uint64(retention.Milliseconds())}
	batch.Requests[0].TimeoutMs = uint32(timeout.Milliseconds())
	return batch
}

func TestHTTP_CountsTheRetryDeadlineFromTheHeaders(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		body, bodyWriter := io.Pipe()
		time.AfterFunc(20*time.Second, func() { _ = bodyWriter.Close() })
		put, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://node1/v1/kv/key", body)
		require.NoError(t, err)
		put.Header = http.Header{"Idempotency-Key": {"pay"}, "Idempotency-Retention": {"5s"}}
		expectedMs := c.Nodes[1].GetClusterTime() + uint64(minRetryDuration.Milliseconds())
		response, err := c.NewHTTPClient().Do(put)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.InDelta(t, expectedMs, c.TakeWrites()[0].Request.RetryDeadlineMs, 500)
	})
}

func TestNodeWithoutClusterTime_DatesNoCallByItsWallClock(t *testing.T) {
	sendHTTP := func(t *testing.T, c *servertest.Cluster) {
		put, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://node1/v1/kv/key", nil)
		require.NoError(t, err)
		put.Header = http.Header{"Idempotency-Key": {"pay"}, "Idempotency-Retention": {"5s"}}
		response, err := c.NewHTTPClient().Do(put)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	sendThroughClient := func(t *testing.T, c *servertest.Cluster) {
		_, err := c.NewClient(client.Config{}).Put(t.Context(), string(testKey), nil, client.WithIdempotencyKey("pay"), client.WithRetention(5*time.Second))
		require.NoError(t, err)
	}
	for _, sendWrite := range []func(*testing.T, *servertest.Cluster){sendHTTP, sendThroughClient} {
		// A relay that has lost an attempt answers with an expired session, but without the shard's time.
		for _, firstFailure := range []onelogv1.ErrorCode{0, onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED} {
			runTest(t, func(t *testing.T, c *servertest.Cluster) {
				startTime := c.Nodes[1].GetClusterTime()
				setClockError := func(clockError time.Duration) {
					for _, node := range c.Nodes[1:] {
						node.ClockError.Store(int64(clockError))
						node.LacksClusterTime.Store(clockError != 0)
					}
				}
				setClockError(10 * time.Minute)
				routing, err := c.NewStub(1).GetRouting(t.Context(), &onelogv1.GetRoutingRequest{})
				require.NoError(t, err)
				require.Greater(t, routing.ClusterTimeMs, startTime, "the client of format version 1 needs the wall clock")
				var attemptCount atomic.Int32
				c.SetHandler(func(a servertest.Attempt) {
					if a.IsWrite() && attemptCount.Add(1) == 1 && firstFailure != 0 {
						setClockError(0)
						a.Fail(request.Unknown, firstFailure, 0)
					} else {
						applyWithinDeadline(a, startTime)
					}
				})
				sendWrite(t, c)
				require.InDelta(t, startTime+uint64(minRetryDuration.Milliseconds()), slices.MaxFunc(c.TakeWrites(), func(a, b servertest.Attempt) int {
					return cmp.Compare(a.Request.RetryDeadlineMs, b.Request.RetryDeadlineMs)
				}).Request.RetryDeadlineMs, 5000)
			})
		}
	}
}

func TestStream_RenewsAnUndatedCallAfterALostAttemptWithoutClusterTime(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
		startTime := c.Nodes[1].GetClusterTime()
		c.Nodes[1].LacksClusterTime.Store(true)
		c.SetHandler(func(a servertest.Attempt) {
			c.SetHandler(func(a servertest.Attempt) { applyWithinDeadline(a, startTime) })
			a.Fail(request.Unknown, onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, 0)
		})
		responses, _ := exchangeBatch(t, open(t.Context(), 1), newIdempotentBatch(time.Second, 10*time.Second), 0)
		require.Equal(t, request.Applied, responses[0].Outcome)
	})
}

func applyWithinDeadline(a servertest.Attempt, shardTimeMs uint64) {
	if !a.IsWrite() || a.Request.RetryDeadlineMs > shardTimeMs {
		a.Apply()
		return
	}
	a.Reply(&onelogv1.Response{Outcome: request.Unknown, Error: &onelogv1.Error{
		Code: onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED, ShardTime: &onelogv1.ShardTime{TimeMs: shardTimeMs},
	}})
}

func TestStream_KeepsAResultWhileAClientWithoutRetryDeadlineMayRetry(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
		for timeout, retryDuration := range map[time.Duration]time.Duration{time.Second: minRetryDuration, time.Minute: time.Minute, 0: request.MaxRetryDuration} {
			_, _ = exchangeBatch(t, open(t.Context(), 1), newIdempotentBatch(time.Second, timeout), 0)
			retention := time.Duration(c.TakeWrites()[0].Request.Idempotency.RetentionMs) * time.Millisecond
			require.Equal(t, time.Second+retryDuration, retention+minRetryDuration)
		}
	})
}

// runWithUnaryAndStream runs a test whose write is a put with a retention of 4 s, which it sends to node 1.
func runWithUnaryAndStream(t *testing.T, test func(t *testing.T, c *servertest.Cluster, sendWrite func() *onelogv1.Response)) {
	const retention, timeout = 4 * time.Second, 10 * time.Second
	runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
		test(t, c, func() *onelogv1.Response {
			responses, _ := exchangeBatch(t, open(t.Context(), 1), newIdempotentBatch(retention, timeout), 0)
			return responses[0]
		})
	})
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		test(t, c, func() *onelogv1.Response {
			response, err := c.NewStub(1).Put(t.Context(), &onelogv1.PutRequest{Key: testKey, Idempotency: newIdempotentBatch(retention, 0).Requests[0].Idempotency})
			if err != nil {
				return getDetail(t, err)
			}
			return response
		})
	})
}

func TestResultPastItsRetention_IsDefiniteOnlyWithoutAnUnknownAttempt(t *testing.T) {
	runWithUnaryAndStream(t, func(t *testing.T, c *servertest.Cluster, sendWrite func() *onelogv1.Response) {
		replayResult := func(a servertest.Attempt) {
			a.Reply(&onelogv1.Response{Outcome: request.Applied, Results: []*onelogv1.Result{{Version: 1}}, IsPastRetention: true})
		}
		c.SetHandler(replayResult)
		require.Equal(t, request.Applied, sendWrite().Outcome)
		c.SetHandler(func(a servertest.Attempt) {
			c.SetHandler(replayResult)
			a.Fail(request.Unknown, onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, 0)
		})
		require.Equal(t, request.Unknown, sendWrite().Outcome)
	})
}

func TestForwarding_RetriesThroughAnOverloadAfterAnUnknownLocalAttempt(t *testing.T) {
	runWithUnaryAndStream(t, func(t *testing.T, c *servertest.Cluster, sendWrite func() *onelogv1.Response) {
		c.SetHandler(func(a servertest.Attempt) {
			c.SetHandler(func(a servertest.Attempt) { a.Fail(request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, 0) })
			time.AfterFunc(3*time.Second, func() { c.SetHandler(servertest.Attempt.Apply) })
			a.Fail(request.Unknown, onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, 0)
		})
		require.Equal(t, request.Applied, sendWrite().Outcome)
	})
}
