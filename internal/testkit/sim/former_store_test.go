package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// unmountedDuration lets the controller adopt an empty directory, and copy replicas to it.
const unmountedDuration = 5 * time.Second

// mountedDisks maps each machine to a directory that it can start with.
type mountedDisks map[*simNode]*simdisk.Disk

func createEmptyDisks(machines ...*simNode) mountedDisks {
	disks := mountedDisks{}
	for _, machine := range machines {
		disks[machine] = simdisk.New(uint64(machine.id))
	}
	return disks
}

// swapDisks restarts machines together with other directories, and returns the previous ones.
func (s *simulation) swapDisks(disks mountedDisks) (previous mountedDisks) {
	previous = mountedDisks{}
	for _, machine := range s.nodes {
		if disk := disks[machine]; disk != nil {
			s.monitor.allowDamage(machine)
			machine.crashProcess(simdisk.ProcessCrash)
			previous[machine] = machine.getDisk()
			machine.restoreDirectory(disk)
		}
	}
	s.startNodes()
	return previous
}

func (s *simulation) listStoreIDs() (storeIDs []uint64) {
	for _, machine := range s.nodes {
		storeIDs = append(storeIDs, machine.requireStatus().Node.StoreId)
	}
	return storeIDs
}

// selectReplicaNodes returns a data shard and count of its nodes, of which metadataCount are in the metadata group.
func (s *simulation) selectReplicaNodes(count, metadataCount int) (shard uint32, machines []*simNode) {
	placements := s.waitUntilBalanced().topology.Shards
	for _, shard := range s.listDataShards() {
		var inside, outside []*simNode
		for _, nodeID := range placements[shard].NodeIds {
			if slices.Contains(placements[keyspace.MetadataShard].NodeIds, nodeID) {
				inside = append(inside, s.nodes[nodeID-1])
			} else {
				outside = append(outside, s.nodes[nodeID-1])
			}
		}
		if len(inside) >= metadataCount && len(outside) >= count-metadataCount {
			return shard, slices.Concat(inside[:metadataCount], outside[:count-metadataCount])
		}
	}
	s.t.Fatalf("no shard of %v has %d nodes with %d in the metadata group", placements, count, metadataCount)
	return 0, nil
}

func newFleetOptions(nodeCount int) options {
	options := newOptions()
	options.nodeCount, options.shardCount, options.workload.MeanInterval = nodeCount, 4, 200*time.Millisecond
	return options
}

// A majority of a shard starts without its volumes. The second round finds the
// directories of the first, and the third new ones.
func TestFormerStores_ServeAgainAfterStartsWithOtherDirectories(t *testing.T) {
	for name, shape := range map[string]struct{ nodeCount, swappedCount, metadataCount int }{
		"three_of_ten": {10, 3, 0}, "five_of_ten": {10, 5, 0}, "three_of_five": {5, 3, 3}, "five_of_five": {5, 5, 5},
		// The temporary stores become voters of the shards that keep a majority.
		"three_of_seven": {7, 3, 2},
	} {
		t.Run(name, func(t *testing.T) {
			options := newFleetOptions(shape.nodeCount)
			options.replacementDelay = unmountedDuration / 2
			runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
				shard, machines := s.selectReplicaNodes(shape.swappedCount, shape.metadataCount)
				key, storeIDs, temporary := s.getKey(shard, "key"), s.listStoreIDs(), createEmptyDisks(machines...)
				for round := range 3 {
					require.EqualValues(s.t, round+1, s.applyRequest(newIncrement(key)).Results[0].Counter)
					if round == 2 {
						temporary = createEmptyDisks(machines...)
					}
					original := s.swapDisks(temporary)
					time.Sleep(unmountedDuration)
					s.requireRefusal(key, s.nodes...)
					temporary = s.swapDisks(original)
					require.Equal(s.t, fmt.Sprint(round+1), s.readValue(key))
					s.waitUntilHealthy()
					require.Equal(s.t, storeIDs, s.listStoreIDs())
				}
			})
		})
	}
}

// Old copies of a majority would elect a leader that lacks the last write.
func TestFormerStores_AreNotReplacedByTheirOldCopies(t *testing.T) {
	for name, startsEmpty := range map[string]bool{"at_once": false, "after_an_empty_start": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newFleetOptions(10), func(s *simulation, _ *simNode, _ []*simNode) {
				shard, machines := s.selectReplicaNodes(3, 0)
				key, storeIDs, copies := s.getKey(shard, "key"), s.listStoreIDs(), mountedDisks{}
				for _, machine := range machines {
					copies[machine] = machine.getDisk().Clone()
				}
				s.applyRequest(newIncrement(key))
				time.Sleep(time.Second)
				original := s.swapDisks(createEmptyDisks(machines...))
				if startsEmpty {
					time.Sleep(unmountedDuration)
				}
				s.swapDisks(copies)
				time.Sleep(unmountedDuration)
				for _, machine := range machines {
					require.Contains(s.t, machine.requireStatus().Problem, "saw log position")
				}
				s.swapDisks(original)
				require.Equal(s.t, "1", s.readValue(key))
				s.waitUntilHealthy()
				require.Equal(s.t, storeIDs, s.listStoreIDs())
			})
		})
	}
}

// The old copy reaches a rebuilt peer before any witness. That peer must not take it for the node's latest state.
func TestFormerStores_AreNotOutdatedByACopyThatAWitnessRejects(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
		target, rebuilt := followers[0], followers[1]
		storeID, oldCopy := target.reserveDamage(), target.getDisk().Clone()
		time.Sleep(time.Second)
		target.crashProcess(simdisk.ProcessCrash)
		rebuilt.reserveDamage()
		rebuilt.loseDisk()
		rebuilt.startProcess()
		rebuilt.waitUntilReady()

		s.fabric.Partition(getHosts(target), getHosts(s.getOtherNodes(target, rebuilt)...))
		original := s.swapDisks(mountedDisks{target: oldCopy})
		time.Sleep(transport.ResponseTimeout / 2)
		s.healNetwork()
		target.waitUntilRejected("saw log position")
		s.swapDisks(original)
		s.waitUntilHealthy()
		require.Equal(s.t, storeID, target.requireStatus().Node.StoreId)
	})
}

// replaceStoresInTurn rebuilds every node from an empty directory, so that none has a position of the first stores of machines.
// It returns copies of those from before the last write of key, whose value is "new".
// Each of preparations runs before each replacement.
func (s *simulation) replaceStoresInTurn(key []byte, machines []*simNode, preparations ...func(*simNode)) (copies mountedDisks) {
	s.stopWorkload()
	s.applyRequest(newPut(key, "old"))
	time.Sleep(time.Second)
	copies = mountedDisks{}
	for _, machine := range machines {
		copies[machine] = machine.getDisk().Clone()
	}
	s.applyRequest(newPut(key, "new"))
	for _, machine := range slices.Concat(machines, s.getOtherNodes(machines...)) {
		storeID := machine.requireStatus().Node.StoreId
		for _, prepare := range preparations {
			prepare(machine)
		}
		s.swapDisks(createEmptyDisks(machine))
		machine.waitUntilRebuilt(storeID)
	}
	return copies
}

// The copies are a majority of the first membership.
func TestFormerStores_GiveNoAnswerFromOldCopiesAfterTheirRemoval(t *testing.T) {
	for name, shape := range map[string]struct{ nodeCount, copyCount, metadataCount int }{
		"three_of_five": {5, 3, 5}, "four_of_five": {5, 4, 5}, "four_of_ten": {10, 4, 0},
		// Only nodes without a replica of the shard know the later topology.
		"five_of_ten": {10, 5, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newFleetOptions(shape.nodeCount), func(s *simulation, _ *simNode, _ []*simNode) {
				shard, machines := s.selectReplicaNodes(5, shape.metadataCount)
				key := s.getKey(shard, "key")
				copies := s.replaceStoresInTurn(key, machines)
				for _, machine := range machines[shape.copyCount:] {
					delete(copies, machine)
				}
				current := s.swapDisks(copies)
				time.Sleep(unmountedDuration)
				s.requireRefusal(key, s.nodes...)
				s.swapDisks(current)
				require.Equal(s.t, "new", s.readValue(key))
				s.waitUntilHealthy()
			})
		})
	}
}

// The controller restarts before each replacement, so the topology has no position that reveals the copies.
// They are all the voters of their membership, so their comparisons would end, and only the revocation stops them.
func TestFormerStores_GiveNoAnswerFromOldCopiesWithoutRecordedPositions(t *testing.T) {
	runScenario(t, newFleetOptions(10), func(s *simulation, _ *simNode, _ []*simNode) {
		shard, machines := s.selectReplicaNodes(5, 0)
		key := s.getKey(shard, "key")
		copies := s.replaceStoresInTurn(key, machines, func(machine *simNode) {
			if slices.Contains(machines, machine) {
				s.crashNodes(simdisk.ProcessCrash, append(s.getOtherNodes(machines...), machine)...)
			}
		})
		topology := s.waitUntilBalanced().topology
		for _, machine := range machines {
			require.Empty(s.t, topology.Nodes[machine.id-1].FormerPositions)
		}
		current := s.swapDisks(copies)
		time.Sleep(unmountedDuration)
		s.requireRefusal(key, s.nodes...)
		s.swapDisks(current)
		require.Equal(s.t, "new", s.readValue(key))
		s.waitUntilHealthy()
	})
}

// The copies have elected a leader by the time that they reach a node with the later topology.
func TestFormerStores_StopServingWhenTheyLearnOfTheirRemoval(t *testing.T) {
	runScenario(t, newFleetOptions(5), func(s *simulation, _ *simNode, _ []*simNode) {
		key, machines := s.getKey(testedShard, "key"), s.nodes[:4]
		copies := s.replaceStoresInTurn(key, machines)
		s.crashNodes(simdisk.ProcessCrash, machines...)
		s.monitor.forgetLeaders()
		s.fabric.Partition(getHosts(machines...), getHosts(s.nodes[4]))
		current := s.swapDisks(copies)
		s.applyOnAny(newGet(key, linearizable), machines...)
		s.healNetwork()
		time.Sleep(unmountedDuration)
		s.requireRefusal(key, s.nodes...)
		s.monitor.forgetLeaders()
		s.swapDisks(current)
		require.Equal(s.t, "new", s.readValue(key))
		s.waitUntilHealthy()
	})
}

func TestFormerStores_AreRejectedWhenEveryShardRunsWithoutThem(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
		target := followers[0]
		storeID := target.requireStatus().Node.StoreId
		original := s.swapDisks(createEmptyDisks(target))
		target.waitUntilRebuilt(storeID)
		s.swapDisks(original)
		target.waitUntilRejected("was replaced by store")
		target.waitUntilRebuilt(storeID)
	})
}

func (n *simNode) waitUntilRejected(expectedProblem string) {
	n.simulation.t.Helper()
	n.simulation.waitUntil(rejoinLimit, n.host+" to be damaged", func() error {
		if status := n.requireStatus(); status.State != nodev1.NodeStatus_STATE_DAMAGED || !strings.Contains(status.Problem, expectedProblem) {
			return fmt.Errorf("state %v, problem %q, expected problem %q", status.State, status.Problem, expectedProblem)
		}
		return nil
	})
}

// forgetLeaders precedes a second history of a shard, which repeats terms.
func (m *monitor) forgetLeaders() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clear(m.leaders)
}

// recoverFromReplicas requires that every recovered data shard has a surviving replica.
func (s *simulation) recoverFromReplicas() {
	s.monitor.forgetLeaders()
	require.NoError(s.t, s.runAsOperator(s.ctx, recoveryTimeout, func(ctx context.Context, admin *cluster.Client) error {
		result, err := runRecovery(ctx, admin, recovery.SourceOptions{})
		require.NoError(s.t, err)
		require.NotEmpty(s.t, result.Shards)
		return nil
	}))
}

// The shard has moved to the temporary stores, so the original ones must not elect a leader.
// With ten nodes the controller keeps running, and must not erase their removed replicas.
func TestRecover_UsesTheReplicasOfFormerStores(t *testing.T) {
	for nodeCount, metadataCount := range map[int]int{5: 5, 10: 0} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runScenario(t, newFleetOptions(nodeCount), func(s *simulation, _ *simNode, _ []*simNode) {
				shard, machines := s.selectReplicaNodes(5, metadataCount)
				key, storeIDs, original := s.getKey(shard, "key"), s.listStoreIDs(), mountedDisks{}
				s.stopWorkload()
				s.applyRequest(newIncrement(key))
				for _, machine := range machines {
					original[machine] = s.swapDisks(createEmptyDisks(machine))[machine]
					machine.waitUntilRebuilt(storeIDs[machine.id-1])
				}
				s.swapDisks(original)
				time.Sleep(unmountedDuration)
				s.requireRefusal(key, s.nodes...)
				s.recoverFromReplicas()
				require.Equal(s.t, "1", s.readValue(key))
				s.waitUntilHealthy()
				require.Equal(s.t, storeIDs, s.listStoreIDs())
			})
		})
	}
}

// Three nodes start without their volumes in turn, so the shards move to the temporary stores.
func TestStatus_NamesTheVotersInOtherDirectories(t *testing.T) {
	runScenario(t, newFleetOptions(5), func(s *simulation, _ *simNode, _ []*simNode) {
		storeIDs, original := s.listStoreIDs(), mountedDisks{}
		s.stopWorkload()
		for index, machine := range s.nodes[:3] {
			original[machine] = s.swapDisks(createEmptyDisks(machine))[machine]
			machine.waitUntilRebuilt(storeIDs[index])
		}
		temporary := s.swapDisks(original)
		time.Sleep(unmountedDuration)
		status := s.requireClusterStatus()
		require.Empty(s.t, status.WaitingReplicas)
		require.Len(s.t, status.ReplacedVoters, 3*len(status.Shards))
		for _, voter := range status.ReplacedVoters {
			require.Contains(s.t, voter.Reason, fmt.Sprintf("the node runs store %016x", storeIDs[voter.NodeID-1]))
		}
		s.swapDisks(temporary)
		s.waitUntilHealthy()
		require.Empty(s.t, s.requireClusterStatus().ReplacedVoters)
	})
}

func (s *simulation) requireClusterStatus() *cluster.Status {
	status, err := cluster.CollectStatus(s.ctx, s.adminDialer.Dial, s.getEndpoints())
	require.NoError(s.t, err)
	return status
}

// The copies are all the voters of the membership that they report.
func TestRecover_UsesRevokedReplicas(t *testing.T) {
	runScenario(t, newFleetOptions(10), func(s *simulation, _ *simNode, _ []*simNode) {
		shard, machines := s.selectReplicaNodes(5, 0)
		key := s.getKey(shard, "key")
		s.swapDisks(s.replaceStoresInTurn(key, machines))
		time.Sleep(unmountedDuration)
		require.Contains(s.t, s.requireClusterStatus().ReplacedVoters[0].Reason, "has removed the replica")
		s.recoverFromReplicas()
		require.Equal(s.t, "old", s.readValue(key))
		s.waitUntilHealthy()
	})
}

// The original stores are a majority of the membership that the recovery has replaced.
func TestRecover_FencesFormerStores(t *testing.T) {
	runScenario(t, newFleetOptions(10), func(s *simulation, _ *simNode, _ []*simNode) {
		shard, machines := s.selectReplicaNodes(3, 0)
		key := s.getKey(shard, "key")
		s.stopWorkload()
		s.applyRequest(newPut(key, "old"))
		time.Sleep(time.Second)
		original := s.swapDisks(createEmptyDisks(machines...))
		time.Sleep(unmountedDuration)
		s.recoverFromReplicas()
		s.applyRequest(newPut(key, "new"))
		s.waitUntilHealthy()

		temporary := s.swapDisks(original)
		stopReads := s.watchReads(key, "new", s.nodes...)
		time.Sleep(unmountedDuration)
		for _, machine := range machines {
			require.Equal(s.t, nodev1.NodeStatus_STATE_DAMAGED, machine.requireStatus().State)
		}
		s.swapDisks(temporary)
		s.waitUntilHealthy()
		require.Positive(s.t, stopReads())
	})
}
