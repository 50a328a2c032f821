package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/logreader"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestLogReader_ReturnsConsecutiveEntriesAndExactCutsWhileNodesCrash(t *testing.T) {
	options := newCopysetOptions()
	options.retentionBudget = 64 << 20
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		start, err := logreader.TakeCut(s.ctx, admin)
		require.NoError(s.t, err)
		reader := logreader.Open(s.ctx, admin, logreader.Options{ReaderID: 1, Positions: start.Positions})
		defer reader.Close()
		indexes := map[uint32]uint64{}
		for _, position := range start.Positions[1:] {
			indexes[position.ShardId] = position.Index
		}
		readUntilCut := func() {
			ctx, cancel := context.WithTimeout(s.ctx, 20*time.Second)
			defer cancel()
			for {
				batch, err := reader.Read(ctx)
				require.NoError(s.t, err)
				for _, shard := range batch.Shards {
					for _, entry := range shard.Entries {
						indexes[shard.ShardID]++
						require.Equal(s.t, indexes[shard.ShardID], entry.GetIndex())
					}
				}
				if batch.Cut != nil {
					for _, position := range batch.Cut.Positions[1:] {
						require.Equal(s.t, position.Index, indexes[position.ShardId])
					}
					return
				}
			}
		}
		for _, crashed := range s.nodes {
			crashed.crashProcess(simdisk.ProcessCrash)
			for range 3 {
				readUntilCut()
			}
			crashed.startProcess()
			readUntilCut()
		}
	})
}
