package logstore

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStore_RetainsEntriesAfterARestartUntilTheReaderRenewsOrItsLeaseEnds(t *testing.T) {
	const shardID, readerID = 1, 7
	for name, endRetention := range map[string]func(*Store){
		"renewal":  func(store *Store) { store.SetReaderIndexes(readerID, map[uint32]uint64{shardID: math.MaxUint64}) },
		"leaseEnd": func(*Store) { time.Sleep(readerLease) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithHarness(t, func(t *testing.T, h *harness) {
				h.writeSegments(shardID, 1)
				neededIndex := h.getState().shards[shardID].getLastIndex()
				h.store.SetReaderIndexes(readerID, map[uint32]uint64{shardID: neededIndex - 1})
				synctest.Wait()
				h.close()
				h.options.RetentionBudget = 100 * testSegmentSize
				h.open()
				h.store.SetCurrent(shardID, true)
				h.writeSegments(shardID, 40)
				_, err := h.store.ReadEntries(shardID, neededIndex, neededIndex+1, 0)
				require.NoError(t, err)

				endRetention(h.store)
				h.writeSegments(shardID, 20)
				_, err = h.store.ReadEntries(shardID, neededIndex, neededIndex+1, 0)
				require.ErrorIs(t, err, ErrTruncated)
			})
		})
	}
}
