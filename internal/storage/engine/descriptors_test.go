package engine

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// countingFS counts the tables that are open for reading. Their reads take 1 ms, so that they overlap.
type countingFS struct {
	disk.FS
	mutex                   sync.Mutex
	openCount, maxOpenCount int
}

type countedTable struct {
	vfs.File
	fs *countingFS
}

func (fs *countingFS) addOpenCount(delta int) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.openCount += delta
	fs.maxOpenCount = max(fs.maxOpenCount, fs.openCount)
}

func (fs *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !isTable(name) {
		return file, err
	}
	fs.addOpenCount(1)
	return countedTable{file, fs}, nil
}

func (f countedTable) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(time.Millisecond)
	return f.File.ReadAt(buffer, offset)
}

func (f countedTable) Close() error {
	f.fs.addOpenCount(-1)
	return f.File.Close()
}

func TestReads_StayWithinMaxOpenTableCount(t *testing.T) {
	const maxOpenCount, readerCount, keysPerReader = 8, 100, 30
	synctest.Test(t, func(t *testing.T) {
		span, options := testSpans[0], makeOptions(simdisk.New(1), &callbackLog{})
		fs := &countingFS{FS: options.FS}
		options.FS, options.MaxOpenTableCount, options.MemtableBudget = fs, maxOpenCount, 1<<20
		engine, err := Open(options)
		require.NoError(t, err)
		defer engine.Close()
		model := shardModel{}.applyRecords(makeRecords(span, 0, readerCount*keysPerReader, 0), 0)
		require.NoError(t, installModel(engine, span, model))
		require.Greater(t, engine.GetStats().TableCount, uint64(readerCount))

		var readers sync.WaitGroup
		for index := range readerCount {
			// A view keeps its last table open until the engine closes. The ranges of two views overlap.
			first := index * keysPerReader
			view, err := engine.NewView(makeKey(span, max(first-keysPerReader, 0)), makeKey(span, first+keysPerReader))
			require.NoError(t, err)
			readers.Go(func() {
				records, err := collectRecords(view, 0)
				assert.NoError(t, err)
				assert.Len(t, records, min(index+1, 2)*keysPerReader)
				for key, record := range records {
					assert.Equal(t, model.records[key], record)
				}
			})
		}
		readers.Wait()
		require.NoError(t, engine.Close())
		require.Equal(t, maxOpenCount, fs.maxOpenCount)
		require.Zero(t, fs.openCount)
	})
}
