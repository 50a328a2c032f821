package disk_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

func TestRestoreFromCopy_UsesOnlyACopyOfTheSameContent(t *testing.T) {
	for _, payload := range []string{"copied", "newest"} {
		original := newDiskWithFile(t, "copied")
		require.NoError(t, disk.UpdateCopy(original.Mount(), testPath))
		require.NoError(t, disk.WriteFile(original.Mount(), testPath, 2, []byte(payload)))
		for bitIndex := range original.ListFiles()[0].Size * 8 {
			device := original.Clone()
			require.NoError(t, device.FlipBit(testPath, bitIndex))
			// A damaged file must not replace its copy.
			require.NoError(t, disk.UpdateCopy(device.Mount(), testPath))
			isRestored, err := disk.RestoreFromCopy(device.Mount(), testPath)
			require.NoError(t, err)
			require.Equal(t, payload == "copied", isRestored)
			if restored, err := disk.ReadFile(device.Mount(), testPath, 2); isRestored {
				require.Equal(t, payload, string(restored))
			} else {
				require.ErrorIs(t, err, disk.ErrCorrupt)
			}
		}
	}
}

func TestRestoreFromCopy_RestoresAnErasedFileUnlessItWasReplaced(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		for _, size := range []int{0, 14} {
			fs := newDiskWithFile(t, "copied").Mount()
			require.NoError(t, disk.UpdateCopy(fs, testPath))
			if isReplaced {
				require.NoError(t, disk.WriteFile(fs, testPath, 2, []byte("newest")))
			}
			// The second round needs the stamp after a restoration.
			for range 2 {
				file, err := fs.Create(testPath, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.Write(make([]byte, size))
				require.NoError(t, errors.Join(err, file.Close()))
				isRestored, err := disk.RestoreFromCopy(fs, testPath)
				require.NoError(t, err)
				require.Equal(t, !isReplaced, isRestored)
				restored, _ := disk.ReadFile(fs, testPath, 2)
				require.Equal(t, isRestored, string(restored) == "copied")
			}
		}
	}
}
