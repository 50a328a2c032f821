package engine

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// createOperandDisk returns a closed engine's disk with three overlapping tables
// of merge operands and tombstones, and the model after each flush.
func createOperandDisk(t *testing.T) (*simdisk.Disk, []shardModel) {
	device := simdisk.New(1)
	options := makeOptions(device, &callbackLog{})
	options.Tuning.Level0Depth, options.Tuning.ExpiredPercent = 10, neverExpiredPercent
	engine, err := Open(options)
	require.NoError(t, err)
	var models []shardModel
	var model shardModel
	for round := range 3 {
		records := makeRecords(testSpans[0], round*5, 30+round, 1000*uint64(round+1))
		records[string(makeKey(testSpans[0], 2*round))] = ""
		model = model.applyRecords(records, 1)
		require.NoError(t, flushRecords(engine, testSpans[0], records, model))
		models = append(models, model)
	}
	require.NoError(t, engine.Close())
	return device, models
}

// useEngine opens, compacts, reads, flushes, rewrites and installs. It repeats a
// step that fails, and requires that every error is EIO and not corruption.
func useEngine(t *testing.T, device *simdisk.Disk, models []shardModel) {
	log, span := &callbackLog{}, testSpans[0]
	var engine *Engine
	openEngine := func() (err error) {
		engine, err = openExisting(device, log)
		return err
	}
	runStep := func(step func() error) {
		if err := step(); err != nil {
			require.ErrorIs(t, err, syscall.EIO)
			require.NotErrorIs(t, err, disk.ErrCorrupt)
			if engine != nil && engine.fs.getFailure() != nil {
				_ = engine.Close()
				require.NoError(t, openEngine())
			}
			require.NoError(t, step())
		}
		time.Sleep(2 * maintenanceRetryDelay)
		synctest.Wait()
		require.Empty(t, log.corruptions)
	}
	model := models[len(models)-1]
	compareModel := func() error {
		actual, err := readModel(engine, span)
		require.True(t, err != nil || model.isEqual(actual), "%d records, expected %d", len(actual.records), len(model.records))
		return err
	}
	runStep(openEngine)
	defer func() { _ = engine.Close() }()
	for _, elapsedMs := range []uint64{1, 1, 2000} {
		runStep(func() error { return lookUpModel(t, engine, models, model.index%2 == 0) })
		records := makeRecords(span, int(model.index), 20, 9000)
		model = model.applyRecords(records, elapsedMs)
		models = append(models, model)
		runStep(func() error { return flushRecords(engine, span, records, model) })
		runStep(compareModel)
	}
	model = model.applyRecords(makeRecords(span, 10, 40, 0), 1)
	runStep(func() error { return installModel(engine, span, model) })
	runStep(compareModel)
}

func TestEngine_ReportsNoCorruptionAndNoWrongDataWhenAnyReadFailsOnce(t *testing.T) {
	t.Parallel()
	for target, isReached := int64(1), true; isReached; target++ {
		synctest.Test(t, func(t *testing.T) {
			device, models := createOperandDisk(t)
			var count, tableReadCount atomic.Int64
			device.SetHook(func(operation simdisk.Operation) error {
				if operation.Kind == simdisk.KindRead && isTable(operation.Path) {
					tableReadCount.Add(1)
				}
				if isMutation(operation) || count.Add(1) != target {
					return nil
				}
				t.Cleanup(func() {
					if t.Failed() {
						t.Logf("operation %d: %v", target, operation)
					}
				})
				return syscall.EIO
			})
			useEngine(t, device, models)
			if isReached = count.Load() >= target; !isReached {
				require.Greater(t, tableReadCount.Load(), int64(50))
			}
		})
	}
}

// Linux keeps the pages of a failed sync readable, and no later sync writes them.
func TestOpen_ReportsNoCorruptionAfterFailedManifestSyncAndPowerLoss(t *testing.T) {
	t.Parallel()
	isManifestSync := func(operation simdisk.Operation) bool {
		return operation.Kind == simdisk.KindSync && strings.Contains(operation.Path, "MANIFEST")
	}
	failSync := func(device *simdisk.Disk) error {
		device.CacheFailedSyncs()
		return syscall.EIO
	}
	forEachOperation(t, isManifestSync, failSync, func(t *testing.T, original *simdisk.Disk, result scriptResult) {
		for target, isReached := int64(1), result.isCreated; isReached; target++ {
			device := original.Clone()
			var count atomic.Int64
			device.SetHook(func(operation simdisk.Operation) error {
				if isMutation(operation) && count.Add(1) == target {
					return crashProcess(device)
				}
				return nil
			})
			if engine, err := openExisting(device, &callbackLog{}); err == nil {
				_ = engine.Close()
			}
			isReached = count.Load() >= target
			device.SetHook(nil)
			device.Crash(simdisk.TornPowerLoss)
			requireRecovery(t, device, result)
		}
	})
}

func TestMaintenance_BacksOffAndReportsProblemWhileReadsFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device, _ := createOperandDisk(t)
		var failureCount atomic.Int64
		device.SetHook(func(operation simdisk.Operation) error {
			if operation.Kind != simdisk.KindRead || !isTable(operation.Path) {
				return nil
			}
			failureCount.Add(1)
			return syscall.EIO
		})
		log := &callbackLog{}
		engine, err := openExisting(device, log)
		require.NoError(t, err)
		defer engine.Close()
		synctest.Wait()
		failuresPerAttempt := failureCount.Load()
		require.Positive(t, failuresPerAttempt)
		for range 20 {
			time.Sleep(maxMaintenanceRetryDelay)
			synctest.Wait()
			require.Contains(t, engine.GetStats().MaintenanceProblem, syscall.EIO.Error())
		}
		require.InDelta(t, 24, failureCount.Load()/failuresPerAttempt, 4)

		device.SetHook(nil)
		time.Sleep(maxMaintenanceRetryDelay)
		synctest.Wait()
		require.Empty(t, engine.GetStats().MaintenanceProblem)
		require.Positive(t, engine.GetStats().CompactionBytes)
		require.Empty(t, log.corruptions)
	})
}

func TestOpen_ReplacesAnUnreadableCopyOnlyOfAnIntactManifest(t *testing.T) {
	for _, isLastRecordDamaged := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			device, models := createOperandDisk(t)
			path, err := findManifest(device.Mount(), makeOptions(device, &callbackLog{}).Directory)
			require.NoError(t, err)
			data, err := disk.ReadBytes(device.Mount(), path)
			require.NoError(t, err)
			device.SetHook(func(operation simdisk.Operation) error {
				if operation.Kind == simdisk.KindRead && strings.HasSuffix(operation.Path, path+disk.CopySuffix) {
					return syscall.EIO
				}
				return nil
			})
			if isLastRecordDamaged {
				require.NoError(t, device.FlipBit(path, int64(len(data))*8-1))
				_, err := openExisting(device, &callbackLog{})
				require.ErrorIs(t, err, syscall.EIO)
				require.NotErrorIs(t, err, disk.ErrCorrupt)
				device.SetHook(nil)
			}
			engine, err := openExisting(device, &callbackLog{})
			require.NoError(t, err)
			defer engine.Close()
			actual, err := readModel(engine, testSpans[0])
			require.NoError(t, err)
			require.True(t, models[len(models)-1].isEqual(actual))
		})
	}
}
