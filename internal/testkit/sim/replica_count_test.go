package sim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/placement"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func (s *simulation) setReplicaCount(replicaCount uint32) {
	s.loweredReplicaCount.Store(min(replicaCount, cmp.Or(s.loweredReplicaCount.Load(), replicaCount)))
	require.NoError(s.t, s.callAdmin(recoveryTimeout, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.SetReplicaCount(ctx, &adminv1.SetReplicaCountRequest{ReplicaCount: replicaCount})
	}))
}

func TestSetReplicaCount_MovesShardsUnderLoad(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		admin := s.requireAdminClient(s.adminDialer.Dial)
		for _, replicaCount := range []int{3, 5} {
			s.setReplicaCount(uint32(replicaCount))
			require.NoError(s.t, admin.WaitForMoves(s.newAdminContext(), func(cluster.Progress) {}))
			for _, report := range admin.TakeSurvey(s.ctx).Shards[1:] {
				require.Len(s.t, report.Membership.Members, replicaCount)
				require.Len(s.t, report.Replicas, replicaCount)
			}
		}
	})
}

func TestSetReplicaCount_RoutesNoShardToNodesThatAreDown(t *testing.T) {
	options := newOptions()
	options.shardCount = 10
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		s.crashNodes(simdisk.ProcessCrash, s.nodes[3:]...)
		time.Sleep(5 * time.Second)
		s.setReplicaCount(3)
		time.Sleep(5 * time.Second)
		for shard, placement := range s.requireAdminClient(s.adminDialer.Dial).GetTopology().Shards {
			runningIDs := slices.DeleteFunc(slices.Clone(placement.NodeIds), func(nodeID uint32) bool { return nodeID >= s.nodes[3].id })
			require.Greater(s.t, 2*len(runningIDs), len(placement.NodeIds), "shard %d", shard)
		}
		s.waitUntil(recoveryTimeout, "a write to every shard", s.writeToAllShards)
		s.setReplicaCount(5)
	})
}

// With its outdated replica count, a leader would leave placeholders that keep the quorum at three.
func TestSetReplicaCount_LeavesNoPlaceholderAtALeaderWithAnOldTopology(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, leader *simNode, _ []*simNode) {
		leader.stallDisk(3*time.Second, func(path string) bool { return strings.Contains(path, "topology") })
		s.setReplicaCount(3)
		s.waitUntil(recoveryTimeout, "three members in every data shard", func() (err error) {
			for _, machine := range s.nodes {
				for _, replica := range machine.requireStatus().Replicas {
					members := replica.Membership.Members
					require.False(s.t, slices.ContainsFunc(members, (*nodev1.Member).IsPlaceholder), "%v", replica)
					if replica.ShardId != keyspace.MetadataShard && len(members) != 3 {
						err = fmt.Errorf("%s has %v", machine.host, replica)
					}
				}
			}
			return err
		})
		s.setReplicaCount(5)
	})
}

func TestReplicaCount_ThatRisesDuringAReductionIsReached(t *testing.T) {
	for _, memberCount := range []int{5, 4, 3} {
		t.Run(fmt.Sprint(memberCount, "_members"), func(t *testing.T) {
			options := newOptions()
			runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
				random := rand.New(rand.NewPCG(options.seed, uint64(memberCount)))
				controller := s.waitUntilBalanced().leaders[keyspace.MetadataShard]
				s.setReplicaCount(3)
				for index, startTime := 0, time.Now(); ; index++ {
					require.Less(s.t, time.Since(startTime), recoveryTimeout, "time until the shard has %d members", memberCount)
					if replica := findReplica(s.nodes[index%len(s.nodes)].requireStatus(), testedShard); replica != nil && len(replica.Membership.Members) <= memberCount {
						break
					}
				}
				// The stall keeps a removal in flight, and a new controller starts from the memberships of the nodes that answer.
				pickOne(random, s.getOtherNodes(controller)...).stallDisk(drawDuration(random, 2*time.Second), isAnyFile)
				s.setReplicaCount(5)
				if random.IntN(2) == 0 {
					pickOne(random, s.nodes...).crashProcess(simdisk.ProcessCrash)
				}
				time.Sleep(3 * time.Second)
				s.startNodes()
				s.waitForVoters(controller, 5)
			})
		})
	}
}

func fillDisks(_ *simulation, machines []*simNode) {
	// A node first frees its log, in several steps.
	for range 10 {
		for _, machine := range machines {
			machine.fillDisk(16 << 10)
		}
		time.Sleep(time.Second)
	}
}

func TestReplicaCount_ThatFallsKeepsAMajorityThatTakesWrites(t *testing.T) {
	for name, test := range map[string]struct {
		inject func(*simulation, []*simNode)
		// keptCount of the two faulty nodes are in the new placement.
		keptCount, expectedVoterCount int
	}{
		"full_disks":       {fillDisks, 2, 5},
		"full_disk_leaves": {fillDisks, 1, 3},
		"pending_snapshots": {func(s *simulation, machines []*simNode) {
			s.isolateNodes(machines...)
			for range 100 {
				s.applyRequest(newPut(s.getKey(testedShard, "large"), string(make([]byte, 32<<10))))
			}
			for _, machine := range machines {
				machine.stallDisk(rejoinLimit, isStagedFile)
			}
			s.healNetwork()
		}, 2, 5},
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions()
			options.shardCount = 1
			runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
				s.stopWorkload()
				topology := s.waitUntilBalanced().topology.CloneVT()
				topology.ReplicaCount = 3
				keptIDs := placement.Rebalance(topology)[testedShard].NodeIds
				kept := slices.DeleteFunc(slices.Clone(followers), func(machine *simNode) bool { return !slices.Contains(keptIDs, machine.id) })
				leaving := s.getOtherNodes(leader, kept[0], kept[1])
				test.inject(s, slices.Concat(kept[:test.keptCount], leaving[test.keptCount:]))
				time.Sleep(3 * time.Second)
				s.setReplicaCount(3)
				time.Sleep(10 * time.Second)
				require.NoError(s.t, s.writeToAllShards())
				require.Len(s.t, findReplica(leader.requireStatus(), testedShard).Membership.Members, test.expectedVoterCount)
				if test.expectedVoterCount == 5 {
					// The leader refuses the removal too.
					require.ErrorContains(s.t, leader.removeReplica(testedShard, leaving[0]), "would not be a majority")
				}
				s.healAll()
				s.waitForVoters(leader, 3)
				s.setReplicaCount(5)
			})
		})
	}
}

func TestReplicaCount_ThatFallsBesideFullDisksKeepsWritesAfterRestarts(t *testing.T) {
	options := newOptions()
	options.shardCount = 1
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		s.stopWorkload()
		topology := s.waitUntilBalanced().topology.CloneVT()
		topology.ReplicaCount = 3
		keptIDs := placement.Rebalance(topology)[testedShard].NodeIds
		full := slices.DeleteFunc(slices.Clone(followers), func(machine *simNode) bool { return !slices.Contains(keptIDs, machine.id) })
		surplus := s.getOtherNodes(leader, full[0], full[1])
		fillDisks(s, full)
		time.Sleep(3 * time.Second)
		s.setReplicaCount(3)
		time.Sleep(10 * time.Second)
		for _, machine := range s.getOtherNodes(full...) {
			machine.crashProcess(simdisk.ProcessCrash)
			time.Sleep(3 * time.Second)
			machine.startProcess()
			time.Sleep(5 * time.Second)
			require.Len(s.t, findReplica(leader.requireStatus(), testedShard).Membership.Members, 5, "members after the restart of node %d", machine.id)
			require.NoError(s.t, s.writeToAllShards())
		}

		// The removal of a node that is down does not wait for space.
		surplus[0].crashProcess(simdisk.ProcessCrash)
		s.mayHaveDrains.Store(true)
		require.NoError(s.t, s.callAdmin(recoveryTimeout, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.DrainNodes(ctx, &adminv1.NodeSelection{NodeIds: []uint32{surplus[0].id}})
		}))
		s.waitForVoters(leader, 3)
		s.healAll()
		require.NoError(s.t, s.cancelDrains())
		s.setReplicaCount(5)
	})
}

func TestReplicaCount_ThatFallsBesideAFullLeaderKeepsWritesAndAllowsADrain(t *testing.T) {
	options := newOptions()
	// Five nodes remain active, so that the metadata group keeps its size.
	options.nodeCount, options.shardCount = 10, 1
	runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
		s.stopWorkload()
		topology := s.waitUntilBalanced().topology.CloneVT()
		oldIDs := slices.Clone(topology.Shards[testedShard].NodeIds)
		topology.ReplicaCount = 3
		keptIDs := placement.Rebalance(topology)[testedShard].NodeIds
		keptIDs = slices.DeleteFunc(keptIDs, func(id uint32) bool { return id == leader.id })
		require.Len(s.t, keptIDs, 2)
		fillDisks(s, []*simNode{leader, s.nodes[keptIDs[0]-1]})
		// Just below its reserve, a node still leads. It may first free space, or run out of it and hand over.
		s.waitUntil(10*time.Minute, "a leader with a full disk", func() error {
			status := leader.requireStatus()
			if findReplica(status, testedShard).IsLeader {
				leader.fillDisk(int64(status.ReserveBytes) * 7 / 8)
			} else {
				leader.fillDisk(128 << 10)
			}
			time.Sleep(5 * time.Second)
			if status = leader.requireStatus(); !status.IsDiskFull() || !findReplica(status, testedShard).IsLeader {
				return fmt.Errorf("the node has status %v", status)
			}
			return nil
		})
		s.setReplicaCount(3)
		requireRefusedRemovals := func() {
			for _, id := range oldIDs {
				if !slices.Contains(keptIDs, id) {
					require.Error(s.t, leader.removeReplica(testedShard, s.nodes[id-1]), "removal of node %d", id)
				}
			}
		}
		// The leader can run out of space and hand over during these 10 s, so the removals start at once.
		for range 40 {
			requireRefusedRemovals()
			time.Sleep(250 * time.Millisecond)
		}
		require.NoError(s.t, s.writeToAllShards())
		requireRefusedRemovals()

		s.mayHaveDrains.Store(true)
		require.NoError(s.t, s.callAdmin(recoveryTimeout, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.DrainNodes(ctx, &adminv1.NodeSelection{NodeIds: oldIDs})
		}))
		s.waitUntil(recoveryTimeout, "no replica on a drained node", func() error {
			for _, id := range oldIDs {
				if replica := findReplica(s.nodes[id-1].requireStatus(), testedShard); replica != nil {
					return fmt.Errorf("node %d has %v", id, replica)
				}
			}
			return s.writeToAllShards()
		})
		s.healAll()
		require.NoError(s.t, s.cancelDrains())
		s.setReplicaCount(5)
	})
}
