package logstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// countStoredEntries returns how many of patterns occur in a file of the log.
func (h *harness) countStoredEntries(patterns [][]byte) (count int) {
	var content []byte
	for _, path := range h.listPaths("") {
		data, err := disk.ReadBytes(h.disk.Clone().Mount(), path)
		require.NoError(h.t, err)
		content = append(content, data...)
	}
	for _, pattern := range patterns {
		if bytes.Contains(content, pattern) {
			count++
		}
	}
	return count
}

func TestPurge_RemovesEveryByteOfEarlierEntriesAndKeepsLaterOnes(t *testing.T) {
	// The later segments decide which of the old files are still listed, are spares, or have been reused.
	for laterCount := range 12 {
		t.Run(fmt.Sprint(laterCount), func(t *testing.T) {
			runWithHarness(t, func(t *testing.T, h *harness) {
				const busyShard, idleShard = 1, 2
				h.store.SetCurrent(busyShard, true)
				h.append(idleShard, 0, 200)
				h.writeSegments(busyShard, 12)
				var patterns [][]byte
				for _, shard := range h.getState().shards {
					for _, entry := range shard.entries {
						patterns = append(patterns, entry.Data[:32], entry.Data[len(entry.Data)-32:])
					}
				}
				sequence, err := h.store.RollOver(context.Background())
				require.NoError(t, err)
				require.Positive(t, h.countStoredEntries(patterns))
				for range laterCount {
					// A segment that ends early leaves most of its file as it was.
					h.append(busyShard, 0, 100)
					h.flush(busyShard, 0)
					_, err := h.store.RollOver(context.Background())
					require.NoError(t, err)
				}
				h.append(busyShard, 0, 100)
				h.commit()
				h.restart(simdisk.PowerLoss)

				result := make(chan error, 1)
				go func() { result <- h.store.Purge(context.Background(), sequence) }()
				time.Sleep(purgeFlushTimeout / 2)
				synctest.Wait()
				require.Empty(t, result, "the purge has ended before the flush")
				require.Contains(t, h.store.GetFlushCandidates(), uint32(idleShard))
				h.flush(idleShard, 0)
				h.flush(busyShard, 0)
				require.NoError(t, <-result)

				lastIndex := h.getState().shards[busyShard].getLastIndex()
				_, err = h.store.ReadEntries(busyShard, lastIndex, lastIndex+1, 0)
				require.NoError(t, err)
				h.restart(simdisk.PowerLoss)
				require.Zero(t, h.countStoredEntries(patterns))
			})
		})
	}
}

func TestPurge_RepeatsARemovalThatHasFailed(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		const shard = 1
		h.writeSegments(shard, 4)
		h.flush(shard, 0)
		sequence, err := h.store.RollOver(t.Context())
		require.NoError(t, err)
		var failedPaths sync.Map
		h.disk.SetHook(func(operation simdisk.Operation) error {
			if operation.Kind != simdisk.KindRemove {
				return nil
			} else if _, hasFailed := failedPaths.LoadOrStore(operation.Path, true); hasFailed {
				return nil
			}
			return syscall.ENOSPC
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		require.NoError(t, h.store.Purge(ctx, sequence))
	})
}

func (h *harness) listEntryPatterns(id uint32) (patterns [][]byte) {
	for _, entry := range h.getState().shards[id].entries {
		patterns = append(patterns, entry.Data[:32])
	}
	return patterns
}

// rollOverUnflushedShards leaves the entries of each of the shards 1 to 3 in the segment that it returns.
func (h *harness) rollOverUnflushedShards() (sequence uint64) {
	for id := range uint32(4) {
		h.append(id, 0, 200, 300)
	}
	h.flush(0, 0)
	sequence, err := h.store.RollOver(context.Background())
	require.NoError(h.t, err)
	return sequence
}

// purgeBesideUnflushedShards leaves the entries of each of the shards 1 to 3 in one moved file.
func (h *harness) purgeBesideUnflushedShards() (sequence uint64) {
	sequence = h.rollOverUnflushedShards()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	require.NoError(h.t, h.store.Purge(ctx, sequence))
	return sequence
}

func TestPurge_OfAShardWaitsForNoDamagedShard(t *testing.T) {
	for _, suffix := range []string{segmentSuffix, movedSuffix} {
		for _, isInTable := range []bool{false, true} {
			runWithHarness(t, func(t *testing.T, h *harness) {
				const damagedShard = 3
				var sequence uint64
				if suffix == movedSuffix {
					sequence = h.purgeBesideUnflushedShards()
				} else {
					sequence = h.rollOverUnflushedShards()
				}
				synctest.Wait()
				sources, err := h.store.planRead(damagedShard, 1, 2)
				require.NoError(t, err)
				require.Equal(t, suffix, sources[0].file.suffix)
				path, offset := h.store.directory.getPath(sources[0].file.sequence, suffix), int(sources[0].table.offset)
				if !isInTable {
					data, err := disk.ReadBytes(h.disk.Clone().Mount(), path)
					require.NoError(t, err)
					offset = bytes.Index(data, h.listEntryPatterns(damagedShard)[0])
				}
				require.NoError(t, h.disk.FlipBit(path, 8*int64(offset)))

				h.flush(1, 0)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				require.NoError(t, h.store.Purge(ctx, sequence))
				require.NoError(t, h.store.CheckPurged(1, sequence))
				require.Zero(t, h.countStoredEntries(h.listEntryPatterns(1)))
				require.NoError(t, h.readShard(2))
				require.ErrorIs(t, h.readShard(damagedShard), ErrChecksum)
				damagedShards, _ := errors.AsType[DamagedShardsError](h.replay())
				require.Equal(t, []uint32{damagedShard}, slices.Collect(maps.Keys(damagedShards)))
				h.close()
			})
		}
	}
}

func TestPurge_OfAShardWaitsForNoOther(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		sequence := h.purgeBesideUnflushedShards()
		for id := range uint32(4) {
			if id > 0 {
				require.Error(t, h.store.CheckPurged(id, sequence))
				h.flush(id, 0)
				synctest.Wait()
			}
			require.NoError(t, h.store.CheckPurged(id, sequence))
			h.verifyEntries()
			h.restart(simdisk.PowerLoss)
			require.Zero(t, h.countStoredEntries(h.listEntryPatterns(id)))
			h.verifyEntries()
			require.NoError(t, h.store.Purge(t.Context(), sequence))
		}
		require.Empty(t, h.listPaths(movedSuffix))
	})
}

func TestPurge_RepeatsATrimAfterAFaultAtAnyStep(t *testing.T) {
	for target, isReached := int64(1), true; isReached; target++ {
		for _, losesPower := range []bool{false, true} {
			runWithHarness(t, func(t *testing.T, h *harness) {
				sequence := h.purgeBesideUnflushedShards()
				synctest.Wait()
				var count atomic.Int64
				h.disk.SetHook(func(operation simdisk.Operation) error {
					if !operation.Kind.IsMutation() || count.Add(1) != target {
						return nil
					} else if losesPower {
						h.disk.Crash(simdisk.TornPowerLoss)
					}
					return syscall.ENOSPC
				})
				h.flush(1, 0)
				time.Sleep(time.Minute)
				h.disk.SetHook(nil)
				if isReached = count.Load() >= target; losesPower {
					h.restart(simdisk.PowerLoss)
					require.NoError(t, h.store.Purge(t.Context(), sequence))
				}
				require.NoError(t, h.store.CheckPurged(1, sequence))
				require.Zero(t, h.countStoredEntries(h.listEntryPatterns(1)))
				h.verifyEntries()
			})
		}
	}
}

// slowRenameFS returns from each rename late.
type slowRenameFS struct{ disk.FS }

func (fs slowRenameFS) Rename(oldPath, newPath string) error {
	defer time.Sleep(10 * time.Millisecond)
	return fs.FS.Rename(oldPath, newPath)
}

func TestPurge_TakesNoReadDuringATrimForDamage(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		sequence := h.purgeBesideUnflushedShards()
		synctest.Wait()
		h.store.directory.fs = slowRenameFS{h.store.directory.fs}
		h.flush(1, 0)
		for startTime := time.Now(); h.store.CheckPurged(1, sequence) != nil; {
			require.Less(t, time.Since(startTime), time.Second)
			require.NoError(t, h.readShard(3))
			time.Sleep(time.Millisecond)
		}
	})
}
