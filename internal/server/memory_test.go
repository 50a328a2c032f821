package server_test

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const largeResultSize = request.ResultOverhead + request.MaxValueSize

// serveLargeValues lets node 1 lead, and answer each get for which it has a
// reservation with a large value. It returns the count of such answers.
func serveLargeValues(c *servertest.Cluster) *atomic.Int64 {
	answerCount, value := new(atomic.Int64), make([]byte, request.MaxValueSize)
	c.SetHandler(func(a servertest.Attempt) {
		switch limit := a.Request.MaxResultSize; {
		case a.NodeID != 1 || string(a.Request.Operations[0].Key) != string(testKey):
			servertest.NewLeaderHandler(1)(a)
		case a.ReservedSize < largeResultSize || limit != 0 && limit < largeResultSize:
			a.Reply(request.NewRefusal(0, &onelogv1.Error{Code: onelogv1.ErrorCode_ERROR_CODE_RESULT_LIMIT, RequiredResultSize: largeResultSize}))
		default:
			answerCount.Add(1)
			a.Reply(&onelogv1.Response{Outcome: request.Applied, Results: []*onelogv1.Result{{Version: 1, Value: value}}})
		}
	})
	return answerCount
}

func requireNoCharges(t *testing.T, c *servertest.Cluster) {
	t.Helper()
	time.Sleep(10 * time.Second)
	synctest.Wait()
	for _, n := range c.Nodes[1:] {
		require.Zero(t, n.GetChargedBytes())
	}
}

func TestStream_DelaysLargeResponsesForSlowReaderAndDropsNone(t *testing.T) {
	for name, nodeID := range map[string]uint32{"local": 1, "forwarded": 2} {
		t.Run(name, func(t *testing.T) {
			runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
				const count = 100
				answerCount := serveLargeValues(c)
				time.AfterFunc(time.Minute-time.Second, func() {
					if answered := answerCount.Load(); answered == 0 || answered > 16 {
						t.Errorf("%d values were read for a client that reads nothing, expected 1 to 16", answered)
					}
				})
				responses, err := exchangeBatch(t, open(t.Context(), nodeID), newBatch(request.Get, count), time.Minute)
				require.ErrorIs(t, err, io.EOF)
				require.Len(t, responses, count)
				for _, response := range responses {
					require.Equal(t, request.Applied, response.Outcome, response.Error)
				}
				requireNoCharges(t, c)
			})
		})
	}
}

func TestStalledConnections_AreClosedForAClientThatReads(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
		serveLargeValues(c)
		ctx, closeStreams := context.WithCancel(t.Context())
		defer closeStreams()
		for range 20 {
			require.NoError(t, open(ctx, 1).SendFrame(encodeFrame(newBatch(request.Get, 20))))
		}
		time.Sleep(time.Second)
		stub := c.NewStub(1)
		_, err := stub.Put(t.Context(), &onelogv1.PutRequest{Key: []byte("small")})
		require.NoError(t, err)
		for range 20 {
			response, err := stub.Get(t.Context(), &onelogv1.GetRequest{Key: testKey})
			require.NoError(t, err)
			require.Len(t, response.Results[0].Value, request.MaxValueSize)
		}
		closeStreams()
		requireNoCharges(t, c)
	})
}

func TestForwarding_KeepsUnknownAcrossAWaitForMemory(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
		var attemptCount atomic.Int64
		c.SetHandler(func(a servertest.Attempt) {
			switch {
			case !a.IsWrite():
				servertest.NewLeaderHandler(1)(a)
			case a.NodeID != 1 && a.ReservedSize == 0:
				a.Fail(request.Unknown, notLeader, 1)
			case attemptCount.Add(1)%2 == 1:
				a.Reply(request.NewRefusal(0, &onelogv1.Error{Code: onelogv1.ErrorCode_ERROR_CODE_RESULT_LIMIT, RequiredResultSize: largeResultSize}))
			default:
				a.Fail(request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, 0)
			}
		})
		identity := &onelogv1.Idempotency{Key: testKey}
		_, err := c.NewStub(2).Put(t.Context(), &onelogv1.PutRequest{Key: testKey, Idempotency: identity})
		require.Equal(t, request.Unknown, getDetail(t, err).Outcome)
		batch := newBatch(request.Put, 1)
		batch.Requests[0].Idempotency = identity
		responses, _ := exchangeBatch(t, open(t.Context(), 2), batch, 0)
		require.Equal(t, request.Unknown, responses[0].Outcome)
		// The router gets no history for a write in a session.
		batch = newBatch(request.Put, 1)
		batch.Requests[0].Idempotency, batch.Requests[0].Session = nil, &onelogv1.Session{ClientId: 1, Sequence: 1, FirstUnanswered: 1, ExpiresAtMs: 1}
		responses, _ = exchangeBatch(t, open(t.Context(), 2), batch, 0)
		require.Equal(t, request.Unknown, responses[0].Outcome, responses[0].Error)
		require.EqualValues(t, 6, attemptCount.Load())
		requireNoCharges(t, c)
	})
}

func TestHTTP_AcceptsConcurrentChunkedBodies(t *testing.T) {
	for name, size := range map[string]int{"small": 100, "beyond the budget together": 900 << 10} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, c *servertest.Cluster) {
				const count = 40
				statusCodes := make(chan int, count)
				for range count {
					reader, writer := io.Pipe()
					go func() {
						_, _ = io.WriteString(writer, `{"operations": [{"get": {"key": "key"}}]`+strings.Repeat(" ", size))
						time.Sleep(100 * time.Millisecond)
						_, _ = io.WriteString(writer, "}")
						_ = writer.Close()
					}()
					go func() {
						post, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://node1/v1/txn", reader)
						response, err := c.NewHTTPClient().Do(post)
						if err != nil {
							statusCodes <- 0
							return
						}
						_ = response.Body.Close()
						statusCodes <- response.StatusCode
					}()
				}
				for range count {
					require.Equal(t, http.StatusOK, <-statusCodes)
				}
				requireNoCharges(t, c)
			})
		})
	}
}

// The node finds only a few stalled connections per second, and these outlast the reader.
func TestStalledConnections_DoNotThrottleAClientThatHasShownProgress(t *testing.T) {
	const count = 100
	largePut := newBatch(request.Put, 1)
	largePut.Requests[0].Operations[0] = &onelogv1.Operation{Type: request.Put, Key: []byte("other"), Value: make([]byte, request.MaxValueSize)}
	put, gets := encodeFrame(largePut), encodeFrame(newBatch(request.Get, count))
	for name, test := range map[string]struct {
		stalledInput []byte
		frames       [][]byte
	}{
		"inside a frame":  {put[:1000], slices.Repeat([][]byte{put}, count)},
		"without reading": {gets, [][]byte{gets}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
				serveLargeValues(c)
				for range 400 {
					dialRaw(t, c, preamble, string(test.stalledInput))
				}
				time.Sleep(time.Second)
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				stream := open(ctx, 1)
				go func() {
					for _, frame := range test.frames {
						_ = stream.SendFrame(frame)
					}
					_ = stream.CloseSend()
				}()
				responses, err := receiveAll(stream)
				require.ErrorIs(t, err, io.EOF, "after %d responses", len(responses))
				require.Equal(t, count, len(responses))
			})
		})
	}
}
