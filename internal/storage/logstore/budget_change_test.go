package logstore

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// A crash can follow a rollover before the oldest segment has become the next spare.
func TestOpen_AddsNoSpareBeyondTheRetentionBudget(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.writeFlushed(1, 2*testRetention)
		var mutex sync.Mutex
		var crashedDisks []*simdisk.Disk
		h.disk.SetHook(func(simdisk.Operation) error {
			mutex.Lock()
			defer mutex.Unlock()
			crashedDisks = append(crashedDisks, h.disk.Clone())
			return nil
		})
		h.writeFlushed(1, 2*testSegmentSize)
		synctest.Wait()
		h.disk.SetHook(nil)
		for index, crashed := range crashedDisks {
			store, err := Open(newTestOptions(crashed.Mount()))
			require.NoError(t, err)
			synctest.Wait()
			size := store.GetStats().SizeBytes
			require.NoError(t, store.Close())
			require.LessOrEqual(t, size, int64(testRetention), "crash at operation %d", index)
		}
	})
}

func TestStore_EndsOldSegmentsAtTheLoweredSegmentSize(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		const factor = 32
		h.close()
		h.options.SegmentSize, h.options.ReplayBudget, h.options.RetentionBudget = factor*testSegmentSize, factor*testReplayBudget, factor*testRetention
		h.open()
		h.writeFlushed(1, 4*factor*testSegmentSize)
		h.close()
		h.options.SegmentSize, h.options.ReplayBudget, h.options.RetentionBudget = testSegmentSize, testReplayBudget, testRetention
		h.open()
		h.writeFlushed(1, 8*testSegmentSize)
		h.append(1, 0, 100)
		h.commit()
		synctest.Wait()
		require.Empty(t, h.store.GetFlushCandidates())
		require.LessOrEqual(t, h.store.GetStats().SizeBytes, int64(testRetention))
		h.restart(simdisk.PowerLoss)
	})
}
