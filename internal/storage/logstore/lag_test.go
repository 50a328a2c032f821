package logstore

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// ageShards gives shards 1 to shardCount one unflushed entry each, and fills the replay budget after them.
func (h *harness) ageShards(shardCount uint32, commitIndex uint64) (lags []FlushLag) {
	for id := uint32(1); id <= shardCount; id++ {
		h.append(id, 0, 100)
		shard := h.getState().shards[id]
		shard.state.Commit = commitIndex
		h.batch.Append(id, shard.state, nil)
		h.updateModel(h.ticket+1, func(shards map[uint32]modelShard) { shards[id] = shard })
	}
	for range 2*testReplayBudget/testSegmentSize + 4 {
		h.writeFlushed(0, testSegmentSize/2)
		synctest.Wait()
		if lag := h.store.GetFlushLag(); len(lags) == 0 || lags[len(lags)-1] != lag {
			lags = append(lags, lag)
		}
	}
	return lags
}

func TestGetFlushLag_ReplacesMovingWhenManyShardsAreUnflushed(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		const shardCount = minLaggingShardCount + 1
		require.Equal(t, []FlushLag{FlushLagNone, FlushLagHigh, FlushLagFull}, h.ageShards(shardCount, 1))
		require.Zero(t, h.store.GetStats().MovedBytes)
		require.Len(t, h.store.GetFlushCandidates(), shardCount)

		// The remaining shards are few enough to be moved.
		h.flush(1, 0)
		require.Equal(t, FlushLagNone, h.store.GetFlushLag())
		synctest.Wait()
		require.Positive(t, h.store.GetStats().MovedBytes)
		h.restart(simdisk.PowerLoss)
	})
}

func TestGetFlushLag_IgnoresShardsWithOnlyUncommittedEntries(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		require.Equal(t, []FlushLag{FlushLagNone}, h.ageShards(2*minLaggingShardCount, 0))
		require.Positive(t, h.store.GetStats().MovedBytes)
	})
}

func TestRecordFlushFailure_EndsTheLagAndKeepsTheEntries(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		const shardCount = 2 * minLaggingShardCount
		require.Contains(t, h.ageShards(shardCount, 1), FlushLagFull)
		for id := range uint32(shardCount) {
			h.store.RecordFlushFailure(id + 1)
		}
		synctest.Wait()
		require.Equal(t, FlushLagNone, h.store.GetFlushLag())
		h.writeSegments(0, 2*testRetention/testSegmentSize)
		require.LessOrEqual(t, h.store.GetStats().SizeBytes, int64(testRetention))
		h.restart(simdisk.PowerLoss)
		for id := range uint32(shardCount) {
			require.Zero(t, h.store.GetShards()[id+1].TruncatedIndex)
		}
	})
}
