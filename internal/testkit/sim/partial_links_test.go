package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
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

func TestRepair_ProceedsWhileOneLinkIsCut(t *testing.T) {
	for _, roles := range [][2]string{{"controller", "leader"}, {"controller", "emptied"}, {"leader", "emptied"}} {
		t.Run(roles[0]+"_"+roles[1], func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
				s.stopWorkload()
				controller := s.waitUntilBalanced().leaders[keyspace.MetadataShard]
				require.NotSame(s.t, leader, controller)
				emptied := s.getOtherNodes(leader, controller)[0]
				machines := map[string]*simNode{"controller": controller, "leader": leader, "emptied": emptied}
				s.fabric.Partition(getHosts(machines[roles[0]]), getHosts(machines[roles[1]]))
				emptied.reserveDamage()
				emptied.loseDisk()
				emptied.startProcess()
				s.waitUntil(rejoinLimit, "a voter of every shard on "+emptied.host, func() error {
					for _, shard := range append(s.listDataShards(), keyspace.MetadataShard) {
						replica := findReplica(emptied.requireStatus(), shard)
						if member := planner.FindMember(replica.GetMembership(), emptied.id); member == nil || member.Learner {
							return fmt.Errorf("shard %d has %v", shard, replica)
						}
					}
					return nil
				})
			})
		})
	}
}

func TestNode_ThatReachesOnlyOneFollowerIsReplaced(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.shardCount, options.replacementDelay = 6, 1, 5*time.Second
	runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
		s.stopWorkload()
		controller := s.waitUntilBalanced().leaders[keyspace.MetadataShard]
		followers := slices.DeleteFunc(s.getOtherNodes(leader, controller), func(machine *simNode) bool {
			return findReplica(machine.requireStatus(), testedShard) == nil
		})
		isolated, relay := followers[0], followers[1]
		s.fabric.Partition(getHosts(isolated), getHosts(s.getOtherNodes(isolated, relay)...))
		s.waitUntil(recoveryTimeout, "all replicas on the connected nodes", func() error {
			_, err := s.surveyHealthyNodes(s.getOtherNodes(isolated))
			return err
		})
	})
}

func TestDeadNode_ReturnsOnceOnlyItsLinkToTheControllerIsCut(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount, options.replacementDelay = 6, replicaCount, 5*time.Second
			runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
				s.stopWorkload()
				// The comparison of a removed metadata replica would cause the election of another controller.
				returned := s.nodes[slices.IndexFunc(s.nodes, func(machine *simNode) bool {
					return findReplica(machine.requireStatus(), keyspace.MetadataShard) == nil
				})]
				others := s.getOtherNodes(returned)
				returned.crashProcess(simdisk.ProcessCrash)
				s.waitUntil(recoveryTimeout, "all replicas on the other nodes", func() error {
					_, err := s.surveyHealthyNodes(others)
					return err
				})
				time.Sleep(10 * time.Second) // The preferred leaders take over.
				controller := s.monitor.findLatestLeader(keyspace.MetadataShard)
				s.fabric.Partition(getHosts(returned), getHosts(controller, s.getOtherNodes(returned, controller)[0]))
				returned.startProcess()
				time.Sleep(rejoinLimit)
				require.Equal(s.t, nodev1.NodeDescriptor_STATE_DEAD, planner.FindNode(controller.getProcess().node.Load().LoadTopology(), returned.id).State)

				s.fabric.Heal()
				s.fabric.Partition(getHosts(returned), getHosts(controller))
				s.waitUntil(rejoinLimit, "a new voter on "+returned.host, func() error {
					for _, replica := range returned.requireStatus().Replicas {
						if member := planner.FindMember(replica.Membership, returned.id); replica.ShardId != keyspace.MetadataShard && replica.ReplicaId > uint64(replicaCount) && !member.GetLearner() {
							return nil
						}
					}
					return fmt.Errorf("it has %v", returned.requireStatus().Replicas)
				})
			})
		})
	}
}
