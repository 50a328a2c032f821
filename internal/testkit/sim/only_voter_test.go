package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// runOnlyVoterScenario passes the only voter of testedShard and the four other nodes to scenario. The key has the value 1.
func runOnlyVoterScenario(t *testing.T, scenario func(s *simulation, key []byte, voter *simNode, others []*simNode)) {
	options := newOptions()
	options.shardCount, options.replicaCount = 1, 1
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		s.loweredReplicaCount.Store(1)
		key, voter := s.getKey(testedShard, "key"), s.waitUntilBalanced().leaders[testedShard]
		s.applyRequest(newIncrement(key))
		scenario(s, key, voter, s.getOtherNodes(voter))
	})
}

// trustOnlyVoter ends the wait of testedShard's only voter for the other nodes, as soon as the node reports it.
func (n *simNode) trustOnlyVoter() {
	s := n.simulation
	s.waitUntil(rejoinLimit, "the wait of the only voter", func() error {
		status := n.requireStatus()
		if replica := findReplica(status, testedShard); replica.GetWaitReason() == "" {
			return fmt.Errorf("%s has %v", n.host, replica)
		}
		_, err := n.getService().TrustDisk(s.ctx, &nodev1.TrustDiskRequest{StoreId: status.Node.StoreId, ShardIds: []uint32{testedShard}})
		return err
	})
}

// copyStoppedDisk restarts the node, and returns a function that starts it with the disk of that moment.
func (n *simNode) copyStoppedDisk() (startWithCopy func()) {
	n.crashProcess(simdisk.ProcessCrash)
	oldDisk := n.getDisk().Clone()
	n.startProcess()
	n.waitUntilReady()
	return func() {
		n.simulation.monitor.allowDamage(n)
		n.replaceDisk(oldDisk)
		n.startProcess()
		time.Sleep(5 * time.Second)
	}
}

func TestOnlyVoter_OnAnOldDiskAnswersNothingBesideAnOutdatedNode(t *testing.T) {
	runOnlyVoterScenario(t, func(s *simulation, key []byte, voter *simNode, others []*simNode) {
		outdated, witnesses := others[0], others[1:]
		outdated.crashProcess(simdisk.ProcessCrash)
		startWithCopy := voter.copyStoppedDisk()
		s.setReplicaCount(5)
		s.waitForVoters(voter, 4)
		s.applyRequest(newIncrement(key))
		s.crashNodes(simdisk.ProcessCrash, s.getOtherNodes(outdated)...)

		outdated.startProcess()
		startWithCopy()
		s.requireRefusal(key, voter, outdated)
		startProcesses(witnesses...)
		require.Equal(s.t, "2", s.readValue(key))
		s.waitForVoters(witnesses[0], 5)
	})
}

// The replica count stays 1. The old disk reaches only a node that has missed the move.
func TestOnlyVoter_OnAnOldDiskAnswersNothingAfterAMove(t *testing.T) {
	runOnlyVoterScenario(t, func(s *simulation, key []byte, voter *simNode, others []*simNode) {
		outdated := others[len(others)-1]
		outdated.crashProcess(simdisk.ProcessCrash)
		startWithCopy := voter.copyStoppedDisk()
		s.mayHaveDrains.Store(true)
		require.NoError(s.t, s.callAdmin(recoveryTimeout, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.DrainNodes(ctx, &adminv1.NodeSelection{NodeIds: []uint32{outdated.id, voter.id}})
		}))
		s.waitUntil(recoveryTimeout, "the move", func() error {
			if replica := findReplica(voter.requireStatus(), testedShard); replica != nil {
				return fmt.Errorf("%s has %v", voter.host, replica)
			}
			return nil
		})
		s.applyRequest(newIncrement(key))
		s.crashNodes(simdisk.ProcessCrash, s.getOtherNodes(outdated)...)

		outdated.startProcess()
		startWithCopy()
		s.requireRefusal(key, voter)
		s.healAll()
		require.Equal(s.t, "2", s.readValue(key))
		require.NoError(s.t, s.cancelDrains())
	})
}

// The old topology names no other node. The partition keeps the peers from dialing before the first read.
// The monitor expects a metadata group of all nodes, so it starts after the rebuild.
func TestOnlyVoter_OnTheOldDiskOfAnOnlyNodeAnswersNothingBesideItsPeers(t *testing.T) {
	t.Parallel()
	options := newOptions()
	options.nodeCount, options.shardCount, options.replicaCount = 3, 1, 3
	runBubble(t, options, func(s *simulation) {
		key, first := s.getKey(testedShard, "key"), s.nodes[0]
		s.loweredReplicaCount.Store(1)
		s.startNodes()
		_, err := cluster.Initialize(s.newAdminContext(), cluster.InitOptions{Addresses: s.getEndpoints()[:1], ShardCount: 1, ReplicaCount: 1, Dial: s.adminDialer.Dial})
		require.NoError(s.t, err)
		s.applyOnAny(newPut(key, "1"), first)
		oldDisk := first.getDisk().Clone()
		admin, err := cluster.Connect(s.newAdminContext(), s.adminDialer.Dial, s.getEndpoints()[:1])
		require.NoError(s.t, err)
		defer admin.Close()
		_, err = admin.CallAdmin(s.newAdminContext(), func(ctx context.Context, client adminv1.AdminClient) (*adminv1.Plan, error) {
			return client.AddNodes(ctx, &adminv1.AddNodesRequest{ClientAddresses: s.getEndpoints()[1:]})
		})
		require.NoError(s.t, err)
		s.setReplicaCount(3)
		waitForThreeVoters := func(excludedStoreID uint64) (storeID uint64) {
			s.waitUntil(recoveryTimeout, "three ready voters of each shard", func() error {
				survey := admin.TakeSurvey(s.ctx)
				storeID = survey.Statuses[first.id].GetNode().GetStoreId()
				for _, machine := range s.nodes {
					if status := survey.Statuses[machine.id]; !status.GetReady() || len(survey.Topology.Shards[0].NodeIds)+len(survey.Topology.Shards[1].NodeIds) < 6 || storeID == excludedStoreID {
						return fmt.Errorf("%s has the status %v", machine.host, status)
					}
				}
				return nil
			})
			return storeID
		}
		oldStoreID := waitForThreeVoters(0)
		s.applyOnAny(newPut(key, "2"), s.nodes...)

		first.crashProcess(simdisk.ProcessCrash)
		stopReads := s.watchReads(key, "2", first)
		s.fabric.Partition(getHosts(first), getHosts(s.nodes[1:]...))
		time.AfterFunc(300*time.Millisecond, s.fabric.Heal)
		s.monitor.allowDamage(first)
		first.replaceDisk(oldDisk)
		first.startProcess()
		waitForThreeVoters(oldStoreID)
		stopReads()
		s.createWorkload()
		require.Equal(s.t, "2", s.readValue(key))
		s.waitUntilHealthy()
		s.startWorkload()
	})
}

func TestOnlyVoter_ServesAfterARestartBesideAMetadataMajority(t *testing.T) {
	runOnlyVoterScenario(t, func(s *simulation, key []byte, voter *simNode, others []*simNode) {
		s.crashNodes(simdisk.ProcessCrash, voter, others[0], others[1])
		voter.startProcess()
		require.Equal(s.t, "1", s.readValue(key))
		s.startNodes()
	})
}

// A stopped node makes the plan necessary.
func TestOnlyVoter_ServesAfterARestartWhileItsLinkToTheMetadataLeaderIsCut(t *testing.T) {
	runOnlyVoterScenario(t, func(s *simulation, key []byte, voter *simNode, _ []*simNode) {
		controller := s.waitUntilBalanced().leaders[keyspace.MetadataShard]
		require.NotSame(s.t, voter, controller)
		s.crashNodes(simdisk.ProcessCrash, voter, s.getOtherNodes(voter, controller)[0])
		s.fabric.Partition(getHosts(voter), getHosts(controller))
		voter.startProcess()
		require.Equal(s.t, "1", s.readValue(key))
		s.healAll()
	})
}

// The stopped node could have become a voter, and the placement would not show that yet.
func TestOnlyVoter_WaitsForTheTargetOfAMoveUntilItsDiskIsTrusted(t *testing.T) {
	runOnlyVoterScenario(t, func(s *simulation, key []byte, voter *simNode, others []*simNode) {
		s.crashNodes(simdisk.ProcessCrash, voter, others[0])
		s.setReplicaCount(5)
		voter.startProcess()
		time.Sleep(3 * time.Second)
		require.Contains(s.t, findReplica(voter.requireStatus(), testedShard).WaitReason, fmt.Sprintf("nodes [%d], which may have become voters", others[0].id))
		s.requireRefusal(key, voter)
		s.trustDisks(voter)
		require.Equal(s.t, "1", s.readValue(key))
		s.startNodes()
		s.waitForVoters(voter, 5)
	})
}

func TestOnlyVoter_OfARecoveredShardWaitsForNoLostNode(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.shardCount, options.replicaCount = 3, 1, 3
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		key, survivor, lost := s.getKey(testedShard, "key"), s.nodes[0], s.nodes[1:]
		admin := s.requireAdminClient(s.adminDialer.Dial)
		s.applyRequest(newIncrement(key))
		time.Sleep(time.Second)
		s.loseMajority(lost...)
		require.NoError(s.t, s.recoverShards(admin, lost...))
		survivor.crashProcess(simdisk.ProcessCrash)
		survivor.startProcess()
		require.Equal(s.t, "1", s.readValue(key))
		s.startNodes()
	})
}
