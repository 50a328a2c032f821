package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// No later append stores the commit index of an idle shard's last entry.
func TestStart_WithUnreadableStateOfAnIdleShardStaysWithinReplayBudget(t *testing.T) {
	options := newDamageOptions()
	options.retentionBudget = 8 * options.replayBudget
	runScenario(t, options, func(s *simulation, _ *simNode, followers []*simNode) {
		s.stopWorkload()
		// The log retains its segments for the absent node.
		absent, target := followers[0], followers[1]
		absent.crashProcess(simdisk.ProcessCrash)
		s.putRecord(testedShard, 0)
		const valueSize = 8 << 10
		for range 3 * options.replayBudget / valueSize {
			s.applyRequest(newPut(s.getKey(testedShard+1, "filler"), strings.Repeat("v", valueSize)))
			time.Sleep(10 * time.Millisecond)
		}
		status := target.requireStatus()
		require.Greater(s.t, int64(status.LogBytes), 3*options.replayBudget)
		require.Equal(s.t, findReplica(status, testedShard).LastIndex, findReplica(status, testedShard).FlushedIndex)

		// Without peers the replica is not repaired.
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		target.flipBitInStates(testedShard)
		target.startProcess()
		target.waitUntilDamaged()
		require.LessOrEqual(s.t, int64(target.requireStatus().ReplayBytes), options.replayBudget)
		s.startNodes()
		s.startWorkload()
	})
}
