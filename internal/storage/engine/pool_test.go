package engine

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// poolFixture is a guardedFS without an engine, whose pool has room.
type poolFixture struct {
	*testing.T
	fs *guardedFS
}

func newPoolFixture(t *testing.T, device *simdisk.Disk) poolFixture {
	base := device.Mount()
	require.NoError(t, disk.MakeDirectory(base, testDirectory))
	return poolFixture{t, &guardedFS{
		FS: base, ctx: context.Background(), descriptors: newDescriptorCache(maxOpenTableCount),
		pool: filePool{inodes: map[string]*tableInode{}, sizeLimit: maxPoolSize},
	}}
}

func getTablePath(number int) string { return fmt.Sprintf("%s/%d.sst", testDirectory, number) }

// writeTable requires that the file has exactly the new content, and returns the bytes that it has reused.
func (f poolFixture) writeTable(number, size int) (reusedSize int) {
	previous, content := f.fs.pool.getReusedBytes(), bytes.Repeat([]byte{byte(number)}, size)
	file, err := f.fs.Create(getTablePath(number), vfs.WriteCategoryUnspecified)
	require.NoError(f, err)
	_, err = file.Write(content)
	require.NoError(f, err)
	require.NoError(f, file.Sync())
	require.NoError(f, file.Close())
	file, err = f.fs.Open(getTablePath(number))
	require.NoError(f, err)
	defer file.Close()
	stored, err := io.ReadAll(file)
	require.NoError(f, err)
	require.True(f, bytes.Equal(content, stored), "table %d has %d bytes, expected %d", number, len(stored), size)
	require.Zero(f, f.fs.pool.bufferedSize)
	return int(f.fs.pool.getReusedBytes() - previous)
}

func TestPool_GivesATableTheLongestFileThatItOverwritesWholly(t *testing.T) {
	f, sizes := newPoolFixture(t, simdisk.New(1)), []int{100, 1000, 3 * writebackSize, maxBufferedSize + 2*writebackSize}
	for number, size := range sizes {
		f.writeTable(number, size)
	}
	for number := range sizes {
		require.NoError(t, f.fs.Remove(getTablePath(number)))
	}
	require.Zero(t, f.writeTable(10, 99))
	require.Equal(t, 1000, f.writeTable(11, 3*writebackSize-1))
	require.Equal(t, 3*writebackSize, f.writeTable(12, 2*maxBufferedSize), "the buffers are bounded")
	require.Equal(t, 100, f.writeTable(13, 100))
}

func TestPool_TakesNoFileThatMayStillBeInUse(t *testing.T) {
	for name, use := range map[string]func(f poolFixture){
		"linked": func(f poolFixture) { require.NoError(f, f.fs.Link(getTablePath(1), getTablePath(2))) },
		"open": func(f poolFixture) {
			_, err := f.fs.Open(getTablePath(1))
			require.NoError(f, err)
		},
		"of an earlier process": func(f poolFixture) { clear(f.fs.pool.inodes) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newPoolFixture(t, simdisk.New(1))
			f.writeTable(1, 100)
			use(f)
			require.NoError(t, f.fs.Remove(getTablePath(1)))
			require.Zero(t, f.writeTable(3, 100))
		})
	}
}

func TestPool_RemovesItsFiles(t *testing.T) {
	requestFilesFor := func(engine *Engine, duration time.Duration) {
		for range duration / (poolIdleTime / 2) {
			engine.fs.pool.takeFile(0)
			time.Sleep(poolIdleTime / 2)
			synctest.Wait()
		}
	}
	for name, wait := range map[string]func(*Engine){
		"idle": func(*Engine) { time.Sleep(2 * poolIdleTime) },
		"old":  func(engine *Engine) { requestFilesFor(engine, maxPoolAge+poolIdleTime) },
		"short of space": func(engine *Engine) {
			engine.SetShortOfSpace(true)
			requestFilesFor(engine, poolIdleTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				device := simdisk.New(1)
				engine, _ := openTestEngine(t, device)
				defer engine.Close()
				countObsoleteFiles := func() (count int) {
					for _, file := range device.ListFiles() {
						if isTable(file.Path) {
							count++
						}
					}
					return count - int(engine.GetStats().TableCount)
				}
				for index := range uint64(2) {
					require.NoError(t, installModel(engine, testSpans[0], shardModel{index: index + 1, records: makeRecords(testSpans[0], 0, 50, 0)}))
					requestFilesFor(engine, poolIdleTime)
				}
				require.Positive(t, countObsoleteFiles())
				wait(engine)
				require.Zero(t, countObsoleteFiles())
			})
		})
	}
}

func TestPool_WhenFullReplacesALongFileWithShortOnes(t *testing.T) {
	f := newPoolFixture(t, simdisk.New(1))
	f.fs.pool.sizeLimit = 8000
	for number, size := range []int{8000, 100, 9000} {
		f.writeTable(number, size)
	}
	for number := range 3 {
		require.NoError(t, f.fs.Remove(getTablePath(number)))
	}
	require.Equal(t, []string{getTablePath(0)}, f.fs.pool.takeUnneededFiles(8000))
	require.Equal(t, 100, f.writeTable(3, 9000))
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

func TestRemove_TruncatesOnlyAnUnusedTableInSteps(t *testing.T) {
	const size = 3*removalStepSize + 100
	for name, test := range map[string]struct {
		use           func(f poolFixture)
		expectedSizes []int64
	}{
		"unused": {func(poolFixture) {}, []int64{2*removalStepSize + 100, removalStepSize + 100, 100, 0}},
		"linked": {func(f poolFixture) { require.NoError(f, f.fs.Link(getTablePath(1), getTablePath(2))) }, []int64{size}},
		"open": {func(f poolFixture) {
			_, err := f.fs.Open(getTablePath(1))
			require.NoError(f, err)
		}, []int64{0}},
		"of an earlier process": {func(f poolFixture) { clear(f.fs.pool.inodes) }, []int64{0}},
	} {
		t.Run(name, func(t *testing.T) {
			device := simdisk.New(1)
			f := newPoolFixture(t, device)
			var usedSizes []int64
			f.fs.pool.sizeLimit, f.fs.pauseRemoval = 0, func(time.Time) { usedSizes = append(usedSizes, device.GetUsedBytes()) }
			f.fs.startRuntime(func(error) {})
			f.writeTable(1, size)
			test.use(f)
			require.NoError(t, f.fs.Remove(getTablePath(1)))
			require.Equal(t, test.expectedSizes, usedSizes)
		})
	}
}

// Pebble's Abort calls Sync, and skips Close if that fails.
func TestTableFile_ReleasesItsBuffersAndItsFileAtAFailedWrite(t *testing.T) {
	device := simdisk.New(1)
	f := newPoolFixture(t, device)
	f.writeTable(1, 8*writebackSize)
	require.NoError(t, f.fs.Remove(getTablePath(1)))
	file, err := f.fs.Create(getTablePath(2), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, 2*writebackSize))
	require.NoError(t, err)
	device.SetCapacity(device.GetUsedBytes())
	require.ErrorIs(t, file.Sync(), syscall.ENOSPC)
	require.Zero(t, f.fs.pool.bufferedSize)
	require.Nil(t, file.(*tableFile).File)
	device.SetCapacity(1 << 30)
	require.ErrorIs(t, file.Sync(), syscall.ENOSPC, "the table has lost its buffers")
}
