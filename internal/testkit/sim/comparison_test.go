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

func TestTrustDisks_FailsWhileAShardHasNoLeaderAndIncludesALateNode(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		s.stopWorkload()
		time.Sleep(time.Second)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		s.nodes[0].startProcess()
		s.nodes[1].startProcess()
		time.Sleep(3 * time.Second)
		trustDisks := func(ctx context.Context, admin *cluster.Client) error {
			ctx = cluster.WithRetryPolicy(ctx, cluster.RetryPolicy{Timeout: 20 * time.Second})
			_, err := admin.TrustDisksUntilLed(ctx, admin.TakeSurvey(ctx), nil)
			return err
		}
		require.ErrorContains(s.t, s.runAsOperator(s.ctx, time.Minute, trustDisks), "have no leader")
		time.AfterFunc(5*time.Second, s.nodes[2].startProcess)
		require.NoError(s.t, s.runAsOperator(s.ctx, time.Minute, trustDisks))
		require.NoError(s.t, s.runAsOperator(s.ctx, time.Minute, func(ctx context.Context, admin *cluster.Client) error {
			require.Empty(s.t, admin.TakeSurvey(ctx).GetStatus().LeaderlessShards)
			return nil
		}))
	})
}
