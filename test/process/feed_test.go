package process_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/feedtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestFeed_BalancesAtEachCutAndReproducesTheStoreThroughKillsPausesAndARebuild(t *testing.T) {
	// The log must outlast the seconds in which the consumer waits for a paused node.
	c := clustertest.Start(t, devcluster.Options{NodeCount: 4, ReplicaCount: 3, ShardCount: 8, ServerArguments: []string{"--log-retention-budget", "256MiB"}})
	store, replica := c.NewClient(), feedtest.NewReplica()
	var transfers sync.WaitGroup
	defer transfers.Wait()
	transferCtx, stopTransfers := context.WithCancel(t.Context())
	defer stopTransfers()
	transfers.Go(func() { feedtest.RunTransfers(transferCtx, store, 8, 5*time.Millisecond, 1) })

	var cutCount, lastCutCount atomic.Int64
	errDone, result := errors.New("done"), make(chan error, 1)
	go func() {
		result <- store.ReadChanges(t.Context(), client.FeedOptions{FromSnapshot: true}, func(batch *onelogv1.ChangeBatch) error {
			if err := replica.ApplyBatch(batch); err != nil || batch.Cut == nil {
				return err
			}
			if cutCount.Add(1) == lastCutCount.Load() {
				return errDone
			}
			return replica.CheckBalances()
		})
	}()
	waitForCuts := func() {
		t.Helper()
		expected := cutCount.Load() + 2
		devtest.WaitUntil(t, "two more cuts", func() bool { return cutCount.Load() >= expected || len(result) > 0 })
	}
	waitForCuts()
	for nodeID := range uint32(4) {
		require.NoError(t, c.Kill(nodeID+1))
		waitForCuts()
		require.NoError(t, c.Restart(nodeID+1))
		c.WaitHealthy()
	}
	require.NoError(t, c.Pause(1))
	waitForCuts()
	require.NoError(t, c.Resume(1))
	c.WaitHealthy()
	c.WipeNode(2)
	require.NoError(t, c.Restart(2))
	c.WaitHealthy()
	waitForCuts()
	stopTransfers()
	transfers.Wait()
	lastCutCount.Store(cutCount.Load() + 3)
	require.ErrorIs(t, <-result, errDone)

	records := replica.GetLastingRecords()
	require.NotEmpty(t, records)
	for key, value := range records {
		record, err := store.Get(devtest.NewContext(t), key)
		require.NoError(t, err)
		require.Equal(t, string(record.Value), value, key)
	}
}
