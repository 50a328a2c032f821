package bench

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestDescriptorBudget_WaitsUntilEachClientCanConnectToEveryLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spread := &onelogv1.Routing{Shards: []*onelogv1.Routing_Shard{{NodeIds: []uint32{1, 2, 3}}, {NodeIds: []uint32{2, 1, 3}}, {NodeIds: []uint32{3, 1, 2}}}}
		concentrated := &onelogv1.Routing{Shards: []*onelogv1.Routing_Shard{spread.Shards[0], spread.Shards[0]}}
		waitForRouting := func(clientCount int, spreadDuration time.Duration) (*onelogv1.Routing, error) {
			startTime := time.Now()
			return descriptorBudget{clientCount: clientCount, limit: 2000, fetchRouting: func(context.Context) (*onelogv1.Routing, error) {
				if time.Since(startTime) < spreadDuration {
					return spread, nil
				}
				return concentrated, nil
			}}.waitForRouting(t.Context())
		}
		for clientCount, expected := range map[int]*onelogv1.Routing{500: spread, 800: concentrated} {
			routing, err := waitForRouting(clientCount, 10*time.Second)
			require.NoError(t, err)
			require.Same(t, expected, routing)
		}
		_, err := waitForRouting(800, time.Hour)
		require.ErrorContains(t, err, "800 clients need a connection to each of 3 nodes, but this process may open 2000 files")
		_, err = waitForRouting(2000, 0)
		require.ErrorContains(t, err, "each of 2 nodes")
	})
}
