package engine

import (
	"maps"
	"math"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestExpiry_ReclaimsSpaceOnceWhenRecordsExpireAfterRestart(t *testing.T) {
	for _, source := range []string{"flush", "install"} {
		synctest.Test(t, func(t *testing.T) {
			device, span := simdisk.New(1), testSpans[0]
			engine, _ := openTestEngine(t, device)
			records := makeRecords(span, 0, 2000, 60_000)
			maps.Copy(records, makeRecords(span, 900, 100, 0))
			model := shardModel{}.applyRecords(records, 1)
			if source == "flush" {
				require.NoError(t, flushRecords(engine, span, records, model))
			} else {
				require.NoError(t, installModel(engine, span, model))
			}
			restartEngine := func() {
				require.NoError(t, engine.Close())
				engine, _ = openTestEngine(t, device)
				requireModel(t, engine, span, model)
			}
			advanceShardTime := func(elapsedMs uint64) {
				model = model.applyRecords(nil, elapsedMs)
				require.NoError(t, flushRecords(engine, span, nil, model))
				synctest.Wait()
				requireModel(t, engine, span, model)
			}
			// Wall time expires nothing.
			time.Sleep(24 * time.Hour)
			advanceShardTime(59_000)
			require.Zero(t, engine.GetStats().ExpiryBytes)
			usedBytes := device.GetUsedBytes()

			restartEngine()
			advanceShardTime(5000)
			require.Len(t, model.records, 100)
			require.Positive(t, engine.GetStats().ExpiryBytes)
			require.Less(t, device.GetUsedBytes(), usedBytes/4)

			restartEngine()
			synctest.Wait()
			require.Zero(t, engine.GetStats().ExpiryBytes)
			require.NoError(t, engine.Close())
		})
	}
}

func TestExpiry_RewritesBelowThresholdOnlyWhenDiskIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device, span := simdisk.New(1), testSpans[0]
		options := makeOptions(device, &callbackLog{})
		options.Tuning.TableSize, options.Tuning.RewriteChunkSize = 8<<10, 8<<10
		engine, err := Open(options)
		require.NoError(t, err)
		defer engine.Close()
		records := makeRecords(span, 0, 20_000, 0)
		for first := 0; first < 20_000; first += 20 {
			maps.Copy(records, makeRecords(span, first, 3, 1000))
		}
		require.NoError(t, installModel(engine, span, shardModel{index: 1, records: records}))
		require.NoError(t, flushRecords(engine, span, nil, shardModel{index: 2, shardTime: 60_000}))
		synctest.Wait()
		require.Zero(t, engine.GetStats().ExpiryBytes)

		device.SetCapacity(device.GetUsedBytes() + device.GetUsedBytes()/(reserveDivisor+1))
		next := shardModel{index: 3, shardTime: 60_000}
		require.ErrorIs(t, flushRecords(engine, span, nil, next), ErrNoSpace)
		time.Sleep(time.Minute)
		require.NoError(t, flushRecords(engine, span, nil, next))
	})
}

func TestFlush_HidesOlderValueWhenRecordHasExpired(t *testing.T) {
	engine, _ := openTestEngine(t, simdisk.New(1))
	defer engine.Close()
	span := testSpans[0]
	require.NoError(t, flushRecords(engine, span, makeRecords(span, 0, 100, 0), shardModel{index: 1}))
	require.NoError(t, flushRecords(engine, span, makeRecords(span, 7, 1, 10), shardModel{index: 2, shardTime: 10}))
	reader, err := engine.NewReader()
	require.NoError(t, err)
	value, err := reader.Get(makeKey(span, 7))
	require.NoError(t, err)
	require.Nil(t, value)
}

// Pebble alone hides the records of an excised range for a moment.
func TestReader_FindsLiveRecordDuringRewrites(t *testing.T) {
	engine, _ := openTestEngine(t, simdisk.New(1))
	defer engine.Close()
	span := testSpans[0]
	require.NoError(t, flushRecords(engine, span, makeRecords(span, 0, 1, 0), shardModel{index: 1}))
	var group errgroup.Group
	var isDone atomic.Bool
	var missCount atomic.Int64
	group.Go(func() error {
		for !isDone.Load() {
			reader, err := engine.NewReader()
			if err != nil {
				return err
			}
			if value, err := reader.Get(makeKey(span, 0)); err != nil || value == nil {
				missCount.Add(1)
			}
			_ = reader.Close()
		}
		return nil
	})
	for index := uint64(2); index < 500; index++ {
		require.NoError(t, flushRecords(engine, span, makeRecords(span, 1, 20, index*2000+1), shardModel{index: index, shardTime: index * 2000}))
	}
	isDone.Store(true)
	require.NoError(t, group.Wait())
	require.Positive(t, engine.GetStats().ExpiryBytes)
	require.Zero(t, missCount.Load())
}

func TestExpiryHistogram_CountsBytesNeverEarlyAndAtMostSixteenthLate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shardTime := rapid.Uint64Range(0, 1<<42).Draw(t, "shardTime")
		ttl := rapid.Uint64Range(1, 1<<42).Draw(t, "ttl")
		histogram := newExpiryHistogram()
		histogram.deadlines.addRecord(100, shardTime+ttl, shardTime)
		histogram = histogram.cloneAt(&shardtime.Time{Deadline: shardTime + rapid.Uint64Range(0, ttl-1).Draw(t, "elapsed")})
		require.Zero(t, histogram.expiredBytes)
		require.EqualValues(t, 100, histogram.cloneAt(&shardtime.Time{Deadline: shardTime + ttl + max(ttl/16, 1024)}).expiredBytes)
	})
}

func TestExpiryHistogram_BoundsBucketCount(t *testing.T) {
	histogram := newExpiryHistogram()
	for ttl := 1.0; ttl < math.MaxInt64; ttl *= 1.001 {
		histogram.deadlines.addRecord(1, uint64(ttl), 0)
	}
	require.Less(t, len(histogram.deadlines), maxBucketCount)
}

func TestRewrite_StoresNothingForAShardThatWasNeverStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, _ := openTestEngine(t, simdisk.New(1))
		defer engine.Close()
		_, err := engine.LoadState(testSpans[0])
		require.NoError(t, err)
		engine.SetShortOfSpace(true)
		engine.handleCompactionError(syscall.ENOSPC)
		time.Sleep(time.Minute)
		_, closer, err := engine.db.Get(testSpans[0].StateKey)
		if err == nil {
			defer closer.Close()
		}
		require.ErrorIs(t, err, pebble.ErrNotFound)
	})
}

func TestLoadState_IgnoresTheEmptyStateOfAnEarlierRelease(t *testing.T) {
	engine, _ := openTestEngine(t, simdisk.New(1))
	defer engine.Close()
	require.NoError(t, engine.Flush(t.Context(), []FlushRequest{{Span: testSpans[0], State: &nodev1.AppliedState{}}}))
	state, err := engine.LoadState(testSpans[0])
	require.NoError(t, err)
	require.Nil(t, state)
}

func TestRewrite_TakesSmallShardsInTurnAndLeavesNothingToCompact(t *testing.T) {
	for _, testCase := range []struct {
		chunkSize      int
		expectsRewrite bool
	}{{1 << 20, true}, {1 << 10, false}} {
		synctest.Test(t, func(t *testing.T) {
			options := makeOptions(simdisk.New(1), &callbackLog{})
			options.Tuning.BaseLevelSize = 1 << 20
			options.Tuning.Level0Depth, options.Tuning.MinTurnSize, options.Tuning.RewriteChunkSize = len(testSpans)+1, 1, testCase.chunkSize
			engine, err := Open(options)
			require.NoError(t, err)
			defer engine.Close()
			models := make([]shardModel, len(testSpans))
			for range 4 * options.Tuning.Level0Depth {
				rewriteCount := 0
				for index, span := range testSpans {
					previousBytes, records := engine.GetStats().ExpiryBytes, makeRecords(span, 0, 100, 0)
					models[index] = models[index].applyRecords(records, 1)
					require.NoError(t, flushRecords(engine, span, records, models[index]))
					time.Sleep(time.Minute)
					if engine.GetStats().ExpiryBytes > previousBytes {
						rewriteCount++
					}
				}
				require.Equal(t, testCase.expectsRewrite, rewriteCount > 0)
				require.LessOrEqual(t, rewriteCount, 1)
			}
			require.Equal(t, testCase.expectsRewrite, engine.GetStats().CompactionBytes == 0)
			for index, span := range testSpans {
				requireModel(t, engine, span, models[index])
			}
		})
	}
}
