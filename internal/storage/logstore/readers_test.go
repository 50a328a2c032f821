package logstore

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStore_RetainsEachPositionForItsLeaseWhateverOtherReadersDo(t *testing.T) {
	const shardID = 1
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			runWithHarness(t, func(t *testing.T, h *harness) {
				h.close()
				h.options.RetentionBudget = 100 * testSegmentSize
				h.open()
				h.writeSegments(shardID, 1)
				neededIndex := h.getState().shards[shardID].getLastIndex()
				h.store.RetainEntries(ReaderOfStream, map[uint32]uint64{shardID: neededIndex - 1})
				if synctest.Wait(); restarts {
					h.close()
					h.open()
				}
				h.store.SetCurrent(shardID, true)
				for range 1000 {
					h.store.RetainEntries(ReaderOfStream, map[uint32]uint64{shardID: math.MaxUint32})
					h.store.RetainEntries(ReaderOfStream, nil)
					time.Sleep(readerLease / 1010)
				}
				require.LessOrEqual(t, len(h.store.retention), int(readerLease/retentionIntervalLength)+2)
				h.writeSegments(shardID, 40)
				_, err := h.store.ReadEntries(shardID, neededIndex, neededIndex+1, 0)
				require.NoError(t, err)

				time.Sleep(2 * retentionIntervalLength)
				h.writeSegments(shardID, 20)
				_, err = h.store.ReadEntries(shardID, neededIndex, neededIndex+1, 0)
				require.ErrorIs(t, err, ErrTruncated)

				h.store.RetainEntries(ReaderOfStream, map[uint32]uint64{shardID: neededIndex - 1})
				h.store.RetainEntries(ReaderOfCopy, map[uint32]uint64{shardID: math.MaxUint32 - 1})
				_, firstRetainedIndex := h.store.GetRetainedRange(shardID)
				require.EqualValues(t, math.MaxUint32+1, firstRetainedIndex, "neither an expired position nor that of a copy delays a move")
			})
		})
	}
}
