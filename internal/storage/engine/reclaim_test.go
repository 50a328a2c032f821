package engine

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/shardtime"
)

func (f *runFixture) getSettledTableBytes() uint64 {
	time.Sleep(time.Minute)
	synctest.Wait()
	return f.engine.GetStats().TableBytes
}

func makeDeletions(records map[string]string) map[string]string {
	deletions := map[string]string{}
	for key := range records {
		deletions[key] = ""
	}
	return deletions
}

func TestValues_ThatAreDeletedAmongManySmallRecordsAreFreed(t *testing.T) {
	const valueSize = 256 << 10
	for name, restarts := range map[string]bool{"running": false, "restarted and short of space": true} {
		t.Run(name, func(t *testing.T) {
			testWithRuns(t, nil, func(t *testing.T, f *runFixture) {
				deleted, kept := map[string]string{}, map[string]string{}
				for number := range 8 {
					deleted[string(makeKey(f.span, 50_000+number))] = string(makeRecord(uint64(1+number), 1<<40, valueSize))
					kept[string(makeKey(f.span, 60_000+number))] = string(makeRecord(uint64(9+number), 1<<40, valueSize))
				}
				f.flushRecords(kept, 1)
				f.flushRecords(deleted, 1)
				changes := makeDeletions(deleted)
				maps.Copy(changes, makeDeletions(makeRecords(f.span, 0, 10_000, 0)))
				if restarts {
					f.engine.runLock <- struct{}{}
				}
				if f.flushRecords(changes, 1); restarts {
					f.restartEngine()
					f.engine.SetShortOfSpace(true)
				}
				require.Less(t, f.getSettledTableBytes(), uint64(9*valueSize))
				require.Less(t, f.engine.GetStats().RunMergeBytes, uint64(valueSize), "the run of the kept values was copied")
				f.requireModel()
			})
		})
	}
}

// Neither deletion reaches a third of the run.
func TestValues_ThatAreDeletedBeforeAndAfterARestartAreFreed(t *testing.T) {
	const valueSize = 64 << 10
	testWithRuns(t, nil, func(t *testing.T, f *runFixture) {
		records := map[string]string{}
		for number := range 20 {
			records[string(makeKey(f.span, number))] = string(makeRecord(uint64(1+number), 1<<40, valueSize))
		}
		f.flushRecords(records, 1)
		for _, first := range []int{0, 5} {
			f.restartEngine()
			f.flushRecords(makeDeletions(makeRecords(f.span, first, 5, 0)), 1)
			require.NoError(t, f.engine.purgeMainKeys(t.Context(), f.engine.findShard(f.span.StateKey)))
		}
		require.Less(t, f.getSettledTableBytes(), uint64(11*valueSize))
		f.requireModel()
	})
}

func TestScan_OfOneStepFreesAllAdjacentDeadKeys(t *testing.T) {
	configure := func(options *Options) { options.Tuning.ExpiredPercent = neverExpiredPercent }
	testWithRuns(t, configure, func(t *testing.T, f *runFixture) {
		const keyCount = 4 * maxStepDeadCount
		f.flushRecords(makeRecords(f.span, 0, 1, 0), 0)
		f.flushRecords(makeRecords(f.span, keyCount, 1, 0), 0)
		f.flushRecords(makeDeletions(makeRecords(f.span, 1, keyCount-1, 0)), 0)
		runStep := func(firstNumber int) (lastKey []byte) {
			view, err := f.engine.NewView(makeKey(f.span, firstNumber), makeKey(f.span, keyCount+1))
			require.NoError(t, err)
			defer view.Close()
			lastKey, err = view.WalkStep(shardtime.Time{}, func(_, _ []byte) bool { return true })
			require.NoError(t, err)
			return lastKey
		}
		require.NotNil(t, runStep(3*maxStepDeadCount/2))
		f.getSettledTableBytes()
		require.Nil(t, runStep(0))
		f.requireModel()
	})
}

func TestExpiry_OnAFullDiskDoesNotWaitForTheEndOfABucket(t *testing.T) {
	// The bucket is 2^22 ms wide, and starts at expiresAt.
	const expiresAt = 21 << 22
	testWithRuns(t, nil, func(t *testing.T, f *runFixture) {
		records := makeRecords(f.span, 0, 1000, expiresAt+60_000)
		maps.Copy(records, makeRecords(f.span, 1000, 1000, expiresAt+120_000))
		f.flushRecords(records, 1)
		f.restartEngine()
		f.engine.SetShortOfSpace(true)
		fullSize := f.getSettledTableBytes()
		for _, step := range []struct {
			elapsedMs      uint64
			maxSizePercent uint64
		}{{expiresAt, 110}, {30_000, 110}, {32_000, 70}, {30_000, 70}, {32_000, 10}} {
			// This is the node's audit of an idle shard.
			f.model.shardTime += step.elapsedMs
			previousBytes := f.engine.GetStats().ExpiryBytes
			needsFlush, err := f.engine.ReclaimIdle(t.Context(), f.span, &shardtime.Time{Deadline: f.model.shardTime})
			require.NoError(t, err)
			if needsFlush {
				f.flushRecords(nil, 0)
			}
			require.Less(t, f.getSettledTableBytes(), fullSize*step.maxSizePercent/100, "at time %d", f.model.shardTime)
			require.Equal(t, step.elapsedMs == 32_000, f.engine.GetStats().ExpiryBytes > previousBytes, "a rewrite at time %d", f.model.shardTime)
		}
	})
}
