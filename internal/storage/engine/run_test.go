package engine

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/FastFilter/xorfilter"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const largeValueSize = 400

// runFixture is an engine with runs, and the model of one of its shards.
type runFixture struct {
	t       *testing.T
	device  *simdisk.Disk
	options Options
	engine  *Engine
	span    keyspace.Span
	model   shardModel
}

func testWithRuns(t *testing.T, configure func(*Options), test func(t *testing.T, f *runFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &runFixture{t: t, device: simdisk.New(1), span: testSpans[0]}
		f.options = makeOptions(f.device, &callbackLog{})
		f.options.Tuning.OmitsRuns, f.options.MemtableBudget = false, 1<<20
		f.options.Tuning.MinValueRunSize, f.options.Tuning.TableSize, f.options.Tuning.Level0Depth = 1, 64<<10, 12
		if configure != nil {
			configure(&f.options)
		}
		f.restartEngine()
		defer func() { _ = f.engine.Close() }()
		test(t, f)
	})
}

// upgradeEngine ends Tuning.OmitsRuns.
func (f *runFixture) upgradeEngine() {
	f.options.Tuning.OmitsRuns = false
	f.restartEngine()
}

func (f *runFixture) restartEngine() {
	if f.engine != nil {
		f.device.Crash(simdisk.PowerLoss)
		_ = f.engine.Close()
	}
	f.options.FS = f.device.Mount()
	var err error
	f.engine, err = Open(f.options)
	require.NoError(f.t, err)
	_, err = f.engine.LoadState(f.span)
	require.NoError(f.t, err)
	synctest.Wait()
}

// flushRecords returns when maintenance has ended.
func (f *runFixture) flushRecords(records map[string]string, elapsedMs uint64) {
	f.model = f.model.applyRecords(records, elapsedMs)
	require.NoError(f.t, flushRecords(f.engine, f.span, records, f.model))
	synctest.Wait()
}

func (f *runFixture) makeResults(first, count int, retentionMs uint64) map[string]string {
	records := map[string]string{}
	for number := first; number < first+count; number++ {
		records[string(makeResultKey(f.span, number))] = string(makeRecord(uint64(number+1)+f.model.index<<8, f.model.shardTime+retentionMs, 40))
	}
	return records
}

func (f *runFixture) makeLargeValues(first, count int, ttlMs uint64) map[string]string {
	records := map[string]string{}
	for number := first; number < first+count; number++ {
		records[string(makeKey(f.span, number))] = string(makeRecord(uint64(number+1)+f.model.index<<8, f.model.shardTime+ttlMs, largeValueSize))
	}
	return records
}

func (f *runFixture) requireModel() {
	requireModel(f.t, f.engine, f.span, f.model)
	reader, err := f.engine.NewReader()
	require.NoError(f.t, err)
	defer reader.Close()
	for key := range f.model.records {
		requireLookup(f.t, reader, []byte(key), f.model)
	}
}

// countPassingKeys returns how many of 10,000 new idempotency keys the filters do not exclude.
func (f *runFixture) countPassingKeys() (count int) {
	for number := range 10_000 {
		if f.engine.MayContain(makeResultKey(f.span, 1_000_000+number)) {
			count++
		}
	}
	return count
}

// findInFiles returns the path and offset of each table that has the end of an encoded record.
func (f *runFixture) findInFiles(record string) map[string]int {
	offsets, copied := map[string]int{}, f.device.Clone()
	for _, entry := range copied.ListFiles() {
		data, err := disk.ReadBytes(copied.Mount(), entry.Path)
		require.NoError(f.t, err)
		if offset := bytes.Index(RemoveSalt(entry.Path, data), []byte(record[len(record)-24:])); offset >= 0 {
			offsets[entry.Path] = offset
		}
	}
	return offsets
}

func TestRuns_AreMergedTwiceAndDroppedWholeInTheSteadyState(t *testing.T) {
	configure := func(options *Options) { options.Tuning.RunFanIn = 4 }
	testWithRuns(t, configure, func(t *testing.T, f *runFixture) {
		const flushesPerRetention, resultsPerFlush = 64, 64
		var runBytes uint64
		for round := range 3 * flushesPerRetention {
			f.flushRecords(f.makeResults(round*resultsPerFlush, resultsPerFlush, flushesPerRetention*1000), 1000)
			runBytes += resultsPerFlush * 70
			require.LessOrEqual(t, f.engine.GetStats().RunCount, uint64(16), "round %d", round)
		}
		stats := f.engine.GetStats()
		require.InDelta(t, 2, float64(stats.RunMergeBytes)/float64(runBytes), 0.5)
		require.Zero(t, stats.ExpiryBytes)
		require.Less(t, stats.TableBytes, runBytes/3*3/2)
		for range 2 {
			f.requireModel()
			require.Less(t, f.countPassingKeys(), 10)
			f.restartEngine()
		}
		require.GreaterOrEqual(t, f.engine.GetLastExpiry(f.span), f.model.shardTime+(flushesPerRetention-1)*1000)

		laterTime := shardtime.Time{Deadline: f.model.shardTime + flushesPerRetention*1000}
		needsFlush, err := f.engine.ReclaimIdle(context.Background(), f.span, &laterTime)
		require.NoError(t, err)
		require.True(t, needsFlush)
		f.flushRecords(nil, flushesPerRetention*1000)
		stats = f.engine.GetStats()
		require.Zero(t, stats.RunCount+stats.RunFilterBytes+stats.RunMergeBytes)
	})
}

func TestRuns_LoseTheirExpiredHalfWhenTheRestLastsLong(t *testing.T) {
	testWithRuns(t, nil, func(t *testing.T, f *runFixture) {
		records := f.makeResults(0, 900, 1000)
		maps.Copy(records, f.makeResults(900, 100, 1_000_000))
		f.flushRecords(records, 0)
		size := f.engine.GetStats().TableBytes
		f.flushRecords(nil, 1000)
		require.Less(t, f.engine.GetStats().TableBytes, size/4)
		f.requireModel()
	})
}

func TestRuns_LoseASmallExpiredPartOnlyWhenSpaceIsShort(t *testing.T) {
	testWithRuns(t, nil, func(t *testing.T, f *runFixture) {
		records := f.makeResults(0, 200, 1000)
		maps.Copy(records, f.makeResults(200, 800, 1_000_000))
		f.flushRecords(records, 0)
		f.flushRecords(nil, 1000)
		before := f.engine.GetStats()
		require.Zero(t, before.RunMergeBytes)
		f.engine.SetShortOfSpace(true)
		synctest.Wait()
		require.Less(t, f.engine.GetStats().TableBytes, before.TableBytes*9/10)
		f.requireModel()
	})
}

func TestRunFilters_StayWithinTheirBudget(t *testing.T) {
	configure := func(options *Options) { options.Tuning.RunFanIn = 100 }
	testWithRuns(t, configure, func(t *testing.T, f *runFixture) {
		for round := range 4 {
			f.flushRecords(f.makeResults(round*1000, 1000, 1_000_000), 1)
		}
		f.device.SetHook(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindRead && isTable(operation.Path) {
				time.Sleep(time.Millisecond)
			}
			return nil
		})
		wideSize := int64(f.engine.GetStats().WideRunFilterBytes)
		for _, test := range []struct {
			budget             int64
			minCount, maxCount int
		}{{wideSize, 0, 5}, {wideSize / 2, 100, 220}, {wideSize / 4, 10_000, 10_000}} {
			f.options.RunFilterBudget = test.budget
			f.restartEngine()
			require.True(t, f.engine.IsLoadingFilters())
			f.requireModel()
			time.Sleep(time.Second)
			require.False(t, f.engine.IsLoadingFilters())
			require.EqualValues(t, test.budget, f.engine.GetStats().RunFilterBytes)
			count := f.countPassingKeys()
			require.True(t, count >= test.minCount && count <= test.maxCount, "%d keys pass with a budget of %d", count, test.budget)
			f.requireModel()
		}
	})
}

// A change of the library's hashing or encoding would make stored idempotency records absent.
func TestRunFilter_OfFormat5ContainsItsKeys(t *testing.T) {
	stored, err := hex.DecodeString("c15c0289ec2d0a9108000000070000000100000008000000180000000000000000000000" +
		"000000005c4a0000000045fb00006aec000000000000000000000000000000000000cac861390000")
	require.NoError(t, err)
	wide, err := xorfilter.LoadBinaryFuse[uint16](bytes.NewReader(stored))
	require.NoError(t, err)
	for _, isNarrow := range []bool{false, true} {
		filter, owner := &runFilter{}, &run{}
		filter.addPart(nil, wide, isNarrow)
		owner.filter.Store(filter)
		for number := range 10 {
			key := fmt.Append(nil, "key", number)
			require.Equal(t, number < 5, owner.mayContain(key, hashRunKey(key)), "key %d", number)
		}
	}
}

func TestRunFilter_OfSeveralPartsContainsEveryKey(t *testing.T) {
	t.Parallel()
	var builder filterBuilder
	const keyCount = 2*maxFilterPartKeyCount + 1
	for number := range keyCount {
		require.NoError(t, builder.addKey(fmt.Appendf(nil, "%07d", number)))
	}
	filter, err := builder.finishFilter()
	require.NoError(t, err)
	require.Len(t, filter.parts, 3)
	require.Less(t, float64(filter.size)/keyCount, 2.4)
	var owner run
	owner.filter.Store(filter)
	for number := range keyCount {
		if key := fmt.Appendf(nil, "%07d", number); !owner.mayContain(key, hashRunKey(key)) {
			t.Fatalf("the filter lacks key %d", number)
		}
	}
}

func TestRuns_AreNotWrittenBeforeTheUpgradeAndHideNoEarlierRecord(t *testing.T) {
	configure := func(options *Options) { options.Tuning.OmitsRuns = true }
	testWithRuns(t, configure, func(t *testing.T, f *runFixture) {
		records := f.makeResults(0, 100, 10_000)
		maps.Copy(records, f.makeLargeValues(0, 10, 10_000))
		f.flushRecords(records, 0)
		require.NoError(t, installModel(f.engine, f.span, f.model))
		stored, err := f.engine.readState(f.span)
		require.NoError(t, err)
		require.False(t, stored.lacksMainResults)
		require.Empty(t, (*f.engine.runSets.Load())[getLastSlot(f.span)].listRuns())

		f.upgradeEngine()
		f.flushRecords(f.makeResults(50, 100, 1_000_000), 1)
		f.restartEngine()
		f.requireModel()
		require.Greater(t, f.countPassingKeys(), 10, "new keys skip the main tables, which have idempotency records")

		// The rewrite removes the last of them, and the next flush stores that.
		f.flushRecords(nil, 20_000)
		time.Sleep(time.Minute)
		f.flushRecords(nil, 0)
		f.restartEngine()
		require.True(t, f.engine.getRunSet(f.engine.findShard(f.span.Start)).lacksMainResults)
		f.requireModel()
	})
}

func TestLargeValues_AreWrittenOnceAndFreedByExpiryOrDeletion(t *testing.T) {
	configure := func(options *Options) { options.Tuning.RunFanIn = 12 }
	testWithRuns(t, configure, func(t *testing.T, f *runFixture) {
		const flushCount, valuesPerFlush = 30, 50
		for round := range flushCount {
			f.flushRecords(f.makeLargeValues(round*valuesPerFlush, valuesPerFlush, 10_000), 1000)
		}
		stats, payloadSize := f.engine.GetStats(), uint64(flushCount*valuesPerFlush*largeValueSize)
		require.Less(t, stats.FlushBytes+stats.CompactionBytes+stats.ExpiryBytes+stats.RunMergeBytes, payloadSize*8/5)
		require.Less(t, stats.TableBytes, payloadSize/2)
		f.requireModel()

		deletions := map[string]string{}
		for _, key := range slices.Sorted(maps.Keys(f.model.records))[10:] {
			deletions[key] = ""
		}
		f.flushRecords(deletions, 0)
		time.Sleep(time.Minute)
		require.Less(t, f.engine.GetStats().TableBytes, stats.TableBytes/5)
		f.requireModel()
	})
}

func TestLargeValues_OutlastARunThatEndedBeforeARewind(t *testing.T) {
	testWithRuns(t, nil, func(t *testing.T, f *runFixture) {
		f.flushRecords(f.makeLargeValues(0, 5, 50_000), 100_000)
		f.flushRecords(f.makeLargeValues(0, 5, 50_000), 0)
		key, record := makeKey(f.span, 9), makeRecord(1<<20, 2000, largeValueSize)
		rewind := &nodev1.Rewind{TimeMs: f.model.shardTime, LastVersion: 1<<20 - 1}
		state := &nodev1.AppliedState{Index: f.model.index + 1, ShardTimeMs: 1000, RetentionLagMs: -99_000, Rewinds: []*nodev1.Rewind{rewind}, RewindBound: rewind}
		require.NoError(t, f.engine.Flush(context.Background(), []FlushRequest{{f.span, makeTable(map[string]string{string(key): string(record)}), state}}))
		synctest.Wait()
		reader, err := f.engine.NewReader()
		require.NoError(t, err)
		defer reader.Close()
		value, err := reader.Get(key)
		require.NoError(t, err)
		require.Equal(t, record, value)
	})
}

func TestDamagedRun_FailsOnlyItsOwnLookupsAndIsAGapOfTheRepair(t *testing.T) {
	configure := func(options *Options) { options.Tuning.RunFanIn, options.Tuning.Level0Depth = 100, 100 }
	testWithRuns(t, configure, func(t *testing.T, f *runFixture) {
		var damagedKeys []string
		for range 2 {
			records := f.makeResults(0, 200, 1_000_000)
			maps.Copy(records, f.makeLargeValues(0, 40, 1_000_000))
			f.flushRecords(records, 1)
		}
		for _, key := range []string{string(makeKey(f.span, 20)), string(makeResultKey(f.span, 100))} {
			offsets := f.findInFiles(f.model.records[key])
			require.Len(t, offsets, 1)
			for path, offset := range offsets {
				require.NoError(t, f.device.FlipBit(path, 8*int64(offset)))
			}
			damagedKeys = append(damagedKeys, key)
		}
		f.restartEngine()

		// getRecords returns the keys whose lookups fail. No other returns an older version.
		getRecords := func() (failedKeys []string) {
			for key, expected := range f.model.records {
				reader, err := f.engine.NewReader()
				require.NoError(t, err)
				if value, err := reader.Get([]byte(key)); err != nil {
					require.ErrorIs(t, err, ErrDamaged)
					failedKeys = append(failedKeys, key)
				} else {
					require.Equal(t, expected, string(value))
				}
				_ = reader.Close()
			}
			require.Subset(t, failedKeys, damagedKeys)
			require.Less(t, len(failedKeys), 20)
			return failedKeys
		}
		failedKeys := getRecords()
		_, err := readModel(f.engine, f.span)
		require.ErrorIs(t, err, ErrDamaged)

		page, err := f.engine.ReadRepairPage(context.Background(), f.span, 1<<20, func() (*nodev1.AppliedState, *View, error) {
			view, err := f.engine.NewView(f.span.Start, f.span.End)
			return f.model.getState(), view, err
		})
		require.NoError(t, err)
		require.Len(t, page.Entries, len(f.model.records))
		for _, entry := range page.Entries {
			switch {
			case entry.MayBeOutdated && keyspace.GetKind(entry.Key) == keyspace.KindData:
				_, isStub := decodeStub(entry.Record)
				require.True(t, isStub, "key %q has an unreadable value, expected its stub", entry.Key)
			case entry.MayBeOutdated:
				require.True(t, slices.ContainsFunc(page.Gaps, func(gap *nodev1.RepairPage_Gap) bool {
					return keyRange{gap.FirstKey, gap.LastKey}.containsKey(entry.Key) && gap.FirstIndex == 2 && gap.LastIndex == 2
				}), "key %q is in none of the gaps %v", entry.Key, page.Gaps)
			default:
				require.NotContains(t, failedKeys, string(entry.Key))
				require.Equal(t, f.model.records[string(entry.Key)], string(entry.Record))
			}
		}

		require.NoError(t, f.engine.salvageShard(f.engine.findShard(f.span.Start)))
		f.restartEngine()
		getRecords()
		require.NoError(t, installModel(f.engine, f.span, f.model))
		f.requireModel()
	})
}

// Pebble puts a run into level 0 if a table with the states of several shards surrounds it.
func TestRuns_SurviveACompaction(t *testing.T) {
	configure := func(options *Options) { options.Tuning.MaxCreatedTableCount, options.Tuning.RunFanIn = 1, 100 }
	testWithRuns(t, configure, func(t *testing.T, f *runFixture) {
		var shards []EmptyShard
		for _, span := range testSpans {
			shards = append(shards, EmptyShard{span, &nodev1.AppliedState{Index: 1}})
		}
		require.NoError(t, f.engine.CreateShards(context.Background(), shards))
		f.model.index = 1
		for round := range 3 {
			records := f.makeResults(10*round, 10, 1_000_000)
			maps.Copy(records, f.makeLargeValues(10*round, 10, 1_000_000))
			f.flushRecords(records, 1)
		}
		require.NoError(t, f.engine.db.Compact(context.Background(), f.span.StateKey, f.span.End, false))
		levels, err := f.engine.db.SSTables()
		require.NoError(t, err)
		require.Empty(t, levels[0])
		require.False(t, slices.ContainsFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool { return f.engine.isSharedTable(table) }))
		f.restartEngine()
		require.EqualValues(t, 6, f.engine.GetStats().RunCount)
		f.requireModel()
	})
}

func TestPurge_LeavesNoOldVersionInAnyFile(t *testing.T) {
	configure := func(options *Options) {
		options.Tuning.RunFanIn, options.Tuning.ExpiredPercent, options.Tuning.Compression = 100, neverExpiredPercent, sstable.NoCompression
	}
	testWithRuns(t, configure, func(t *testing.T, f *runFixture) {
		makeAllKinds := func(count int) map[string]string {
			records := f.makeResults(0, count, 1_000_000)
			maps.Copy(records, f.makeLargeValues(0, count, 1_000_000))
			maps.Copy(records, makeRecords(f.span, 1000, count, 0))
			return records
		}
		f.flushRecords(makeAllKinds(100), 1)
		before := f.model
		f.flushRecords(makeAllKinds(3), 1)
		f.flushRecords(map[string]string{string(makeKey(f.span, 50)): "", string(makeKey(f.span, 1050)): ""}, 1)
		var oldVersions []string
		for key, record := range before.records {
			if f.model.records[key] != record {
				oldVersions = append(oldVersions, record)
				require.NotEmpty(t, f.findInFiles(record))
			}
		}
		require.Len(t, oldVersions, 11)

		reader, err := f.engine.NewReader()
		require.NoError(t, err)
		result := make(chan error, 1)
		go func() { result <- f.engine.Purge(context.Background(), f.span) }()
		time.Sleep(time.Minute)
		require.Empty(t, result, "the purge has ended while a reader keeps the old tables")
		require.NoError(t, reader.Close())
		require.NoError(t, <-result)
		f.device.Crash(simdisk.PowerLoss)
		for _, record := range oldVersions {
			require.Empty(t, f.findInFiles(record))
		}
		f.restartEngine()
		f.requireModel()
	})
}
