package logstore

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/wire"
)

// appendWhileRoomLasts appends to shards 1 to shardCount in turn, and reports whether the room ended.
func (h *harness) appendWhileRoomLasts(shardCount uint32, isCommitted bool) bool {
	for step := range uint32(testRetention >> 10) {
		if room, _ := h.store.GetRoom(0); room <= 0 {
			return true
		}
		for id := uint32(1); id <= shardCount; id++ {
			h.append(id, 0, 3000/int(shardCount))
			shard := h.getState().shards[id]
			if shard.state.Commit = 0; isCommitted {
				shard.state.Commit = uint64(step + 1)
			}
			h.batch.Append(id, shard.state, nil)
			h.updateModel(h.ticket+1, func(shards map[uint32]modelShard) { shards[id] = shard })
		}
		h.commit()
		synctest.Wait()
	}
	return false
}

func TestGetRoom_EndsWithinReplayBudgetAndReturnsWithAFlush(t *testing.T) {
	// The entries of two shards are moved aside, unless the disk is full.
	for _, isDiskFull := range []bool{false, true} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			h.writeSegments(0, 2*testRetention/testSegmentSize)
			if isDiskFull {
				h.fillDisk()
			}
			require.True(t, h.appendWhileRoomLasts(2, true))
			require.InDelta(t, testReplayBudget-testSegmentSize, h.store.GetStats().ReplayBytes, testSegmentSize)
			require.ElementsMatch(t, []uint32{1, 2}, h.store.GetFlushCandidates())
			h.flush(1, 0)
			h.flush(2, 0)
			synctest.Wait()
			_, isLow := h.store.GetRoom(0)
			require.False(t, isLow)
		})
	}
}

func TestGetRoom_CoversWhatOneLargeAppendTakesOfTheSegments(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		const entrySize = 500
		h.append(1, 0, entrySize)
		h.commit()
		first := h.store.index.getActiveSegment()
		room, _ := h.store.GetRoom(0)
		require.Greater(t, room, int64(testReplayBudget/2))
		h.append(1, 0, slices.Repeat([]int{entrySize}, int(room/entrySize))...)
		h.commit()
		synctest.Wait()
		require.LessOrEqual(t, h.store.index.getAge(first), int64(testReplayBudget))
	})
}

func TestGetRoom_LeavesBlocksForTheEntriesThatStartTerms(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		const shardCount, termCount = minLaggingShardCount + 1, 16
		require.True(t, h.appendWhileRoomLasts(shardCount, true))
		for step := range uint32(termCount) {
			h.append(1+step%shardCount, 0, 0)
			h.commit()
			require.LessOrEqual(t, h.store.GetStats().ReplayBytes, int64(testReplayBudget), "step %d", step)
		}
	})
}

func TestGetRoom_ReturnsWithAMoveWhileAnExtendedSegmentIsActive(t *testing.T) {
	for entrySize := testSegmentSize; entrySize < 2*testSegmentSize; entrySize += testSegmentSize / 4 {
		runWithHarness(t, func(t *testing.T, h *harness) {
			h.append(0, 0, entrySize)
			h.commit()
			for step := range 3 * testRetention >> 12 {
				h.append(1, 0, 1)
				h.commit()
				h.flush(0, 0)
				synctest.Wait()
				_, isLow := h.store.GetRoom(0)
				require.False(t, isLow, "step %d after an entry of %d bytes", step, entrySize)
			}
		})
	}
}

func TestGetRoom_NeverEndsForUncommittedEntries(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		require.False(t, h.appendWhileRoomLasts(2, false))
	})
}

func TestStore_StaysWithinBudgetsWhileNodeStatesFollowAFlushLag(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		require.True(t, h.appendWhileRoomLasts(minLaggingShardCount+1, true))
		require.Zero(t, h.store.GetStats().MovedBytes)
		for step := range 2 * testRetention >> 12 {
			h.store.SetNodeState([]byte("state"))
			time.Sleep(time.Second)
			require.LessOrEqual(t, h.store.GetStats().ReplayBytes, int64(testReplayBudget), "step %d", step)
			require.LessOrEqual(t, h.store.GetStats().SizeBytes, int64(testRetention), "step %d", step)
		}
		h.restart(simdisk.PowerLoss)
	})
}

// A follower that catches up receives as many entries at once as its log has room for.
func TestAppend_OfSeveralSegmentsStaysWithinRetentionAndLeavesAPrefixAfterACrash(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.writeSegments(0, 2*testRetention/testSegmentSize)
		h.reset(1, 0)
		h.commit()
		shard := h.getState().shards[1]
		for index := range uint64(6 * testSegmentSize / 3000) {
			entry := wire.NewEntry(index+1, shard.state.Term, raftpb.EntryNormal, bytes.Repeat([]byte{byte(index)}, 3000))
			shard.entries, shard.state.Commit = append(slices.Clip(shard.entries), entry), index+1
			h.updateModel(h.ticket+1, func(shards map[uint32]modelShard) { shards[1] = shard })
		}
		h.batch.Append(1, shard.state, shard.entries)
		synctest.Wait()
		crashed := make(chan *harness, 1000)
		h.disk.SetHook(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindSync {
				crashed <- newHarness(t, h.disk.Clone(), h.getCandidates()...)
				time.Sleep(time.Millisecond)
			}
			return nil
		})
		for h.submit(); h.store.GetDurableTicket() < h.ticket; time.Sleep(100 * time.Microsecond) {
			require.LessOrEqual(t, h.store.GetStats().SizeBytes, int64(testRetention))
		}
		require.LessOrEqual(t, h.store.GetStats().SizeBytes, int64(testRetention))
		require.Zero(t, h.store.GetPendingBytes())
		h.restart(simdisk.PowerLoss)
		require.Equal(t, shard.getLastIndex(), h.store.GetShards()[1].LastIndex)
		for len(crashed) > 0 {
			image := <-crashed
			image.restart(simdisk.TornPowerLoss)
			image.stop()
		}
	})
}
