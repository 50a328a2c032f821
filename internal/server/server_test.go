package server_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const notLeader = onelogv1.ErrorCode_ERROR_CODE_NOT_LEADER

var testKey = []byte("key")

func runTest(t *testing.T, test func(*testing.T, *servertest.Cluster)) {
	synctest.Test(t, func(t *testing.T) { test(t, servertest.StartCluster(t)) })
}

func getDetail(t *testing.T, err error) *onelogv1.Response {
	t.Helper()
	details := status.Convert(err).Details()
	require.Len(t, details, 1, err)
	return details[0].(*onelogv1.Response)
}

func listNodeIDs(attempts []servertest.Attempt) (nodeIDs []uint32) {
	for _, a := range attempts {
		nodeIDs = append(nodeIDs, a.NodeID)
	}
	return nodeIDs
}

func newBatch(operationType onelogv1.OperationType, count int) *onelogv1.RequestBatch {
	batch := new(onelogv1.RequestBatch)
	for id := range uint64(count) {
		batch.Requests = append(batch.Requests, &onelogv1.Request{Id: id, Operations: []*onelogv1.Operation{{Type: operationType, Key: testKey}}})
	}
	return batch
}

// openFunc opens a stream to a node, which ends with ctx.
type openFunc func(ctx context.Context, nodeID uint32) rpc.RequestStream

// runWithEachProtocol runs a test of streams over gRPC and over the framed protocol.
func runWithEachProtocol(t *testing.T, test func(*testing.T, *servertest.Cluster, openFunc)) {
	for name, openStream := range map[string]func(context.Context, rpc.Dialer, string, uint64) (rpc.RequestStream, error){
		"gRPC": servertest.OpenGRPCStream,
		"framed": func(ctx context.Context, dialer rpc.Dialer, address string, clusterID uint64) (rpc.RequestStream, error) {
			return dialer.OpenFramedStream(ctx, address, clusterID)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, c *servertest.Cluster) {
				test(t, c, func(ctx context.Context, nodeID uint32) rpc.RequestStream {
					stream, err := openStream(ctx, rpc.Dialer{Network: c.Network}, servertest.GetAddress(nodeID), c.Topology.Load().ClusterId)
					require.NoError(t, err)
					return stream
				})
			})
		})
	}
}

func encodeFrame(batch *onelogv1.RequestBatch) []byte {
	encoded, _ := batch.MarshalVT()
	return rpc.SealFrame(append(make([]byte, rpc.FrameHeaderSize), encoded...), 0)
}

// receiveAll returns the responses until the end of a stream, and the error that ends it.
func receiveAll(stream rpc.RequestStream) (responses []*onelogv1.Response, err error) {
	for {
		received, err := stream.Recv()
		if err != nil {
			return responses, err
		}
		responses = append(responses, received.Responses...)
	}
}

// exchangeBatch sends batch as the only one of a stream, and returns the responses until its end.
func exchangeBatch(t *testing.T, stream rpc.RequestStream, batch *onelogv1.RequestBatch, readDelay time.Duration) ([]*onelogv1.Response, error) {
	require.NoError(t, stream.SendFrame(encodeFrame(batch)))
	require.NoError(t, stream.CloseSend())
	time.Sleep(readDelay)
	return receiveAll(stream)
}

func TestForwarding_KeepsIdentity(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		session := &onelogv1.Session{ClientId: 5, Sequence: 3, FirstUnanswered: 2, ExpiresAtMs: 9}
		_, err := c.NewStub(2).Increment(t.Context(), &onelogv1.IncrementRequest{Key: testKey, Delta: 1, Session: session})
		require.NoError(t, err)
		writes := c.TakeWrites()
		require.Equal(t, []uint32{2, 1}, listNodeIDs(writes))
		require.True(t, session.EqualVT(writes[1].Request.Session))
	})
}

func TestForwarding_SkipsLocalNodeForASecondAfterRedirect(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		stub := c.NewStub(2)
		requireWriteAttempts := func(expectedNodeIDs ...uint32) {
			t.Helper()
			_, err := stub.Put(t.Context(), &onelogv1.PutRequest{Key: testKey})
			require.NoError(t, err)
			require.Equal(t, expectedNodeIDs, listNodeIDs(c.TakeWrites()))
		}
		requireWriteAttempts(2, 1)
		requireWriteAttempts(1)
		c.SetHandler(servertest.Attempt.Apply)
		for range 20 {
			response, err := stub.Get(t.Context(), &onelogv1.GetRequest{Key: testKey, Consistency: onelogv1.Consistency_CONSISTENCY_STALE})
			require.NoError(t, err)
			require.EqualValues(t, 2, response.Results[0].Version, "a stale read stays on the local node")
		}

		c.SetHandler(servertest.NewLeaderHandler(1))
		time.Sleep(time.Second)
		requireWriteAttempts(2, 1)
		c.SetHandler(servertest.NewLeaderHandler(2))
		requireWriteAttempts(1, 2)
	})
}

func TestForwarding_RepeatsOnlyWritesWithIdentityAfterUnknownAttempt(t *testing.T) {
	for name, entryNodeID := range map[string]uint32{"local attempt": 1, "forwarded attempt": 2} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, c *servertest.Cluster) {
				deposeLeader := func(a servertest.Attempt) {
					if a.NodeID != 1 || !a.IsWrite() {
						servertest.NewLeaderHandler(1)(a)
						return
					}
					c.SetHandler(servertest.NewLeaderHandler(3))
					a.Fail(request.Unknown, notLeader, 3)
				}
				stub := c.NewStub(entryNodeID)
				c.SetHandler(deposeLeader)
				_, err := stub.Put(t.Context(), &onelogv1.PutRequest{Key: testKey})
				require.Equal(t, codes.Unknown, status.Code(err))
				require.Equal(t, request.Unknown, getDetail(t, err).Outcome)
				require.NotContains(t, listNodeIDs(c.TakeWrites()), uint32(3))

				c.SetHandler(deposeLeader)
				response, err := stub.Put(t.Context(), &onelogv1.PutRequest{Key: testKey, Idempotency: &onelogv1.Idempotency{Key: testKey}})
				require.NoError(t, err)
				require.EqualValues(t, 3, response.Results[0].Version)
			})
		})
	}
}

func TestForwarding_DoesNotRepeatWriteWithoutIdentityWhenLeaderIsSilent(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		c.SetHandler(func(a servertest.Attempt) {
			if a.NodeID != 1 {
				servertest.NewLeaderHandler(3)(a)
			}
		})
		_, err := c.NewStub(2).Put(t.Context(), &onelogv1.PutRequest{Key: testKey})
		require.Equal(t, request.Unknown, getDetail(t, err).Outcome)
		require.Equal(t, []uint32{2, 1}, listNodeIDs(c.TakeWrites()))
	})
}

func TestForwarding_KeepsLocalUnknownWhenLaterAttemptsAreRefused(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		c.SetHandler(func(a servertest.Attempt) {
			c.SetHandler(servertest.NewLeaderHandler(0))
			a.Fail(request.Unknown, notLeader, 0)
		})
		_, err := c.NewStub(1).Put(t.Context(), &onelogv1.PutRequest{Key: testKey, Idempotency: &onelogv1.Idempotency{Key: testKey}})
		require.Equal(t, request.Unknown, getDetail(t, err).Outcome)
	})
}

func TestForwarding_EndsAfterDefaultTimeoutWhenHintsAreCircular(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		c.SetHandler(func(a servertest.Attempt) { a.Fail(request.NotApplied, notLeader, a.NodeID%3+1) })
		startTime := time.Now()
		_, err := c.NewStub(2).Put(t.Context(), &onelogv1.PutRequest{Key: testKey})
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.InDelta(t, 5, time.Since(startTime).Seconds(), 0.1)
		// The write is its own search for the leader: two attempts per backoff.
		require.Less(t, len(c.TakeWrites()), 100)
	})
}

func TestStream_ForwardsUnlessDisabled(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, _ *servertest.Cluster, open openFunc) {
		for disablesForwarding, expected := range map[bool]onelogv1.Outcome{false: request.Applied, true: request.NotApplied} {
			batch := newBatch(request.Put, 50)
			batch.DisableForwarding = disablesForwarding
			responses, err := exchangeBatch(t, open(t.Context(), 2), batch, 0)
			require.ErrorIs(t, err, io.EOF)
			ids := map[uint64]bool{}
			for _, response := range responses {
				require.Equal(t, expected, response.Outcome)
				ids[response.Id] = true
			}
			require.Len(t, ids, 50)
		}
	})
}

func TestStream_RefusesBadRequestsAndServesTheRest(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, _ *servertest.Cluster, open openFunc) {
		batch := newBatch(request.Get, 1)
		batch.Requests = append(batch.Requests, &onelogv1.Request{Id: 1}, &onelogv1.Request{Id: 2, ProbeShardId: 99}, &onelogv1.Request{Id: 3, ProbeShardId: 1})
		responses, _ := exchangeBatch(t, open(t.Context(), 1), batch, 0)
		resultCounts, outcomes := make([]int, 4), make([]onelogv1.Outcome, 4)
		for _, response := range responses {
			resultCounts[response.Id], outcomes[response.Id] = len(response.Results), response.Outcome
		}
		require.Equal(t, []onelogv1.Outcome{request.Applied, request.NotApplied, request.NotApplied, request.Applied}, outcomes)
		require.Equal(t, []int{1, 0, 0, 0}, resultCounts)
	})
}

func TestStream_RefusesBatchWithTooManyElements(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
		_, err := exchangeBatch(t, open(t.Context(), 1), newBatch(request.Put, request.MaxBatchRequestCount+1), 0)
		require.ErrorContains(t, err, "16385, which exceeds the limit of 16384")
		batch := newBatch(request.Put, 1)
		batch.Requests[0].Operations = make([]*onelogv1.Operation, request.MaxBatchOperationCount+1)
		_, err = exchangeBatch(t, open(t.Context(), 1), batch, 0)
		require.ErrorContains(t, err, "65537, which exceeds the limit of 65536")
		require.Empty(t, c.TakeWrites())
		requireNoCharges(t, c)
	})
}

func TestStream_StopsReceivingWhileClientDoesNotRead(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
		var receivedCount atomic.Int64
		value := make([]byte, 1000)
		c.SetHandler(func(a servertest.Attempt) {
			receivedCount.Add(1)
			a.Reply(&onelogv1.Response{Outcome: request.Applied, Results: []*onelogv1.Result{{Version: 1, Value: value}}})
		})
		stream := open(t.Context(), 1)
		go func() {
			for range 100 {
				assert.NoError(t, stream.SendFrame(encodeFrame(newBatch(request.Get, 1000))))
			}
		}()
		time.Sleep(time.Second)
		require.Less(t, receivedCount.Load(), int64(20000))
		for responseCount := 0; responseCount < 100*1000; {
			batch, err := stream.Recv()
			require.NoError(t, err)
			responseCount += len(batch.Responses)
		}
		requireNoCharges(t, c)
	})
}

func TestDrain_LeavesNoForwardedWriteUnknown(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		const count = 200
		stub, errs := c.NewStub(2), make(chan error, count)
		for index := range count {
			if index == count/2 {
				// Node 2 does not learn of the handover until it sends to node 1.
				c.SetHandler(func(a servertest.Attempt) {
					time.AfterFunc(5*time.Millisecond, func() { servertest.NewLeaderHandler(3)(a) })
				})
				c.Nodes[1].Drain()
				go c.Nodes[1].GRPC.GracefulStop()
			}
			go func() {
				_, err := stub.Put(t.Context(), &onelogv1.PutRequest{Key: testKey})
				errs <- err
			}()
			time.Sleep(200 * time.Microsecond)
		}
		for range count {
			require.NoError(t, <-errs)
		}
		startTime := time.Now()
		c.Nodes[1].GRPC.GracefulStop()
		require.Zero(t, time.Since(startTime))
	})
}

func TestHTTP_MapsOutcomesThatNeedFaults(t *testing.T) {
	for name, test := range map[string]struct {
		handler  servertest.Handler
		expected int
		outcome  string
	}{
		"overload":  {func(a servertest.Attempt) { a.Fail(request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, 0) }, 429, "not_applied"},
		"no leader": {servertest.NewLeaderHandler(0), 503, "not_applied"},
		"no reply":  {func(servertest.Attempt) {}, 504, "unknown"},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, c *servertest.Cluster) {
				c.SetHandler(test.handler)
				put, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://node1/v1/kv/key", strings.NewReader("value"))
				require.NoError(t, err)
				startTime := time.Now()
				response, err := c.NewHTTPClient().Do(put)
				require.NoError(t, err)
				defer response.Body.Close()
				body, err := io.ReadAll(response.Body)
				require.NoError(t, err)
				require.Equal(t, test.expected, response.StatusCode)
				require.Contains(t, string(body), `"outcome":"`+test.outcome+`"`)
				require.Less(t, time.Since(startTime), 5100*time.Millisecond)
			})
		})
	}
}
