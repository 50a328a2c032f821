package engine

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestPurge_RemovesAResultFromBeforeTheUpgradeThatARunHides(t *testing.T) {
	configure := func(options *Options) {
		options.Tuning.OmitsRuns, options.Tuning.Compression = true, sstable.NoCompression
	}
	testWithRuns(t, configure, func(t *testing.T, f *runFixture) {
		f.flushRecords(f.makeResults(0, 10, 1_000_000), 1)
		oldVersion := f.model.records[string(makeResultKey(f.span, 3))]
		f.upgradeEngine()
		f.flushRecords(f.makeResults(3, 1, 1_000_000), 1)
		require.NotEmpty(t, f.findInFiles(oldVersion))

		require.NoError(t, f.engine.Purge(context.Background(), f.span))
		require.Empty(t, f.findInFiles(oldVersion))
		f.restartEngine()
		f.requireModel()
	})
}

// The result that a run hides stands for any version that a compaction copies, such as one whose deletion is in a higher level.
func TestRewrite_KeepsNoOldVersionAfterACompactionBetweenItsChunks(t *testing.T) {
	const resultCount = 200
	configure := func(options *Options) {
		options.Tuning.OmitsRuns, options.Tuning.Compression = true, sstable.NoCompression
		options.Tuning.RewriteChunkSize = 4 << 10
	}
	testWithRuns(t, configure, func(t *testing.T, f *runFixture) {
		f.flushRecords(f.makeResults(0, resultCount, 1_000_000), 1)
		keys := slices.Sorted(maps.Keys(f.model.records))
		lastKey := keys[resultCount-1]
		oldVersion := f.model.records[lastKey]
		f.upgradeEngine()
		f.flushRecords(map[string]string{lastKey: string(makeRecord(1<<20, f.model.shardTime+1_000_000, 40))}, 1)

		owner := f.engine.findShard(f.span.StateKey)
		owner.startRewrite()
		require.NoError(t, f.engine.rewriteChunk(owner))
		progress := owner.rewrite
		// Maintenance would continue the rewrite after the flush.
		owner.rewrite = nil
		dataKey := keyspace.AppendKey(nil, binary.BigEndian.Uint16([]byte(lastKey)), keyspace.KindData, []byte("later"))
		f.flushRecords(map[string]string{string(dataKey): string(makeRecord(1<<21, 0, 40))}, 1)
		require.NoError(t, f.engine.db.Compact(t.Context(), f.span.StateKey, getRunsStart(f.span), false))
		synctest.Wait()
		require.NotEmpty(t, f.findInFiles(oldVersion))
		for owner.rewrite = progress; owner.rewrite != nil; {
			require.NoError(t, f.engine.rewriteChunk(owner))
		}

		require.NoError(t, f.engine.waitForObsoleteFiles(t.Context(), owner))
		require.Empty(t, f.findInFiles(oldVersion))
		f.restartEngine()
		f.requireModel()
	})
}

func TestPurge_RemovesTheFilesWhoseRemovalHasFailed(t *testing.T) {
	configure := func(options *Options) { options.Tuning.Compression = sstable.NoCompression }
	testWithRuns(t, configure, func(t *testing.T, f *runFixture) {
		key, record := string(makeKey(f.span, 0)), string(makeRecord(1, 0, 40))
		f.device.SetHook(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindRemove && isTable(operation.Path) {
				return syscall.EIO
			}
			return nil
		})
		f.flushRecords(map[string]string{key: record}, 1)
		f.flushRecords(map[string]string{key: ""}, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		require.ErrorIs(t, f.engine.Purge(ctx, f.span), syscall.EIO)
		require.NotEmpty(t, f.findInFiles(record))

		f.device.SetHook(nil)
		require.NoError(t, f.engine.Purge(ctx, f.span))
		require.Empty(t, f.findInFiles(record))
	})
}

func TestPurge_WaitsOnlyForTheDetachedViewsOfItsShard(t *testing.T) {
	testWithRuns(t, nil, func(t *testing.T, f *runFixture) {
		other := testSpans[1]
		f.flushRecords(makeRecords(f.span, 0, 10, 0), 1)
		require.NoError(t, installModel(f.engine, other, shardModel{index: 1, records: makeRecords(other, 0, 10, 0)}))
		view := newDetachedView(t, f.engine, other.StateKey, other.End)
		otherResult := make(chan error, 1)
		go func() { otherResult <- f.engine.Purge(t.Context(), other) }()
		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, f.engine.Purge(ctx, f.span))
		require.Empty(t, otherResult, "the purge has ended while a view keeps the old tables")
		require.NoError(t, view.Close())
		require.NoError(t, <-otherResult)
	})
}

func TestOpen_LeavesNoManifestWithAPurgedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device, span := simdisk.New(1), testSpans[0]
		engine, _ := openTestEngine(t, device)
		erasedKey := string(makeKey(span, 0)) + "erased"
		countManifestsWithKey := func() (count int) {
			names, err := device.Mount().List(testDirectory)
			require.NoError(t, err)
			for _, name := range names {
				if isManifest(name) && strings.Contains(string(readStoredFile(t, device, testDirectory+"/"+name)), erasedKey) {
					count++
				}
			}
			return count
		}
		require.NoError(t, flushRecords(engine, span, map[string]string{erasedKey: string(makeRecord(1, 0, 40))}, shardModel{index: 1}))
		require.NoError(t, flushRecords(engine, span, map[string]string{erasedKey: ""}, shardModel{index: 2}))
		require.NoError(t, errors.Join(engine.Purge(t.Context(), span), engine.Close()))
		require.NotZero(t, countManifestsWithKey())

		for range 2 {
			engine, log := openTestEngine(t, device)
			synctest.Wait()
			count := countManifestsWithKey()
			require.NoError(t, engine.Close())
			require.Zero(t, count)
			_, failureCount := log.getCounts()
			require.Zero(t, failureCount)
		}
	})
}
