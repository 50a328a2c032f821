package engine

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestReadError_DamagesAShardOnlyWhileItPersists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &damagedEngine{t: t, device: simdisk.New(1)}
		d.reopen()
		defer func() { require.NoError(t, d.Close()) }()
		d.flushShard(0, makeRecords(testSpans[0], 0, 100, 0))
		for _, duration := range []time.Duration{minRereadDelay / 2, 3 * minRereadDelay / 2} {
			d.reopen()
			failOperations(d.device, syscall.EIO, func(operation simdisk.Operation) bool {
				return operation.Kind == simdisk.KindRead && isTable(operation.Path)
			})
			_, err := readModel(d.Engine, testSpans[0])
			require.ErrorIs(t, err, syscall.EIO)
			time.Sleep(duration)
			if duration > minRereadDelay {
				require.Contains(t, d.GetDamage()[testSpans[0].Shard], "is unreadable")
			} else {
				require.Empty(t, d.GetDamage())
			}
			d.device.SetHook(nil)
			time.Sleep(5 * minRereadDelay)
			require.Empty(t, d.GetDamage())
			requireModel(t, d.Engine, testSpans[0], d.models[0])
		}
	})
}
