package chaos

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	maxProbedShardCount = 32
	probeInterval       = 20 * time.Millisecond
	probeReadTimeout    = 150 * time.Millisecond
	probeWriteTimeout   = 2 * time.Second
)

// probes increments one counter per shard and reads it from each replica
// directly. That finds a deposed leader or a lagging replica that still
// answers, which a routing client would have left.
type probes struct {
	results  *resultSet
	counters []*probeCounter
	// restartValues holds, by node ID, the acknowledged values at the node's latest restart.
	restartValues map[uint32]*atomic.Pointer[[]int64]
	// outageNumber is odd while no shard has a majority.
	outageNumber atomic.Int64
}

type probeCounter struct {
	shard        uint32
	key          string
	nodeIDs      []uint32
	acknowledged atomic.Int64
	longestGap   time.Duration
}

func newProbes(topology *nodev1.Topology, seed uint64, results *resultSet) *probes {
	p := &probes{results: results, restartValues: map[uint32]*atomic.Pointer[[]int64]{}}
	for _, node := range topology.Nodes {
		p.restartValues[node.Id] = new(atomic.Pointer[[]int64])
	}
	shardCount := uint32(len(topology.Shards) - 1)
	for suffix := 0; len(p.counters) < min(int(shardCount), maxProbedShardCount); suffix++ {
		key := fmt.Sprintf("probe-%d-%d", seed, suffix)
		shard := keyspace.GetShard(keyspace.GetSlot([]byte(key)), shardCount)
		if !slices.ContainsFunc(p.counters, func(counter *probeCounter) bool { return counter.shard == shard }) {
			p.counters = append(p.counters, &probeCounter{shard: shard, key: key, nodeIDs: topology.Shards[shard].NodeIds})
		}
	}
	return p
}

// runLoops returns after ctx has ended.
func (p *probes) runLoops(ctx context.Context, writer *client.Client, nodes map[uint32]*grpc.ClientConn) {
	var group sync.WaitGroup
	for _, counter := range p.counters {
		group.Go(func() { p.incrementCounter(ctx, writer, counter) })
	}
	for nodeID, connection := range nodes {
		group.Go(func() {
			for clock.Sleep(ctx, probeInterval) == nil {
				p.readCounters(ctx, nodeID, connection)
			}
		})
	}
	group.Wait()
}

func (p *probes) incrementCounter(ctx context.Context, writer *client.Client, counter *probeCounter) {
	for lastTime := time.Now(); clock.Sleep(ctx, probeInterval) == nil; {
		attemptContext, cancel := context.WithTimeout(ctx, probeWriteTimeout)
		record, err := writer.Increment(attemptContext, counter.key, 1)
		cancel()
		if err == nil {
			p.results.recordMinimum(checkAcknowledged, record.Counter, counter.acknowledged.Swap(record.Counter)+1, "increment of "+counter.key)
			counter.longestGap, lastTime = max(counter.longestGap, time.Since(lastTime)), time.Now()
		}
	}
}

func (p *probes) getAcknowledgedValues() []int64 {
	values := make([]int64, len(p.counters))
	for index, counter := range p.counters {
		values[index] = counter.acknowledged.Load()
	}
	return values
}

// recordRestart must be called while the node is stopped.
func (p *probes) recordRestart(nodeID uint32) {
	p.restartValues[nodeID].Store(new(p.getAcknowledgedValues()))
}

func (p *probes) readCounters(ctx context.Context, nodeID uint32, connection *grpc.ClientConn) {
	var requests []*onelogv1.Request
	var counterIndexes []int
	for index, counter := range p.counters {
		if slices.Contains(counter.nodeIDs, nodeID) {
			for consistency := range onelogv1.Consistency_CONSISTENCY_STALE + 1 {
				operations := []*onelogv1.Operation{{Type: request.Get, Key: []byte(counter.key)}}
				requests = append(requests, &onelogv1.Request{Consistency: consistency, Operations: operations})
				counterIndexes = append(counterIndexes, index)
			}
		}
	}
	acknowledgedValues, restartValues, outageNumber := p.getAcknowledgedValues(), p.restartValues[nodeID].Load(), p.outageNumber.Load()
	ctx, cancel := context.WithTimeout(ctx, probeReadTimeout)
	defer cancel()
	responses, _ := SendToNode(ctx, connection, requests)
	isOutage := outageNumber%2 == 1 && outageNumber == p.outageNumber.Load()
	for index, response := range responses {
		counterIndex, consistency := counterIndexes[index], requests[index].Consistency
		isStale := consistency == onelogv1.Consistency_CONSISTENCY_STALE
		description := fmt.Sprintf("%v read of %s on node %d", consistency, p.counters[counterIndex].key, nodeID)
		if isOutage && !isStale {
			p.results.recordRefusal(response, description)
		}
		if response.Outcome != request.Applied {
			continue
		}
		value, _ := strconv.ParseInt(string(response.Results[0].Value), 10, 64) // an absent counter is 0
		if !isStale {
			p.results.recordMinimum(checkAcknowledged, value, acknowledgedValues[counterIndex], description)
		} else if restartValues != nil {
			p.results.recordMinimum(checkCaughtUp, value, (*restartValues)[counterIndex], description)
		}
	}
}

// SendToNode sends requests to one node, without forwarding or retries, and
// sets their IDs. responses is parallel to requests. A request without a
// response before the end of ctx or of the stream has an unknown outcome.
// isOpened is false if the stream could not be opened.
func SendToNode(ctx context.Context, connection *grpc.ClientConn, requests []*onelogv1.Request) (responses []*onelogv1.Response, isOpened bool) {
	responses = make([]*onelogv1.Response, len(requests))
	for index := range requests {
		requests[index].Id, responses[index] = uint64(index), &onelogv1.Response{Outcome: request.Unknown}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The backoff would skip the first moments after a restart.
	rpc.SkipBackoff(connection)
	stream, err := onelogv1.NewKVClient(connection).Stream(ctx)
	if err != nil || stream.Send(&onelogv1.RequestBatch{Requests: requests, DisableForwarding: true}) != nil {
		return responses, err == nil
	}
	for receivedCount := 0; receivedCount < len(requests); {
		batch, err := stream.Recv()
		if err != nil {
			break
		}
		for _, response := range batch.Responses {
			responses[response.Id] = response
			receivedCount++
		}
	}
	return responses, true
}
