//go:build external && linux

package conformance_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/chaos"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	floodCounterCount = 512
	floodRate         = 60_000
	maxOpenFloodCalls = 20_000
)

func getShard(key string) uint32 {
	return keyspace.GetShard(keyspace.GetSlot([]byte(key)), promiseShardCount)
}

// probeCall is an increment through the Go client, which has node ID 0, or a read of one replica without forwarding.
type probeCall struct {
	shard, nodeID      uint32
	isStale, isApplied bool
	startTime, endTime time.Time
	value              int64
}

// probeLoad has one counter and one writer per shard.
type probeLoad struct {
	cluster *faultyCluster
	store   *client.Client
	// keys and writes are indexed by shard ID, and reads by node ID.
	keys          []string
	writes, reads [][]probeCall
}

func newProbeLoad(c *faultyCluster) *probeLoad {
	p := &probeLoad{cluster: c, store: c.NewClient(), keys: make([]string, promiseShardCount+1),
		writes: make([][]probeCall, promiseShardCount+1), reads: make([][]probeCall, len(c.nodeIDs)+1)}
	for suffix := 0; slices.Contains(p.keys[1:], ""); suffix++ {
		key := fmt.Sprint("probe/", suffix)
		p.keys[getShard(key)] = key
	}
	return p
}

func (p *probeLoad) runWriters(ctx context.Context, interval time.Duration) {
	var writers sync.WaitGroup
	for shard := uint32(1); shard <= promiseShardCount; shard++ {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(interval) {
				callContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
				startTime := time.Now()
				record, err := p.store.Increment(callContext, p.keys[shard], 1)
				p.writes[shard] = append(p.writes[shard], probeCall{shard: shard, isApplied: err == nil, startTime: startTime, endTime: time.Now(), value: record.Counter})
				cancel()
			}
		})
	}
	writers.Wait()
}

func (p *probeLoad) run(ctx context.Context) {
	var readers sync.WaitGroup
	for _, nodeID := range p.cluster.nodeIDs {
		readers.Go(func() { p.readReplicas(ctx, nodeID) })
	}
	p.runWriters(ctx, 50*time.Millisecond)
	readers.Wait()
}

func (p *probeLoad) readReplicas(ctx context.Context, nodeID uint32) {
	connection, err := p.cluster.GetDialer().Dial(p.cluster.Endpoints[nodeID-1])
	if !assert.NoError(p.cluster.t, err) {
		return
	}
	defer connection.Close()
	var requests []*onelogv1.Request
	for index, replicas := range p.cluster.placement {
		for consistency := range onelogv1.Consistency_CONSISTENCY_STALE + 1 {
			if slices.Contains(replicas, nodeID) {
				requests = append(requests, &onelogv1.Request{Consistency: consistency, Operations: []*onelogv1.Operation{newGet(p.keys[index+1])}})
			}
		}
	}
	for clock.Sleep(ctx, 50*time.Millisecond) == nil {
		callContext, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		startTime := time.Now()
		responses, _ := chaos.SendToNode(callContext, connection, requests)
		cancel()
		for index, response := range responses {
			read := probeCall{
				shard: getShard(string(requests[index].Operations[0].Key)), nodeID: nodeID, startTime: startTime, endTime: time.Now(),
				isStale: requests[index].Consistency == onelogv1.Consistency_CONSISTENCY_STALE, isApplied: response.Outcome == request.Applied,
			}
			if read.isApplied {
				read.value, _ = strconv.ParseInt(string(response.Results[0].Value), 10, 64) // An absent counter is 0.
			}
			p.reads[nodeID] = append(p.reads[nodeID], read)
		}
	}
}

// measureEntriesPerSync runs only the writers. Each shard then has one entry in progress, so that only
// batches across shards raise the result above 1.
func (p *probeLoad) measureEntriesPerSync(t *testing.T) float64 {
	readCounts := func() (entryCount, syncCount float64) {
		for _, node := range p.cluster.GetNodes() {
			status, err := p.cluster.GetNodeStatus(devtest.NewContext(t), node.ID)
			require.NoError(t, err)
			for _, replica := range status.Replicas {
				entryCount += float64(replica.LastIndex)
			}
			metrics := devtest.NewHTTPClient(node.HTTPAddress, nil).RequireStatus(t, http.StatusOK, http.MethodGet, "/metrics", "").Body
			count, err := strconv.ParseFloat(regexp.MustCompile(`\nonelog_log_syncs_total (\S+)`).FindStringSubmatch(metrics)[1], 64)
			require.NoError(t, err)
			syncCount += count
		}
		return entryCount, syncCount
	}
	firstEntryCount, firstSyncCount := readCounts()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	p.runWriters(ctx, 0)
	entryCount, syncCount := readCounts()
	return (entryCount - firstEntryCount) / (syncCount - firstSyncCount)
}

// floodLoad overloads the cluster with increments of two counters each, and counts their outcomes.
type floodLoad struct {
	store                        *client.Client
	appliedCounts, unknownCounts [floodCounterCount]atomic.Int64
	overloadedCount              atomic.Int64
}

func getFloodKey(index int) string { return fmt.Sprint("flood/", index) }

// start returns a function that ends the flood and waits for its calls.
func (f *floodLoad) start() (stop func()) {
	const batchInterval = 10 * time.Millisecond
	ctx, cancel := context.WithCancel(context.Background())
	var calls sync.WaitGroup
	var openCount atomic.Int64
	calls.Go(func() {
		for clock.Sleep(ctx, batchInterval) == nil {
			timeout := 200*time.Millisecond + rand.N(5*time.Second)
			callContext, cancelCalls := context.WithTimeout(context.Background(), timeout)
			time.AfterFunc(timeout, cancelCalls)
			for range min(int64(floodRate*batchInterval/time.Second), maxOpenFloodCalls-openCount.Load()) {
				first := rand.IntN(floodCounterCount)
				second := (first + 1 + rand.IntN(floodCounterCount-1)) % floodCounterCount
				message := newRequest(newIncrement(getFloodKey(first), 1), newIncrement(getFloodKey(second), 1))
				message.Operations[0].OmitsResults = rand.IntN(20) != 0
				calls.Add(1)
				openCount.Add(1)
				f.store.Submit(callContext, message, func(response *onelogv1.Response) {
					f.countOutcome(response, first, second)
					openCount.Add(-1)
					calls.Done()
				})
			}
		}
	})
	return func() { cancel(); calls.Wait() }
}

func (f *floodLoad) countOutcome(response *onelogv1.Response, counters ...int) {
	if isOverloaded(response) {
		f.overloadedCount.Add(1)
	}
	for _, counter := range counters {
		switch response.Outcome {
		case request.Applied:
			f.appliedCounts[counter].Add(1)
		case request.Unknown:
			f.unknownCounts[counter].Add(1)
		}
	}
}
