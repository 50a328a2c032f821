package process_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	writerCount  = 32
	counterCount = 16
)

// flushingArguments make a node flush and truncate after a few hundred writes.
var flushingArguments = []string{"--memtable-budget", "1MiB", "--log-segment-size", "64KiB", "--log-replay-budget", "1MiB", "--log-retention-budget", "2MiB"}

// incrementWriter makes one increment at a time, and keeps every result.
type incrementWriter struct {
	requests  []*onelogv1.Request
	responses []*onelogv1.Response
	doneCount atomic.Int64
}

// sendIncrement uses each kind of identity in turn: the client's own session,
// an idempotency key, and an explicit session that keeps all its results.
func (w *incrementWriter) sendIncrement(ctx context.Context, store *client.Client, writerID uint64, random *rand.Rand) error {
	sequence := uint64(len(w.requests) + 1)
	message := &onelogv1.Request{Operations: []*onelogv1.Operation{
		{Type: request.Increment, Key: fmt.Append(nil, "counter/", random.IntN(counterCount)), Delta: 1 + random.Int64N(1_000_000)},
	}}
	switch sequence % 3 {
	case 1:
		message.Idempotency = &onelogv1.Idempotency{Key: fmt.Appendf(nil, "%d-%d", writerID, sequence)}
	case 2:
		message.Session = &onelogv1.Session{ClientId: writerID, Sequence: sequence, FirstUnanswered: 1, ExpiresAtMs: uint64(time.Now().Add(30 * time.Minute).UnixMilli())}
	}
	response := store.Do(ctx, message.CloneVT())
	w.requests, w.responses = append(w.requests, message), append(w.responses, response)
	w.doneCount.Add(1)
	return client.GetError(response)
}

func (w *incrementWriter) repeatRequests(ctx context.Context, store *client.Client) error {
	for index, message := range w.requests {
		if !request.HasIdentity(message) {
			continue
		}
		response := store.Do(ctx, message.CloneVT())
		// Only this flag tells a repeat from the first result.
		response.IsReplayed = w.responses[index].IsReplayed
		if !response.EqualVT(w.responses[index]) {
			return fmt.Errorf("retry of %v returned %v, expected %v", message, response, w.responses[index])
		}
	}
	return nil
}

func TestKill_OfTwoNodesAndThenAllKeepsSumsAndFirstResults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 8, flushingArguments...)
	ctx, store := devtest.NewContext(t), c.NewClient()
	var writers [writerCount]incrementWriter
	var isStopped atomic.Bool
	load, loadContext := errgroup.WithContext(ctx)
	for index := range writers {
		load.Go(func() (err error) {
			for random := rand.New(rand.NewPCG(1, uint64(index))); err == nil && !isStopped.Load(); {
				err = writers[index].sendIncrement(loadContext, store, uint64(index+1), random)
			}
			return err
		})
	}
	waitForProgress := func() {
		for index := range writers {
			target := writers[index].doneCount.Load() + 2
			devtest.WaitUntil(c.t, "progress of every writer", func() bool { return writers[index].doneCount.Load() >= target || loadContext.Err() != nil })
		}
		require.NoError(t, context.Cause(loadContext))
	}
	c.waitForStatus(1, func(status *nodev1.NodeStatus) bool { return status.Counters["flushes"] > 0 })
	for _, nodeIDs := range [][]uint32{{1, 2}, allNodeIDs} {
		c.applyToNodes(c.Kill, nodeIDs...)
		if len(nodeIDs) < nodeCount {
			waitForProgress()
		}
		c.applyToNodes(c.Restart, nodeIDs...)
		devtest.WaitReady(t, c.Cluster.Cluster)
		waitForProgress()
	}
	isStopped.Store(true)
	require.NoError(t, load.Wait())
	require.Positive(t, store.GetStats().RetryCount)

	// The retries reach processes that know the results only from their disks.
	c.applyToNodes(c.Kill, allNodeIDs...)
	c.applyToNodes(c.Restart, allNodeIDs...)
	var retries errgroup.Group
	expectedSums := map[string]int64{}
	for index := range writers {
		retries.Go(func() error { return writers[index].repeatRequests(ctx, store) })
		for _, message := range writers[index].requests {
			expectedSums[string(message.Operations[0].Key)] += message.Operations[0].Delta
		}
	}
	require.NoError(t, retries.Wait())
	require.Len(t, expectedSums, counterCount)
	for key, expected := range expectedSums {
		record, err := store.Get(ctx, key)
		require.NoError(t, err)
		require.Equal(t, strconv.FormatInt(expected, 10), string(record.Value), key)
	}
	devtest.WaitReady(t, c.Cluster.Cluster)
	c.RequireSuccess("verify")
}

func TestRollingRestart_CausesNoClientError(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 8, flushingArguments...)
	load := c.StartLoad()
	for _, nodeID := range allNodeIDs {
		c.applyToNodes(c.Terminate, nodeID)
		load.WaitForProgress()
		c.applyToNodes(c.Restart, nodeID)
		devtest.WaitReady(t, c.Cluster.Cluster)
	}
	load.Stop()
}
