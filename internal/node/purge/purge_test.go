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
