package engine

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// scriptResult has the last acknowledged models, and those of the step that failed.
type scriptResult struct {
	acknowledged, attempted []shardModel
	isCreated               bool
	stats                   Stats
	log                     *callbackLog
}

// runScript creates an engine, flushes, compacts, merges runs, expires, installs, reopens and
// erases, and stops at the first error. Background work ends after each step.
func runScript(device *simdisk.Disk) (result scriptResult) {
	result.acknowledged, result.attempted = make([]shardModel, 2), make([]shardModel, 2)
	result.log = &callbackLog{}
	options := makeOptions(device, result.log)
	options.Tuning.OmitsRuns, options.Tuning.MinValueRunSize = false, 1
	engine, err := Open(options)
	if err != nil {
		return result
	}
	result.isCreated = true
	defer func() {
		if engine != nil {
			_ = engine.Close()
		}
	}()
	flushBoth := func(first, count int, ttl, elapsedMs uint64) func() error {
		return func() error {
			var requests []FlushRequest
			for shard, model := range result.acknowledged {
				var expiresAt uint64
				if ttl != 0 && shard == 0 {
					expiresAt = model.shardTime + ttl
				}
				records := makeRecords(testSpans[shard], first, count, expiresAt)
				if shard == 1 && model.index < 2 {
					// Two flushes write runs, of which those with results are merged. The later steps drop and replace them.
					records[string(makeResultKey(testSpans[shard], first))] = string(makeRecord(1, 4000+model.index, 10))
					records[string(makeKey(testSpans[shard], 999))] = string(makeRecord(model.index+1, 1_000_000*model.index+1000, 300))
				}
				result.attempted[shard] = model.applyRecords(records, elapsedMs)
				requests = append(requests, FlushRequest{testSpans[shard], makeTable(records), result.attempted[shard].getState()})
			}
			return engine.Flush(context.Background(), requests)
		}
	}
	install := func(shard, count int) func() error {
		return func() error {
			empty := shardModel{index: result.acknowledged[shard].index}
			result.attempted[shard] = empty.applyRecords(makeRecords(testSpans[shard], 5, count, 0), 1)
			return installModel(engine, testSpans[shard], result.attempted[shard])
		}
	}
	reopen := func() (err error) {
		result.stats = engine.GetStats()
		_ = engine.Close()
		options.Create = false
		engine, err = Open(options)
		return err
	}
	for _, step := range []func() error{
		flushBoth(0, 30, 0, 0), flushBoth(20, 50, 1000, 0), flushBoth(0, 3, 0, 0), flushBoth(60, 2, 0, 5000),
		flushBoth(30, 40, 0, 0), install(1, 40), reopen, flushBoth(1, 2, 0, 0), install(0, 0),
	} {
		if step() != nil {
			break
		}
		copy(result.acknowledged, result.attempted)
		synctest.Wait()
	}
	return result
}

// requireRecovery checks that all shards have the acknowledged models, or all
// have the attempted ones, and returns which.
func requireRecovery(t *testing.T, device *simdisk.Disk, result scriptResult) []shardModel {
	options := makeOptions(device, &callbackLog{})
	options.Create = !result.isCreated
	engine, err := Open(options)
	require.NoError(t, err)
	defer engine.Close()
	expected := result.acknowledged
	for shard := range expected {
		state, err := engine.LoadState(testSpans[shard])
		require.NoError(t, err)
		if state.GetIndex() != result.acknowledged[shard].index {
			expected = result.attempted
		}
	}
	for shard, model := range expected {
		requireModel(t, engine, testSpans[shard], model)
	}
	return expected
}

// forEachOperation runs the script and check once for each operation that
// isSelected accepts, with inject in place of that operation.
func forEachOperation(t *testing.T, isSelected func(simdisk.Operation) bool, inject func(*simdisk.Disk) error, check func(*testing.T, *simdisk.Disk, scriptResult)) {
	for target, isReached := int64(1), true; isReached; target++ {
		synctest.Test(t, func(t *testing.T) {
			device := simdisk.New(uint64(target))
			var count atomic.Int64
			var injected atomic.Pointer[simdisk.Operation]
			device.SetHook(func(operation simdisk.Operation) error {
				if !isSelected(operation) || count.Add(1) != target {
					return nil
				}
				injected.Store(&operation)
				return inject(device)
			})
			result := runScript(device)
			device.SetHook(nil)
			t.Cleanup(func() {
				if t.Failed() {
					t.Logf("operation %d: %v", target, injected.Load())
				}
			})
			if isReached = injected.Load() != nil; !isReached {
				require.Positive(t, result.stats.CompactionBytes)
				require.Positive(t, result.stats.ExpiryBytes)
				require.Positive(t, result.stats.RunMergeBytes)
				require.EqualValues(t, 7, result.acknowledged[0].index)
			}
			check(t, device, result)
		})
	}
}

func isMutation(operation simdisk.Operation) bool { return operation.Kind.IsMutation() }

// crashProcess stops the engine and keeps the unsynced state, so that a test can
// apply several kinds of power loss to it.
func crashProcess(device *simdisk.Disk) error {
	device.Crash(simdisk.ProcessCrash)
	return simdisk.ErrCrashed
}

func TestEngine_RecoversWhenPowerLossReordersDirectoryEntries(t *testing.T) {
	t.Parallel()
	isDirectorySync := func(operation simdisk.Operation) bool { return operation.Kind == simdisk.KindSyncDirectory }
	forEachOperation(t, isDirectorySync, crashProcess, func(t *testing.T, original *simdisk.Disk, result scriptResult) {
		for range 25 {
			device := original.Clone()
			device.Crash(simdisk.TornPowerLoss)
			requireRecovery(t, device, result)
		}
	})
}

func TestEngine_MovesStateAndDataTogetherWhenCrashingAtAnyOperation(t *testing.T) {
	t.Parallel()
	forEachOperation(t, isMutation, crashProcess, func(t *testing.T, original *simdisk.Disk, result scriptResult) {
		for _, mode := range []simdisk.CrashMode{simdisk.ProcessCrash, simdisk.PowerLoss, simdisk.TornPowerLoss} {
			device := original.Clone()
			device.Crash(mode)
			recovered := requireRecovery(t, device, result)
			// What Open has recovered is durable.
			device.Crash(simdisk.PowerLoss)
			requireRecovery(t, device, scriptResult{acknowledged: recovered, attempted: recovered, isCreated: true})
		}
	})
}

func TestEngine_LosesNothingWhenAnyOperationFails(t *testing.T) {
	t.Parallel()
	for _, failure := range []error{syscall.EIO, syscall.ENOSPC} {
		t.Run(failure.Error(), func(t *testing.T) {
			t.Parallel()
			isSelected := func(operation simdisk.Operation) bool {
				return isMutation(operation) || errors.Is(failure, syscall.EIO)
			}
			forEachOperation(t, isSelected, func(*simdisk.Disk) error { return failure },
				func(t *testing.T, device *simdisk.Disk, result scriptResult) {
					require.Empty(t, result.log.corruptions)
					device.Crash(simdisk.TornPowerLoss)
					requireRecovery(t, device, result)
				})
		})
	}
}

func TestOpen_NeverReportsCorruptionWhenReadFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := simdisk.New(1)
		runScript(original)
		for target := int64(1); ; target++ {
			device := original.Clone()
			var count atomic.Int64
			device.SetHook(func(simdisk.Operation) error {
				if count.Add(1) >= target {
					return syscall.EIO
				}
				return nil
			})
			engine, err := Open(makeOptions(device, &callbackLog{}))
			if err == nil {
				_ = engine.Close()
				require.Greater(t, target, int64(10))
				return
			}
			require.ErrorIs(t, err, syscall.EIO)
			require.NotContains(t, err.Error(), "corrupt")
		}
	})
}

func TestEngine_CreatesNoWALFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := simdisk.New(1)
		device.SetHook(func(operation simdisk.Operation) error {
			if operation.Kind != simdisk.KindWrite {
				return nil
			}
			name := operation.Path[strings.LastIndexByte(operation.Path, '/')+1:]
			if !isTable(name) && !strings.HasPrefix(name, "MANIFEST-") && !strings.HasPrefix(name, formatFileName) {
				t.Errorf("unexpected write to %s", operation.Path)
			}
			return nil
		})
		result := runScript(device)
		require.Positive(t, result.stats.FlushBytes)
		require.Zero(t, result.stats.WALBytes)
	})
}

// A goroutine that waits for a mutex whose holder is in a stalled operation
// would stop simulated time, and this test would hang.
func TestEngine_AdvancesSimulatedTimeWhenWritesStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := simdisk.New(1)
		engine, _ := openTestEngine(t, device)
		device.SetHook(func(operation simdisk.Operation) error {
			if operation.Kind.IsMutation() {
				time.Sleep(time.Millisecond)
			}
			return nil
		})
		results := make(chan error)
		for _, span := range testSpans {
			go func() {
				var model shardModel
				for round := range 30 {
					records := makeRecords(span, round*7%40, 20, uint64(round%2)*(model.shardTime+2000))
					model = model.applyRecords(records, 1000)
					err := flushRecords(engine, span, records, model)
					if actual, readErr := readModel(engine, span); err != nil || !model.isEqual(actual) {
						results <- fmt.Errorf("round %d: flush: %w, read: %w", round, err, readErr)
						return
					}
				}
				results <- nil
			}()
		}
		for range testSpans {
			require.NoError(t, <-results)
		}
		require.NoError(t, engine.Close())
	})
}
