package logstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// crashPoint is a copy of the disk before one operation.
type crashPoint struct {
	operation  simdisk.Operation
	disk       *simdisk.Disk
	candidates []modelState
}

func isMutation(o simdisk.Operation) bool {
	return o.Kind != simdisk.KindRead && o.Kind != simdisk.KindOpen && o.Kind != simdisk.KindStat && o.Kind != simdisk.KindList
}

// recordCrashPoints returns a crash point for each mutation during run.
func (h *harness) recordCrashPoints(run func()) (points []crashPoint) {
	var mutex sync.Mutex
	h.disk.SetHook(func(o simdisk.Operation) error {
		if isMutation(o) {
			// The candidates must reach from a state that was durable before
			// the copy to the last one submitted after it.
			before := h.getCandidates()
			point := crashPoint{o, h.disk.Clone(), before}
			h.mutex.Lock()
			for _, state := range h.history {
				if state.ticket >= before[len(before)-1].ticket {
					point.candidates = append(point.candidates, state)
				}
			}
			h.mutex.Unlock()
			mutex.Lock()
			defer mutex.Unlock()
			points = append(points, point)
		}
		return nil
	})
	run()
	h.disk.SetHook(nil)
	return points
}

// verifyCrashPoint recovers from a crash, writes, crashes again and recovers again.
func verifyCrashPoint(t *testing.T, point crashPoint, mode simdisk.CrashMode) {
	h := newHarness(t, point.disk.Clone(), point.candidates...)
	defer h.stop()
	defer func() {
		if t.Failed() {
			t.Logf("%v before %v", mode, point.operation)
		}
	}()
	h.restart(mode)
	h.append(0, 1, 100)
	h.commit()
	h.append(1, 0, 9000)
	h.submit()
	h.restart(simdisk.TornPowerLoss)
}

// runCrashWorkload makes the log wrap around while shard 0 does not flush.
func (h *harness) runCrashWorkload(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	h.open()
	for step := range 90 {
		o := operation{random.IntN(operationKindCount), 1 + random.IntN(testShardCount-1), random.IntN(5000)}
		if o.Kind != 9 {
			h.applyOperation(o)
		}
		if step%10 == 0 {
			h.append(0, uint64(step%3), 200, 200)
			h.writeFlushed(testShardCount, 2*testSegmentSize)
		}
	}
	h.commit()
	synctest.Wait()
	for id := range uint32(testShardCount) {
		h.flush(id, 0)
	}
	synctest.Wait()
	h.close()
}

func TestOpen_RecoversAfterCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := newHarness(t, simdisk.New(seed))
				defer h.stop()
				h.options.BufferedWrites = seed == 1
				reached := map[string]bool{}
				for _, point := range h.recordCrashPoints(func() { h.runCrashWorkload(seed) }) {
					reached[string(point.operation.Kind)+path.Ext(point.operation.Path)] = true
					for _, mode := range crashModes {
						verifyCrashPoint(t, point, mode)
					}
				}
				for _, expected := range []string{
					string(simdisk.KindCreate) + segmentSuffix, string(simdisk.KindRename) + segmentSuffix, string(simdisk.KindRemove) + segmentSuffix,
					string(simdisk.KindRename) + movedSuffix, string(simdisk.KindRemove) + movedSuffix,
				} {
					require.Contains(t, reached, expected)
				}
			})
		})
	}
}

func TestOpen_RecoversAfterCrashAtEveryOperationOfRecovery(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, simdisk.New(2))
		defer h.stop()
		points := h.recordCrashPoints(func() { h.runCrashWorkload(2) })
		// The stride is coprime to the period of the operations and to the modes.
		for i := 0; i < len(points); i += 23 {
			first := newHarness(t, points[i].disk, points[i].candidates...)
			first.crash([]simdisk.CrashMode{simdisk.ProcessCrash, simdisk.TornPowerLoss}[i%2])
			for _, point := range first.recordCrashPoints(func() {
				defer first.stop()
				first.open()
			}) {
				verifyCrashPoint(t, point, simdisk.TornPowerLoss)
			}
		}
	})
}

func TestOpen_SurvivesConsecutiveTornControlWrites(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		// A long boot history spans several sectors, so that a block can tear.
		for range maxBootCount {
			h.restart(simdisk.PowerLoss)
		}
		h.append(1, 0, 100)
		h.commit()
		h.close()
		for range 500 {
			remainingSyncCount := 1 + h.random.IntN(2)
			h.disk.SetHook(func(o simdisk.Operation) error {
				if o.Kind == simdisk.KindSync && o.Path == testControlPath {
					if remainingSyncCount--; remainingSyncCount == 0 {
						h.disk.Crash(crashModes[h.random.IntN(len(crashModes))])
					}
				}
				return nil
			})
			_, err := h.tryOpen()
			require.ErrorIs(t, err, simdisk.ErrCrashed)
		}
		h.restart(simdisk.PowerLoss)
	})
}

func TestOpen_MakesMovedFileDurableBeforeItsSegmentIsDropped(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.append(1, 0, 100)
		points := h.recordCrashPoints(func() {
			h.writeFlushed(2, testReplayBudget)
			synctest.Wait()
		})
		i := slices.IndexFunc(points, func(point crashPoint) bool {
			return point.operation.Kind == simdisk.KindSyncDirectory && len(newHarness(t, point.disk).listPaths(movedSuffix)) > 0
		})
		// The moved file's name is only in the cache, and a full disk forces the drop.
		restarted := newHarness(t, points[i].disk, points[i].candidates...)
		defer restarted.stop()
		restarted.fillDisk()
		restarted.restart(simdisk.ProcessCrash)
		for _, point := range restarted.recordCrashPoints(func() {
			restarted.append(2, 0, 100)
			restarted.commit()
			synctest.Wait()
		}) {
			point.disk.SetCapacity(simdisk.DefaultCapacity)
			verifyCrashPoint(t, point, simdisk.PowerLoss)
		}
		require.Positive(t, restarted.store.GetStats().TruncatedSegmentCount)
	})
}

// failOperation makes the given mutation, counted from 1, fail once with err.
func (h *harness) failOperation(number int64, err error) (hasFailed func() bool) {
	var count atomic.Int64
	h.disk.SetHook(func(o simdisk.Operation) error {
		if isMutation(o) && count.Add(1) == number {
			return err
		}
		return nil
	})
	return func() bool { return count.Load() >= number }
}

func TestStore_LosesNothingAfterErrorAtEveryOperation(t *testing.T) {
	t.Parallel()
	runWithHarness(t, func(t *testing.T, base *harness) {
		base.append(0, 0, 100)
		base.writeFlushed(1, 5*testSegmentSize)
		base.append(0, 0, 100)
		base.writeFlushed(1, 6*testSegmentSize)
		base.close()
		base.disk.CacheFailedSyncs()
		for _, injected := range []error{syscall.EIO, syscall.ENOSPC} {
			for number := int64(1); ; number++ {
				h := newHarness(t, base.disk.Clone(), base.history...)
				h.options.BufferedWrites = true
				h.open()
				hasFailed := h.failOperation(number, injected)
				for range 6 {
					h.append(1, 0, 14000)
					h.submit()
					if err := h.store.WaitDurable(context.Background(), h.ticket); err != nil {
						require.ErrorIs(t, err, injected)
					}
				}
				synctest.Wait()
				if !hasFailed() {
					require.Greater(t, number, int64(30))
					h.stop()
					break
				}
				// The second recovery must find everything that the first one reported.
				h.restart(simdisk.ProcessCrash)
				h.restart(simdisk.PowerLoss)
				h.stop()
			}
		}
	})
}

// overwrite replaces bytes of a file durably.
func (h *harness) overwrite(name string, offset int64, data []byte) {
	file, err := h.disk.Mount().OpenReadWrite(name, "")
	require.NoError(h.t, err)
	require.NoError(h.t, writeDurably(file, data, offset))
	require.NoError(h.t, file.Close())
}

// getTail returns the active segment's path and the offset of its next frame.
func (h *harness) getTail() (name string, offset int64) {
	synctest.Wait()
	active := h.store.index.getActiveSegment()
	return h.store.directory.getPath(active.sequence, segmentSuffix), active.dataSize
}

func TestOpen_DiscardsOnlyTornFrame(t *testing.T) {
	for name, lost := range map[string]struct{ offset, size int64 }{
		"prefix and zeros":           {5000, 3*disk.BlockSize - 5000},
		"later block without first":  {0, disk.BlockSize},
		"middle block":               {disk.BlockSize, disk.BlockSize},
		"header without its payload": {frameHeaderSize, 3*disk.BlockSize - frameHeaderSize},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHarness(t, func(_ *testing.T, h *harness) {
				h.append(1, 0, 100)
				h.commit()
				before := h.getState()
				name, offset := h.getTail()
				h.append(1, 0, 10000)
				h.commit()
				h.crash(simdisk.PowerLoss)
				h.overwrite(name, offset+lost.offset, make([]byte, lost.size))
				h.history = []modelState{before}
				h.open()
				// The new frame is shorter, so blocks of the torn one follow it.
				h.append(1, 0, 50)
				h.commit()
				h.restart(simdisk.PowerLoss)
			})
		})
	}
}

func TestOpen_PreventsCompletionOfDiscardedFrame(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.append(1, 0, 100)
		h.commit()
		before := h.getState()
		name, offset := h.getTail()
		h.append(1, 0, 6000)
		h.commit()
		data, err := h.store.directory.readFile(name, nil)
		require.NoError(t, err)
		h.crash(simdisk.PowerLoss)
		h.overwrite(name, offset+disk.BlockSize, make([]byte, disk.BlockSize))
		h.history = []modelState{before}
		h.open()
		// A second torn write of the same entry stores only the block that the first one lost.
		h.crash(simdisk.PowerLoss)
		h.overwrite(name, offset+disk.BlockSize, data[offset+disk.BlockSize:][:disk.BlockSize])
		h.open()
	})
}

func TestStore_StopsAfterOneFailedSync(t *testing.T) {
	for _, bufferedWrites := range []bool{false, true} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			h.close()
			var failures []error
			h.options.BufferedWrites, h.options.OnFailure = bufferedWrites, func(err error) { failures = append(failures, err) }
			h.disk.CacheFailedSyncs()
			h.open()
			h.append(1, 0, 100)
			h.commit()
			synctest.Wait()
			durableTicket, position := h.ticket, h.store.GetPosition()

			h.failOperation(2, syscall.EIO) // The first operation is the write.
			for range 3 {
				h.append(1, 0, 100)
				h.submit()
				require.ErrorIs(t, h.store.WaitDurable(t.Context(), h.ticket), syscall.EIO)
			}
			require.ErrorIs(t, h.store.Close(), syscall.EIO)
			require.Equal(t, durableTicket, h.store.GetDurableTicket())
			require.Equal(t, position, h.store.GetPosition())
			require.Len(t, failures, 1)
			require.ErrorContains(t, failures[0], "sync segment 1")

			h.restart(simdisk.ProcessCrash)
			h.append(1, 0, 100)
			h.commit()
			h.restart(simdisk.PowerLoss)
		})
	}
}
