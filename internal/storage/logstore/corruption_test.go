package logstore

import (
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/wire"
)

const testControlPath = testDirectory + "/" + controlName

// writeEveryFileKind leaves moved files, sealed segments and an active segment.
func (h *harness) writeEveryFileKind() {
	h.append(1, 0, 500, 500)
	h.writeFlushed(2, testRetention)
	for range 30 {
		h.append(1, 0, 3000)
		h.commit()
	}
	synctest.Wait()
	require.NotEmpty(h.t, h.listPaths(movedSuffix))
}

// requireRejection requires that Open and Inspect fail with expected and write nothing.
func (h *harness) requireRejection(expected error) {
	h.disk.SetHook(func(o simdisk.Operation) error {
		require.False(h.t, isMutation(o), "%v", o)
		return nil
	})
	h.options.Create = false
	_, err := h.tryOpen()
	require.ErrorIs(h.t, err, expected)
	_, err = Inspect(h.disk.Mount(), testDirectory)
	require.ErrorIs(h.t, err, expected)
	h.disk.SetHook(nil)
}

func TestStore_ReportsOrToleratesEveryBitFlip(t *testing.T) {
	t.Parallel()
	runWithHarness(t, func(t *testing.T, base *harness) {
		base.writeEveryFileKind()
		base.close()
		random := rand.New(rand.NewPCG(3, 4))
		outcomes := map[string]int{}
		for _, file := range base.disk.ListFiles() {
			for trial := range 60 {
				// Aim at the footer, at the start of a block, and anywhere.
				offset := []int64{file.Size - 1 - random.Int64N(120), random.Int64N(file.Size)&^(disk.BlockSize-1) + random.Int64N(40), random.Int64N(file.Size)}[trial%3]
				h := newHarness(t, base.disk.Clone(), base.history...)
				require.NoError(t, h.disk.FlipBit(file.Path, offset*8+random.Int64N(8)))
				_, inspectErr := Inspect(h.disk.Mount(), testDirectory)
				outcome, err := h.readEverything()
				if err != nil {
					require.ErrorIs(t, err, disk.ErrCorrupt, "%s at offset %d", file.Path, offset)
					require.ErrorIs(t, inspectErr, disk.ErrCorrupt, "%s at offset %d", file.Path, offset)
				}
				outcomes[outcome]++
			}
		}
		require.ElementsMatch(t, []string{"", "Replay", "ReadEntries"}, slices.Collect(maps.Keys(outcomes)), "no single bit fails Open")
	})
}

// readEverything returns the first call that fails. All data before that is verified.
func (h *harness) readEverything() (call string, err error) {
	if h.store, err = h.tryOpen(); err != nil {
		return "Open", err
	}
	defer h.stop()
	require.True(h.t, h.getState().matches(h.store.GetShards()))
	h.verifyShardLogs()
	if err := h.replay(); err != nil {
		return "Replay", err
	}
	for id := range h.getState().shards {
		if err := h.readShard(id); err != nil {
			return "ReadEntries", err
		}
	}
	return "", nil
}

func TestOpen_ReadsTheCopyOfADamagedSummary(t *testing.T) {
	runWithHarness(t, func(t *testing.T, base *harness) {
		base.writeEveryFileKind()
		base.close()
		report, err := Inspect(base.disk.Mount(), testDirectory)
		require.NoError(t, err)
		// The distances from the end are in the CRC, the size and the summary.
		for _, distance := range []int64{1, 5, 8, 12} {
			h := newHarness(t, base.disk.Clone(), base.history...)
			for _, file := range report.Files {
				if file.State == "sealed" || file.State == "moved" {
					require.NoError(t, h.disk.FlipBit(testDirectory+"/"+file.Name, 8*(file.SizeBytes-distance)))
				}
			}
			_, err := Inspect(h.disk.Mount(), testDirectory)
			require.ErrorIs(t, err, disk.ErrCorrupt)
			_, err = h.readEverything()
			require.NoError(t, err)
		}
	})
}

func TestOpen_ReportsDamagedFrameThatSyncedFramesFollow(t *testing.T) {
	for _, byteOffset := range []int64{0, 8, 16, 20, 24, 100} {
		runWithHarness(t, func(t *testing.T, h *harness) {
			name, offset := h.getTail()
			for range 3 {
				h.append(1, 0, 200)
				h.commit()
			}
			h.crash(simdisk.PowerLoss)
			require.NoError(t, h.disk.FlipBit(name, (offset+disk.BlockSize+byteOffset)*8))
			require.NoError(t, h.disk.FlipBit(name, (offset+disk.BlockSize+sectorSize)*8+1))
			h.requireRejection(disk.ErrCorrupt)
		})
	}
}

func TestOpen_ReportsDamagedLastFrameOfUnsealedSegment(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.append(1, 0, 20000)
		name, _ := h.getTail()
		h.commit()
		// The control file never learns of the rollover.
		resume := make(chan struct{})
		h.disk.SetHook(func(o simdisk.Operation) error {
			if o.Path == name {
				<-resume
			}
			return nil
		})
		h.append(1, 0, 20000)
		h.commit()
		h.disk.Crash(simdisk.PowerLoss)
		close(resume)
		h.stop()
		require.NoError(t, h.disk.FlipBit(name, (disk.BlockSize+100)*8))
		require.NoError(t, h.disk.FlipBit(name, (disk.BlockSize+sectorSize)*8))
		h.requireRejection(disk.ErrCorrupt)
	})
}

func TestContainsPosition_DetectsDamagedFinalFrameAfterCrash(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		name, offset := h.getTail()
		h.append(1, 0, 200)
		h.commit()
		position := h.store.GetPosition()
		h.crash(simdisk.PowerLoss)
		h.eraseTrailer(name, offset+disk.BlockSize)
		require.NoError(t, h.disk.FlipBit(name, (offset+100)*8))
		h.history = []modelState{{}}
		h.open()
		require.False(t, h.store.ContainsPosition(position))
	})
}

func TestOpen_ReportsAnyMissingFile(t *testing.T) {
	runWithHarness(t, func(t *testing.T, base *harness) {
		base.writeEveryFileKind()
		// A power loss would restore deleted files, which are no part of the log.
		base.crash(simdisk.ProcessCrash)
		for _, name := range append(base.listPaths(""), testDirectory) {
			h := newHarness(t, base.disk.Clone())
			require.NoError(t, h.disk.Mount().RemoveAll(name))
			if name != testDirectory {
				_, err := h.tryOpen()
				require.ErrorIs(t, err, disk.ErrCorrupt, "Create does not replace %s", name)
			}
			h.requireRejection(disk.ErrCorrupt)
		}
	})
}

func TestOpen_RestoresOneControlBlockAndReportsTwo(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		h.writeEveryFileKind()
		for _, block := range []int64{0, 1, 1, 0} {
			h.close()
			require.NoError(t, h.disk.FlipBit(testControlPath, block*disk.BlockSize*8+99))
			report, err := Inspect(h.disk.Mount(), testDirectory)
			require.NoError(t, err)
			require.Len(t, report.Warnings, 1)
			h.open()
		}
		h.close()
		require.NoError(t, h.disk.FlipBit(testControlPath, 99))
		require.NoError(t, h.disk.FlipBit(testControlPath, disk.BlockSize*8+99))
		h.requireRejection(disk.ErrCorrupt)
	})
}

func TestOpen_RefusesNewerFormatInEitherControlBlock(t *testing.T) {
	for index := range int64(2) {
		runWithHarness(t, func(_ *testing.T, h *harness) {
			h.close()
			block := make([]byte, disk.BlockSize)
			binary.LittleEndian.PutUint32(block[4:], formatVersion+1)
			binary.LittleEndian.PutUint32(block, disk.UpdateChecksum(0, block[4:]))
			h.overwrite(testControlPath, index*disk.BlockSize, block)
			h.requireRejection(disk.ErrNewerFormat)
		})
	}
}

func TestOpen_IgnoresFramesOfAnotherLogInTornEntry(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		other := newHarness(t, simdisk.New(1))
		defer other.stop()
		other.open()
		for range 3 {
			other.append(1, 0, 10)
			other.commit()
		}
		name, end := other.getTail()
		frames, err := other.store.directory.readFile(name, nil)
		require.NoError(t, err)

		// The entry puts the other log's frames 2 and 3 at their original offsets. It ends before the last trailer, so that it needs no filler.
		const dataOffset = frameHeaderSize + 8 + 4 + 3
		h.batch.Reset(1, 1, HardState{}, 0, 0)
		h.batch.Append(1, HardState{}, []*raftpb.Entry{wire.NewEntry(1, 1, raftpb.EntryNormal, frames[dataOffset:end-trailerSize])})
		h.commit()
		stored, err := h.store.directory.readFile(name, nil)
		require.NoError(t, err)
		require.Equal(t, frames[disk.BlockSize:][:frameHeaderSize], stored[disk.BlockSize:][:frameHeaderSize])
		h.crash(simdisk.PowerLoss)
		h.overwrite(name, 0, make([]byte, disk.BlockSize))
		h.open()
	})
}

func TestStore_KeepsADamagedEntryDamagedUntilItsFlush(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		name, offset := h.getTail()
		h.append(1, 0, 500)
		h.commit()
		require.NoError(t, h.disk.FlipBit(name, (offset+200)*8))
		h.writeFlushed(2, 30*14000)
		synctest.Wait()
		require.ErrorIs(t, h.readShard(1), ErrChecksum)
		damagedShards, _ := errors.AsType[DamagedShardsError](h.replay())
		require.Equal(t, []uint32{1}, slices.Collect(maps.Keys(damagedShards)))
		require.Positive(t, h.store.GetStats().TruncatedSegmentCount)
		require.Len(t, h.listPaths(movedSuffix), 1)

		h.flush(1, 0)
		h.writeFlushed(2, 30*14000)
		synctest.Wait()
		require.Empty(t, h.listPaths(movedSuffix))
		h.close()
	})
}

func TestAssumeFlushed_KeepsTheRetainedLogOutOfTheReplayBytes(t *testing.T) {
	runWithHarness(t, func(t *testing.T, h *harness) {
		budget := h.store.options.ReplayBudget
		h.writeFlushed(1, int(2*budget))
		h.close()
		store, err := h.tryOpen()
		require.NoError(t, err)
		defer store.Close()
		require.Greater(t, store.GetStats().ReplayBytes, budget)
		require.Less(t, store.AssumeFlushed(1), store.GetShards()[1].LastIndex)
		require.LessOrEqual(t, store.GetStats().ReplayBytes, budget)
	})
}
