package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func (s *simulation) drainAndWait(target *simNode) {
	require.NoError(s.t, s.drainNode(recoveryTimeout, target))
	s.waitUntil(recoveryTimeout, "no replica on the drained node", func() error {
		if replicas := target.requireStatus().Replicas; len(replicas) > 0 {
			return fmt.Errorf("%s has %v", target.host, replicas)
		}
		_, err := s.surveyHealthyNodes(s.getOtherNodes(target))
		return err
	})
}

func TestDrain_MovesAndErasesEveryReplicaWithoutClientErrors(t *testing.T) {
	options := newOptions()
	options.nodeCount = 6
	runScenario(t, options, func(s *simulation, target *simNode, _ []*simNode) {
		stopProbes, replicaCount := s.startProbes(s.listDataShards()...), len(target.requireStatus().Replicas)
		s.drainAndWait(target)
		target.requireCounterAtLeast("replicas_erased", replicaCount)
		s.requireLatency(stopProbes(), failoverLimit)
	})
}

func TestDeadNode_IsReplacedAfterTheDelayAndRejoinsLater(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replacementDelay = 6, 5*time.Second
	runScenario(t, options, func(s *simulation, target *simNode, others []*simNode) {
		target.crashProcess(simdisk.PowerLoss)
		elapsed := s.waitUntil(recoveryTimeout, "all replicas on the live nodes", func() error {
			_, err := s.surveyHealthyNodes(others)
			return err
		})
		require.GreaterOrEqual(s.t, elapsed, options.replacementDelay)
	})
}

// RedisRaft #17 lost updates when membership changed during a partition.
func TestMembership_ChangesOnlyWithAMajorityAndExcludesARemovedReplica(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
		key, removed := s.getKey(testedShard, "key"), followers[0]
		s.applyRequest(newPut(key, "old"))
		s.isolateNodes(leader)
		for _, machine := range followers {
			require.Error(s.t, leader.removeReplica(testedShard, machine))
		}
		s.requireRefusal(key, leader)
		s.applyOnAny(newPut(key, "majority"), followers...)
		s.healNetwork()
		oldReplica := findReplica(s.waitUntilBalanced().statuses[removed], testedShard)
		require.EqualValues(s.t, 1, oldReplica.Membership.Version)

		backup := removed.getDisk().Clone()
		s.requireRemoval(testedShard, removed)
		before := s.waitUntilBalanced()
		require.Greater(s.t, findReplica(before.statuses[removed], testedShard).ReplicaId, oldReplica.ReplicaId)
		s.applyRequest(newPut(key, "new"))

		storeID := removed.reserveDamage()
		removed.replaceDisk(backup)
		removed.startProcess()
		stopReads := s.watchReads(key, "new", removed)
		removed.waitUntilRebuilt(storeID)
		stopReads()
		require.Equal(s.t, before.getTerm(testedShard), s.waitUntilBalanced().getTerm(testedShard))
	})
}

// A replica that forgot the removal would need three of the four earlier voters,
// one of which is erased.
func TestRemoval_OnAnIdleShardSurvivesPowerLossOnAllNodes(t *testing.T) {
	options := newOptions().keepMarkers()
	options.nodeCount, options.replicaCount = 4, 3
	runScenario(t, options, func(s *simulation, target *simNode, others []*simNode) {
		s.stopWorkload()
		s.drainAndWait(target)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		others[0].startProcess()
		others[1].startProcess()
		s.waitUntil(rejoinLimit, "writes on two of three replicas", s.writeToAllShards)
	})
}

// The intact voters of the metadata group include one that has missed the addition
// of another. Its own membership shows too few voters for its old-disk check.
func TestOutdatedMembership_DoesNotKeepAVoterOutOfAnElection(t *testing.T) {
	t.Run("marker", func(t *testing.T) { runOutdatedMembershipScenario(t, newOptions().keepMarkers(), 2) })
	t.Run("comparison", func(t *testing.T) { runOutdatedMembershipScenario(t, newOptions(), 1) })
}

func runOutdatedMembershipScenario(t *testing.T, options options, wipedCount int) {
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		leader := s.waitUntilBalanced().leaders[keyspace.MetadataShard]
		others := s.getOtherNodes(leader)
		outdated, readded, wiped := others[0], others[1], others[2:2+wipedCount]
		s.requireRemoval(keyspace.MetadataShard, readded)
		time.Sleep(20 * time.Millisecond)
		// A voter that reaches all others would take the leadership, and update the outdated one.
		s.fabric.Block(getHosts(leader), getHosts(outdated))
		s.fabric.Partition(getHosts(others[2]), getHosts(others[3]))
		s.waitUntil(recoveryTimeout, "a new voter", func() error {
			if current := findReplica(leader.requireStatus(), keyspace.MetadataShard); current.Membership.Version < 4 || current.IsChangingMembership {
				return fmt.Errorf("the leader's replica is %v", current)
			}
			return nil
		})
		s.fabric.Block(getHosts(others[1:]...), getHosts(outdated))
		s.waitUntil(recoveryTimeout, "a new voter, and a flush of the outdated membership", func() error {
			current, old := findReplica(leader.requireStatus(), keyspace.MetadataShard), findReplica(outdated.requireStatus(), keyspace.MetadataShard)
			if current.Membership.Version < 4 || old.Membership.Version >= 4 || old.FlushedIndex < old.AppliedIndex {
				return fmt.Errorf("the replicas are %v and %v", current, old)
			}
			return nil
		})
		for _, machine := range wiped {
			machine.reserveDamage()
			machine.replaceDisk(simdisk.New(uint64(machine.id)))
		}
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		s.healAll()
		s.waitUntilHealthy()
	})
}
