package engine

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func newGuardedFS(t *testing.T, base disk.FS, directory string) *guardedFS {
	require.NoError(t, disk.MakeDirectory(base, directory))
	fs := &guardedFS{FS: base, ctx: context.Background(), pauseRemoval: func(time.Time) {}}
	fs.startRuntime(func(error) {})
	return fs
}

// Tables of equal size replace each other, as those of a quiet shard do.
func TestLostWrite_ToATableNeverRestoresAnEarlierOne(t *testing.T) {
	for _, recordCount := range []int{1, 10, 40} {
		synctest.Test(t, func(t *testing.T) {
			device, span := simdisk.New(1), testSpans[0]
			device.KeepOverwrittenSectors()
			engine, _ := openTestEngine(t, device)
			defer engine.Close()
			require.NoError(t, installModel(engine, testSpans[1], shardModel{index: 1, records: makeRecords(testSpans[1], 0, 1000, 0)}))
			model := shardModel{records: map[string]string{}}
			for model.index < 4 {
				model.index++
				for number := range recordCount {
					model.records[string(makeKey(span, number))] = string(makeRecord(model.index, 0, 100))
				}
				require.NoError(t, installModel(engine, span, model))
				time.Sleep(2 * time.Second)
			}
			levels, err := engine.db.SSTables(pebble.WithKeyRangeFilter(span.StateKey, span.End))
			require.NoError(t, err)
			for _, table := range slices.Concat(levels...) {
				for start := int64(0); start < int64(table.Size); start += simdisk.SectorSize {
					for end := start + simdisk.SectorSize; end < int64(table.Size)+simdisk.SectorSize; end += simdisk.SectorSize {
						damaged := device.Clone()
						require.NoError(t, damaged.LoseWrites(engine.getStoredPath(getFileName(table)), start, end))
						restarted, _ := openTestEngine(t, damaged)
						if actual, err := readModel(restarted, span); err == nil {
							require.True(t, model.isEqual(actual), "a lost write to bytes %d to %d of %s is undetected", start, end, getFileName(table))
						}
						require.NoError(t, restarted.Close())
					}
				}
			}
		})
	}
}

func TestRemovals_OfLargeTablesLeaveTheDiskMostlyIdle(t *testing.T) {
	configure := func(options *Options) { options.Tuning.TableSize = removalStepSize }
	testWithRuns(t, configure, func(t *testing.T, f *runFixture) {
		records := map[string]string{}
		for number := range 4 {
			records[string(makeKey(f.span, number))] = string(makeRecord(uint64(number+1), 0, removalStepSize))
		}
		require.NoError(t, installModel(f.engine, f.span, shardModel{index: 1, records: records}))
		f.restartEngine()
		const removalTime = 10 * time.Millisecond
		f.device.SetHook(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindRemove && !f.engine.fs.isStaged(operation.Path) {
				time.Sleep(removalTime)
			}
			return nil
		})
		require.NoError(t, installModel(f.engine, f.span, shardModel{index: 2}))
		time.Sleep(maxPauseFactor * removalTime)
		require.Greater(t, f.device.GetUsedBytes(), int64(3*removalStepSize))
		time.Sleep(5 * maxPauseFactor * removalTime)
		require.Less(t, f.device.GetUsedBytes(), int64(removalStepSize))
	})
}

func TestRemove_TruncatesInStepsOnlyATableWithoutAnotherLink(t *testing.T) {
	const size, path = 3*removalStepSize + 100, testDirectory + "/1.sst"
	for name, test := range map[string]struct {
		// linkStep is the number of steps before the link, or -1.
		linkStep      int
		expectedSizes []int64
	}{
		"unlinked":                  {-1, []int64{2*removalStepSize + 100, removalStepSize + 100, 100, 0}},
		"linked":                    {0, []int64{size}},
		"linked during the removal": {1, []int64{2*removalStepSize + 100, 2*removalStepSize + 100}},
	} {
		t.Run(name, func(t *testing.T) {
			device := simdisk.New(1)
			fs := newGuardedFS(t, device.Mount(), testDirectory)
			require.NoError(t, disk.ReplaceFile(fs.FS, path, make([]byte, size)))
			var usedSizes []int64
			linkIfDue := func() {
				if len(usedSizes) == test.linkStep {
					require.NoError(t, fs.Link(path, "/data/link"))
				}
			}
			fs.pauseRemoval = func(time.Time) {
				usedSizes = append(usedSizes, device.GetUsedBytes())
				linkIfDue()
			}
			linkIfDue()
			require.NoError(t, fs.Remove(path))
			require.Equal(t, test.expectedSizes, usedSizes)
		})
	}
}

func TestRemove_KeepsTheContentOfAnOperatorsHardLink(t *testing.T) {
	directory, content := t.TempDir(), bytes.Repeat([]byte{1}, 2*removalStepSize)
	fs, path, linkPath := newGuardedFS(t, disk.NewOS(), directory), directory+"/1.sst", directory+"/link"
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close(), os.Link(path, linkPath), fs.Remove(path)))
	linked, err := os.ReadFile(linkPath)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, linked), "the link has %d bytes, expected %d", len(linked), len(content))
	info, err := os.Stat(linkPath)
	require.NoError(t, err)
	require.Equal(t, 1, disk.GetLinkCount(info))
}

// Pebble's Abort calls Sync, and skips Close if that fails.
func TestTableFile_ReleasesItsFileAtAFailedWrite(t *testing.T) {
	device := simdisk.New(1)
	file, err := newGuardedFS(t, device.Mount(), testDirectory).Create(testDirectory+"/1.sst", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, writebackSize+1))
	require.NoError(t, err)
	device.SetCapacity(device.GetUsedBytes())
	require.ErrorIs(t, file.Sync(), syscall.ENOSPC)
	require.Nil(t, file.(*tableFile).File)
	device.SetCapacity(1 << 30)
	require.ErrorIs(t, file.Sync(), syscall.ENOSPC, "the table has lost its buffer")
}
