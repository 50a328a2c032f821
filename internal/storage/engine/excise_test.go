package engine

import (
	"maps"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// The cache holds no block, so each excise of the rewrite reads the table that it divides.
func TestRewrite_LosesNoRecordWhenAnyReadFails(t *testing.T) {
	for target, isReached := int64(1), true; isReached; target++ {
		synctest.Test(t, func(t *testing.T) {
			device, span := simdisk.New(1), testSpans[0]
			options := makeOptions(device, &callbackLog{})
			options.CacheSize, options.Tuning.Level0Depth = 1, 12
			engine, err := Open(options)
			require.NoError(t, err)
			records := makeRecords(span, 0, 30, 1000)
			maps.Copy(records, makeRecords(span, 30, 30, 0))
			model := shardModel{}.applyRecords(records, 1)
			require.NoError(t, flushRecords(engine, span, records, model))
			synctest.Wait()

			var readCount atomic.Int64
			device.SetHook(func(operation simdisk.Operation) error {
				if operation.Kind == simdisk.KindRead && readCount.Add(1) == target {
					return syscall.EIO
				}
				return nil
			})
			expired := model.applyRecords(nil, 60_000)
			if flushRecords(engine, span, nil, expired) == nil {
				model = expired
			}
			synctest.Wait()
			if isReached = readCount.Load() >= target; !isReached {
				require.Positive(t, engine.GetStats().ExpiryBytes)
			}
			device.SetHook(nil)
			_ = engine.Close()
			engine, _ = openTestEngine(t, device)
			defer engine.Close()
			requireModel(t, engine, span, model)
		})
	}
}
