package recovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func copyFirstShard(t *testing.T, node *clustertest.SimulatedNode) archive.ShardReader {
	scratch, err := archive.Open(simdisk.New(1).Mount(), "/", archive.Keys{})
	require.NoError(t, err)
	address := node.Admin.GetTopology().Nodes[0].ClientAddress
	file, err := backup.File{Archive: scratch, ShardID: 1}.CopyReplica(t.Context(), node.Admin, address, &nodev1.ShardRequest{ShardId: 1})
	require.NoError(t, err)
	return scratch.NewFileReader(file, false)
}

func TestReadSourceExpiries_OmitsDeletedRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, node := t.Context(), clustertest.StartSimulatedNode(t, 1)
		putRecord := func(key string, ttl time.Duration) (expiresAtMs uint64) {
			_, err := node.Client.Put(ctx, key, nil, client.WithTTL(ttl))
			require.NoError(t, err)
			record, err := node.Client.Get(ctx, key)
			require.NoError(t, err)
			return uint64(record.ExpiresAt.UnixMilli())
		}
		expected := sourceExpiries{lastDueMs: putRecord("due", 5*time.Second), lastMs: putRecord("last", time.Minute)}
		putRecord("deleted", time.Hour)
		err := node.Client.Delete(ctx, "deleted")
		require.NoError(t, err)
		actual, err := readSourceExpiries(ctx, copyFirstShard(t, node), uint64(time.Now().UnixMilli()))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestComputeWait_EndsWhenTheDelayedTimeHasPassedTheDueExpiries(t *testing.T) {
	const nowMs = 1_000_000
	for lastDueMs, expected := range map[uint64]time.Duration{
		0: 0, nowMs - 10_000: 0, nowMs - 3000: 7 * time.Second, nowMs + 8000: 18 * time.Second, 2 * nowMs: 20 * time.Second,
	} {
		require.Equal(t, expected, sourceExpiries{lastDueMs: lastDueMs}.computeWait(nowMs), "lastDueMs %d", lastDueMs)
	}
}

func TestGetClockRange_CoversTheSteadyClockOfANodeWithoutClusterTime(t *testing.T) {
	earliestMs, latestMs := getClockRange(map[uint32]*nodev1.NodeStatus{1: {WallClockMs: 100_000, ClusterTimeMs: 99_000}})
	require.Equal(t, []uint64{99_000, 100_000}, []uint64{earliestMs, latestMs})
	earliestMs, latestMs = getClockRange(map[uint32]*nodev1.NodeStatus{1: {WallClockMs: 100_000}, 2: nil})
	require.Equal(t, []uint64{90_000, 100_000}, []uint64{earliestMs, latestMs})
}

func TestReadSourceExpiries_IncludesRecordsWithOnExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, node := t.Context(), clustertest.StartSimulatedNode(t, 1)
		records, err := node.Client.Transact(ctx, []client.Operation{
			client.Put("{a}/hold", nil, client.WithTTL(5*time.Second), client.OnExpiry(client.Increment("{a}/balance", 25))), client.Get("{a}/hold"),
		})
		require.NoError(t, err)
		actual, err := readSourceExpiries(ctx, copyFirstShard(t, node), uint64(time.Now().UnixMilli()))
		require.NoError(t, err)
		expiresAtMs := uint64(records[1].ExpiresAt.UnixMilli())
		require.Equal(t, sourceExpiries{lastMs: expiresAtMs, lastDueMs: expiresAtMs}, actual)
	})
}
