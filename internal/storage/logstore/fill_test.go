package logstore

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// writeSegments lets the maintainer finish after each half segment.
func (h *harness) writeSegments(id uint32, count int) {
	for range 2 * count {
		h.writeFlushed(id, testSegmentSize/2)
		synctest.Wait()
	}
}

func TestStore_GrowsBeyondReplayBudgetOnlyWhileAReplicaLags(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		const busyShard, idleShard = 1, 2
		h.close()
		h.options.RetentionBudget = 100 * testSegmentSize
		h.open()
		h.store.SetCurrent(busyShard, true)
		// A shard that lags retains nothing while it has no entries.
		h.reset(idleShard, 0)
		h.writeSegments(busyShard, 40)
		require.LessOrEqual(t, h.disk.GetUsedBytes(), int64(testReplayBudget+(1+spareSegmentCount)*testSegmentSize))

		h.store.SetCurrent(busyShard, false)
		firstNeededIndex := h.getState().shards[busyShard].getLastIndex()
		h.writeSegments(busyShard, 40)
		_, err := h.store.ReadEntries(busyShard, firstNeededIndex, firstNeededIndex+1, 0)
		require.NoError(t, err)

		h.store.SetCurrent(busyShard, true)
		grownSize := h.disk.GetUsedBytes()
		h.writeSegments(busyShard, 40)
		require.Equal(t, grownSize, h.disk.GetUsedBytes())
		h.restart(simdisk.PowerLoss)
	})
}

func TestStore_SpreadsZeroFillOverTheActiveSegment(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		const segmentSize = 8 * zeroFillSize
		h.close()
		h.disk = simdisk.New(1)
		h.options.SegmentSize, h.options.ReplayBudget, h.options.RetentionBudget = segmentSize, 8*segmentSize, 16*segmentSize
		h.history = h.history[:1]
		h.open()
		synctest.Wait()
		for step := range 3 * 16 {
			writtenBytes := h.store.GetStats().OverheadBytes
			h.writeSmallFrames(segmentSize / 16)
			require.LessOrEqual(t, h.store.GetStats().OverheadBytes-writtenBytes, uint64(2*zeroFillSize+8*disk.BlockSize), "step %d", step)
			require.NotEmpty(t, h.store.spares, "step %d", step)
		}
		for _, mode := range crashModes {
			require.True(t, h.store.maintainer.isFilling.Load())
			h.restart(mode)
			h.writeFlushed(1, segmentSize/64)
			synctest.Wait()
		}
	})
}

// writeSmallFrames grows the log by size, in frames of one block.
func (h *harness) writeSmallFrames(size int) {
	for range size / disk.BlockSize {
		h.append(1, 0, 100)
		h.commit()
	}
	synctest.Wait()
}

func TestStore_WritesZerosOnlyWhileFramesAreSmallAndRecovers(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		const segmentSize = 8 * zeroFillSize
		h.close()
		h.disk, h.history = simdisk.New(1), h.history[:1]
		h.options.SegmentSize, h.options.ReplayBudget, h.options.RetentionBudget = segmentSize, 8*segmentSize, 16*segmentSize
		h.open()
		synctest.Wait()
		overheadBytes := h.store.GetStats().OverheadBytes
		h.writeSmallFrames(segmentSize)
		require.Greater(t, h.store.GetStats().OverheadBytes-overheadBytes, uint64(segmentSize/2))
		for _, mode := range crashModes {
			synctest.Wait()
			overheadBytes = h.store.GetStats().OverheadBytes
			for range 2 * 16 {
				h.append(1, 0, segmentSize/16)
				h.commit()
				synctest.Wait()
			}
			require.Less(t, h.store.GetStats().OverheadBytes-overheadBytes, uint64(segmentSize/2))
			h.restart(mode)
		}
	})
}
