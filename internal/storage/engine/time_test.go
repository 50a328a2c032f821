package engine

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// blockingCompactionCount exceeds the number of compactions that may run at once.
const blockingCompactionCount = 100

// flushAt flushes records at the time of state, and then until level 0 has been compacted.
func (f *mergerFixture) flushAt(state *nodev1.AppliedState, records map[string]string) {
	for range 6 {
		f.model.index++
		state.Index = f.model.index
		// After a rewind the flushed time is unknown until Flush returns, and a compaction that starts earlier discards less.
		f.engine.scheduler.runningCount.Add(blockingCompactionCount)
		require.NoError(f, f.engine.Flush(f.Context(), []FlushRequest{{testSpans[0], makeTable(records), state.CloneVT()}}))
		f.engine.scheduler.runningCount.Add(-blockingCompactionCount)
		f.engine.scheduler.notify()
		synctest.Wait()
		records = nil
	}
}

// countStored counts the records of a kind that the tables still hold, expired or not.
func (f *mergerFixture) countStored(kind keyspace.Kind) (count int) {
	view, err := f.engine.NewView(testSpans[0].Start, testSpans[0].End)
	require.NoError(f, err)
	defer view.Close()
	require.NoError(f, view.Walk(shardtime.Time{}, func(key, _ []byte) bool {
		if keyspace.GetKind(key) == kind {
			count++
		}
		return true
	}))
	return count
}

func TestExpiry_DiscardsIdempotencyRecordsOnlyByRetentionTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, records := newMergerFixture(t), map[string]string{}
		for number := range 5000 {
			records[string(keyspace.AppendKey(nil, 0, keyspace.KindIdempotency, fmt.Append(nil, number)))] = string(makeRecord(1, 50_000, 100))
		}
		f.flushAt(&nodev1.AppliedState{ShardTimeMs: 1_000_000, RetentionLagMs: 999_000}, records)
		f.engine.findShard(testSpans[0].Start).discardableHitCount.Store(20_000)
		f.flushAt(&nodev1.AppliedState{ShardTimeMs: 1_000_000, RetentionLagMs: 999_000}, makeRecords(testSpans[0], 0, 20_000, 1_001_000))
		f.flushAt(&nodev1.AppliedState{ShardTimeMs: 1_040_000, RetentionLagMs: 999_000}, nil)
		require.Positive(t, f.engine.GetStats().ExpiryBytes)
		require.Zero(t, f.countStored(keyspace.KindData))
		require.Equal(t, 5000, f.countStored(keyspace.KindIdempotency))

		f.flushAt(&nodev1.AppliedState{ShardTimeMs: 1_060_000, RetentionLagMs: 999_000}, nil)
		require.Zero(t, f.countStored(keyspace.KindIdempotency))
	})
}

func TestCompaction_DiscardsOnlyRecordsFromBeforeARewind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newMergerFixture(t)
		// The fixture's expiring records have versions below 6,000.
		rewinds := []*nodev1.Rewind{{TimeMs: 60_000, LastVersion: 6000}}
		f.flushAt(&nodev1.AppliedState{ShardTimeMs: 1, Rewinds: rewinds}, makeRecords(testSpans[0], 10_000, 100, 10_000))
		require.Equal(t, 17_000, f.countStored(keyspace.KindData))
	})
}
