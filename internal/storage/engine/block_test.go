package engine

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestGet_ReportsAFailedChecksumBeforePebbleSearchesForTheBit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := openDamagedEngine(t)
		_, err := readModel(d.Engine, testSpans[0])
		_, found := errors.AsType[checksumError](err)
		require.True(t, found, "%v", err)
	})
}

func TestRewrite_SurvivesAClientsFailedReadOfTheTableThatItDivides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device, span, log := simdisk.New(1), testSpans[0], &callbackLog{}
		options := makeOptions(device, log)
		options.CacheSize, options.Tuning.Level0Depth = 1, 12
		engine, err := Open(options)
		require.NoError(t, err)
		defer engine.Close()
		records := makeRecords(span, 0, 30, 1000)
		for key, record := range makeRecords(span, 30, 60, 0) {
			records[key] = record
		}
		model := shardModel{}.applyRecords(records, 1)
		require.NoError(t, flushRecords(engine, span, records, model))
		reader, err := engine.NewReader()
		require.NoError(t, err)

		// The first sync of the MANIFEST is the flush's, and the second that of the rewrite's first chunk.
		var syncCount atomic.Int32
		var failsReads atomic.Bool
		resume := make(chan struct{})
		device.SetHook(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindRead && failsReads.Load() {
				return syscall.EIO
			}
			if operation.Kind == simdisk.KindSync && strings.Contains(operation.Path, "MANIFEST") && !strings.HasSuffix(operation.Path, ".copy") && syncCount.Add(1) == 2 {
				<-resume
			}
			return nil
		})
		model = model.applyRecords(nil, 60_000)
		require.NoError(t, flushRecords(engine, span, nil, model))
		synctest.Wait()
		require.EqualValues(t, 2, syncCount.Load())
		failsReads.Store(true)
		_, err = reader.Get(makeKey(span, 89))
		failsReads.Store(false)
		_ = reader.Close()
		close(resume)
		require.ErrorIs(t, err, syscall.EIO)
		synctest.Wait()
		require.Empty(t, log.failures)
		requireModel(t, engine, span, model)
	})
}
