package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func newDetachedView(t *testing.T, engine *Engine, lower, upper []byte) *View {
	view, err := engine.NewView(lower, upper)
	require.NoError(t, err)
	require.NoError(t, view.Detach())
	return view
}

// listTableFiles returns the names of the table files, once the paced removals have ended.
func listTableFiles(t *testing.T, engine *Engine) []string {
	time.Sleep(4 * maxPause)
	names, err := engine.options.FS.List(testDirectory)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !isTable(name) })
}

func TestDetach_KeepsOnlyTheFilesOfItsRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, _ := openTestEngine(t, simdisk.New(1))
		defer engine.Close()
		installRecords := func(span keyspace.Span, count int) shardModel {
			model := shardModel{}.applyRecords(makeRecords(span, 0, count, 0), 0)
			require.NoError(t, installModel(engine, span, model))
			return model
		}
		span := testSpans[0]
		model := installRecords(span, 200)
		ownCount, ownBytes := len(listTableFiles(t, engine)), engine.GetStats().TableBytes
		installRecords(testSpans[1], 1000)
		allBytes := engine.GetStats().TableBytes
		attached, err := engine.NewView(span.StateKey, span.End)
		require.NoError(t, err)
		views := []*View{newDetachedView(t, engine, span.StateKey, span.End), newDetachedView(t, engine, span.StateKey, span.End)}
		installRecords(span, 0)
		installRecords(testSpans[1], 0)
		require.Equal(t, allBytes, engine.GetStats().ObsoleteBytes)

		require.NoError(t, attached.Close())
		for _, view := range views {
			require.Len(t, listTableFiles(t, engine), ownCount+int(engine.GetStats().TableCount))
			require.Equal(t, ownBytes, engine.GetStats().ObsoleteBytes)
			records, err := collectRecords(view, 0)
			require.NoError(t, err)
			require.Equal(t, model.records, records)
			require.NoError(t, view.Close())
			require.NoError(t, view.Close())
		}
		require.Len(t, listTableFiles(t, engine), int(engine.GetStats().TableCount))
		require.Zero(t, engine.GetStats().ObsoleteBytes)
	})
}

func TestDetach_ReadsTheRecordsAtTheCreationOfTheView(t *testing.T) {
	const keyCount = 400
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random, span := rand.New(rand.NewPCG(seed, 0)), testSpans[0]
				options := makeOptions(simdisk.New(seed), &callbackLog{})
				options.Tuning.Level0Depth = 2 + int(seed)
				engine, err := Open(options)
				require.NoError(t, err)
				defer engine.Close()
				var model shardModel
				var checks []func()
				for range 60 {
					expiresAt := uint64(random.IntN(2)) * (model.shardTime + 1000*random.Uint64N(20))
					records := makeRecords(span, random.IntN(keyCount), 1+random.IntN(80), expiresAt)
					for range random.IntN(20) {
						records[string(makeKey(span, random.IntN(keyCount)))] = ""
					}
					model = model.applyRecords(records, 1000)
					require.NoError(t, flushRecords(engine, span, records, model))
					lower := makeKey(span, random.IntN(keyCount/2))
					view, expected := newDetachedView(t, engine, lower, span.End), shardModel{shardTime: model.shardTime, records: map[string]string{}}
					for key, record := range model.records {
						if key >= string(lower) {
							expected.records[key] = record
						}
					}
					checks = append(checks, func() {
						defer view.Close()
						records, err := collectRecords(view, expected.shardTime)
						require.NoError(t, err)
						require.Equal(t, expected.records, records)
					})
				}
				for _, check := range checks {
					check()
				}
				require.Positive(t, engine.GetStats().CompactionBytes+engine.GetStats().ExpiryBytes)
			})
		})
	}
}

func TestDetach_StopsAtADamagedBlockAndReportsItsShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, log := openTestEngine(t, simdisk.New(1))
		defer engine.Close()
		span := testSpans[0]
		require.NoError(t, installModel(engine, span, shardModel{}.applyRecords(makeRecords(span, 0, 200, 0), 0)))
		names := listTableFiles(t, engine)
		slices.Sort(names)
		file, err := engine.saltedFS.OpenReadWrite(engine.getStoredPath(names[len(names)/2]), "")
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 100)
		require.NoError(t, err)
		require.NoError(t, file.Close())

		view := newDetachedView(t, engine, span.Start, span.End)
		defer view.Close()
		_, err = collectRecords(view, 0)
		require.ErrorIs(t, err, ErrDamaged)
		require.NotErrorIs(t, err, disk.ErrCorrupt)
		synctest.Wait()
		require.Contains(t, engine.GetDamage(), span.Shard)
		corruptionCount, _ := log.getCounts()
		require.Zero(t, corruptionCount)
	})
}
