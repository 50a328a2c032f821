package engine

import (
	"maps"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// neverExpiredPercent is a threshold that no shard reaches.
const neverExpiredPercent = 1 << 40

// mergerFixture is a shard of 20,000 permanent records in the last level, of
// which a flush has overwritten the first 3,000 with records that expire at 10 s.
type mergerFixture struct {
	*testing.T
	engine *Engine
	model  shardModel
}

func newMergerFixture(t *testing.T) *mergerFixture {
	options := makeOptions(simdisk.New(1), &callbackLog{})
	options.MemtableBudget, options.Tuning.BaseLevelFactor, options.Tuning.Level0Depth = 1<<20, 1, 3
	options.Tuning.TableSize, options.Tuning.BlockSize, options.Tuning.RewriteChunkSize = 64<<10, 4<<10, 64<<10
	engine, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	f := &mergerFixture{t, engine, shardModel{}.applyRecords(makeRecords(testSpans[0], 0, 20_000, 0), 1)}
	require.NoError(t, installModel(engine, testSpans[0], f.model))
	f.flushRecords(makeRecords(testSpans[0], 0, 3000, 10_000), 0)
	return f
}

func (f *mergerFixture) flushRecords(records map[string]string, elapsedMs uint64) {
	f.model = f.model.applyRecords(records, elapsedMs)
	require.NoError(f, flushRecords(f.engine, testSpans[0], records, f.model))
	synctest.Wait()
}

// compactAfter advances the shard time, and flushes until level 0 has been compacted.
func (f *mergerFixture) compactAfter(elapsedMs uint64) {
	compactionBytes := f.engine.GetStats().CompactionBytes
	f.flushRecords(nil, elapsedMs)
	for range 5 {
		f.flushRecords(nil, 0)
	}
	require.Greater(f, f.engine.GetStats().CompactionBytes, compactionBytes)
	requireModel(f, f.engine, testSpans[0], f.model)
}

func TestCompaction_DiscardsValueAndHidesOlderRecordWhenRecordHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newMergerFixture(t)
		tableBytes := f.engine.GetStats().TableBytes
		f.compactAfter(60_000)
		require.Len(t, f.model.records, 17_000)
		require.Less(t, f.engine.GetStats().TableBytes, tableBytes-250_000)
		reader, err := f.engine.NewReader()
		require.NoError(t, err)
		value, err := reader.Get(makeKey(testSpans[0], 7))
		require.NoError(t, err)
		require.Nil(t, value)
	})
}

func TestCompaction_KeepsValueWhenRecordExpiresAfterFlushedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newMergerFixture(t)
		f.compactAfter(9998)
		require.Len(t, f.model.records, 20_000)
	})
}

func TestView_KeepsRecordWhenItExpiresAfterViewWasCreated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newMergerFixture(t)
		view, err := f.engine.NewView(testSpans[0].Start, testSpans[0].End)
		require.NoError(t, err)
		expected := f.model
		f.compactAfter(60_000)
		records, err := collectRecords(view, expected.shardTime)
		require.NoError(t, err)
		require.True(t, maps.Equal(expected.records, records), "the view has %d records, expected %d", len(records), len(expected.records))
	})
}

// Each round expires 15% of the shard, and a rewrite starts at 20%.
func TestExpiry_CountsOnlyKeysWhenCompactionDiscardedValues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newMergerFixture(t)
		f.compactAfter(60_000)
		f.flushRecords(makeRecords(testSpans[0], 0, 3000, f.model.shardTime+10_000), 0)
		f.compactAfter(60_000)
		require.Zero(t, f.engine.GetStats().ExpiryBytes)

		// These are not operands, so no compaction can discard them before the rewrite starts.
		f.engine.findShard(makeKey(testSpans[0], 0)).discardableHitCount.Store(6000)
		f.flushRecords(makeRecords(testSpans[0], 0, 6000, f.model.shardTime+10_000), 0)
		f.flushRecords(nil, 60_000)
		require.Positive(t, f.engine.GetStats().ExpiryBytes)
		requireModel(t, f.engine, testSpans[0], f.model)
	})
}

func TestFlush_LeavesValuesToRewriteWhenShardReadsExpiringRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newMergerFixture(t)
		reader, err := f.engine.NewReader()
		require.NoError(t, err)
		for number := range 1000 {
			_, err := reader.Get(makeKey(testSpans[0], number))
			require.NoError(t, err)
		}
		require.NoError(t, reader.Close())
		tableBytes := f.engine.GetStats().TableBytes
		// These replace a third of the operands, and only the other values are discarded.
		f.flushRecords(makeRecords(testSpans[0], 0, 1000, 10_000), 0)
		f.compactAfter(10_000)
		require.InDelta(t, tableBytes-200_000, f.engine.GetStats().TableBytes, 30_000)
	})
}
