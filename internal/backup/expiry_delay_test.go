package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestComputeExpiryDelays_OfRepeatedRecoveriesEndWithTheLastTTL(t *testing.T) {
	recovery, source := installation{lastExpiryMs: 5000}, &nodev1.AppliedState{Membership: &nodev1.Membership{}}
	for source.ShardTimeMs = 1000; source.ShardTimeMs < 5000; source.ShardTimeMs += 1000 {
		source.Membership.ExpiryDelays = recovery.computeExpiryDelays(source)
		require.Equal(t, []*nodev1.ExpiryDelay{{DelayMs: clock.MaxDeviationMs, EndTimeMs: 5000}}, source.Membership.ExpiryDelays)
	}
	require.Empty(t, recovery.computeExpiryDelays(source))
}

func TestReadSourceExpiries_NeedsNoBoundsInTheState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, node, directory := t.Context(), clustertest.StartSimulatedNode(t, 1), Directory{FS: simdisk.New(1).Mount(), Path: "/"}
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
		var chunks []*nodev1.SnapshotChunk
		address := node.Admin.GetTopology().Nodes[0].ClientAddress
		require.NoError(t, readShard(ctx, node.Admin, address, &nodev1.ShardRequest{ShardId: 1}, func(receive snapshot.ReceiveFunc) error {
			// The releases up to format version 3 write none of these fields.
			removeBounds := func(state *nodev1.AppliedState) {
				state.FirstExpiryMs, state.LastExpiryMs, state.LastInheritedExpiryMs = 0, 0, 0
			}
			return snapshot.Rewrite(ctx, receive, removeBounds, func(chunk *nodev1.SnapshotChunk) error {
				chunks = append(chunks, chunk.CloneVT())
				return nil
			})
		}))
		_, err = writeShardFile(ctx, directory, 1, func() (chunk *nodev1.SnapshotChunk, _ error) {
			chunk, chunks = chunks[0], chunks[1:]
			return chunk, nil
		})
		require.NoError(t, err)
		actual, err := readSourceExpiries(ctx, directory, 1, uint64(time.Now().UnixMilli()))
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

func TestComputeExpiryDelays_OfARestoreAreOnlyThoseOfItsSource(t *testing.T) {
	source := &nodev1.AppliedState{ShardTimeMs: 1000, LastExpiryMs: 9000, Membership: &nodev1.Membership{}}
	require.Empty(t, installation{}.computeExpiryDelays(source))
	source.Membership.ExpiryDelays = []*nodev1.ExpiryDelay{{DelayMs: 900, EndTimeMs: 1000}, {DelayMs: 700, EndTimeMs: 2000}, {DelayMs: 300, EndTimeMs: 3000}}
	require.Equal(t, []*nodev1.ExpiryDelay{{DelayMs: 700, EndTimeMs: 3000}}, installation{}.computeExpiryDelays(source))
}

func TestGetClockRange_CoversTheSteadyClockOfANodeWithoutClusterTime(t *testing.T) {
	earliestMs, latestMs := getClockRange(map[uint32]*nodev1.NodeStatus{1: {WallClockMs: 100_000, ClusterTimeMs: 99_000}})
	require.Equal(t, []uint64{99_000, 100_000}, []uint64{earliestMs, latestMs})
	earliestMs, latestMs = getClockRange(map[uint32]*nodev1.NodeStatus{1: {WallClockMs: 100_000}, 2: nil})
	require.Equal(t, []uint64{90_000, 100_000}, []uint64{earliestMs, latestMs})
}
