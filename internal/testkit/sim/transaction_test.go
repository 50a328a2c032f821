package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newTransactionOptions returns two copysets, so that the shards of a transaction can fail separately.
func newTransactionOptions() options {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 6, 3, 4
	options.workload.GroupCount, options.workload.MeanInterval = 1, 200*time.Millisecond
	return options
}

func TestTransactions_AreStrictlySerializableUnderContention(t *testing.T) {
	t.Parallel()
	runSimulation(t, newTransactionOptions(), func(s *simulation) {
		load := s.startTransactions(5, 8, 2*time.Millisecond)
		time.Sleep(3 * time.Second)
		load.healAndCheck()
		s.t.Log(len(load.history), load.transferCount, load.declinedCount)
		require.Greater(s.t, load.transferCount, 100)
		require.Positive(s.t, load.declinedCount)
	})
}
