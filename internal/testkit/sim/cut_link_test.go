package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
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

func TestCutLink_MovesTheLeadersBesideAnotherFault(t *testing.T) {
	for _, fault := range nodeFaults[1:] {
		t.Run(fault.name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				restarted := followers[0]
				fault.inject(followers[1])
				time.Sleep(3 * time.Second)
				s.fabric.Partition(getHosts(restarted), getHosts(leader))
				restarted.crashProcess(simdisk.ProcessCrash)
				restarted.startProcess()
				s.requireSuccessorToStay(restarted, followers[2:])
				s.fabric.SetHostFaults(followers[1].host, simnet.HostFaults{})
			})
		})
	}
}

func TestCutLink_MovesTheLeadersForASlowFollower(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
		defer slowdowns["delay"].start(followers[0])()
		time.Sleep(handoverLimit)
		s.fabric.Partition(getHosts(followers[0]), getHosts(leader))
		time.Sleep(time.Second)
		s.requireSuccessorToStay(followers[0], followers[1:])
	})
}

// requireSuccessorToStay requires that follower gets a leader of testedShard among successors, and keeps it.
func (s *simulation) requireSuccessorToStay(follower *simNode, successors []*simNode) {
	var term uint64
	s.waitUntil(10*time.Second, "a leader for "+follower.host, func() error {
		replica := findReplica(follower.requireStatus(), testedShard)
		if term = replica.Term; !replica.CaughtUp || !slices.ContainsFunc(successors, func(machine *simNode) bool { return machine.id == replica.LeaderNodeId }) {
			return fmt.Errorf("it has %v", replica)
		}
		return nil
	})
	time.Sleep(8 * time.Second)
	require.Equal(s.t, term, findReplica(successors[0].requireStatus(), testedShard).Term)
}
