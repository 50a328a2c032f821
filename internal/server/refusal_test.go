package server_test

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func refuseEveryRequest(c *servertest.Cluster, reason onelogv1.RefusalReason) {
	c.SetHandler(func(a servertest.Attempt) {
		a.Reply(request.NewRefusal(0, request.NewRefusalError(reason, "mock refusal")))
	})
}

func TestHTTP_NamesRefusalReasonAndCountsOnlyThoseOfServer(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		fetchError := func() (reply jsonapi.Error) {
			get, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://node1/v1/kv/key", nil)
			require.NoError(t, err)
			response, err := c.NewHTTPClient().Do(get)
			require.NoError(t, err)
			defer response.Body.Close()
			require.NoError(t, json.NewDecoder(response.Body).Decode(&reply))
			return reply
		}
		refuseEveryRequest(c, request.ReasonWorkerLimit)
		require.Equal(t, jsonapi.Error{Code: "overloaded", Reason: "worker_limit", Message: "mock refusal", Outcome: "not_applied"}, fetchError())
		require.Zero(t, c.Nodes[1].RefusalCounts[request.ReasonWorkerLimit].Load())

		c.Topology.Store(nil)
		require.Equal(t, "not_joined", fetchError().Reason)
		require.EqualValues(t, 1, c.Nodes[1].RefusalCounts[request.ReasonNotJoined].Load())
	})
}

func TestClient_KeepsRefusalReasonAfterItsRetries(t *testing.T) {
	for reason, expectedCode := range map[onelogv1.RefusalReason]onelogv1.ErrorCode{
		request.ReasonWorkerLimit: onelogv1.ErrorCode_ERROR_CODE_OVERLOADED,
		request.ReasonThrottled:   onelogv1.ErrorCode_ERROR_CODE_TIMEOUT,
		request.ReasonNoMajority:  onelogv1.ErrorCode_ERROR_CODE_TIMEOUT,
	} {
		runTest(t, func(t *testing.T, c *servertest.Cluster) {
			store := c.NewClient(client.Config{})
			refuseEveryRequest(c, reason)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			_, err := store.Increment(ctx, "key", 1)
			var failure *client.Error
			require.ErrorAs(t, err, &failure)
			require.Equal(t, expectedCode, failure.Code)
			require.Equal(t, reason, failure.Reason)
		})
	}
}

// Each repeat of the step would keep the locks of the transaction's other parts.
func TestSendCall_EndsAStepAtItsFirstKeyLocked(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		for _, nodeID := range []uint32{1, 2} {
			var attemptCount atomic.Int32
			c.SetHandler(func(a servertest.Attempt) {
				attemptCount.Add(1)
				a.Reply(request.NewRefusal(0, request.NewRefusalError(request.ReasonKeyLocked, "mock refusal")))
			})
			c.PushLeader(1)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			responses := make(chan *onelogv1.Response, 1)
			step := &onelogv1.Request{
				Step: &onelogv1.Step{Type: request.Lock, AttemptId: 1}, Operations: []*onelogv1.Operation{{Type: request.Get, Key: servertest.FindKey(1)}},
			}
			c.Nodes[nodeID].SendCall(ctx, request.ClassParticipant, 1, step, func(response *onelogv1.Response) { responses <- response })
			require.Equal(t, request.ReasonKeyLocked, (<-responses).Error.GetReason())
			require.EqualValues(t, 1, attemptCount.Load(), "from node %d", nodeID)
			cancel()
		}
	})
}
