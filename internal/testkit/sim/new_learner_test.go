package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestRepair_OfThreeReplicasProceedsWhileOneLinkIsCut(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount = 3, 3
			runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
				s.stopWorkload()
				emptied, peers := followers[1], map[string]*simNode{"leader": leader, "follower": followers[0]}
				s.fabric.Partition(getHosts(emptied), getHosts(peers[role]))
				emptied.reserveDamage()
				emptied.loseDisk()
				emptied.startProcess()
				s.waitUntil(rejoinLimit, "a voter of every shard on "+emptied.host, func() error {
					storeID, status := emptied.requireStatus().Node.StoreId, leader.requireStatus()
					for _, shard := range append(s.listDataShards(), keyspace.MetadataShard) {
						if member := planner.FindMember(findReplica(status, shard).GetMembership(), emptied.id); member.GetStoreId() != storeID || member.Learner {
							return fmt.Errorf("shard %d has the member %v", shard, member)
						}
					}
					return nil
				})
			})
		})
	}
}

func TestLearner_OnARestartedNodeBecomesAVoterWhileOneLinkIsCut(t *testing.T) {
	for index, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount = 3, 3
			runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
				s.stopWorkload()
				restarted := followers[1]
				restarted.crashProcess(simdisk.ProcessCrash)
				restarted.startProcess()
				s.waitUntilBalanced()
				time.Sleep(2 * time.Second)
				removedID := findReplica(restarted.requireStatus(), testedShard).ReplicaId
				s.fabric.Partition(getHosts(restarted), getHosts([]*simNode{leader, followers[0]}[index]))
				s.requireRemoval(testedShard, restarted)
				s.waitUntil(rejoinLimit, "a new voter on "+restarted.host, func() error {
					member := planner.FindMember(findReplica(leader.requireStatus(), testedShard).GetMembership(), restarted.id)
					if member.GetReplicaId() <= removedID || member.Learner {
						return fmt.Errorf("its member is %v", member)
					}
					return nil
				})
			})
		})
	}
}

// The disk of a node that has restarted since the learner was added could be a copy from before an earlier creation of that replica.
func TestLearner_OnARestartedNodeNeedsEvidenceAndStatusSaysSo(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 3
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		s.stopWorkload()
		restarted := followers[1]
		earlierBoot := restarted.requireStatus().LogPosition
		earlierBoot.Offset = 0
		restarted.crashProcess(simdisk.ProcessCrash)
		restarted.startProcess()
		s.waitUntilBalanced()
		s.requireLearnerWait(leader, restarted, followers[0], earlierBoot)
	})
}

// The disk that has supplied the store ID could be a copy from before an earlier Join.
func TestLearner_InTheStoreOfAPreparedJoinNeedsEvidence(t *testing.T) {
	t.Parallel()
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 3
	runBubble(t, options, func(s *simulation) {
		s.interruptInitialization(s.nodes[1:]...)
		s.startNodes()
		require.NoError(s.t, s.initializeCluster())
		leader := s.waitUntilBalanced().leaders[testedShard]
		prepared := s.getOtherNodes(leader, s.nodes[0])[0]
		s.requireLearnerWait(leader, prepared, s.getOtherNodes(leader, prepared)[0], nil)
		s.startWorkload()
	})
}

// requireLearnerWait gives rebuilt a new replica while its link to follower is cut. firstBoot is nil as at format version 5.
func (s *simulation) requireLearnerWait(leader, rebuilt, follower *simNode, firstBoot *nodev1.LogPosition) {
	s.fabric.Partition(getHosts(rebuilt), getHosts(follower))
	storeID := rebuilt.requireStatus().Node.StoreId
	s.waitUntil(rejoinLimit, "a learner that the controller has not added", func() error {
		if err := leader.removeReplica(testedShard, rebuilt); err != nil {
			return err
		}
		_, err := leader.getService().ChangeMembership(s.ctx, &nodev1.ChangeMembershipRequest{
			ShardId: testedShard, ExpectedVersion: findReplica(leader.requireStatus(), testedShard).Membership.Version,
			Action: nodev1.ChangeMembershipRequest_ACTION_ADD_LEARNER, NodeId: rebuilt.id, StoreId: storeID, FirstBoot: firstBoot,
		})
		return err
	})
	s.waitUntil(rejoinLimit, "the reason in the status", func() error {
		waiting := s.requireClusterStatus().WaitingLearners
		if len(waiting) != 1 || waiting[0].NodeID != rebuilt.id || !strings.Contains(waiting[0].Reason, fmt.Sprintf("nodes [%d]", follower.id)) {
			return fmt.Errorf("the waiting learners are %v", waiting)
		}
		return nil
	})
	time.Sleep(3 * time.Second)
	require.False(s.t, findReplica(rebuilt.requireStatus(), testedShard).CaughtUp)
}
