package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wire"
)

func TestLimitRetainedEntries_EvictsOnlyAppliedEntries(t *testing.T) {
	const entrySize = 1 << 10
	g := &Group{log: newLogCache(logstore.ShardLog{}), appliedIndex: 90}
	for index := uint64(1); index <= 100; index++ {
		g.log.appendEntries([]*raftpb.Entry{wire.NewEntry(index, 1, raftpb.EntryNormal, make([]byte, entrySize-entryOverhead))})
	}
	g.log.durableIndex, g.log.retainTicks = 100, stableTicks
	for _, step := range []struct{ limitCount, expectedCount int }{{200, 100}, {40, 40}, {0, 10}} {
		g.LimitRetainedEntries(step.limitCount * entrySize)
		require.Len(t, g.log.entries, step.expectedCount)
	}
}
