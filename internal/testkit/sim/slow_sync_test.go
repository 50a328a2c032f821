package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// countFailedPutsWithSlowSyncs delays every sync of all nodes by syncTime for a minute. Its puts are too rare to count as load.
func (s *simulation) countFailedPutsWithSlowSyncs(syncTime time.Duration) (failedCount int) {
	s.stopWorkload()
	for _, machine := range s.nodes {
		machine.setInterceptor(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindSync && canBlock(operation) {
				time.Sleep(syncTime)
			}
			return nil
		})
		defer machine.setInterceptor(nil)
	}
	for endTime := time.Now().Add(time.Minute); time.Now().Before(endTime); time.Sleep(300 * time.Millisecond) {
		if s.sendThroughClient(newPut(s.getKey(testedShard, "slow"), "v"), 5*time.Second).Outcome != outcomeApplied {
			failedCount++
		}
	}
	return failedCount
}

func TestSlowSyncs_OfAllNodesCauseNoElectionInAnIdleCluster(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		electionCount := s.sumCounter("elections")
		require.Zero(s.t, s.countFailedPutsWithSlowSyncs(600*time.Millisecond), "failed puts")
		require.Equal(s.t, electionCount, s.sumCounter("elections"))
	})
}

// See docs/reference/known-issues.md.
func TestExpectedFailure_SyncsOfSecondsOnAllNodesFailNoWrite(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		require.NotZero(s.t, s.countFailedPutsWithSlowSyncs(1500*time.Millisecond), "failed puts")
	})
}
