package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/placement"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestComparison_SurvivesASnapshot(t *testing.T) {
	options := newOptions()
	options.shardCount, options.snapshotRate = 1, 512<<10
	runScenario(t, options, func(s *simulation, leader *simNode, followers []*simNode) {
		target := followers[0]
		target.crashProcess(simdisk.PowerLoss)
		s.storeSnapshotData()
		target.startProcess()
		target.waitForSnapshotBytes(recoveryTimeout, 64<<10)
		var others []*simNode
		for _, follower := range followers[1:] {
			if follower.requireStatus().Counters[sentBytesCounter] < 64<<10 {
				others = append(others, follower)
			}
		}
		s.crashNodes(simdisk.ProcessCrash, others[:2]...)
		target.waitForSnapshotBytes(recoveryTimeout, 3<<20)
		s.applyOnAny(newPut(s.getKey(testedShard, "key"), "value"), leader, target)
	})
}

func TestTrustDisks_FailsWhileAShardHasNoLeaderAndOmitsALateNode(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		time.Sleep(time.Second)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		s.nodes[0].startProcess()
		s.nodes[1].startProcess()
		time.Sleep(3 * time.Second)
		require.ErrorContains(s.t, s.trustDisksUntilLed(), "have no leader after the disks of 0 replicas were trusted")
		time.AfterFunc(5*time.Second, s.nodes[2].startProcess)
		require.ErrorContains(s.t, s.trustDisksUntilLed(), "node 3 did not answer when the command started")
		require.NotEmpty(s.t, findReplica(s.nodes[2].requireStatus(), testedShard).WaitReason)

		// The node answers the first survey, but reports no wait yet.
		s.nodes[2].crashProcess(simdisk.PowerLoss)
		s.nodes[2].startProcess()
		s.waitUntil(rejoinLimit, "the first status", func() error {
			_, err := s.nodes[2].getStatus()
			return err
		})
		require.NoError(s.t, s.trustDisksUntilLed())
		require.NoError(s.t, s.runAsOperator(s.ctx, time.Minute, func(ctx context.Context, admin *cluster.Client) error {
			require.Empty(s.t, admin.TakeSurvey(ctx).GetStatus().LeaderlessShards)
			return nil
		}))
	})
}

func (s *simulation) trustDisksUntilLed(shardIDs ...uint32) error {
	return s.runAsOperator(s.ctx, time.Minute, func(ctx context.Context, admin *cluster.Client) error {
		ctx = cluster.WithRetryPolicy(ctx, cluster.RetryPolicy{Timeout: 20 * time.Second})
		_, err := admin.TrustDisksUntilLed(ctx, admin.TakeSurvey(ctx), shardIDs)
		return err
	})
}

// Three of five voters run, but the restarted one knows six. It cannot tell that state from an old disk.
func TestMarker_OfAReplicaThatMissedARemovalReportsItsWait(t *testing.T) {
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
		outdated, key := others[0], s.getKey(testedShard, "key")
		s.crashNodes(simdisk.ProcessCrash, removed, outdated)
		s.setReplicaCount(5)
		s.waitForVoters(leader, 5)
		s.applyRequest(newPut(key, "value"))
		time.Sleep(time.Second)
		s.crashNodes(simdisk.ProcessCrash, others[1:3]...)
		outdated.startProcess()
		time.Sleep(5 * time.Second)
		s.requireRefusal(key, leader, outdated, others[3])
		require.NoError(s.t, s.runAsOperator(s.ctx, time.Minute, func(ctx context.Context, admin *cluster.Client) error {
			waiting := admin.TakeSurvey(ctx).ListWaitingReplicas([]uint32{testedShard})
			require.Len(s.t, waiting, 1)
			require.Equal(s.t, outdated.id, waiting[0].NodeID)
			require.Contains(s.t, waiting[0].Reason, fmt.Sprint(slices.Sorted(slices.Values([]uint32{removed.id, others[1].id, others[2].id}))))
			return nil
		}))
		require.NoError(s.t, s.trustDisksUntilLed(testedShard))
		require.Equal(s.t, "value", s.readValue(key))
	})
}
