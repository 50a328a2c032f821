package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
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
		_, err := admin.TrustDisksUntilLed(ctx, admin.TakeSurvey(ctx), shardIDs, true)
		return err
	})
}
