package clustertest

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

const (
	counterCount = 64
	writerCount  = 4
)

// Load increments counters in the background, each from one goroutine, and
// checks every reply. Any client error fails the test.
type Load struct {
	cluster *Cluster
	client  *client.Client
	// startWrite derives the context of one write.
	startWrite func(context.Context) (context.Context, context.CancelFunc)
	group      errgroup.Group
	stopped    atomic.Bool
	counts     [counterCount]atomic.Int64
}

// NewClient returns a client that is closed with the test.
func (c *Cluster) NewClient() *client.Client {
	c.t.Helper()
	connected, err := client.New(devtest.NewContext(c.t), client.Config{Endpoints: c.Endpoints})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connected.Close() })
	return connected
}

func getCounterKey(index int) string { return fmt.Sprint("counter/", index) }

// StartLoad returns once every counter has been incremented.
func (c *Cluster) StartLoad() *Load {
	c.t.Helper()
	return c.startLoad(context.WithCancel)
}

// StartLoadWithTimeout is like StartLoad, but a write fails after timeout, not counting stalls of the host.
func (c *Cluster) StartLoadWithTimeout(timeout time.Duration) *Load {
	c.t.Helper()
	host := devtest.NewHostClock(c.t)
	return c.startLoad(func(ctx context.Context) (context.Context, context.CancelFunc) {
		return host.StartTimeout(ctx, timeout)
	})
}

func (c *Cluster) startLoad(startWrite func(context.Context) (context.Context, context.CancelFunc)) *Load {
	c.t.Helper()
	load := &Load{cluster: c, client: c.NewClient(), startWrite: startWrite}
	ctx := devtest.NewContext(c.t)
	for writer := range writerCount {
		load.group.Go(func() error {
			err := load.runWriter(ctx, writer)
			load.stopped.Store(true)
			return err
		})
	}
	load.WaitForProgress()
	return load
}

func (l *Load) runWriter(ctx context.Context, writer int) error {
	for index := writer; !l.stopped.Load(); index = (index + writerCount) % counterCount {
		startTime := time.Now()
		writeContext, cancel := l.startWrite(ctx)
		record, err := l.client.Increment(writeContext, getCounterKey(index), 1)
		cancel()
		if err != nil {
			return fmt.Errorf("increment counter %d: failed after %v: %w", index, time.Since(startTime), err)
		}
		if expected := l.counts[index].Add(1); record.Counter != expected {
			return fmt.Errorf("counter %d is %d, expected %d", index, record.Counter, expected)
		}
		if err := clock.Sleep(ctx, 2*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

// GetCounts returns the acknowledged increments of each counter.
func (l *Load) GetCounts() []int64 {
	counts := make([]int64, counterCount)
	for index := range counts {
		counts[index] = l.counts[index].Load()
	}
	return counts
}

// WaitForProgress waits for a new increment of every counter.
func (l *Load) WaitForProgress() {
	t := l.cluster.t
	t.Helper()
	for index, count := range l.GetCounts() {
		for l.counts[index].Load() <= count+1 {
			if l.stopped.Load() {
				require.FailNow(t, "the load has stopped", "%v", l.group.Wait())
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
}

// Stop ends the load, and checks the final counters and the equality of all replicas.
func (l *Load) Stop() {
	l.cluster.t.Helper()
	l.WaitForProgress()
	l.stopped.Store(true)
	require.NoError(l.cluster.t, l.group.Wait())
	require.Equal(l.cluster.t, l.GetCounts(), l.cluster.ReadCounts())
	l.cluster.RequireSuccess("verify")
}

// ReadCounts returns the stored value of each counter of a Load.
func (c *Cluster) ReadCounts() []int64 {
	c.t.Helper()
	ctx, reader, counts := devtest.NewContext(c.t), c.NewClient(), make([]int64, counterCount)
	for index := range counts {
		record, err := reader.Get(ctx, getCounterKey(index))
		require.NoError(c.t, err)
		counts[index], err = strconv.ParseInt(string(record.Value), 10, 64)
		require.NoError(c.t, err)
	}
	return counts
}
