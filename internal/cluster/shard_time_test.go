package cluster_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
)

func getGauge(t *testing.T, node *clustertest.SimulatedNode, name string) float64 {
	families, err := node.Registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.Metric[0].Gauge.GetValue()
		}
	}
	require.FailNow(t, "the metric is missing", name)
	return 0
}

func TestStatusAndMetric_ShowAShardThatIsAheadUntilRealTimeReachesIt(t *testing.T) {
	// A shard follows 16 steps back, and then stands still.
	const stepCount, step, elapsed = 17, 5 * time.Minute, time.Minute
	const metricName = "onelog_max_shard_time_ahead_seconds"
	synctest.Test(t, func(t *testing.T) {
		ctx, node := t.Context(), clustertest.StartSimulatedNode(t, 1)
		for range stepCount {
			require.True(t, node.Admin.TakeSurvey(ctx).GetStatus().Healthy)
			_, err := node.Client.Increment(ctx, "counter", 1)
			require.NoError(t, err)
			node.ClockOffsetMs.Add(-step.Milliseconds())
			_, err = node.Admin.AcceptWallClocks(ctx)
			require.NoError(t, err)
			_, err = node.Client.Increment(ctx, "counter", 1)
			require.NoError(t, err)
		}
		time.Sleep(elapsed)

		status := node.Admin.TakeSurvey(ctx).GetStatus()
		require.False(t, status.Healthy)
		require.Contains(t, status.TimeAheadShards, status.Shards[1])
		require.InDelta(t, (step - elapsed).Milliseconds(), status.Shards[1].TimeAheadMs, 2000)
		require.InDelta(t, (step - elapsed).Seconds(), getGauge(t, node, metricName), 2)
		record, err := node.Client.Increment(ctx, "counter", 1, client.WithIdempotencyKey("after the steps"))
		require.NoError(t, err)
		require.EqualValues(t, 2*stepCount+1, record.Counter)

		time.Sleep(step)
		require.True(t, node.Admin.TakeSurvey(ctx).GetStatus().Healthy)
		require.Zero(t, getGauge(t, node, metricName))
	})
}

func TestClockStep_LeavesNoShardAheadAndRefusesNoSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, node := t.Context(), clustertest.StartSimulatedNode(t, 1)
		for index, offset := range []time.Duration{25 * time.Hour, 0} {
			node.ClockOffsetMs.Store(offset.Milliseconds())
			// The client refreshes its cluster time meanwhile.
			time.Sleep(2 * time.Minute)
			record, err := node.Client.Increment(ctx, "counter", 1)
			require.NoError(t, err)
			require.EqualValues(t, index+1, record.Counter)
			require.InDelta(t, offset.Seconds(), getGauge(t, node, "onelog_wall_clock_deviation_seconds"), 1)
			require.True(t, node.Admin.TakeSurvey(ctx).GetStatus().Healthy)
		}
	})
}
