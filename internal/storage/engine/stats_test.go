package engine

import (
	"reflect"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestStats_IgnoreARefreshThatEndsAfterALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, _ := openTestEngine(t, simdisk.New(1))
		defer engine.Close()
		refreshNumber, metrics := engine.refreshCount.Add(1), engine.db.Metrics()
		records := makeRecords(testSpans[0], 0, 3, 0)
		require.NoError(t, flushRecords(engine, testSpans[0], records, shardModel{}.applyRecords(records, 0)))
		synctest.Wait()
		engine.storeMetrics(refreshNumber, metrics)
		require.Positive(t, engine.GetStats().TableBytes)
	})
}

func TestFlush_OfTombstonesQueuesNoTableForStatistics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, _ := openTestEngine(t, simdisk.New(1))
		defer engine.Close()
		var model shardModel
		for round := range 40 {
			records := makeRecords(testSpans[0], round+1, 2, 0)
			records[string(makeKey(testSpans[0], round))] = ""
			model = model.applyRecords(records, 1)
			require.NoError(t, flushRecords(engine, testSpans[0], records, model))
			synctest.Wait()
			require.Zero(t, engine.db.Metrics().Table.PendingStatsCollectionCount, "round %d", round)
		}
		require.Positive(t, engine.GetStats().CompactionBytes)
	})
}

// countUncacheableTables returns the number of live tables that each call of Pebble's Metrics visits again.
func countUncacheableTables(engine *Engine) (count int) {
	for _, level := range getField(reflect.ValueOf(engine.db), "readState", "val", "current", "Levels").Seq2() {
		for table := range iterateTables(level) {
			if !table.Interface().(interface{ StatsValid() bool }).StatsValid() {
				count++
			}
		}
	}
	return count
}

func TestStats_AreCacheableForEveryTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := simdisk.New(1)
		engine, _ := openTestEngine(t, device)
		model := shardModel{}.applyRecords(makeRecords(testSpans[0], 0, 500, 0), 0)
		require.NoError(t, installModel(engine, testSpans[0], model))
		require.NoError(t, engine.Close())
		engine, _ = openTestEngine(t, device)
		defer engine.Close()
		synctest.Wait()
		require.Greater(t, engine.GetStats().TableCount, uint64(10))
		require.Zero(t, countUncacheableTables(engine), "after Open")

		tombstones := map[string]string{string(makeKey(testSpans[0], 7)): ""}
		require.NoError(t, flushRecords(engine, testSpans[0], tombstones, model.applyRecords(tombstones, 1)))
		synctest.Wait()
		require.Zero(t, countUncacheableTables(engine), "after a flush of tombstones")
	})
}
