package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestCutLink_MovesTheLeadersUntilItIsRestored(t *testing.T) {
	runScenario(t, newLeaderOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
		restarted, others := followers[0], followers[1:]
		s.fabric.Partition(getHosts(restarted), getHosts(leader))
		restarted.crashProcess(simdisk.ProcessCrash)
		restarted.startProcess()
		restarted.waitUntilReady()
		time.Sleep(5 * time.Second)
		successor := s.requireOneLeader(others...)
		term := findReplica(successor.requireStatus(), testedShard).Term
		time.Sleep(20 * time.Second)
		require.Equal(s.t, term, findReplica(successor.requireStatus(), testedShard).Term, "the leaders stay while the link is cut")

		s.fabric.Heal()
		s.waitUntilBalanced()
		require.Same(s.t, leader, s.requireOneLeader(s.nodes...))
	})
}

func TestCutLink_IsNotInferredFromAFollowerThatStopsAndStarts(t *testing.T) {
	runScenario(t, newLeaderOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
		term := findReplica(leader.requireStatus(), testedShard).Term
		followers[0].crashProcess(simdisk.PowerLoss)
		time.Sleep(10 * time.Second)
		followers[0].startProcess()
		s.waitUntilBalanced()
		require.Equal(s.t, term, findReplica(leader.requireStatus(), testedShard).Term)
	})
}
