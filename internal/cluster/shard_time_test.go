package cluster_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/cluster/clustertest"
)

func TestStatusAndMetric_ShowAShardThatIsAheadUntilRealTimeReachesIt(t *testing.T) {
	const jump, elapsed = 5 * time.Minute, time.Minute
	synctest.Test(t, func(t *testing.T) {
		ctx, node := t.Context(), clustertest.StartSimulatedNode(t, 1)
		getMetric := func() float64 {
			families, err := node.Registry.Gather()
			require.NoError(t, err)
			for _, family := range families {
				if family.GetName() == "onelog_max_shard_time_ahead_seconds" {
					return family.Metric[0].Gauge.GetValue()
				}
			}
			require.FailNow(t, "the metric is missing")
			return 0
		}
		node.ClockOffsetMs.Store(jump.Milliseconds())
		time.Sleep(time.Second)
		_, err := node.Client.Increment(ctx, "counter", 1, client.WithIdempotencyKey("during the jump"))
		require.NoError(t, err)
		node.ClockOffsetMs.Store(0)
		time.Sleep(elapsed)

		status := node.Admin.TakeSurvey(ctx).GetStatus()
		require.False(t, status.Healthy)
		require.Contains(t, status.TimeAheadShards, status.Shards[1])
		require.InDelta(t, (jump - elapsed).Milliseconds(), status.Shards[1].TimeAheadMs, 2000)
		require.InDelta(t, (jump - elapsed).Seconds(), getMetric(), 2)
		_, err = node.Client.Increment(ctx, "counter", 1)
		require.ErrorContains(t, err, "is behind shard time")
		record, err := node.Client.Increment(ctx, "counter", 1, client.WithIdempotencyKey("after the jump"))
		require.NoError(t, err)
		require.EqualValues(t, 2, record.Counter)

		time.Sleep(jump)
		require.True(t, node.Admin.TakeSurvey(ctx).GetStatus().Healthy)
		require.Zero(t, getMetric())
		_, err = node.Client.Increment(ctx, "counter", 1)
		require.NoError(t, err)
	})
}
