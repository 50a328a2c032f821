//go:build external

package conformance_test

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// consumer collects the batches of one feed.
type consumer struct {
	mutex   sync.Mutex
	batches []*onelogv1.ChangeBatch
}

func (c *consumer) addBatch(batch *onelogv1.ChangeBatch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batches = append(c.batches, batch)
}

func (l library) startConsumer(t *testing.T, to target, options *onelogv1.ChangesRequest) *consumer {
	c := &consumer{}
	to.feed, to.handleBatch = options, c.addBatch
	l.startDriver(t, to)
	return c
}

// waitForBatches returns the first batches that have changeSetCount change sets, or a failure. There is at least one.
func (c *consumer) waitForBatches(t *testing.T, changeSetCount int) (changeSets []*onelogv1.ChangeSet, last *onelogv1.ChangeBatch) {
	devtest.WaitUntil(t, fmt.Sprint("the feed has ", changeSetCount, " change sets"), func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		changeSets = nil
		for _, last = range c.batches {
			if changeSets = append(changeSets, last.ChangeSets...); len(changeSets) >= changeSetCount || last.Failure != nil {
				return true
			}
		}
		return false
	})
	return changeSets, last
}

func TestFeed_HasEachChangeOnceThroughRestartsOfAllNodes(t *testing.T) {
	const prefix, roundCount = "{feed}/", 3
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: roundCount, ReplicaCount: roundCount, ShardCount: 2,
		ServerArguments: []string{"--memory-budget", "8GiB"}}) // The number of feeds depends on it.
	to := newTarget(cluster)
	writer := libraries[0].startDriver(t, to)
	var consumers []*consumer
	for _, current := range libraries {
		consumers = append(consumers, current.startConsumer(t, to, &onelogv1.ChangesRequest{Prefix: []byte(prefix)}))
	}
	for _, c := range consumers {
		_, first := c.waitForBatches(t, 0)
		require.NotZero(t, first.Cut.GetTimeMs(), first)
	}
	for round := range roundCount {
		token := newOperation(request.Put, prefix+"é", "\xff")
		token.TtlMs = uint64(time.Hour.Milliseconds())
		if round == 1 {
			require.Nil(t, request.SetOnExpiry(token, []*onelogv1.Operation{newIncrement(prefix+"balance", 1)}))
		}
		writer.requireOutcome(request.Applied, newKeyedRequest(fmt.Sprint(round),
			newIncrement(prefix+"balance", -1<<60), token, newOperation(request.Delete, prefix+"old", ""), newIncrement("elsewhere", 1)))
		for _, c := range consumers {
			c.waitForBatches(t, round+1)
		}
		require.NoError(t, cluster.Restart(uint32(round+1)))
		devtest.WaitReady(t, cluster)
	}
	writer.requireApplied(newIncrement(prefix+"balance", 1))
	expected, _ := consumers[0].waitForBatches(t, roundCount+1)
	require.Len(t, expected, roundCount+1)
	require.Equal(t, "2", string(expected[2].IdempotencyKey))
	require.True(t, expected[1].Changes[1].HasOnExpiry && !expected[2].Changes[1].HasOnExpiry)

	runForEachLibrary(t, func(t *testing.T, current library) {
		c := consumers[slices.Index(libraries, current)]
		changeSets, _ := c.waitForBatches(t, roundCount+1)
		require.Equal(t, fmt.Sprint(expected), fmt.Sprint(changeSets))

		_, first := c.waitForBatches(t, 1)
		resumed, _ := current.startConsumer(t, to, &onelogv1.ChangesRequest{Prefix: []byte(prefix), Cursor: first.Cursor}).waitForBatches(t, roundCount)
		require.Equal(t, fmt.Sprint(expected[1:]), fmt.Sprint(resumed))

		part := &onelogv1.ChangesRequest{Prefix: []byte(prefix), FromSnapshot: true, ConsumerIndex: expected[0].Shard - 1, ConsumerCount: 2}
		records, _ := current.startConsumer(t, to, part).waitForBatches(t, 2)
		require.True(t, len(records) == 2 && records[0].IsSnapshot, records)

		_, last := current.startConsumer(t, to, &onelogv1.ChangesRequest{Cursor: "damaged"}).waitForBatches(t, 1)
		require.Equal(t, "invalid", last.Failure.GetCode())
	})
}

func TestFeed_NamesAnErasureAndItsIdempotencyKey(t *testing.T) {
	to := newTarget(startFeedCluster(t))
	writer := libraries[0].startDriver(t, to)
	runForEachLibrary(t, func(t *testing.T, current library) {
		key := "{" + current.name + "}/key"
		writer.requireApplied(newIncrement(key, 1))
		c := current.startConsumer(t, to, &onelogv1.ChangesRequest{Prefix: []byte(key)})
		c.waitForBatches(t, 0)
		writer.requireOutcome(request.Applied, newKeyedRequest("close", newOperation(request.Erase, key, "")))
		changeSets, _ := c.waitForBatches(t, 2)
		require.Equal(t, current.name, string(changeSets[0].ErasedPartitionKey))
		require.Equal(t, "close close "+key, fmt.Sprintf("%s %s %s", changeSets[0].IdempotencyKey, changeSets[1].IdempotencyKey, changeSets[1].Changes[0].Key))
	})
}

// A library that sent no acknowledgements would get only one window per connection.
func TestFeed_AcknowledgesEachBatch(t *testing.T) {
	cluster := startFeedCluster(t)
	runForEachLibrary(t, func(t *testing.T, current library) {
		var hasPassedWindow atomic.Bool
		startProxiedConsumer(t, current, newTarget(cluster), "", func(client io.Writer, node io.Reader, _ string) {
			// The bytes are copied unchanged, because the Go client also discovers the cluster through this proxy, with gRPC.
			batchCount, copied := 0, io.TeeReader(node, client)
			copyFrames(io.Discard, copied, func(batch *onelogv1.ChangeBatch) bool {
				if batch.NeedsAcknowledgement {
					batchCount++
				}
				if batchCount > 2*rpc.FeedWindow {
					hasPassedWindow.Store(true)
				}
				return true
			})
		})
		devtest.WaitUntil(t, "one connection has had two windows of batches", hasPassedWindow.Load)
	})
}
