package disk_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

func TestBypassPageCache_ReadsTheSameRangesAsABufferedFile(t *testing.T) {
	const blockSize = disk.BlockSize
	for _, fileSize := range []int{0, 1, blockSize, 5*blockSize + 17} {
		path, content := filepath.Join(t.TempDir(), "file"), make([]byte, fileSize)
		_, _ = rand.Read(content)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		buffered, err := os.Open(path)
		require.NoError(t, err)
		for _, readaheadSize := range []int{0, 2 * blockSize, 64 * blockSize} {
			uncached, err := disk.BypassPageCache(disk.NewOS(), readaheadSize).Open(path)
			require.NoError(t, err)
			for _, size := range []int{1, 17, blockSize, blockSize + 1, 3 * blockSize, 9 * blockSize} {
				for _, offset := range []int64{blockSize, 0, 1, blockSize - 1, 5*blockSize + 16, 5*blockSize + 17, 5*blockSize + 18, 7 * blockSize} {
					expected, actual := make([]byte, size), make([]byte, size)
					expectedCount, expectedError := buffered.ReadAt(expected, offset)
					count, err := uncached.ReadAt(actual, offset)
					require.Equal(t, expectedError, err, "%d bytes at offset %d of %d", size, offset, fileSize)
					require.Equal(t, expected[:expectedCount], actual[:count], "%d bytes at offset %d of %d", size, offset, fileSize)
				}
			}
			require.NoError(t, uncached.Close())
		}
		require.NoError(t, buffered.Close())
	}
}
