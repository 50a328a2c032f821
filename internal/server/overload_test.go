package server_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shard"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// The mock node finishes capacityPerMs writes per millisecond, in order, whichever shards they are for.
	capacityPerMs      = 2
	overloadShardCount = 167
	overloadTimeout    = time.Second
)

// sendFunc starts a write, and calls done with its outcome.
type sendFunc func(ctx context.Context, key string, done func(onelogv1.Outcome))

// loadResult is complete once pending has ended.
type loadResult struct {
	pending                    sync.WaitGroup
	mutex                      sync.Mutex
	latencies                  []time.Duration
	refusedCount, unknownCount int
}

// newLimitedHandler finishes capacityPerMs writes per millisecond.
func newLimitedHandler() servertest.Handler {
	var mutex sync.Mutex
	finishTime := time.Now()
	return func(a servertest.Attempt) {
		if !a.IsWrite() {
			servertest.NewLeaderHandler(1)(a)
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		finishTime = time.Now().Add(max(time.Until(finishTime), 0) + time.Millisecond/capacityPerMs)
		time.AfterFunc(time.Until(finishTime), a.Apply)
	}
}

func runOverloadTest(t *testing.T, test func(*testing.T, *servertest.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := servertest.StartClusterWithBudget(t, node.DefaultMemoryBudget)
		topology := c.Topology.Load().CloneVT()
		topology.Shards = slices.Repeat(topology.Shards[:1], overloadShardCount+1)
		c.Topology.Store(topology)
		c.SetHandler(newLimitedHandler())
		test(t, c)
	})
}

// newClientSender spreads the writes over clientCount Go clients.
func newClientSender(c *servertest.Cluster, clientCount int) sendFunc {
	clients := make([]*client.Client, clientCount)
	for index := range clients {
		clients[index] = c.NewClient(client.Config{})
	}
	return func(ctx context.Context, key string, done func(onelogv1.Outcome)) {
		message := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Put, Key: []byte(key)}}}
		clients[rand.N(clientCount)].Submit(ctx, message, func(response *onelogv1.Response) { done(response.Outcome) })
	}
}

func newHTTPSender(t *testing.T, c *servertest.Cluster) sendFunc {
	return newHostSender(t, c, c.Network, "node1")
}

// newHostSender sends HTTP requests from source to the node on targetHost.
func newHostSender(t *testing.T, c *servertest.Cluster, source network.Network, targetHost string) sendFunc {
	httpClient := c.NewHTTPClient()
	transport := httpClient.Transport.(*http.Transport)
	transport.DisableKeepAlives, transport.MaxIdleConnsPerHost = false, 10_000
	transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return source.Dial(ctx, address) }
	t.Cleanup(httpClient.CloseIdleConnections)
	return func(ctx context.Context, key string, done func(onelogv1.Outcome)) {
		message, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+targetHost+"/v1/kv/"+key, strings.NewReader("value"))
		require.NoError(t, err)
		go func() { done(fetchOutcome(httpClient, message)) }()
	}
}

func fetchOutcome(httpClient *http.Client, message *http.Request) onelogv1.Outcome {
	response, err := httpClient.Do(message)
	if err != nil {
		return request.Unknown
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return map[int]onelogv1.Outcome{http.StatusOK: request.Applied, http.StatusTooManyRequests: request.NotApplied}[response.StatusCode]
}

// offerLoad sends countPerMs writes per millisecond, to random keys.
func offerLoad(t *testing.T, send sendFunc, countPerMs int, duration time.Duration) *loadResult {
	result := new(loadResult)
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), overloadTimeout)
		t.Cleanup(cancel)
		startTime := time.Now()
		result.pending.Add(countPerMs)
		for range countPerMs {
			send(ctx, fmt.Sprint(rand.Uint32()), func(outcome onelogv1.Outcome) { result.addOutcome(outcome, time.Since(startTime)) })
		}
	}
	return result
}

func (r *loadResult) addOutcome(outcome onelogv1.Outcome, latency time.Duration) {
	defer r.pending.Done()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch outcome {
	case request.Applied:
		r.latencies = append(r.latencies, latency)
	case request.NotApplied:
		r.refusedCount++
	default:
		r.unknownCount++
	}
}

func (r *loadResult) getP99() time.Duration {
	slices.Sort(r.latencies)
	return r.latencies[len(r.latencies)*99/100]
}

// No flow of one client to one shard has enough requests for a limit of its own.
func TestOverload_KeepsGoodputAndLatencyAtThreeTimesTheCapacity(t *testing.T) {
	const measuredMs = 2000
	for _, clientCount := range []int{0, 1, 60, 500} {
		name := fmt.Sprint(clientCount, " clients")
		if clientCount == 0 {
			name = "HTTP"
		}
		t.Run(name, func(t *testing.T) {
			runOverloadTest(t, func(t *testing.T, c *servertest.Cluster) {
				send := newHTTPSender(t, c)
				if clientCount > 0 {
					send = newClientSender(c, clientCount)
				}
				refusals := &c.Nodes[1].RefusalCounts[request.ReasonNodeBacklog]
				before := offerLoad(t, send, capacityPerMs/2, time.Second)
				onset := offerLoad(t, send, 3*capacityPerMs, 2*time.Second)
				refusals.Store(0)
				during := offerLoad(t, send, 3*capacityPerMs, measuredMs*time.Millisecond)
				nodeRefusalCount := int(refusals.Load())
				recovery := offerLoad(t, send, capacityPerMs/2, 2*time.Second)
				after := offerLoad(t, send, capacityPerMs/2, time.Second)
				for _, result := range []*loadResult{before, onset, during, recovery, after} {
					result.pending.Wait()
					// The node does not know an HTTP caller's timeout, which the backlog of the onset exceeds.
					if result != onset || clientCount > 0 {
						require.Zero(t, result.unknownCount)
					}
				}
				t.Logf("%d applied, p99 %v; %d of %d refusals by the node", len(during.latencies), during.getP99(), nodeRefusalCount, during.refusedCount)
				require.Greater(t, len(during.latencies), capacityPerMs*measuredMs*9/10)
				require.Less(t, during.getP99(), 100*time.Millisecond)
				if clientCount > 0 {
					require.Less(t, nodeRefusalCount, during.refusedCount/4, "the clients refuse most of the excess themselves")
				}
				require.Zero(t, before.refusedCount+after.refusedCount)
				require.Less(t, after.getP99(), 10*time.Millisecond)
			})
		})
	}
}

func TestOverload_RefusesOnlyTheFloodingCaller(t *testing.T) {
	for _, isHTTP := range []bool{false, true} {
		runOverloadTest(t, func(t *testing.T, c *servertest.Cluster) {
			sendFlood, sendLight := newClientSender(c, 1), newClientSender(c, 50)
			if isHTTP {
				sendFlood = newHTTPSender(t, c)
			}
			var group sync.WaitGroup
			var flood *loadResult
			group.Go(func() { flood = offerLoad(t, sendFlood, 3*capacityPerMs, 4*time.Second) })
			onset := offerLoad(t, sendLight, capacityPerMs/2, 2*time.Second)
			light := offerLoad(t, sendLight, capacityPerMs/2, 2*time.Second)
			group.Wait()
			for _, result := range []*loadResult{flood, onset, light} {
				result.pending.Wait()
			}
			require.Positive(t, flood.refusedCount)
			require.Zero(t, light.refusedCount+light.unknownCount, "HTTP flood: %t", isHTTP)
			require.Less(t, light.getP99(), 100*time.Millisecond)
		})
	}
}

// The delay looks like 2 s of requests in the sockets, but the node reads promptly.
func TestOverload_IsNotInferredFromASlowerNetwork(t *testing.T) {
	runOverloadTest(t, func(t *testing.T, c *servertest.Cluster) {
		sendWithTimeout := newClientSender(c, 5)
		send := func(_ context.Context, key string, done func(onelogv1.Outcome)) {
			sendWithTimeout(t.Context(), key, done)
		}
		offerLoad(t, send, capacityPerMs/2, time.Second).pending.Wait()
		var results []*loadResult
		for latency := 50 * time.Millisecond; latency <= 2*time.Second; latency += 50 * time.Millisecond {
			c.Fabric.SetLatency(latency, latency)
			// These writes may time out. Their short timeout lowers the backlog that the node allows.
			offerLoad(t, sendWithTimeout, 1, time.Millisecond)
			results = append(results, offerLoad(t, send, capacityPerMs/2, 200*time.Millisecond))
		}
		for _, result := range append(results, offerLoad(t, send, capacityPerMs/2, 5*time.Second)) {
			result.pending.Wait()
			require.Zero(t, result.refusedCount+result.unknownCount)
		}
	})
}

// offerBulkLoad submits count bulk writes at once.
func offerBulkLoad(t *testing.T, c *servertest.Cluster, count int, timeout time.Duration) *loadResult {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	result, importer, startTime := new(loadResult), c.NewClient(client.Config{}), time.Now()
	result.pending.Add(count)
	for index := range count {
		message := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Put, Key: fmt.Append(nil, index)}}, IsBulk: true}
		importer.Submit(ctx, message, func(response *onelogv1.Response) { result.addOutcome(response.Outcome, time.Since(startTime)) })
	}
	return result
}

func TestBulkWrites_YieldToOtherRequests(t *testing.T) {
	const bulkCount = 4000
	runOverloadTest(t, func(t *testing.T, c *servertest.Cluster) {
		send := newClientSender(c, 1)
		offerLoad(t, send, 1, 100*time.Millisecond)
		bulk := offerBulkLoad(t, c, bulkCount, time.Minute)
		payments := offerLoad(t, send, 1, 5*time.Second)
		payments.pending.Wait()
		bulk.pending.Wait()
		require.Len(t, bulk.latencies, bulkCount)
		require.Zero(t, payments.refusedCount+payments.unknownCount)
		// The mock node serves in order, so a payment waits for one window instead of for 2 s of bulk writes.
		require.Less(t, payments.getP99(), 150*time.Millisecond)
	})
}

func TestBulkWrites_StartAtOnceOnAnIdleNode(t *testing.T) {
	const bulkCount = 4000
	runOverloadTest(t, func(t *testing.T, c *servertest.Cluster) {
		offerLoad(t, newClientSender(c, 1), 1, 100*time.Millisecond).pending.Wait()
		time.Sleep(time.Second)
		c.TakeWrites()
		bulk := offerBulkLoad(t, c, bulkCount, time.Minute)
		time.Sleep(50 * time.Millisecond)
		require.Len(t, c.TakeWrites(), bulkCount)
		bulk.pending.Wait()
	})
}

func TestBulkWrites_WaitBeyondTheWindowOfAnIdleNode(t *testing.T) {
	const bulkCount = 20_000
	runOverloadTest(t, func(t *testing.T, c *servertest.Cluster) {
		offerLoad(t, newClientSender(c, 1), 1, 100*time.Millisecond).pending.Wait()
		time.Sleep(time.Second)
		c.TakeWrites()
		bulk := offerBulkLoad(t, c, bulkCount, time.Minute)
		time.Sleep(50 * time.Millisecond)
		require.Less(t, len(c.TakeWrites()), bulkCount)
		bulk.pending.Wait()
		require.Len(t, bulk.latencies, bulkCount)
	})
}

func TestBulkWrites_ThatWaitTooLongAreRefusedBeforeTheirTimeout(t *testing.T) {
	runOverloadTest(t, func(t *testing.T, c *servertest.Cluster) {
		send := newClientSender(c, 1)
		offerLoad(t, send, 1, 100*time.Millisecond)
		bulk := offerBulkLoad(t, c, 10_000, 4*time.Second)
		offerLoad(t, send, 1, 4*time.Second).pending.Wait()
		bulk.pending.Wait()
		require.Positive(t, bulk.refusedCount)
		require.Zero(t, bulk.unknownCount)
	})
}

func TestOverload_IsNotInferredFromTransactionsThatWaitForAFailedShard(t *testing.T) {
	runOverloadTest(t, func(t *testing.T, c *servertest.Cluster) {
		isFailed := func(key []byte) bool { return keyspace.GetShard(keyspace.GetSlot(key), overloadShardCount)%3 != 0 }
		c.SetHandler(func(a servertest.Attempt) {
			if isFailed(a.Request.Operations[1].Key) {
				time.AfterFunc(2*time.Second, func() {
					a.Reply(request.NewRefusal(0, request.NewRefusalError(request.ReasonParticipantFailed, "mock failure")))
				})
			} else {
				time.AfterFunc(time.Millisecond, a.Apply)
			}
		})
		store := c.NewClient(client.Config{})
		send := func(_ context.Context, key string, done func(onelogv1.Outcome)) {
			ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
			message := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Put, Key: []byte("a" + key)}, {Type: request.Put, Key: []byte(key)}}}
			store.Submit(ctx, message, func(response *onelogv1.Response) {
				cancel()
				done(response.Outcome)
			})
		}
		offerLoad(t, send, 1, 8*time.Second).pending.Wait()
		require.Zero(t, store.GetStats().OverloadCount)
	})
}

// A shard reports a long wait before it refuses a transaction for a participant that sends no votes.
func TestOverload_IsInferredFromImmediateRefusalsOnlyWithoutALongWait(t *testing.T) {
	const refusalsPerMs = 16
	for _, hasLongWait := range []bool{false, true} {
		runTest(t, func(t *testing.T, c *servertest.Cluster) {
			c.SetHandler(func(a servertest.Attempt) {
				if a.Shard == 1 {
					a.Apply()
					return
				}
				if hasLongWait {
					a.Sink.(shard.WaitObserver).ObserveLongWait()
				}
				a.Reply(request.NewRefusal(0, request.NewRefusalError(request.ReasonWorkerLimit, "mock limit")))
			})
			stream, err := c.NewStub(1).Stream(t.Context())
			require.NoError(t, err)
			message := new(onelogv1.RequestBatch)
			for index := range 1 + refusalsPerMs {
				operation := &onelogv1.Operation{Type: request.Put, Key: servertest.FindKey(uint32(min(index+1, 2)))}
				message.Requests = append(message.Requests, &onelogv1.Request{TimeoutMs: 2000, Operations: []*onelogv1.Operation{operation}})
			}
			hasCredits := false
			for endTime := time.Now().Add(3 * time.Second); time.Now().Before(endTime) && !hasCredits; time.Sleep(time.Millisecond) {
				require.NoError(t, stream.Send(message))
				for responseCount := 0; responseCount < len(message.Requests); {
					batch, err := stream.Recv()
					require.NoError(t, err)
					responseCount += len(batch.Responses)
					hasCredits = hasCredits || batch.CreditCount+batch.HotCreditCount > 0
				}
			}
			require.Equal(t, !hasLongWait, hasCredits)
		})
	}
}

func TestOverload_SparesALightHTTPCallerBesideAFlood(t *testing.T) {
	for _, targetHost := range []string{"node1", "node2"} {
		runOverloadTest(t, func(t *testing.T, c *servertest.Cluster) {
			sendLight := newHostSender(t, c, c.Fabric.Start("light"), targetHost)
			var group sync.WaitGroup
			group.Go(func() {
				offerLoad(t, newHostSender(t, c, c.Network, targetHost), 3*capacityPerMs, 4*time.Second).pending.Wait()
			})
			time.Sleep(2500 * time.Millisecond)
			light := offerLightLoad(t, sendLight)
			group.Wait()
			// Two thirds of the flood are refused. The leader's node can refuse a forwarder a few requests.
			require.Greater(t, len(light.latencies), 90, "through %s", targetHost)
		})
	}
}

// The requests for the shard without a leader would take three times the connection's share of the memory.
func TestStream_ServesAHealthyShardWhileItForwardsToOneWithoutALeader(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
		c.SetHandler(func(a servertest.Attempt) { servertest.NewLeaderHandler(a.Shard - 1)(a) })
		stream, value, startTime := open(t.Context(), 1), make([]byte, 64<<10), time.Now()
		sendPut := func(shard uint32, value []byte) error {
			operation := &onelogv1.Operation{Type: request.Put, Key: servertest.FindKey(shard), Value: value}
			return stream.SendFrame(encodeFrame(&onelogv1.RequestBatch{Requests: []*onelogv1.Request{{Id: uint64(shard), TimeoutMs: 5000, Operations: []*onelogv1.Operation{operation}}}}))
		}
		var group errgroup.Group
		group.Go(func() (err error) {
			for index := 0; index < 240 && err == nil; index++ {
				err = sendPut(1, value)
				time.Sleep(time.Millisecond)
			}
			return cmp.Or(err, sendPut(2, nil))
		})
		for isAnswered := false; !isAnswered; {
			batch, err := stream.Recv()
			require.NoError(t, err)
			for _, response := range batch.Responses {
				isAnswered = isAnswered || response.Id == 2
				require.Equal(t, response.Id == 2, response.Outcome == request.Applied, response.Error)
			}
		}
		require.NoError(t, group.Wait())
		require.Less(t, time.Since(startTime), time.Second)
	})
}

// The requests for shard 1 fill the connection's share of the memory before the router finds that their leader is silent.
func TestStream_ServesAHealthyShardWithoutCreditsWhileItForwardsToASilentLeader(t *testing.T) {
	for _, timeoutMs := range []uint32{700, 2000, 30_000} {
		runWithEachProtocol(t, func(t *testing.T, c *servertest.Cluster, open openFunc) {
			const batchCount = 4000
			c.SetHandler(func(a servertest.Attempt) { servertest.NewLeaderHandler(3 - a.Shard)(a) })
			c.Fabric.Partition([]string{"node2"}, []string{"node1", "node3"})
			stream, value, startTime := open(t.Context(), 1), make([]byte, 16<<10), time.Now()
			getSendTime := func(id uint64) time.Time { return startTime.Add(time.Duration(id) * time.Millisecond) }
			var group errgroup.Group
			group.Go(func() (err error) {
				for id := uint64(1); id <= batchCount && err == nil; id++ {
					time.Sleep(time.Until(getSendTime(id)))
					err = stream.SendFrame(encodeFrame(&onelogv1.RequestBatch{SentAtMs: id, Requests: []*onelogv1.Request{
						{TimeoutMs: timeoutMs, Operations: []*onelogv1.Operation{{Type: request.Put, Key: servertest.FindKey(1), Value: value}}},
						{Id: id, TimeoutMs: 30_000, Operations: []*onelogv1.Operation{{Type: request.Put, Key: servertest.FindKey(2)}}},
					}}))
				}
				return err
			})
			for appliedCount := 0; appliedCount < batchCount; {
				batch, err := stream.Recv()
				require.NoError(t, err)
				require.Zero(t, batch.CreditCount+batch.HotCreditCount, "timeout %d ms", timeoutMs)
				for _, response := range batch.Responses {
					require.Equal(t, response.Id != 0, response.Outcome == request.Applied, response.Error)
					if response.Id != 0 {
						appliedCount++
						require.Less(t, time.Since(getSendTime(response.Id)), 1500*time.Millisecond, "timeout %d ms", timeoutMs)
					}
				}
			}
			require.NoError(t, group.Wait())
		})
	}
}

func TestOverload_LeavesNoCreditsWithCallsForAShardWithoutALeader(t *testing.T) {
	requireGoodputBesideFailedShards(t, servertest.NewLeaderHandler(0))
}

func TestOverload_LeavesNoCreditsWithCallsForAThrottledShard(t *testing.T) {
	requireGoodputBesideFailedShards(t, func(a servertest.Attempt) {
		if a.IsWrite() {
			a.Reply(request.NewRefusal(0, request.NewRefusalError(request.ReasonThrottled, "mock throttling")))
		} else {
			servertest.NewLeaderHandler(1)(a)
		}
	})
}

func requireGoodputBesideFailedShards(t *testing.T, handleFailed servertest.Handler) {
	runOverloadTest(t, func(t *testing.T, c *servertest.Cluster) {
		isFailed := func(key string) bool {
			return keyspace.GetShard(keyspace.GetSlot([]byte(key)), overloadShardCount)%8 == 0
		}
		handleHealthy := newLimitedHandler()
		c.SetHandler(func(a servertest.Attempt) {
			if a.Shard%8 == 0 {
				handleFailed(a)
			} else {
				handleHealthy(a)
			}
		})
		sendWithTimeout := newClientSender(c, 1)
		ctx, cancel := context.WithCancel(t.Context())
		send := func(timed context.Context, key string, done func(onelogv1.Outcome)) {
			if isFailed(key) {
				timed = ctx
			}
			sendWithTimeout(timed, key, done)
		}
		onset := offerLoad(t, send, 2*capacityPerMs, 2*time.Second)
		during := offerLoad(t, send, 2*capacityPerMs, time.Second)
		cancel()
		onset.pending.Wait()
		during.pending.Wait()
		t.Logf("%d applied", len(during.latencies))
		require.Greater(t, len(during.latencies), capacityPerMs*1000*8/10)
	})
}

func TestOverload_SparesALightStreamBesideAFloodThroughAForwarder(t *testing.T) {
	runOverloadTest(t, func(t *testing.T, c *servertest.Cluster) {
		var group sync.WaitGroup
		var flood *loadResult
		sendFlood, sendLight := newStreamSender(t, c.NewStub(2)), newStreamSender(t, c.NewStub(2))
		group.Go(func() { flood = offerLoad(t, sendFlood, 3*capacityPerMs, 4*time.Second) })
		time.Sleep(2500 * time.Millisecond)
		light := offerLightLoad(t, sendLight)
		group.Wait()
		flood.pending.Wait()
		require.Greater(t, flood.refusedCount, len(flood.latencies))
		require.Greater(t, len(light.latencies), 90)
	})
}

// newStreamSender sends the writes on one gRPC stream, and neither sheds nor repeats any.
func newStreamSender(t *testing.T, stub onelogv1.KVClient) sendFunc {
	stream, err := stub.Stream(t.Context())
	require.NoError(t, err)
	var callbacks sync.Map
	go func() {
		for batch, err := stream.Recv(); err == nil; batch, err = stream.Recv() {
			for _, response := range batch.Responses {
				done, _ := callbacks.LoadAndDelete(response.Id)
				done.(func(onelogv1.Outcome))(response.Outcome)
			}
		}
	}()
	var lastID uint64
	return func(_ context.Context, key string, done func(onelogv1.Outcome)) {
		lastID++
		callbacks.Store(lastID, done)
		message := &onelogv1.Request{Id: lastID, Operations: []*onelogv1.Operation{{Type: request.Put, Key: []byte(key)}}}
		require.NoError(t, stream.Send(&onelogv1.RequestBatch{Requests: []*onelogv1.Request{message}}))
	}
}

// offerLightLoad sends 100 writes in 1 s, and waits for their outcomes.
func offerLightLoad(t *testing.T, send sendFunc) *loadResult {
	light := new(loadResult)
	for index := range 100 {
		light.pending.Add(1)
		send(t.Context(), fmt.Sprint(index), func(outcome onelogv1.Outcome) { light.addOutcome(outcome, 0) })
		time.Sleep(10 * time.Millisecond)
	}
	light.pending.Wait()
	return light
}

// newLargeWriteSender sends writes of which the smallest memory budget holds under 0.4 s, so a longer backlog is in paused sockets.
func newLargeWriteSender(t *testing.T, c *servertest.Cluster, timeout time.Duration) sendFunc {
	clients := make([]*client.Client, 60)
	for index := range clients {
		clients[index] = c.NewClient(client.Config{})
	}
	return func(_ context.Context, key string, done func(onelogv1.Outcome)) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		operations := slices.Repeat([]*onelogv1.Operation{{Type: request.Put, Key: []byte(key), Value: make([]byte, 32)}}, 100)
		clients[rand.N(len(clients))].Submit(ctx, &onelogv1.Request{Operations: operations}, func(response *onelogv1.Response) {
			cancel()
			done(response.Outcome)
		})
	}
}

func TestOverload_CausesNoTimeoutWhileRequestsWaitForMemory(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		c.SetHandler(newLimitedHandler())
		result := offerLoad(t, newLargeWriteSender(t, c, 3*time.Second), 3*capacityPerMs, 3*time.Second)
		result.pending.Wait()
		require.Zero(t, result.unknownCount)
		require.Less(t, result.getP99(), 2*time.Second)
		require.Greater(t, len(result.latencies), capacityPerMs*3000*8/10)
	})
}

func TestOverload_IsNotInferredFromABurstThatWaitsForMemory(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		c.SetHandler(newLimitedHandler())
		result := offerLoad(t, newLargeWriteSender(t, c, 30*time.Second), 50*capacityPerMs, 30*time.Millisecond)
		result.pending.Wait()
		require.Zero(t, result.refusedCount+result.unknownCount)
	})
}
