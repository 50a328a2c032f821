package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// prefetchRecorder is a file of zeros that remembers its prefetches.
type prefetchRecorder struct {
	vfs.File
	end, prefetchedBytes int64
}

func (*prefetchRecorder) ReadAt(buffer []byte, _ int64) (int, error) { return len(buffer), nil }

func (r *prefetchRecorder) Prefetch(offset, size int64) error {
	r.end, r.prefetchedBytes = offset+size, r.prefetchedBytes+size
	return nil
}

func TestPrefetchingFile_StaysBoundedAheadOfReadsAfterAJumpBack(t *testing.T) {
	const tableSize, blockSize = 8 << 20, 16 << 10
	recorder := &prefetchRecorder{}
	file := &prefetchingFile{File: recorder}
	readBlock := func(offset int64) {
		_, err := file.ReadAt(make([]byte, blockSize), offset)
		require.NoError(t, err)
		require.InDelta(t, 1.5*deviceReadSize, recorder.end-offset-blockSize, 0.5*deviceReadSize)
	}
	readBlock(tableSize - blockSize)
	for offset := int64(0); offset < tableSize; offset += blockSize {
		readBlock(offset)
	}
	require.LessOrEqual(t, recorder.prefetchedBytes, int64(tableSize+4*deviceReadSize))
}
