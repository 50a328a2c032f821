package engine

import (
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
