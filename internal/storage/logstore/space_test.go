package logstore

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func (h *harness) listPaths(suffix string) (paths []string) {
	for _, file := range h.disk.ListFiles() {
		if strings.HasSuffix(file.Path, suffix) {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

func (h *harness) fillDisk() {
	synctest.Wait()
	h.disk.SetCapacity(h.disk.GetUsedBytes())
}

// submitUntilStalled appends unflushed entries until the store waits for space.
func (h *harness) submitUntilStalled(entrySize int) {
	for range 100 {
		h.append(1, 0, entrySize)
		h.submit()
		time.Sleep(time.Second)
		if age, err := h.store.GetStall(); err != nil {
			require.ErrorIs(h.t, err, syscall.ENOSPC)
			require.Equal(h.t, time.Second, age)
			require.Less(h.t, h.store.GetDurableTicket(), h.ticket)
			require.Greater(h.t, h.store.GetPendingBytes(), int64(entrySize))
			return
		}
	}
	require.Fail(h.t, "the store did not stall")
}

func TestStore_ResumesWhenFullDiskGetsSpace(t *testing.T) {
	// The larger entry extends its segment.
	for _, entrySize := range []int{6000, 3 * testSegmentSize} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			h.fillDisk()
			h.submitUntilStalled(entrySize)
			h.disk.SetCapacity(simdisk.DefaultCapacity)
			h.commit()
			age, err := h.store.GetStall()
			require.NoError(t, err)
			require.Zero(t, age)
			require.Zero(t, h.store.GetPendingBytes())
			h.restart(simdisk.PowerLoss)
		})
	}
}

func TestOpen_NeedsNoFreeSpace(t *testing.T) {
	for _, entrySize := range []int{6000, 3 * testSegmentSize} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			h.fillDisk()
			h.submitUntilStalled(entrySize)
			require.ErrorIs(t, h.store.Close(), syscall.ENOSPC)
			for _, mode := range crashModes {
				h.crash(mode)
				h.fillDisk()
				h.open()
			}
			h.disk.SetCapacity(simdisk.DefaultCapacity)
			h.writeFlushed(1, testRetention)
			h.restart(simdisk.PowerLoss)
		})
	}
}

func TestStore_RecyclesFlushedSegmentsEarlyOnFullDisk(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.writeFlushed(1, 3*testSegmentSize)
		h.fillDisk()
		h.writeFlushed(1, 3*testRetention)
		h.submitUntilStalled(6000)

		// A flush of what is durable ends the stall.
		require.Equal(t, []uint32{1}, h.store.GetFlushCandidates())
		h.store.SetFlushedIndex(1, h.getState().shards[1].getLastIndex()-1)
		h.flush(1, 0)
		h.restart(simdisk.PowerLoss)
	})
}

func TestStore_LeavesFreeSpaceOnSmallDisk(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.close()
		const capacity = 40 * testSegmentSize
		h.disk.SetCapacity(capacity)
		h.options.RetentionBudget = 10 * capacity
		h.open()
		h.writeFlushed(1, 3*capacity)
		synctest.Wait()
		require.InDelta(t, capacity*0.9, h.disk.GetUsedBytes(), 1.5*testSegmentSize)
	})
}

func TestStore_StaysWithinBudgetsWhileOneShardCannotFlush(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		const heldShard, idleShard, busyShard = 1, 2, 3
		h.append(idleShard, 0, 100)
		h.flush(idleShard, 0)
		for range 3 {
			h.append(heldShard, 0, 100, 200)
			h.writeFlushed(busyShard, testSegmentSize)
		}
		var firstLapMovedBytes uint64
		for step := range 5 * testRetention / testSegmentSize {
			h.writeFlushed(busyShard, testSegmentSize)
			synctest.Wait()
			stats := h.store.GetStats()
			require.LessOrEqual(t, stats.SizeBytes, int64(testRetention))
			require.LessOrEqual(t, stats.ReplayBytes, int64(testReplayBudget))
			require.Equal(t, h.disk.GetUsedBytes()-8192, stats.SizeBytes, "all files but the control file")
			if step == testRetention/testSegmentSize {
				firstLapMovedBytes = stats.MovedBytes
			}
		}
		stats := h.store.GetStats()
		require.Equal(t, []uint32{heldShard}, stats.PinningShards)
		require.Equal(t, []uint32{heldShard}, h.store.GetFlushCandidates())
		require.InDelta(t, 1000, stats.MovedBytes, 100)
		require.Equal(t, firstLapMovedBytes, stats.MovedBytes)
		require.EqualValues(t, stats.MovedBytes, stats.ReplayBytes)
		h.verifyEntries()
		h.restart(simdisk.PowerLoss)
		require.EqualValues(t, 1, h.store.GetShards()[idleShard].TruncatedIndex)

		h.flush(heldShard, 0)
		synctest.Wait()
		require.Empty(t, h.listPaths(movedSuffix))
		require.Empty(t, h.store.GetStats().PinningShards)
		_, err := h.store.ReadEntries(heldShard, 1, 2, 0)
		require.ErrorIs(t, err, ErrTruncated)
		h.restart(simdisk.PowerLoss)
	})
}

func TestStore_CountsMovedFilesTowardBothBudgets(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		const heldShard, busyShard = 1, 2
		h.close()
		h.options.RetentionBudget = testReplayBudget + (1+spareSegmentCount)*testSegmentSize
		h.open()
		for step := range 4 * testReplayBudget / testSegmentSize {
			if step < 8 {
				h.append(heldShard, 0, testSegmentSize/3)
			}
			h.writeFlushed(busyShard, testSegmentSize/2)
			synctest.Wait()
			require.LessOrEqual(t, h.store.GetStats().ReplayBytes, int64(testReplayBudget), "step %d", step)
			require.LessOrEqual(t, h.store.GetStats().SizeBytes, h.options.RetentionBudget, "step %d", step)
		}
		require.Greater(t, h.store.GetStats().MovedBytes, uint64(2*testSegmentSize))
		h.restart(simdisk.PowerLoss)
	})
}

func TestOpen_IgnoresMovedEntriesOverwrittenInDroppedSegment(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		// Shard 2 keeps the moved file, with the old entries of shard 1, on disk.
		h.append(1, 0, 100, 100)
		h.append(2, 0, 100)
		h.writeFlushed(3, testRetention)
		h.append(1, 1, 200)
		h.flush(1, 0)
		h.writeFlushed(3, testReplayBudget)
		h.append(1, 0, 300)
		for range testRetention / testSegmentSize {
			h.writeFlushed(3, testSegmentSize)
			h.restart(simdisk.PowerLoss)
		}
		require.EqualValues(t, 2, h.store.GetShards()[1].TruncatedIndex)
	})
}

func TestOpen_FindsMovedEntriesWhenLaterOnesAreOverwrittenAfterCheckpoint(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		for range 2 {
			h.append(1, 0, 100)
			h.writeFlushed(2, testRetention)
		}
		synctest.Wait()
		require.Len(t, h.listPaths(movedSuffix), 2)
		// The checkpoint's last extent of shard 1 is in the file that this frees.
		h.append(1, 1, 200)
		h.flush(2, 0)
		synctest.Wait()
		require.Len(t, h.listPaths(movedSuffix), 1)
		h.restart(simdisk.PowerLoss)
	})
}

func TestStore_MovesEntriesAgainWhenFlushedIndexIsNotRestored(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.append(1, 0, 100)
		h.append(2, 0, 100)
		h.flush(2, 0)
		h.writeFlushed(3, testReplayBudget)
		synctest.Wait()
		require.Len(t, h.listPaths(movedSuffix), 1)
		h.updateModel(h.ticket, func(shards map[uint32]modelShard) {
			shard := shards[2]
			shard.flushedIndex = 0
			shards[2] = shard
		})
		h.restart(simdisk.PowerLoss)
		h.writeFlushed(3, testRetention)
		require.Equal(t, []uint32{1, 2}, h.store.GetStats().PinningShards)
		h.restart(simdisk.PowerLoss)
	})
}

func TestSetNodeState_MovesNothingBeforeFlushedIndexesAreSet(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.writeFlushed(1, 2*testRetention+8<<10)
		h.close()
		store, err := h.tryOpen()
		require.NoError(t, err)
		store.SetNodeState([]byte("state"))
		time.Sleep(time.Second)
		require.NoError(t, store.Close())
		require.EqualValues(t, 1, store.GetStats().SyncCount)
		require.Zero(t, store.GetStats().MovedBytes)
	})
}

func TestGetFlushCandidates_ListsOldestFirstBeforeEntriesAreMoved(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.append(2, 0, 100)
		h.writeFlushed(9, testSegmentSize)
		h.append(1, 0, 100)
		for len(h.store.GetFlushCandidates()) < 2 {
			h.writeFlushed(9, 8<<10)
			synctest.Wait()
		}
		require.Equal(t, []uint32{2, 1}, h.store.GetFlushCandidates())
		require.Empty(t, h.store.GetStats().PinningShards)
		h.flush(2, 0)
		require.Equal(t, []uint32{1}, h.store.GetFlushCandidates())
	})
}

func TestOpen_KeepsRetainedEntriesAcrossManyRestarts(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.writeFlushed(1, 2*testRetention)
		h.close()
		h.open()
		expected := h.store.GetShards()
		require.Positive(t, expected[1].TruncatedIndex)
		for i := range 100 {
			h.restart(crashModes[i%len(crashModes)])
		}
		require.Equal(t, expected, h.store.GetShards())
	})
}
