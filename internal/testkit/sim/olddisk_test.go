package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/storage/marker"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// trustDisks overrides all waits, once the replica of testedShard on machine waits.
func (s *simulation) trustDisks(machine *simNode) {
	s.t.Helper()
	s.waitUntil(rejoinLimit, "waiting replicas", func() error {
		return s.runAsOperator(s.ctx, rejoinLimit, func(ctx context.Context, admin *cluster.Client) error {
			survey := admin.TakeSurvey(ctx)
			if replica := findReplica(survey.Statuses[machine.id], testedShard); replica.GetWaitReason() == "" {
				return fmt.Errorf("%s has %v", machine.host, replica)
			}
			return admin.TrustDisks(ctx, survey, survey.ListWaitingReplicas(nil))
		})
	})
}

// restoreDirectory rolls the disk back without a reboot, so the marker stays.
func (n *simNode) restoreDirectory(backup *simdisk.Disk) {
	n.crashProcess(simdisk.ProcessCrash)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.disk = backup
	n.disk.Crash(simdisk.ProcessCrash)
}

// rollBackUnwitnessed commits five increments on three nodes, stops those, and
// rolls one back. It returns the three nodes that lack the increments, running.
func (s *simulation) rollBackUnwitnessed(key []byte, rollBack func(*simNode, *simdisk.Disk)) (outdated []*simNode) {
	s.stopWorkload()
	s.applyRequest(newIncrement(key))
	time.Sleep(time.Second)
	s.crashNodes(simdisk.ProcessCrash, s.nodes[3:]...)
	s.applyOnAny(newGet(key, linearizable), s.nodes[:3]...)
	backup := s.nodes[2].getDisk().Clone()
	for range 5 {
		s.applyRequest(newIncrement(key))
	}
	time.Sleep(time.Second)
	s.crashNodes(simdisk.ProcessCrash, s.nodes[:3]...)
	require.True(s.t, s.monitor.reserveDamage(s.nodes[2]))
	rollBack(s.nodes[2], backup)
	for _, machine := range s.nodes[2:] {
		machine.startProcess()
	}
	return s.nodes[2:]
}

func TestOldDisk_GivesNoVoteWhileNoWitnessRuns(t *testing.T) {
	for name, rollBack := range map[string]func(*simNode, *simdisk.Disk){"reboot": (*simNode).replaceDisk, "restart": (*simNode).restoreDirectory} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
				key, storeID := s.getKey(testedShard, "key"), s.nodes[2].requireStatus().Node.StoreId
				outdated := s.rollBackUnwitnessed(key, rollBack)
				for range 5 {
					time.Sleep(time.Second)
					s.requireRefusal(key, outdated...)
				}
				require.Contains(s.t, findReplica(outdated[0].requireStatus(), testedShard).WaitReason, "nodes [1 2] have not answered")
				s.startNodes()
				require.Equal(s.t, "6", s.readValue(key))
				outdated[0].waitUntilRebuilt(storeID)
			})
		})
	}
}

func TestRestart_OfAllProcessesNeedsOnlyAMajority(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
		// The reboot clears the markers, so the comparison must renew them.
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		s.startNodes()
		s.waitUntilHealthy()
		key := s.getKey(testedShard, "key")
		for round := range 2 {
			require.EqualValues(s.t, round+1, s.applyRequest(newIncrement(key)).Results[0].Counter)
			time.Sleep(time.Second)
			s.crashNodes(simdisk.ProcessCrash, s.nodes...)
			for _, machine := range followers[:3] {
				machine.startProcess()
			}
		}
		require.Equal(s.t, "2", s.readValue(key))
	})
}

func TestPowerLoss_OnAllNodesNeedsNoOperatorWithOneNodeMissing(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, followers []*simNode) {
		key := s.getKey(testedShard, "key")
		s.applyRequest(newIncrement(key))
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		for _, machine := range followers {
			machine.startProcess()
		}
		require.Equal(s.t, "1", s.readValue(key))
		s.waitUntil(rejoinLimit, "a write to every shard", s.writeToAllShards)
	})
}

// The operator trusts an old disk, and the nodes with the lost writes return later.
func TestDivergence_StopsTheShardUntilOneHistoryIsErased(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		key := s.getKey(testedShard, "key")
		outdated := s.rollBackUnwitnessed(key, (*simNode).replaceDisk)
		s.trustDisks(outdated[0])
		s.applyRequest(newPut(key, "second history"))
		s.applyAsLeader(outdated[1], newGet(key, linearizable))
		// The witnesses cannot reach the store that they could prove to be old.
		s.fabric.Partition(getHosts(s.nodes[:2]...), getHosts(outdated[0]))
		s.startNodes()
		s.waitUntil(rejoinLimit, "a divergent verdict", func() error {
			// The witnesses must reach the leader, but the leadership returns to the copyset's successor.
			_ = outdated[0].transferLeadership(testedShard, outdated[1])
			return s.runAsOperator(s.ctx, rejoinLimit, func(ctx context.Context, admin *cluster.Client) error {
				if !slices.ContainsFunc(admin.TakeSurvey(ctx).GetStatus().DivergedReplicas, func(replica cluster.ShardProblem) bool { return replica.ShardID == testedShard }) {
					return errors.New("the status has no diverged replica")
				}
				require.Equal(s.t, cluster.VerdictDivergent, admin.VerifyShard(ctx, testedShard).Verdict)
				return nil
			})
		})
		time.Sleep(time.Second)
		s.requireRefusal(key, s.nodes...)

		s.monitor.allowDamage(s.nodes[0])
		s.monitor.allowDamage(s.nodes[1])
		s.nodes[0].loseDisk()
		s.nodes[1].loseDisk()
		require.Equal(s.t, "second history", s.readValue(key))
	})
}

// The node runs on another machine, and its old directory then returns to the first, whose marker matches it.
func TestOldDisk_GivesNoVoteWithTheMarkerOfAnEarlierMachine(t *testing.T) {
	// Peers also persist their sightings periodically, which at some downtimes hides a missing write at the first frame.
	for _, downtime := range []time.Duration{time.Second, 1100 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(downtime.String(), func(t *testing.T) { runReturnToEarlierMachine(t, downtime) })
	}
}

func runReturnToEarlierMachine(t *testing.T, downtime time.Duration) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		key, moved := s.getKey(testedShard, "key"), s.nodes[2]
		s.stopWorkload()
		s.applyRequest(newIncrement(key))
		time.Sleep(time.Second)
		moved.crashProcess(simdisk.ProcessCrash)
		time.Sleep(downtime)
		backup, firstMarker, secondMarker := moved.getDisk().Clone(), moved.marker.Clone(), new(marker.Marker)
		moved.marker = secondMarker
		moved.startProcess()
		for deadline := time.Now().Add(rejoinLimit); !secondMarker.IsCurrent(testedShard); time.Sleep(time.Millisecond) {
			require.True(s.t, time.Now().Before(deadline), "the comparison has not finished")
		}
		s.crashNodes(simdisk.ProcessCrash, s.nodes[3:]...)
		s.applyOnAny(newGet(key, linearizable), s.nodes[:3]...)
		s.applyRequest(newIncrement(key))
		s.crashNodes(simdisk.ProcessCrash, s.nodes[:3]...)
		require.True(s.t, s.monitor.reserveDamage(moved))
		moved.restoreDirectory(backup)
		moved.marker = firstMarker
		for _, machine := range s.nodes[2:] {
			machine.startProcess()
		}
		time.Sleep(3 * time.Second)
		s.requireRefusal(key, s.nodes[3:]...)
		s.startNodes()
		require.Equal(s.t, "2", s.readValue(key))
	})
}

// The copies have the original's topology. One set advertises its own addresses, and one the original's.
func TestCopiedDisks_HaveNoEffectOnTheOriginalCluster(t *testing.T) {
	for name, keepsAddresses := range map[string]bool{"other_addresses": false, "cloned_configuration": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
				key := s.getKey(testedShard, "key")
				s.applyRequest(newPut(key, "original"))
				s.crashNodes(simdisk.ProcessCrash, s.nodes...)
				var copies []*simNode
				for _, machine := range s.nodes {
					copies = append(copies, s.startCopy(machine, keepsAddresses))
				}
				time.Sleep(3 * time.Second)
				_, err := copies[0].getService().GetTopology(s.ctx, &nodev1.Empty{})
				require.ErrorContains(s.t, err, s.nodes[0].getClientAddress())
				for _, machine := range s.nodes {
					machine.startProcess()
					time.Sleep(time.Second)
				}
				before := s.waitUntilBalanced()
				for _, copied := range copies {
					ctx, cancel := context.WithTimeout(s.ctx, time.Second)
					_, err := copied.getService().GetTopology(ctx, &nodev1.Empty{})
					require.ErrorContains(s.t, err, "it is a copy")
					store := onelogv1.NewKVClient(copied.connection)
					_, err = store.GetRouting(ctx, &onelogv1.GetRoutingRequest{})
					require.Error(s.t, err)
					_, err = store.Put(ctx, &onelogv1.PutRequest{Key: key, Value: []byte("copy")})
					require.Error(s.t, err)
					cancel()
				}
				time.Sleep(3 * time.Second)
				require.Equal(s.t, "original", s.readValue(key))
				after := s.waitUntilBalanced()
				require.Equal(s.t, before.topology.Version, after.topology.Version)
				require.Equal(s.t, before.getTerm(testedShard), after.getTerm(testedShard))
			})
		})
	}
}

// startCopy starts a copy of a machine's disk on a new host, until the test ends.
func (s *simulation) startCopy(original *simNode, keepsAddresses bool, clonedHosts ...string) *simNode {
	copied := &simNode{
		simulation: s, id: original.id, host: "copy-of-" + original.host, random: rand.New(rand.NewPCG(s.options.seed, 0)),
		disk: original.getDisk().Clone(), marker: new(marker.Marker), clonedHosts: clonedHosts,
	}
	if keepsAddresses {
		copied.advertisedHost = original.host
	}
	copied.heldShard.Store(noShard)
	var err error
	copied.connection, err = s.adminDialer.Dial(copied.getClientAddress())
	require.NoError(s.t, err)
	context.AfterFunc(s.ctx, func() { _ = copied.connection.Close() })
	copied.startProcess()
	return copied
}
