package server_test

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestStream_StartsNoRequestThatWaitedForMemoryBeyondItsTimeout(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
		const count = 100
		answerCount, timelyCount := serveLargeValues(c), new(atomic.Int64)
		batch := newBatch(request.Get, count)
		for _, message := range batch.Requests {
			message.TimeoutMs = 1000
		}
		time.AfterFunc(1100*time.Millisecond, func() { timelyCount.Store(answerCount.Load()) })
		responses, _ := exchangeBatch(t, open(t.Context(), 1), batch, 10*time.Second)
		require.Len(t, responses, count)
		require.Less(t, timelyCount.Load(), int64(count))
		require.Equal(t, timelyCount.Load(), answerCount.Load())
		requireNoCharges(t, c)
	})
}

// runWithAllProtocols runs a test whose write is a put with an idempotency key and without a deadline, sent to node 1.
// sendWrite returns the name of its outcome.
func runWithAllProtocols(t *testing.T, test func(t *testing.T, c *servertest.Cluster, sendWrite func() string)) {
	runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
		test(t, c, func() string {
			responses, _ := exchangeBatch(t, open(t.Context(), 1), newIdempotentBatch(time.Hour, 0), 0)
			return request.FormatOutcome(responses[0].Outcome)
		})
	})
	runWithUnaryProtocols(t, test)
}

func runWithUnaryProtocols(t *testing.T, test func(t *testing.T, c *servertest.Cluster, sendWrite func() string)) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		test(t, c, func() string {
			response, err := c.NewStub(1).Put(t.Context(), &onelogv1.PutRequest{Key: testKey, Idempotency: &onelogv1.Idempotency{Key: testKey}})
			if err != nil {
				response = getDetail(t, err)
			}
			return request.FormatOutcome(response.Outcome)
		})
	})
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		test(t, c, func() string {
			put, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://node1/v1/kv/key", nil)
			require.NoError(t, err)
			put.Header.Set("Idempotency-Key", "pay")
			response, err := c.NewHTTPClient().Do(put)
			require.NoError(t, err)
			defer response.Body.Close()
			reply := struct{ Outcome string }{request.FormatOutcome(request.Applied)}
			require.NoError(t, json.NewDecoder(response.Body).Decode(&reply))
			return reply.Outcome
		})
	})
}

func newEpochRefusal() *onelogv1.Response {
	return &onelogv1.Response{Outcome: request.Unknown, Error: &onelogv1.Error{
		Code: onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED, TimeEpoch: &onelogv1.TimeEpoch{Epoch: 7, AgeMs: 3_600_000},
	}}
}

func TestExchange_RepeatsInANewEpochAndKeepsAnUnknownOutcome(t *testing.T) {
	for expected, answerRepeat := range map[string]servertest.Handler{
		"applied": servertest.Attempt.Apply,
		"unknown": func(a servertest.Attempt) { a.Fail(request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_INVALID, 0) },
	} {
		runWithAllProtocols(t, func(t *testing.T, c *servertest.Cluster, sendWrite func() string) {
			c.SetHandler(func(a servertest.Attempt) {
				if a.Request.RetryTimeEpoch == 7 {
					answerRepeat(a)
				} else {
					a.Reply(newEpochRefusal())
				}
			})
			require.Equal(t, expected, sendWrite())
			require.Equal(t, []uint32{1, 1}, listNodeIDs(c.TakeWrites()))
			requireNoCharges(t, c)
		})
	}
}

func TestExchange_BoundsItsRenewals(t *testing.T) {
	runWithAllProtocols(t, func(t *testing.T, c *servertest.Cluster, sendWrite func() string) {
		c.SetHandler(func(a servertest.Attempt) { a.Reply(newEpochRefusal()) })
		require.Equal(t, "unknown", sendWrite())
		require.Len(t, c.TakeWrites(), 1+request.MaxRenewalCount)
	})
}

func TestUnaryCall_StartsItsDefaultTimeoutAgainAndIgnoresALateReply(t *testing.T) {
	runWithUnaryProtocols(t, func(t *testing.T, c *servertest.Cluster, sendWrite func() string) {
		c.SetHandler(func(a servertest.Attempt) {
			c.SetHandler(func(servertest.Attempt) {})
			time.AfterFunc(3*time.Second, func() { a.Reply(newEpochRefusal()) })
		})
		startTime := time.Now()
		require.Equal(t, "unknown", sendWrite())
		require.InDelta(t, 3+5, time.Since(startTime).Seconds(), 0.1)
		writes := c.TakeWrites()
		require.Len(t, writes, 2)
		synctest.Wait()
		require.Error(t, writes[1].Context.Err(), "the node must be able to drop the attempt")
		writes[1].Reply(&onelogv1.Response{Outcome: request.Applied, Results: []*onelogv1.Result{{Value: make([]byte, 1<<20)}}})
		requireNoCharges(t, c)
	})
}
