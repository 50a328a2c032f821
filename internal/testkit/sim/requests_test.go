package sim

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/history"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	outcomeApplied    = onelogv1.Outcome_OUTCOME_APPLIED
	outcomeNotApplied = onelogv1.Outcome_OUTCOME_NOT_APPLIED
	linearizable      = onelogv1.Consistency_CONSISTENCY_LINEARIZABLE
	follower          = onelogv1.Consistency_CONSISTENCY_FOLLOWER
	stale             = onelogv1.Consistency_CONSISTENCY_STALE
)

// getKey returns a key of shard that starts with prefix.
func (s *simulation) getKey(shard uint32, prefix string) []byte {
	for suffix := 0; ; suffix++ {
		if key := fmt.Appendf(nil, "%s-%d", prefix, suffix); keyspace.GetShard(keyspace.GetSlot(key), uint32(s.options.shardCount)) == shard {
			return key
		}
	}
}

func newRequest(operation *onelogv1.Operation) *onelogv1.Request {
	return &onelogv1.Request{Operations: []*onelogv1.Operation{operation}}
}

func newPut(key []byte, value string) *onelogv1.Request {
	return newRequest(&onelogv1.Operation{Type: onelogv1.OperationType_OPERATION_TYPE_PUT, Key: key, Value: []byte(value)})
}

func newIncrement(key []byte) *onelogv1.Request {
	return newRequest(&onelogv1.Operation{Type: onelogv1.OperationType_OPERATION_TYPE_INCREMENT, Key: key, Delta: 1})
}

func newGet(key []byte, consistency onelogv1.Consistency) *onelogv1.Request {
	request := newRequest(&onelogv1.Operation{Type: onelogv1.OperationType_OPERATION_TYPE_GET, Key: key})
	request.Consistency = consistency
	return request
}

func (s *simulation) sendThroughClient(request *onelogv1.Request, timeout time.Duration) *onelogv1.Response {
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	response := s.clients[0].Do(ctx, request.CloneVT())
	response.Id = 0
	return response
}

// applyRequest requires that the client gets the request applied.
func (s *simulation) applyRequest(request *onelogv1.Request) *onelogv1.Response {
	s.t.Helper()
	response := s.sendThroughClient(request, recoveryTimeout)
	require.Equal(s.t, outcomeApplied, response.Outcome, "%v returned %v", request, response)
	return response
}

func (s *simulation) readValue(key []byte) string {
	s.t.Helper()
	return string(s.applyRequest(newGet(key, linearizable)).Results[0].Value)
}

// sendBatch sends requests to this node only, without forwarding or retries,
// and returns the responses that arrive within timeout.
func (n *simNode) sendBatch(requests []*onelogv1.Request, timeout time.Duration) (responses []*onelogv1.Response) {
	ctx, cancel := context.WithTimeout(n.simulation.ctx, timeout)
	defer cancel()
	stream, err := onelogv1.NewKVClient(n.connection).Stream(ctx, grpc.WaitForReady(true))
	if err != nil || stream.Send(&onelogv1.RequestBatch{Requests: requests, DisableForwarding: true}) != nil {
		return nil
	}
	for len(responses) < len(requests) {
		batch, err := stream.Recv()
		if err != nil {
			break
		}
		responses = append(responses, batch.Responses...)
	}
	return responses
}

// sendRequest is sendBatch for one request. Without a response, the outcome is unknown.
func (n *simNode) sendRequest(request *onelogv1.Request, timeout time.Duration) *onelogv1.Response {
	if responses := n.sendBatch([]*onelogv1.Request{request}, timeout); len(responses) > 0 {
		return responses[0]
	}
	return &onelogv1.Response{Outcome: onelogv1.Outcome_OUTCOME_UNKNOWN}
}

// oldestReadClient sends each read to all nodes and returns the oldest answer.
// It finds a deposed leader that still answers, which a routing client would
// have left. It passes writes to the embedded client.
type oldestReadClient struct {
	history.Client
	nodes []*simNode
}

func (c oldestReadClient) Do(ctx context.Context, request *onelogv1.Request) *onelogv1.Response {
	if (&history.Call{Request: request}).IsWrite() {
		return c.Client.Do(ctx, request)
	}
	responses := make([]*onelogv1.Response, len(c.nodes))
	var readers sync.WaitGroup
	for index, machine := range c.nodes {
		readers.Go(func() { responses[index] = machine.sendRequest(request, 50*time.Millisecond) })
	}
	readers.Wait()
	sumVersions := func(response *onelogv1.Response) (sum uint64) {
		if response.Outcome != outcomeApplied {
			return math.MaxUint64
		}
		for _, result := range response.Results {
			sum += result.Version
		}
		return sum
	}
	return slices.MinFunc(responses, func(a, b *onelogv1.Response) int { return cmp.Compare(sumVersions(a), sumVersions(b)) })
}

// watchReads reads key from each of machines at every consistency, until the
// returned function is called. A read must fail or return expected.
func (s *simulation) watchReads(key []byte, expected string, machines ...*simNode) (stop func() (successCount int)) {
	var mutex sync.Mutex
	var count int
	stopReaders := runInBackground(s.ctx, func(ctx context.Context) {
		var readers sync.WaitGroup
		for _, machine := range machines {
			readers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					requests := []*onelogv1.Request{newGet(key, linearizable), newGet(key, follower), newGet(key, stale)}
					for _, response := range machine.sendBatch(requests, 100*time.Millisecond) {
						if response.Outcome != outcomeApplied {
							continue
						}
						if actual := string(response.Results[0].Value); actual != expected {
							s.reportViolation("%s returned %q for %s, expected %q or an error", machine.host, actual, key, expected)
						}
						mutex.Lock()
						count++
						mutex.Unlock()
					}
				}
			})
		}
		readers.Wait()
	})
	return func() int {
		stopReaders()
		return count
	}
}

// requireRefusal requires that machines answer no write and no linearizable read of key.
func (s *simulation) requireRefusal(key []byte, machines ...*simNode) {
	s.t.Helper()
	for _, machine := range machines {
		requests := []*onelogv1.Request{newGet(key, linearizable), newGet(key, follower), newPut([]byte("{"+string(key)+"}/refused"), "value")}
		for _, response := range machine.sendBatch(requests, time.Second) {
			require.NotNil(s.t, response.Error, "%s answered without a majority: %v", machine.host, response)
		}
	}
}

// probe increments one counter of a shard in a loop, through the client.
type probe struct {
	key       []byte
	latencies []time.Duration // simulated time
}

func (p *probe) getMaxLatency() time.Duration { return slices.Max(p.latencies) }

// startProbes starts a probe on each of shards. The returned function stops
// them and verifies each counter. A failed or repeated increment is a violation.
func (s *simulation) startProbes(shards ...uint32) (stop func() []*probe) {
	var probes []*probe
	for _, shard := range shards {
		probes = append(probes, &probe{key: s.getKey(shard, fmt.Sprintf("probe-%d", time.Now().UnixNano()))})
	}
	stopProbes := runInBackground(s.ctx, func(ctx context.Context) {
		var group sync.WaitGroup
		for _, current := range probes {
			group.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(25 * time.Millisecond) {
					startTime := time.Now()
					response := s.sendThroughClient(newIncrement(current.key), recoveryTimeout)
					current.latencies = append(current.latencies, time.Since(startTime))
					if time.Since(startTime) > normalLatencyLimit/2 {
						s.logEvent("an increment of %s took %v", current.key, time.Since(startTime))
					}
					if s.ctx.Err() == nil && (response.Outcome != outcomeApplied || response.Results[0].Counter != int64(len(current.latencies))) {
						s.reportViolation("increment %d of %s returned %v", len(current.latencies), current.key, response)
						return
					}
				}
			})
		}
		group.Wait()
	})
	return func() []*probe {
		stopProbes()
		for _, current := range probes {
			require.Equal(s.t, strconv.Itoa(len(current.latencies)), s.readValue(current.key))
		}
		return probes
	}
}

func (s *simulation) listDataShards() (shards []uint32) {
	for shard := range uint32(s.options.shardCount) {
		shards = append(shards, shard+1)
	}
	return shards
}

// requireLatency requires that no increment of probes took longer than limit.
func (s *simulation) requireLatency(probes []*probe, limit time.Duration) {
	s.t.Helper()
	for _, current := range probes {
		require.LessOrEqual(s.t, current.getMaxLatency(), limit, "longest increment of %s", current.key)
	}
}
