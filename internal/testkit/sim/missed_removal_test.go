package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/placement"
	"github.com/dorellpay/onelog/internal/storage/marker"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// removalNodes are the six voters of a shard. The replica count 5 removes one, and outdated is to miss that.
type removalNodes struct {
	removed, outdated *simNode
	// firstPair has the preferred leader.
	firstPair, secondPair []*simNode
}

func runRemovalScenario(t *testing.T, scenario func(s *simulation, nodes removalNodes)) {
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount = 6, 5, 1
	runScenario(t, options, func(s *simulation, leader *simNode, _ []*simNode) {
		s.stopWorkload()
		s.loweredReplicaCount.Store(5)
		s.setReplicaCount(6)
		s.waitForVoters(leader, 6)
		time.Sleep(2 * time.Second)
		topology := s.waitUntilBalanced().topology.CloneVT()
		topology.ReplicaCount = 5
		kept := placement.Rebalance(topology)[testedShard].NodeIds
		removed := s.nodes[slices.IndexFunc(s.nodes, func(machine *simNode) bool { return !slices.Contains(kept, machine.id) })]
		others := s.getOtherNodes(leader, removed)
		scenario(s, removalNodes{removed, others[0], []*simNode{leader, others[1]}, others[2:]})
	})
}

func (s *simulation) removeVoter(nodes removalNodes) {
	nodes.removed.crashProcess(simdisk.ProcessCrash)
	s.setReplicaCount(5)
	s.waitForVoters(nodes.firstPair[0], 5)
	s.applyRequest(newIncrement(s.getKey(testedShard, "key")))
	time.Sleep(time.Second)
}

func startProcesses(machines ...*simNode) {
	for _, machine := range machines {
		machine.startProcess()
	}
}

// runOnSecondMachine lets a node end a comparison with another marker while the unaware nodes are down, and leaves it stopped.
func (s *simulation) runOnSecondMachine(moved *simNode, unaware ...*simNode) (returnToFirstMachine func()) {
	moved.crashProcess(simdisk.ProcessCrash)
	backup, firstMarker, secondMarker := moved.getDisk().Clone(), moved.marker.Clone(), new(marker.Marker)
	s.crashNodes(simdisk.ProcessCrash, unaware...)
	moved.marker = secondMarker
	moved.startProcess()
	for deadline := time.Now().Add(rejoinLimit); !secondMarker.IsCurrent(testedShard); time.Sleep(time.Millisecond) {
		require.True(s.t, time.Now().Before(deadline), "the comparison has not finished")
	}
	moved.crashProcess(simdisk.ProcessCrash)
	startProcesses(unaware...)
	return func() {
		require.True(s.t, s.monitor.reserveDamage(moved))
		moved.restoreDirectory(backup)
		moved.marker = firstMarker
	}
}

// Three of five voters run, but one of them knows six.
func TestMissedRemoval_BlocksNoMajority(t *testing.T) {
	for name, restartsAll := range map[string]bool{"one restart": false, "three restarts": true} {
		t.Run(name, func(t *testing.T) {
			runRemovalScenario(t, func(s *simulation, nodes removalNodes) {
				nodes.outdated.crashProcess(simdisk.ProcessCrash)
				s.removeVoter(nodes)
				if s.crashNodes(simdisk.ProcessCrash, nodes.secondPair...); restartsAll {
					s.crashNodes(simdisk.ProcessCrash, nodes.firstPair...)
					startProcesses(nodes.firstPair...)
				}
				nodes.outdated.startProcess()
				require.Equal(s.t, "1", s.readValue(s.getKey(testedShard, "key")))
			})
		})
	}
}

// The node runs on another machine, where only the second pair and the removed voter see it. After a write with that
// pair, its old directory returns to the first machine, whose marker matches it.
func TestMissedRemoval_GivesNoVoteWithTheMarkerOfAnEarlierMachine(t *testing.T) {
	runRemovalScenario(t, func(s *simulation, nodes removalNodes) {
		key, moved := s.getKey(testedShard, "key"), nodes.outdated
		returnToFirstMachine := s.runOnSecondMachine(moved, nodes.firstPair...)
		s.removeVoter(nodes)
		s.crashNodes(simdisk.ProcessCrash, nodes.firstPair...)
		moved.startProcess()
		s.applyRequest(newIncrement(key))
		s.crashNodes(simdisk.ProcessCrash, moved, nodes.secondPair[0], nodes.secondPair[1])

		returnToFirstMachine()
		startProcesses(moved, nodes.firstPair[0], nodes.firstPair[1])
		time.Sleep(5 * time.Second)
		s.requireRefusal(key, nodes.firstPair...)
		require.NoError(s.t, s.runAsOperator(s.ctx, time.Minute, func(ctx context.Context, admin *cluster.Client) error {
			waiting := admin.TakeSurvey(ctx).ListWaitingReplicas([]uint32{testedShard})
			require.Len(s.t, waiting, 1)
			require.Equal(s.t, moved.id, waiting[0].NodeID)
			require.Contains(s.t, waiting[0].Reason, fmt.Sprint(slices.Sorted(slices.Values([]uint32{nodes.removed.id, nodes.secondPair[0].id, nodes.secondPair[1].id}))))
			return nil
		}))
		s.startNodes()
		require.Equal(s.t, "2", s.readValue(key))
	})
}

func (s *simulation) rebuildNode(rebuilt *simNode) {
	rebuilt.reserveDamage()
	rebuilt.loseDisk()
	rebuilt.startProcess()
	s.waitUntil(rejoinLimit, "the rebuild of "+rebuilt.host, func() error {
		status, err := rebuilt.getStatus()
		if err == nil && !status.Ready {
			err = errors.New("the node is not ready")
		}
		return err
	})
	time.Sleep(time.Second)
}

func TestMissedRebuild_BlocksNoMajority(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, others []*simNode) {
		key, outdated := s.getKey(testedShard, "key"), others[0]
		s.stopWorkload()
		outdated.crashProcess(simdisk.ProcessCrash)
		s.rebuildNode(others[1])
		s.applyRequest(newIncrement(key))
		s.crashNodes(simdisk.ProcessCrash, others[2:]...)
		outdated.startProcess()
		require.Equal(s.t, "1", s.readValue(key))
	})
}

// One of the three voters that have seen the node on another machine is rebuilt, and the other two stop.
func TestMissedRebuild_GivesNoVoteWithTheMarkerOfAnEarlierMachine(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, unaware *simNode, others []*simNode) {
		key, moved, rebuilt := s.getKey(testedShard, "key"), others[0], others[1]
		s.stopWorkload()
		returnToFirstMachine := s.runOnSecondMachine(moved, unaware)
		s.rebuildNode(rebuilt)
		s.crashNodes(simdisk.ProcessCrash, unaware, rebuilt)
		moved.startProcess()
		s.applyRequest(newIncrement(key))
		s.crashNodes(simdisk.ProcessCrash, moved, others[2], others[3])

		returnToFirstMachine()
		startProcesses(moved, unaware, rebuilt)
		time.Sleep(5 * time.Second)
		s.requireRefusal(key, unaware, rebuilt)
		s.startNodes()
		require.Equal(s.t, "1", s.readValue(key))
	})
}

// The old directory has three voters, and the node runs on another machine once there are five. It returns
// beside a voter of the three that has not seen it there, and a rebuilt one.
func TestMissedPromotions_GiveNoVoteWithTheMarkerOfAnEarlierMachine(t *testing.T) {
	options := newOptions()
	options.shardCount = 1
	runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		s.setReplicaCount(3)
		var added []*simNode
		s.waitUntil(recoveryTimeout, "two erased replicas", func() error {
			added = slices.DeleteFunc(slices.Clone(s.nodes), func(machine *simNode) bool { return findReplica(machine.requireStatus(), testedShard) != nil })
			if len(added) != 2 {
				return fmt.Errorf("%d nodes have no replica", len(added))
			}
			return nil
		})
		voters := s.getOtherNodes(added...)
		key, witness, moved, unaware, rebuilt := s.getKey(testedShard, "key"), voters[0], voters[1], voters[2], added[0]
		moved.crashProcess(simdisk.ProcessCrash)
		s.setReplicaCount(5)
		s.waitForVoters(witness, 5)
		time.Sleep(2 * time.Second)
		returnToFirstMachine := s.runOnSecondMachine(moved, unaware)
		s.rebuildNode(rebuilt)
		s.crashNodes(simdisk.ProcessCrash, unaware, rebuilt)
		moved.startProcess()
		s.applyRequest(newIncrement(key))
		s.crashNodes(simdisk.ProcessCrash, moved, witness, added[1])

		returnToFirstMachine()
		startProcesses(moved, unaware, rebuilt)
		time.Sleep(5 * time.Second)
		s.requireRefusal(key, unaware, rebuilt)
		s.startNodes()
		require.Equal(s.t, "1", s.readValue(key))
	})
}
