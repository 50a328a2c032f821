package engine

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func disableMerges(options *Options) { options.Tuning.RunFanIn, options.Tuning.Level0Depth = 100, 100 }

// flipBitInRecord returns the path of the only table with the record of key.
func (f *runFixture) flipBitInRecord(key []byte) (path string) {
	offsets := f.findInFiles(f.model.records[string(key)])
	require.Len(f.t, offsets, 1)
	path = slices.Collect(maps.Keys(offsets))[0]
	require.NoError(f.t, f.device.FlipBit(path, 8*int64(offsets[path])))
	return path
}

// flipBitInFooter makes the whole table unreadable.
func (f *runFixture) flipBitInFooter(path string) {
	data, err := disk.ReadBytes(f.device.Mount(), path)
	require.NoError(f.t, err)
	require.NoError(f.t, f.device.FlipBit(path, 8*int64(len(data)-tableFooterSize/2)))
}

// listRunTables returns the paths of the tables of all runs, in key order.
func (f *runFixture) listRunTables() (paths []string) {
	levels, err := f.engine.db.SSTables()
	require.NoError(f.t, err)
	_, runs := groupRunTables(levels)
	for _, table := range slices.Concat(runs...) {
		paths = append(paths, f.engine.getStoredPath(getFileName(table)))
	}
	return paths
}

// countFailedLookups requires that every other lookup of keys is right.
func (f *runFixture) countFailedLookups(keys ...string) (count int) {
	for _, key := range keys {
		reader, err := f.engine.NewReader()
		require.NoError(f.t, err)
		if value, err := reader.Get([]byte(key)); err != nil {
			require.ErrorIs(f.t, err, ErrDamaged)
			count++
		} else {
			require.Equal(f.t, f.model.records[key], string(value), "key %q", key)
		}
		_ = reader.Close()
	}
	synctest.Wait()
	return count
}

// listNewResultKeys returns absent idempotency keys that lie between those of makeResults.
func (f *runFixture) listNewResultKeys(count int) (keys []string) {
	for number := range count {
		for suffix := range 1000 / count {
			keys = append(keys, string(append(makeResultKey(f.span, number), byte(suffix))))
		}
	}
	return keys
}

func TestDamagedRun_RefusesNoNewKeyAfterARestartAndExpires(t *testing.T) {
	// The smaller run would fit one block together with its summary and its filter.
	for _, count := range []int{4, 200} {
		testWithRuns(t, disableMerges, func(t *testing.T, f *runFixture) {
			f.flushRecords(f.makeResults(0, count, 10_000), 1)
			f.flushRecords(f.makeResults(1000, count, 10_000), 1)
			key := makeResultKey(f.span, count-1)
			f.flipBitInRecord(key)
			for range 2 {
				f.restartEngine()
				require.Equal(t, 1, f.countFailedLookups(string(key)))
				require.Zero(t, f.countFailedLookups(f.listNewResultKeys(count)...))
			}
			f.flushRecords(nil, 10_000)
			require.Zero(t, f.engine.GetStats().RunCount)
			f.engine.refreshDamage()
			require.Empty(t, f.engine.GetDamage())
		})
	}
}

func TestDamagedRun_WithAnyUnreadableTableRefusesNoNewKeyAfterARestart(t *testing.T) {
	for index, tableCount := 0, 1; index < tableCount; index++ {
		testWithRuns(t, disableMerges, func(t *testing.T, f *runFixture) {
			f.flushRecords(f.makeResults(0, 4, 10_000), 1)
			paths := f.listRunTables()
			tableCount = len(paths)
			f.flipBitInFooter(paths[index])
			f.restartEngine()
			require.Zero(t, f.countFailedLookups(f.listNewResultKeys(8)...))
			f.countFailedLookups(slices.Collect(maps.Keys(f.model.records))...)
			require.NotEmpty(t, f.engine.GetDamage())
		})
	}
}

func TestDamagedRun_WithoutAReadableSummaryLastsAsLongAsAnyRecordOfItsKind(t *testing.T) {
	for _, kind := range []keyspace.Kind{keyspace.KindData, keyspace.KindIdempotency} {
		testWithRuns(t, disableMerges, func(t *testing.T, f *runFixture) {
			makeRecords, key := f.makeResults, makeResultKey(f.span, 1)
			if kind == keyspace.KindData {
				makeRecords, key = f.makeLargeValues, makeKey(f.span, 1)
			}
			f.flushRecords(makeRecords(0, 20, 10_000), 1)
			f.flipBitInRecord(key)
			for _, path := range f.listRunTables() {
				f.flipBitInFooter(path)
			}
			f.flushRecords(makeRecords(1000, 20, 5000), 1)
			f.restartEngine()
			f.flushRecords(nil, 9997)
			require.Equal(t, 1, f.countFailedLookups(string(key)))
			f.flushRecords(makeRecords(2000, 20, 100_000), 2000)
			f.engine.refreshDamage()
			require.Empty(t, f.engine.GetDamage())
			f.requireModel()
		})
	}
}

func TestDamagedRun_OfValuesFailsNoValueOfAnotherRun(t *testing.T) {
	testWithRuns(t, disableMerges, func(t *testing.T, f *runFixture) {
		older := f.makeLargeValues(10, 5, 10_000)
		f.flushRecords(older, 1)
		damaged := f.makeLargeValues(0, 5, 10_000)
		maps.Copy(damaged, f.makeLargeValues(20, 5, 10_000))
		f.flushRecords(damaged, 1)
		f.flipBitInFooter(f.flipBitInRecord(makeKey(f.span, 1)))
		f.flushRecords(f.makeLargeValues(0, 5, 10_000), 1)
		f.restartEngine()
		require.Equal(t, 5, f.countFailedLookups(slices.Collect(maps.Keys(f.model.records))...))
	})
}

func TestSalvage_OfARunRefusesItsLostKeysAndFewOthers(t *testing.T) {
	for _, sharesFirstTable := range []bool{false, true} {
		configure := func(options *Options) {
			if options.Tuning.RunFanIn = 100; sharesFirstTable {
				options.Tuning.MaxCreatedTableCount = 1
			}
		}
		testWithRuns(t, configure, func(t *testing.T, f *runFixture) {
			state := &nodev1.AppliedState{Index: 1}
			require.NoError(t, f.engine.CreateShards(t.Context(), []EmptyShard{{testSpans[0], state}, {testSpans[1], state}}))
			f.model.index = state.Index
			f.flushRecords(f.makeResults(0, 4, 1_000_000), 1)
			for range 2 * f.options.Tuning.Level0Depth {
				f.flushRecords(nil, 1)
			}
			f.flipBitInRecord(makeResultKey(f.span, 1))
			f.restartEngine()
			keys := slices.Collect(maps.Keys(f.model.records))
			require.Equal(t, len(keys), f.countFailedLookups(keys...))
			require.NoError(t, f.engine.SalvageShard(f.span))
			f.restartEngine()
			require.Equal(t, len(keys), f.countFailedLookups(keys...))
			require.Less(t, f.countFailedLookups(f.listNewResultKeys(4)...), 30)
		})
	}
}
