package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// A majority is connected but takes no entries, so the leader keeps its role
// and commits nothing. Its proposed writes count toward the worker's admission limit.
func TestShardThatCannotCommit_ReleasesItsShareOfAdmission(t *testing.T) {
	options := newOptions()
	options.workerCount = 1
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		s.stopWorkload()
		for _, machine := range followers[:3] {
			machine.heldShard.Store(int64(testedShard))
		}
		write := newPut(s.getKey(testedShard, "key"), strings.Repeat(".", 1<<20))
		s.waitUntil(recoveryTimeout, "a write that does not commit", func() error {
			if response := leader.sendRequest(write, 500*time.Millisecond); response.Outcome != onelogv1.Outcome_OUTCOME_UNKNOWN {
				return fmt.Errorf("last response: %v", response)
			}
			return nil
		})
		for range 40 {
			leader.sendRequest(write, 20*time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		response := leader.sendRequest(newGet(s.getKey(testedShard+1, "key"), stale), time.Second)
		require.Equal(s.t, outcomeApplied, response.Outcome, "read of another shard: %v", response)
		response = leader.sendRequest(write, 3*time.Second)
		require.Equal(s.t, outcomeNotApplied, response.Outcome, "write to the stalled shard: %v", response)

		for _, machine := range followers[:3] {
			machine.heldShard.Store(noShard)
		}
		s.applyRequest(newPut(s.getKey(testedShard, "key"), "small"))
	})
}
