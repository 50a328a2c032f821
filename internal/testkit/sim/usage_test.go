package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A follower that only appends must count its memtable as it grows. Otherwise it
// neither flushes nor throttles at its memory budget.
func TestSteadyFollower_FlushesAtItsMemtableBudget(t *testing.T) {
	const shard, valueSize, writeCount = 1, 4 << 10, 64
	options := newOptions()
	// The log's budgets are too large to start a flush.
	options.segmentSize, options.replayBudget, options.retentionBudget = 4<<20, 256<<20, 512<<20
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		for index := range writeCount {
			s.applyRequest(newPut(s.getKey(shard, fmt.Sprint("key", index)), strings.Repeat("v", valueSize)))
			time.Sleep(10 * time.Millisecond)
			for _, machine := range s.nodes {
				replicas := machine.requireStatus().Replicas
				status := replicas[slices.IndexFunc(replicas, func(r *nodev1.ReplicaStatus) bool { return r.ShardId == shard })]
				// The cluster's first entries hold no value.
				unflushedCount := min(int64(status.AppliedIndex-status.FlushedIndex), int64(index+1))
				require.LessOrEqual(t, unflushedCount*valueSize, options.memtableBudget, "%s after write %d", machine.host, index)
			}
		}
	})
}
