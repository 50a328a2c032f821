package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPreferredLeader_ThatReachesOnlyItsSuccessorGetsNoTransfer(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, preferred *simNode, others []*simNode) {
		s.stopWorkload()
		s.fabric.Partition(getHosts(preferred), getHosts(others...))
		time.Sleep(5 * time.Second)
		successor := s.monitor.findLatestLeader(testedShard)
		require.NotSame(s.t, preferred, successor)
		term := findReplica(successor.requireStatus(), testedShard).Term
		s.fabric.Heal()
		s.fabric.Partition(getHosts(preferred), getHosts(s.getOtherNodes(preferred, successor)...))
		time.Sleep(8 * time.Second)
		require.Equal(s.t, term, findReplica(successor.requireStatus(), testedShard).Term)
		require.Equal(s.t, successor.id, findReplica(preferred.requireStatus(), testedShard).LeaderNodeId)
		s.fabric.Heal()
		require.Same(s.t, preferred, s.waitUntilBalanced().leaders[testedShard])
	})
}
