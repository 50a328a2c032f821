package disk_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestOpenDirect_OpensAFileThatRefusesDirectIO(t *testing.T) {
	const path = "/dev/null"
	_, err := syscall.Open(path, syscall.O_WRONLY|syscall.O_DIRECT, 0)
	require.ErrorIs(t, err, syscall.EINVAL)
	file, err := disk.NewOS().OpenDirect(path)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestGetDiskUsage_TakesAFileSystemWithoutASizeForUnlimited(t *testing.T) {
	usage, err := disk.NewOS().GetDiskUsage("/proc")
	require.NoError(t, err)
	require.Greater(t, usage.AvailBytes, uint64(1<<40))
}

func TestMakeDirectory_IgnoresOnlyAnAncestorWithoutSyncs(t *testing.T) {
	for syncError, expected := range map[error]error{syscall.EINVAL: nil, syscall.EROFS: nil, syscall.EIO: syscall.EIO} {
		device := simdisk.New(1)
		device.SetHook(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindSyncDirectory && operation.Path == "/image" {
				return syncError
			}
			return nil
		})
		require.ErrorIs(t, disk.MakeDirectory(device.Mount(), "/image/volume/data"), expected)
	}
}

func TestMakeDirectory_RefusesAnUnexpandedTilde(t *testing.T) {
	t.Chdir(t.TempDir())
	require.ErrorContains(t, disk.MakeDirectory(disk.NewOS(), "~/onelog"), "only a shell expands")
	require.NoDirExists(t, "~")
	require.NoError(t, disk.MakeDirectory(disk.NewOS(), "./~/onelog"))
}

func TestCheckPath_AcceptsLocalNamesWithAColonOrAHyphen(t *testing.T) {
	for _, path := range []string{"", "./-", "-a", "./s3://bucket", "/mnt/s3://bucket", "backup-12:00/data", "a:b"} {
		require.NoError(t, disk.CheckPath(path))
	}
}
