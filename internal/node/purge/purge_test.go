package purge

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// unloadingHost has one shard with an erasure, which it neither lists nor purges while that is unloaded.
type unloadingHost struct {
	isUnloaded, isListed atomic.Bool
	sequence             atomic.Uint64
}

func (h *unloadingHost) ListPositions(context.Context) (map[uint32]Position, error) {
	if !h.isListed.Load() {
		return nil, nil
	}
	return map[uint32]Position{1: {ErasureEnd: 1}}, nil
}

func (h *unloadingHost) PurgeShard(context.Context, uint32) (uint64, error) {
	if h.isUnloaded.Load() {
		return 0, errors.New("the replica is not loaded")
	}
	return 1, nil
}

func (h *unloadingHost) RollOverLog(context.Context) (uint64, error) { return h.sequence.Add(1), nil }
func (*unloadingHost) PurgeLog(context.Context, uint64) error        { return nil }
func (*unloadingHost) CheckLogPurged(uint32, uint64) error           { return nil }
func (*unloadingHost) GetUnixMilli() int64                           { return time.Now().UnixMilli() }

func TestPurger_RepeatsAFailedShardThatNoRoundListsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = time.Hour
		host := &unloadingHost{}
		host.isListed.Store(true)
		purger := &Purger{Host: host, FS: simdisk.New(1).Mount(), Clock: host, Logger: slog.New(slog.DiscardHandler), Path: "/purge", Interval: interval}
		go purger.Run(t.Context())
		time.Sleep(interval / 2)
		host.isListed.Store(false)
		host.isUnloaded.Store(true)
		time.Sleep(interval)
		require.Equal(t, "shard 1: the replica is not loaded", purger.GetProblem())
		host.isUnloaded.Store(false)
		time.Sleep(interval)
		require.Empty(t, purger.GetProblem())
	})
}

// rebuildingHost has one shard with an erasure, whose replica can be replaced.
type rebuildingHost struct {
	unloadingHost
	replicaID atomic.Uint64
}

func (h *rebuildingHost) ListPositions(context.Context) (map[uint32]Position, error) {
	return map[uint32]Position{1: {ErasureEnd: 1, ReplicaID: h.replicaID.Load()}}, nil
}

// A restart loses the purge time of a copied log, so only a round covers that.
func TestPurger_RepeatsAPurgedErasureOnlyForANewReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = time.Hour
		host, fileSystem := &rebuildingHost{}, simdisk.New(1).Mount()
		countRoundsAfterRestart := func(replicaID uint64) uint64 {
			host.replicaID.Store(replicaID)
			firstSequence := host.sequence.Load()
			ctx, cancel := context.WithTimeout(t.Context(), 4*interval)
			defer cancel()
			purger := &Purger{Host: host, FS: fileSystem, Clock: host, Logger: slog.New(slog.DiscardHandler), Path: "/purge", Interval: interval}
			purger.Run(ctx)
			return host.sequence.Load() - firstSequence
		}
		require.NotZero(t, countRoundsAfterRestart(1), "first replica")
		require.Zero(t, countRoundsAfterRestart(1), "same replica")
		require.NotZero(t, countRoundsAfterRestart(2), "new replica")
		require.Zero(t, countRoundsAfterRestart(2), "new replica, after its purge")
	})
}
