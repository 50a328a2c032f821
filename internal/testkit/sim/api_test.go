package sim

// The subject of these tests is the first attempt of a request, so they need a host that never stalls.

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func (n *simNode) newHTTPClient() devtest.HTTPClient {
	transport := &http.Transport{MaxIdleConnsPerHost: 64, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return n.simulation.adminDialer.Network.Dial(ctx, address)
	}}
	n.simulation.t.Cleanup(transport.CloseIdleConnections)
	return devtest.HTTPClient{Client: &http.Client{Transport: transport}, BaseURL: "http://" + n.host + ":" + httpPort}
}

// Each node is the leader, a follower or no replica of testedShard.
func TestDataAPI_AnswersTheFirstAttemptOnEveryNode(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 4, 3
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		tag := "{" + string(s.getKey(testedShard, "tag")) + "}"
		key, escapedKey := []byte(tag+"key"), url.PathEscape(tag+"key")
		for _, machine := range s.nodes {
			httpClient := machine.newHTTPClient()
			for index, test := range []struct {
				method, path, body string
				expected           int
			}{
				{"PUT", "/v1/kv/" + escapedKey, "1", 200},
				{"GET", "/v1/kv/" + escapedKey, "", 200},
				{"HEAD", "/v1/kv/" + escapedKey, "", 200},
				{"POST", "/v1/cas/" + escapedKey, `{"expected_value": "1", "value": "2"}`, 200},
				{"POST", "/v1/cas/" + escapedKey, `{"expected_value": "1", "value": "2"}`, 412},
				{"POST", "/v1/increment/" + escapedKey, `{"delta": 1}`, 200},
				{"POST", "/v1/txn", fmt.Sprintf(`{"operations": [{"increment": {"key": %q, "delta": 1}}]}`, key), 200},
				{"GET", "/v1/scan?prefix=" + url.QueryEscape(tag), "", 200},
				{"DELETE", "/v1/kv/" + escapedKey, "", 200},
				{"GET", "/v1/kv/" + escapedKey, "", 404},
			} {
				var headers []string
				if test.method == "POST" {
					headers = []string{devtest.IdempotencyKeyHeader, fmt.Sprint(machine.host, "-", index)}
				}
				reply, err := httpClient.SendOnce(s.ctx, test.method, test.path, strings.NewReader(test.body), headers...)
				require.NoError(s.t, err, "%s %s on %s", test.method, test.path, machine.host)
				require.Equal(s.t, test.expected, reply.Status, "%s %s on %s: %s", test.method, test.path, machine.host, reply.Body)
			}

			newIdempotency := func(suffix string) *onelogv1.Idempotency {
				return &onelogv1.Idempotency{Key: []byte(machine.host + suffix)}
			}
			for _, test := range []struct {
				method  string
				message proto.Message
			}{
				{"Put", &onelogv1.PutRequest{Key: key, Value: []byte("1")}},
				{"Get", &onelogv1.GetRequest{Key: key}},
				{"CompareAndSet", &onelogv1.CompareAndSetRequest{
					Key: key, Value: []byte("2"), Expected: &onelogv1.CompareAndSetRequest_ExpectedValue{ExpectedValue: []byte("1")}, Idempotency: newIdempotency("-cas"),
				}},
				{"Increment", &onelogv1.IncrementRequest{Key: key, Delta: 1, Idempotency: newIdempotency("-increment")}},
				{"Transact", &onelogv1.TransactRequest{Operations: newPut(key, "4").Operations, Idempotency: newIdempotency("-txn")}},
				{"Scan", &onelogv1.ScanRequest{Prefix: []byte(tag)}},
				{"Delete", &onelogv1.DeleteRequest{Key: key}},
			} {
				response := new(onelogv1.Response)
				require.NoError(s.t, machine.connection.Invoke(s.ctx, "/onelog.v1.KV/"+test.method, test.message, response), "%s on %s", test.method, machine.host)
				require.Equal(s.t, request.Applied, response.Outcome, "%s on %s: %v", test.method, machine.host, response)
			}
			_, err := onelogv1.NewKVClient(machine.connection).GetRouting(s.ctx, &onelogv1.GetRoutingRequest{})
			require.NoError(s.t, err, "GetRouting on %s", machine.host)
		}
	})
}

func TestHTTP_HasNoErrorsWithoutIdentityWhileOtherNodesRestartGracefully(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 4, 3, 8
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		httpClient := s.nodes[0].newHTTPClient()
		defer runInBackground(s.ctx, func(ctx context.Context) {
			var group sync.WaitGroup
			for index := range 32 {
				group.Go(func() {
					for clock.Sleep(ctx, time.Millisecond) == nil {
						reply, err := httpClient.SendOnce(s.ctx, "PUT", fmt.Sprint("/v1/kv/http", index), nil)
						if !assert.NoError(s.t, err) || !assert.Equal(s.t, http.StatusOK, reply.Status, reply.Body) {
							return
						}
					}
				})
			}
			group.Wait()
		})()
		for _, machine := range s.nodes[1:] {
			time.Sleep(100 * time.Millisecond)
			machine.stopProcess()
			machine.startProcess()
			s.waitUntilHealthy()
		}
	})
}

func TestHTTP_RefusesWritesAndLinearizableReadsWithoutQuorum(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 3
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		httpClient := s.nodes[0].newHTTPClient()
		requireStatus := func(method, path, body string, expected ...int) string {
			reply, err := httpClient.SendOnce(s.ctx, method, path, strings.NewReader(body))
			require.NoError(s.t, err)
			require.Contains(s.t, expected, reply.Status, "%s %s: %s", method, path, reply.Body)
			return reply.Body
		}
		requireStatus("PUT", "/v1/kv/key", "a", 200)
		requireStatus("GET", "/v1/kv/key?consistency=follower", "", 200)
		s.crashNodes(simdisk.ProcessCrash, s.nodes[1:]...)
		requireStatus("GET", "/v1/kv/key?timeout=300ms", "", 503)
		requireStatus("PUT", "/v1/kv/other?timeout=300ms", "", 503, 504)
		require.Equal(s.t, "a", requireStatus("GET", "/v1/kv/key?consistency=stale", "", 200))
	})
}

// sendFramed opens a framed stream to the node, and sends one batch with count copies of message.
func (n *simNode) sendFramed(message *onelogv1.Request, count int) rpc.RequestStream {
	s := n.simulation
	stream, err := s.adminDialer.OpenFramedStream(s.ctx, n.getClientAddress(), n.getProcess().node.Load().LoadTopology().ClusterId)
	require.NoError(s.t, err)
	s.sendCopies(stream, message, count)
	return stream
}

func (s *simulation) sendCopies(stream rpc.RequestStream, message *onelogv1.Request, count int) {
	batch := new(onelogv1.RequestBatch)
	for id := range uint64(count) {
		batch.Requests = append(batch.Requests, &onelogv1.Request{Id: id, Operations: message.Operations})
	}
	encoded, err := batch.MarshalVT()
	require.NoError(s.t, err)
	require.NoError(s.t, stream.SendFrame(append(make([]byte, rpc.FrameHeaderSize), encoded...)))
}

// finishStream returns the outcomes of all responses before the node's final frame.
func (s *simulation) finishStream(stream rpc.RequestStream) (outcomes []onelogv1.Outcome) {
	require.NoError(s.t, stream.CloseSend())
	for {
		batch, err := stream.Recv()
		if err != nil {
			require.ErrorIs(s.t, err, io.EOF)
			return outcomes
		}
		for _, response := range batch.Responses {
			outcomes = append(outcomes, response.Outcome)
		}
	}
}

// runWithLargeValue passes the leader of testedShard, and a read of a value of the maximum size, to scenario.
func runWithLargeValue(t *testing.T, scenario func(s *simulation, leader *simNode, get *onelogv1.Request)) {
	options := newOptions()
	options.memtableBudget, options.segmentSize, options.replayBudget, options.retentionBudget = 32<<20, 4<<20, 128<<20, 128<<20
	runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
		key := s.getKey(testedShard, "large")
		s.applyRequest(newPut(key, string(make([]byte, request.MaxValueSize))))
		scenario(s, leader, newGet(key, onelogv1.Consistency_CONSISTENCY_LINEARIZABLE))
	})
}

func TestFramed_AnswersAClientThatReadsBesideManyThatDoNot(t *testing.T) {
	runWithLargeValue(t, func(s *simulation, leader *simNode, get *onelogv1.Request) {
		const count = 60
		for range 20 {
			leader.sendFramed(get, count)
		}
		outcomes := s.finishStream(leader.sendFramed(get, count))
		require.Equal(s.t, slices.Repeat([]onelogv1.Outcome{request.Applied}, count), outcomes)
	})
}

func TestGracefulStop_AnswersAClientThatFollowsTheAnnouncementAndEndsAlthoughAnotherDoesNot(t *testing.T) {
	runWithLargeValue(t, func(s *simulation, leader *simNode, get *onelogv1.Request) {
		leader.sendFramed(get, 20)
		stream := leader.sendFramed(get, 0)
		batch, err := stream.Recv()
		defer runInBackground(s.ctx, func(context.Context) { leader.stopProcess() })()
		for ; err == nil && !batch.Draining; batch, err = stream.Recv() {
			require.Empty(s.t, batch.Responses)
		}
		require.NoError(s.t, err)
		s.sendCopies(stream, newPut(s.getKey(testedShard, "small"), "value"), 1)
		require.Len(s.t, s.finishStream(stream), 1)
	})
}
