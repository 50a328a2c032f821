package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster/placement"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// getReplicaCount returns the smallest placement that a shard can have. A drain
// shrinks the metadata group if no other node can take its replica.
func (s *simulation) getReplicaCount(shard uint32) int {
	switch {
	case shard != keyspace.MetadataShard:
		return cmp.Or(int(s.loweredReplicaCount.Load()), s.options.replicaCount)
	case s.mayHaveDrains.Load():
		return min(placement.MetadataReplicaCount, s.options.replicaCount)
	default:
		return min(placement.MetadataReplicaCount, s.options.nodeCount)
	}
}

// isGrowingAfterRecovery reports whether a recovery has created the replica's membership, which has
// not had a quorum for replicaCount since. Such a shard refuses writes. The caller holds the mutex.
func (m *monitor) isGrowingAfterRecovery(replica *nodev1.ReplicaStatus, replicaCount int) bool {
	version := replica.Membership.GetVersion()
	if m.restoredVersions == nil || version < planner.RecoveryGap {
		return false
	}
	if restored := m.restoredVersions[replica.ShardId]; restored != 0 && restored <= version && version < restored+planner.RecoveryGap {
		return false
	}
	if checkQuorum(replica, replicaCount) == nil && replica.IsLeader && !replica.IsChangingMembership {
		m.restoredVersions[replica.ShardId] = version
	}
	return true
}

// checkQuorum returns an error if a replica's membership lets fewer disks than a
// majority of replicaCount commit an entry, or a leader has applied such an entry.
func checkQuorum(replica *nodev1.ReplicaStatus, replicaCount int) error {
	if replica.Membership == nil && replica.Damage != "" {
		return nil // The replica is not loaded.
	}
	voterCount, diskCount, expectedCount := 0, 0, replicaCount/2+1
	for index, member := range replica.Membership.Members {
		if member.Learner {
			continue
		}
		voterCount++
		if replica.IsLeader && !member.IsPlaceholder() && replica.MatchIndexes[index] >= replica.AppliedIndex {
			diskCount++
		}
	}
	if quorum := voterCount/2 + 1; quorum < expectedCount {
		return fmt.Errorf("the quorum is %d, expected at least %d", quorum, expectedCount)
	}
	// During a change, the status may lack a removed voter that has the entry.
	if replica.IsLeader && !replica.IsChangingMembership && diskCount < expectedCount {
		return fmt.Errorf("the applied entries are on %d disks, expected at least %d", diskCount, expectedCount)
	}
	return nil
}

func (n *simNode) loseDisk() { n.replaceDisk(simdisk.New(uint64(n.id))) }

func (n *simNode) loseTables() {
	n.crashProcess(simdisk.PowerLoss)
	removePath("/tables")(n.simulation.t, n, "")
}

// Two of five nodes lose their stores, and crash again before they are rebuilt.
func TestRepair_OfTwoNodesKeepsAQuorumOfThree(t *testing.T) {
	for name, loseStore := range map[string]func(*simNode){"wiped": (*simNode).loseDisk, "damaged": (*simNode).loseTables} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				key, lost, intact := s.getKey(testedShard, "key"), followers[:2], s.getOtherNodes(followers[:2]...)
				for _, machine := range lost {
					machine.reserveDamage()
					loseStore(machine)
					machine.stallDisk(rejoinLimit, isStagedFile)
				}
				s.startNodes()
				s.waitUntil(recoveryTimeout, "a learner in every shard", func() error {
					for _, replica := range leader.requireStatus().Replicas {
						if !slices.ContainsFunc(replica.Membership.Members, (*nodev1.Member).GetLearner) {
							return fmt.Errorf("shard %d has %v", replica.ShardId, replica.Membership)
						}
					}
					return nil
				})
				s.crashNodes(simdisk.PowerLoss, lost...)
				s.applyOnAny(newPut(key, "three disks"), intact...)

				followers[2].crashProcess(simdisk.PowerLoss)
				for range 3 {
					s.requireRefusal(key, leader, followers[3])
					time.Sleep(time.Second)
					for _, machine := range []*simNode{leader, followers[3]} {
						require.False(s.t, findReplica(machine.requireStatus(), keyspace.MetadataShard).IsLeader, machine.host)
					}
				}

				// A lost node that stays down does not delay the other's rebuild.
				followers[2].startProcess()
				lost[1].setInterceptor(nil)
				lost[1].startProcess()
				lost[1].waitUntilReady()
			})
		})
	}
}

// The removed replica is the only running one with the entry, so it wins the election and commits it.
func TestRemoval_ThatTheRemovedReplicaCommitsIsFollowedByAnElection(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 3
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		removed, outdated := followers[0], followers[1]
		s.stopWorkload()
		time.Sleep(time.Second)
		s.fabric.Block(getHosts(removed), getHosts(leader))
		s.fabric.Block(getHosts(leader), getHosts(outdated))
		require.Error(s.t, leader.removeReplica(testedShard, removed))
		// The call ends when the leader steps down, which is before the election.
		time.Sleep(killLimit)
		require.EqualValues(s.t, 2, findReplica(removed.requireStatus(), testedShard).Membership.Version)
		s.healNetwork()
		s.waitUntil(2*failoverLimit, "a write to every shard", s.writeToAllShards)
	})
}

// A placeholder would keep the quorum at three, which the remaining three voters reach only together.
func TestDrain_ThatShrinksTheMetadataGroupLeavesNoPlaceholder(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 4, 3
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		leader := s.waitUntilBalanced().leaders[keyspace.MetadataShard]
		leader.stallDisk(3*time.Second, func(path string) bool { return strings.Contains(path, "topology") })
		require.NoError(s.t, s.drainNode(recoveryTimeout, s.getOtherNodes(leader)[0]))
		s.waitUntil(recoveryTimeout, "three members", func() error {
			membership := findReplica(leader.requireStatus(), keyspace.MetadataShard).Membership
			require.False(s.t, slices.ContainsFunc(membership.Members, (*nodev1.Member).IsPlaceholder), "%v", membership)
			if len(membership.Members) != 3 {
				return fmt.Errorf("the metadata group has %v", membership)
			}
			return nil
		})
	})
}
