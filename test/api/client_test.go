package api_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// maxClockError bounds the difference between cluster time and the wall clock.
const maxClockError = 10 * time.Second

func TestClient(t *testing.T) {
	c := newClient(t, client.Config{Endpoints: startCluster(t).GetEndpoints()[:1]})
	ctx := devtest.NewContext(t)

	t.Run("Operations", func(t *testing.T) {
		_, err := c.Get(ctx, "key")
		require.ErrorIs(t, err, client.ErrNotFound)
		earliestExpiry := time.Now().Add(time.Hour)
		version, err := c.Put(ctx, "key", []byte("a"), client.IfAbsent(), client.WithTTL(time.Hour))
		require.NoError(t, err)
		record, err := c.Get(ctx, "key", client.WithConsistency(client.Follower))
		require.NoError(t, err)
		require.Equal(t, client.Record{Key: "key", Value: []byte("a"), Version: version, ExpiresAt: record.ExpiresAt}, record)
		require.WithinRange(t, record.ExpiresAt, earliestExpiry.Add(-maxClockError), time.Now().Add(time.Hour+maxClockError))

		_, err = c.CompareAndSet(ctx, "key", []byte("x"), []byte("b"))
		require.ErrorIs(t, err, client.ErrConditionFailed)
		var mismatch *client.ConditionError
		require.ErrorAs(t, err, &mismatch)
		require.Equal(t, "a", string(mismatch.Current.Value))
		require.Equal(t, version, mismatch.Current.Version)
		_, err = c.CompareAndSet(ctx, "key", []byte("a"), []byte("b"))
		require.NoError(t, err)
		require.ErrorIs(t, c.Delete(ctx, "key", client.IfVersion(version)), client.ErrConditionFailed)
		require.NoError(t, c.Delete(ctx, "key", client.IfPresent()))
	})

	t.Run("OperationOwnsItsBytes", func(t *testing.T) {
		value, options := []byte("100"), []client.Option{client.IfAbsent()}
		operations := []client.Operation{
			client.Put("{own}/a", value, options...), client.Check("{own}/a", client.IfValue(value)), client.Append("{own}/b", value),
		}
		value[0], options[0] = '3', client.IfPresent()
		_, err := c.Transact(ctx, operations)
		require.NoError(t, err)
		page, err := c.ScanPage(ctx, "{own}/", "", 0)
		require.NoError(t, err)
		require.Equal(t, "100 100", fmt.Sprintf("%s %s", page.Records[0].Value, page.Records[1].Value))
	})

	t.Run("ReadRefusesAnIdempotencyKey", func(t *testing.T) {
		_, err := c.Get(ctx, "key", client.WithIdempotencyKey("1"))
		require.ErrorIs(t, err, client.ErrInvalid)
		_, err = c.ScanPage(ctx, "{a}/", "", 0, client.WithIdempotencyKey("1"))
		require.ErrorIs(t, err, client.ErrInvalid)
	})

	t.Run("TransactionIsAtomicAndIdempotent", func(t *testing.T) {
		operations := []client.Operation{
			client.Increment("{a}/balance", 5, client.WithMax(100)), client.Put("{a}/hold", nil, client.IfAbsent()), client.Get("{a}/balance"),
		}
		first, err := c.Transact(ctx, operations, client.WithRetention(time.Hour), client.WithIdempotencyKey("1"))
		require.NoError(t, err)
		require.Equal(t, "5", string(first[2].Value))
		repeated, err := c.Transact(ctx, operations, client.WithIdempotencyKey("1"), client.WithRetention(time.Hour))
		require.NoError(t, err)
		require.Equal(t, first, repeated)
		_, err = c.Transact(ctx, operations)
		var failed *client.ConditionError
		require.ErrorAs(t, err, &failed)
		require.Equal(t, 1, failed.Index)
		balance, err := c.Increment(ctx, "{a}/balance", 0, client.WithMin(0))
		require.NoError(t, err)
		require.EqualValues(t, 5, balance.Counter)
	})

	t.Run("ErrorsNameOutcomeAndCause", func(t *testing.T) {
		_, err := c.Transact(ctx, []client.Operation{client.Put("{e}text", []byte("x")), client.Increment("{e}max", math.MaxInt64)}, client.WithIdempotencyKey("1"))
		require.NoError(t, err)
		for _, test := range []struct {
			expected  error
			operation client.Operation
		}{
			{client.ErrNotInteger, client.Increment("{e}text", 1)},
			{client.ErrOverflow, client.Increment("{e}max", 1)},
			{client.ErrIdempotencyMismatch, client.Delete("{e}max", client.WithIdempotencyKey("1"))},
			{client.ErrTooLarge, client.Get(strings.Repeat("k", 1025))},
			{client.ErrInvalid, client.Put("{e}text", nil, client.WithTTL(-time.Second))},
			{client.ErrInvalid, client.Put("{e}text", nil, client.WithMin(0))},
			{client.ErrInvalid, client.Put("{e}text", nil, client.IfAbsent(), client.IfPresent())},
			{client.ErrInvalid, client.Operation{}},
		} {
			_, err := c.Transact(ctx, []client.Operation{test.operation})
			require.ErrorIs(t, err, test.expected)
			require.ErrorIs(t, err, client.ErrNotApplied)
			require.NotErrorIs(t, err, client.ErrUnknown)
		}
	})

	t.Run("ScanCrossesPagesOfLargeValues", func(t *testing.T) {
		const count = 10
		value := bytes.Repeat([]byte("v"), 1<<20)
		var group errgroup.Group
		for index := range count {
			group.Go(func() error {
				_, err := c.Put(ctx, fmt.Sprintf("{s}/%d", index), value)
				return err
			})
		}
		require.NoError(t, group.Wait())
		index := 0
		for record, err := range c.Scan(ctx, "{s}/") {
			require.NoError(t, err)
			require.Equal(t, fmt.Sprintf("{s}/%d", index), record.Key)
			require.True(t, bytes.Equal(value, record.Value))
			index++
		}
		require.Equal(t, count, index)
	})
}

func TestClient_HasNoErrorsAndAppliesOnceThroughRestartsAndPauses(t *testing.T) {
	const keyCount = 32
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3})
	c := newClient(t, client.Config{Endpoints: cluster.GetEndpoints()})
	var counts [keyCount]atomic.Int64
	var isStopped atomic.Bool
	group, ctx := errgroup.WithContext(devtest.NewContext(t))
	for index := range counts {
		group.Go(func() error {
			for ; !isStopped.Load(); time.Sleep(time.Millisecond) {
				record, err := c.Increment(ctx, fmt.Sprint("counter", index), 1)
				if expected := counts[index].Add(1); err != nil || record.Counter != expected {
					return fmt.Errorf("counter %d is %d, expected %d: %w", index, record.Counter, expected, err)
				}
			}
			return nil
		})
	}
	for _, fault := range []struct {
		nodeID       uint32
		inject, undo func(uint32) error
	}{{1, cluster.Terminate, cluster.Restart}, {2, cluster.Kill, cluster.Restart}, {3, cluster.Pause, cluster.Resume}} {
		require.NoError(t, fault.inject(fault.nodeID))
		for index := range counts {
			target := counts[index].Load() + 2
			devtest.WaitUntil(t, "progress without the node", func() bool { return counts[index].Load() >= target || context.Cause(ctx) != nil })
		}
		require.NoError(t, fault.undo(fault.nodeID))
		devtest.WaitReady(t, cluster)
	}
	isStopped.Store(true)
	require.NoError(t, group.Wait())
	require.Positive(t, c.GetStats().RetryCount)
}
