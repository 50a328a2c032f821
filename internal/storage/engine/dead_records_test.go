package engine

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScan_PassesDeadKeysOnlyOnceInALargeShard(t *testing.T) {
	configure := func(options *Options) {
		options.Tuning.ExpiredPercent, options.Tuning.RewriteChunkSize = neverExpiredPercent, 1<<20
	}
	for _, order := range []keyOrder{ascending, descending} {
		testWithRuns(t, configure, func(t *testing.T, f *runFixture) {
			const keyCount = 3 * minDeadKeyCount
			f.flushRecords(makeRecords(f.span, 0, keyCount, 0), 0)
			changes := makeRecords(f.span, 100, minDeadKeyCount, 1000)
			for number := 100 + minDeadKeyCount; number < keyCount-100; number++ {
				if number%50 != 0 {
					changes[string(makeKey(f.span, number))] = ""
				}
			}
			f.flushRecords(changes, 0)
			f.flushRecords(nil, 1000)
			scanKeys := func() (passedCount uint64) {
				view, err := f.engine.NewView(makeKey(f.span, 0), makeKey(f.span, keyCount))
				require.NoError(t, err)
				defer view.Close()
				if order == descending {
					view.Reverse()
				}
				records, err := collectRecords(view, f.model.shardTime)
				require.NoError(t, err)
				require.True(t, maps.Equal(f.model.records, records))
				return view.iterator.Stats().InternalStats.PointCount
			}
			require.Greater(t, scanKeys(), uint64(keyCount))
			time.Sleep(time.Minute)
			require.Less(t, scanKeys(), uint64(len(f.model.records)+10))
			f.restartEngine()
			f.requireModel()
		})
	}
}

func TestWalk_OfAWholeShardFreesOverwrittenRecords(t *testing.T) {
	for _, hasRuns := range []bool{false, true} {
		testWithRuns(t, nil, func(t *testing.T, f *runFixture) {
			if hasRuns {
				f.flushRecords(f.makeResults(0, 1, 1_000_000), 0)
			}
			large, small := map[string]string{}, map[string]string{}
			for number := range 50 {
				key := string(makeKey(f.span, number))
				large[key], small[key] = string(makeRecord(uint64(number+1), 0, 2000)), string(makeRecord(100, 0, 1))
			}
			f.flushRecords(large, 0)
			f.requireModel()
			f.flushRecords(small, 0)
			f.restartEngine()
			require.Greater(t, f.engine.GetStats().TableBytes, uint64(100_000))
			f.requireModel()
			time.Sleep(time.Minute)
			synctest.Wait()
			require.Less(t, f.engine.GetStats().TableBytes, uint64(50_000))
			f.requireModel()
		})
	}
}
