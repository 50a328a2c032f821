package engine

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// lookUpAbsentKeys causes enough misses for a new filter, unless the current one rejects them.
func lookUpAbsentKeys(t *testing.T, engine *Engine) {
	reader, err := engine.NewReader()
	require.NoError(t, err)
	defer reader.Close()
	for number := range 200 {
		value, err := reader.Get(makeKey(testSpans[0], 50_000+number))
		require.NoError(t, err)
		require.Nil(t, value)
		synctest.Wait()
	}
}

func countPossibleKeys(engine *Engine, first, count int) (possibleCount int) {
	for number := first; number < first+count; number++ {
		if engine.MayContain(makeKey(testSpans[0], number)) {
			possibleCount++
		}
	}
	return possibleCount
}

func TestMayContain_RejectsOnlyAbsentKeysAsShardChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, _ := openTestEngine(t, simdisk.New(1))
		defer engine.Close()
		span := testSpans[0]
		require.NoError(t, flushRecords(engine, span, makeRecords(span, 0, 300, 0), shardModel{index: 1}))
		require.Zero(t, engine.GetStats().FilterBytes)
		lookUpAbsentKeys(t, engine)
		require.Less(t, countPossibleKeys(engine, 60_000, 1000), 30)

		// These keys overfill the filter, and the resulting misses replace it.
		require.NoError(t, flushRecords(engine, span, makeRecords(span, 300, 4700, 0), shardModel{index: 2}))
		require.Equal(t, 5000, countPossibleKeys(engine, 0, 5000))
		require.Greater(t, countPossibleKeys(engine, 60_000, 1000), 500)
		lookUpAbsentKeys(t, engine)
		require.Less(t, countPossibleKeys(engine, 60_000, 1000), 30)

		oldReader, err := engine.NewReader()
		require.NoError(t, err)
		require.NoError(t, installModel(engine, span, shardModel{index: 3, records: makeRecords(span, 9000, 100, 0)}))
		require.Equal(t, 100, countPossibleKeys(engine, 9000, 100))
		lookUpAbsentKeys(t, engine)
		require.Less(t, countPossibleKeys(engine, 0, 1000), 50)
		for number := range 100 {
			value, err := oldReader.Get(makeKey(span, number))
			require.NoError(t, err)
			require.NotNil(t, value)
		}
	})
}

func TestMayContain_AcceptsKeysThatArriveDuringScan(t *testing.T) {
	for _, isInstall := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			device, span := simdisk.New(1), testSpans[0]
			engine, _ := openTestEngine(t, device)
			defer engine.Close()
			require.NoError(t, flushRecords(engine, span, makeRecords(span, 0, 300, 0), shardModel{index: 1}))
			var hasStalled atomic.Bool
			device.SetHook(func(operation simdisk.Operation) error {
				if operation.Kind == simdisk.KindRead && hasStalled.CompareAndSwap(false, true) {
					time.Sleep(time.Minute)
				}
				return nil
			})
			result := make(chan error)
			go func() { result <- engine.buildFilter(engine.findShard(span.Start)) }()
			synctest.Wait()
			require.True(t, hasStalled.Load())
			model := shardModel{index: 2, records: makeRecords(span, 1000, 100, 0)}
			if isInstall {
				require.NoError(t, installModel(engine, span, model))
			} else {
				require.NoError(t, flushRecords(engine, span, model.records, model))
			}
			require.NoError(t, <-result)
			require.Equal(t, !isInstall, engine.GetStats().FilterBytes > 0)
			require.Equal(t, 100, countPossibleKeys(engine, 1000, 100))
		})
	}
}

func TestMayContain_KeepsFiltersWithinBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := makeOptions(simdisk.New(1), &callbackLog{})
		options.CacheSize = 999 * minFilterBitsPerKey / 8 * filterCacheDivisor
		engine, err := Open(options)
		require.NoError(t, err)
		defer engine.Close()
		require.NoError(t, flushRecords(engine, testSpans[0], makeRecords(testSpans[0], 0, 1000, 0), shardModel{index: 1}))
		lookUpAbsentKeys(t, engine)
		require.Zero(t, engine.GetStats().FilterBytes)
		require.Equal(t, 1000, countPossibleKeys(engine, 0, 1000))
	})
}

func TestMayContain_ShrinksFiltersSoThatEveryShardHasOne(t *testing.T) {
	const keyCount, bytesPerShard = 1000, 1600
	options := makeOptions(simdisk.New(1), &callbackLog{})
	options.CacheSize = int64(len(testSpans)) * bytesPerShard * filterCacheDivisor
	engine, err := Open(options)
	require.NoError(t, err)
	defer engine.Close()
	for _, span := range testSpans {
		require.NoError(t, flushRecords(engine, span, makeRecords(span, 0, keyCount, 0), shardModel{index: 1}))
	}
	for _, span := range testSpans {
		owner := engine.findShard(span.Start)
		require.NoError(t, engine.buildFilter(owner))
		require.InDelta(t, bytesPerShard, owner.filter.Load().getSize(), 32, "shard %d", span.Shard)
	}
	require.Equal(t, keyCount, countPossibleKeys(engine, 0, keyCount))
	require.Less(t, countPossibleKeys(engine, 60_000, 10_000), 200)
}

func TestReader_UsesTheBloomFiltersOfTheLastLevelAfterTheFirstMiss(t *testing.T) {
	device, span := simdisk.New(1), testSpans[0]
	options := makeOptions(device, &callbackLog{})
	options.Tuning.TableSize, options.Tuning.MinMissCount = 1<<20, 1000
	engine, err := Open(options)
	require.NoError(t, err)
	defer engine.Close()
	require.NoError(t, installModel(engine, span, shardModel{index: 1, records: makeRecords(span, 0, 5000, 0)}))
	var readCount atomic.Int64
	device.SetHook(func(operation simdisk.Operation) error {
		if operation.Kind == simdisk.KindRead {
			readCount.Add(1)
		}
		return nil
	})
	reader, err := engine.NewReader()
	require.NoError(t, err)
	defer reader.Close()
	for number := 0; number < 5000; number += 25 {
		value, err := reader.Get(append(makeKey(span, number), "-absent"...))
		require.NoError(t, err)
		require.Nil(t, value)
	}
	require.Less(t, readCount.Load(), int64(30))
}
