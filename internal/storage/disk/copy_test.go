package disk_test

import (
	"testing"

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
