package engine

import (
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestVerifyTables_ListsTheTablesOfOtherShardsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, _ := openTestEngine(t, simdisk.New(1))
		defer engine.Close()
		measureAllocatedBytes := func(call func()) int64 {
			synctest.Wait()
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			call()
			runtime.ReadMemStats(&after)
			return int64(after.TotalAlloc - before.TotalAlloc)
		}
		var tableCount int
		verifyShard := func() {
			tableCount = 0
			require.NoError(t, engine.VerifyTables(testSpans[0], func(int) error { tableCount++; return nil }))
		}
		require.NoError(t, installModel(engine, testSpans[0], shardModel{}.applyRecords(makeRecords(testSpans[0], 0, 1000, 0), 0)))
		baseBytes := measureAllocatedBytes(verifyShard)
		require.NoError(t, installModel(engine, testSpans[1], shardModel{}.applyRecords(makeRecords(testSpans[1], 0, 30_000, 0), 0)))
		listingBytes := measureAllocatedBytes(func() { _, _ = engine.db.SSTables() })
		listingCount := (measureAllocatedBytes(verifyShard) - baseBytes) / listingBytes
		require.Greater(t, tableCount, 30)
		require.Less(t, listingCount, int64(10), "listings for %d tables", tableCount)
	})
}

func TestVerifyTables_SkipsReplacedTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, _ := openTestEngine(t, simdisk.New(1))
		defer engine.Close()
		model := shardModel{}.applyRecords(makeRecords(testSpans[0], 0, 500, 0), 0)
		require.NoError(t, installModel(engine, testSpans[0], model))
		var tableCount int
		require.NoError(t, engine.VerifyTables(testSpans[0], func(int) error {
			if tableCount++; tableCount == 2 {
				require.NoError(t, installModel(engine, testSpans[0], model))
				synctest.Wait()
			}
			return nil
		}))
		require.Equal(t, 2, tableCount)
		require.Empty(t, engine.GetDamage())
	})
}
