package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// runPromotionScenario passes the followers, of which the first two do not lead the metadata group.
func runPromotionScenario(t *testing.T, scenario func(s *simulation, leader *simNode, followers []*simNode)) {
	options := newOptions()
	options.shardCount = 1
	runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
		s.stopWorkload()
		first := s.getOtherNodes(leader, s.waitUntilBalanced().leaders[keyspace.MetadataShard])[:2]
		scenario(s, leader, append(first[:2:2], s.getOtherNodes(leader, first[0], first[1])...))
	})
}

// beginRebuild empties a node's disk, and returns once observer lists its learner.
func (s *simulation) beginRebuild(rebuilt, observer *simNode) {
	rebuilt.reserveDamage()
	rebuilt.loseDisk()
	rebuilt.startProcess()
	s.waitForMember(observer, rebuilt, true)
}

// waitForMember returns as soon as observer has applied a membership with machine as a learner, or as a voter.
func (s *simulation) waitForMember(observer, machine *simNode, isLearner bool) {
	for _, other := range s.nodes {
		// A write of the log then separates a commit from the next poll by more than a call of getStatus.
		other.setInterceptor(func(operation simdisk.Operation) error {
			if isLogFile(operation.Path) {
				time.Sleep(20 * time.Millisecond)
			}
			return nil
		})
		defer other.setInterceptor(nil)
	}
	for deadline := time.Now().Add(rejoinLimit); ; time.Sleep(time.Millisecond) {
		require.True(s.t, time.Now().Before(deadline), "%s has no member with Learner %t", machine.host, isLearner)
		if status, err := observer.getStatus(); err == nil {
			if member := planner.FindMember(findReplica(status, testedShard).GetMembership(), machine.id); member != nil && member.Learner == isLearner {
				return
			}
		}
	}
}

func TestMissedPromotion_BlocksNoMajorityAtItsCommit(t *testing.T) {
	runPromotionScenario(t, func(s *simulation, leader *simNode, followers []*simNode) {
		key, outdated, rebuilt := s.getKey(testedShard, "key"), followers[0], followers[1]
		outdated.crashProcess(simdisk.ProcessCrash)
		s.applyRequest(newIncrement(key))
		s.beginRebuild(rebuilt, leader)
		s.waitForMember(leader, rebuilt, false)
		s.crashNodes(simdisk.ProcessCrash, followers[2:]...)
		time.Sleep(2 * time.Second)
		outdated.startProcess()
		require.Equal(s.t, "1", s.readValue(key))
	})
}

// The second process compares while the rebuilt replica is a learner. That and another voter never
// meet it, and are cut off before a poll can follow the commit of the promotion.
func TestMissedPromotion_GivesNoVoteWithTheMarkerOfAnEarlierMachineAtItsCommit(t *testing.T) {
	runPromotionScenario(t, func(s *simulation, unaware *simNode, followers []*simNode) {
		key, moved, rebuilt, witnesses := s.getKey(testedShard, "key"), followers[0], followers[1], followers[2:]
		moved.crashProcess(simdisk.ProcessCrash)
		s.beginRebuild(rebuilt, unaware)
		rebuilt.crashProcess(simdisk.ProcessCrash)
		time.Sleep(time.Second)
		returnToFirstMachine := s.runOnSecondMachine(moved, unaware)
		rebuilt.startProcess()
		s.waitForMember(unaware, rebuilt, false)
		s.fabric.Partition(getHosts(unaware, rebuilt), getHosts(moved, witnesses[0], witnesses[1]))
		time.Sleep(time.Second)
		s.crashNodes(simdisk.ProcessCrash, unaware, rebuilt)
		moved.startProcess()
		s.applyRequest(newIncrement(key))
		s.crashNodes(simdisk.ProcessCrash, moved, witnesses[0], witnesses[1])
		s.fabric.Heal()

		returnToFirstMachine()
		startProcesses(moved, unaware, rebuilt)
		time.Sleep(5 * time.Second)
		s.requireRefusal(key, unaware, rebuilt)
		s.startNodes()
		require.Equal(s.t, "1", s.readValue(key))
	})
}
