package engine

import (
	"context"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// reclaimFixture is one shard under the default tuning.
type reclaimFixture struct{ mergerFixture }

func runWithReclaimFixture(t *testing.T, test func(f *reclaimFixture)) {
	synctest.Test(t, func(t *testing.T) {
		options := makeOptions(simdisk.New(1), &callbackLog{})
		options.MemtableBudget, options.Tuning = 0, Tuning{}
		engine, err := Open(options)
		require.NoError(t, err)
		defer engine.Close()
		f := &reclaimFixture{mergerFixture{T: t, engine: engine}}
		test(f)
		requireModel(t, engine, testSpans[0], f.model)
	})
}

func (f *reclaimFixture) getTableBytes() uint64 {
	time.Sleep(time.Minute)
	return f.engine.GetStats().TableBytes
}

func TestFlush_ReclaimsFewLargeRecordsAmongManyTombstones(t *testing.T) {
	for _, replacement := range []string{"", string(makeRecord(1, 1, 10))} {
		runWithReclaimFixture(t, func(f *reclaimFixture) {
			records, tombstones := makeRecords(testSpans[0], 1000, 20_000, 0), map[string]string{}
			if replacement == "" {
				tombstones = makeRecords(testSpans[0], 30_000, 5000, 1)
			}
			for number := range 40 {
				key := string(makeKey(testSpans[0], number))
				records[key], tombstones[key] = string(makeRecord(uint64(number+1), 0, 100<<10)), replacement
			}
			f.flushRecords(records, 10)
			require.Greater(f, f.getTableBytes(), uint64(6_000_000))
			f.flushRecords(tombstones, 10)
			require.Less(f, f.getTableBytes(), uint64(2_600_000))
		})
	}
}

func TestFlush_RewritesNothingForTombstonesOfUnknownKeys(t *testing.T) {
	runWithReclaimFixture(t, func(f *reclaimFixture) {
		f.flushRecords(makeRecords(testSpans[0], 0, 20_000, 0), 10)
		f.flushRecords(makeRecords(testSpans[0], 30_000, 20_000, 1), 10)
		require.Positive(f, f.getTableBytes())
		require.Zero(f, f.engine.GetStats().ExpiryBytes)
	})
}

func TestExpiry_KeepsSmallShardWithinThreeTimesItsLiveRecords(t *testing.T) {
	runWithReclaimFixture(t, func(f *reclaimFixture) {
		f.flushRecords(makeRecords(testSpans[0], 0, 1000, 1500), 0)
		flushBytes := f.getTableBytes()
		for round := 1; round < 10; round++ {
			f.flushRecords(makeRecords(testSpans[0], 1000*round, 1000, f.model.shardTime+11_500), 10_000)
			require.Less(f, f.getTableBytes(), 7*flushBytes/2, "round %d", round)
		}
	})
}

func TestReclaimIdle_AsksForAFlushOnceAFifthHasExpired(t *testing.T) {
	runWithReclaimFixture(t, func(f *reclaimFixture) {
		records := makeRecords(testSpans[0], 0, 3000, 0)
		maps.Copy(records, makeRecords(testSpans[0], 0, 300, 10_000))
		maps.Copy(records, makeRecords(testSpans[0], 300, 700, 20_000))
		f.flushRecords(records, 0)
		tableBytes := f.getTableBytes()
		requireNeedsFlush := func(retentionTime uint64, expected bool) {
			needsFlush, err := f.engine.ReclaimIdle(context.Background(), testSpans[0], &shardtime.Time{Deadline: retentionTime})
			require.NoError(f, err)
			require.Equal(f, expected, needsFlush, "retention time %d", retentionTime)
		}
		requireNeedsFlush(30_000, true)
		requireNeedsFlush(15_000, false)
		// A shard that is not idle waits for more.
		f.flushRecords(nil, 30_000)
		require.GreaterOrEqual(f, f.getTableBytes(), tableBytes)
		requireNeedsFlush(30_000, false)
		require.Less(f, f.getTableBytes(), tableBytes*3/4)
	})
}

func TestKeySample_CoversAnyCountEvenly(t *testing.T) {
	for count := 1; count < 256; count++ {
		var sample keySample
		for number := range count {
			sample.addKey([]byte{byte(number)})
		}
		require.LessOrEqual(t, len(sample.keys), maxSampleCount)
		require.Len(t, sample.keys, (count-1)>>sample.shift+1)
		for index, key := range sample.keys {
			require.EqualValues(t, index<<sample.shift, key[0])
		}
	}
}
