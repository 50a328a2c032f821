package disk_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

const testPath = "/data/node/identity"

func newDiskWithFile(t *testing.T, payload string) *simdisk.Disk {
	device := simdisk.New(1)
	require.NoError(t, disk.MakeDirectory(device.Mount(), filepath.Dir(testPath)))
	require.NoError(t, disk.WriteFile(device.Mount(), testPath, 2, []byte(payload)))
	device.Crash(simdisk.PowerLoss)
	return device
}

func TestWriteFile_LeavesOldOrNewPayloadAfterCrashAtEveryOperation(t *testing.T) {
	for crashNumber, isComplete := 1, false; !isComplete; crashNumber++ {
		for _, mode := range []simdisk.CrashMode{simdisk.PowerLoss, simdisk.TornPowerLoss} {
			device, operationCount := newDiskWithFile(t, "old"), 0
			device.SetHook(func(simdisk.Operation) error {
				if operationCount++; operationCount == crashNumber {
					device.Crash(mode)
				}
				return nil
			})
			isComplete = disk.WriteFile(device.Mount(), testPath, 2, []byte("new")) == nil
			device.SetHook(nil)
			device.Crash(mode)
			payload, err := disk.ReadFile(device.Mount(), testPath, 2)
			require.NoError(t, err)
			require.True(t, string(payload) == "new" || (!isComplete && string(payload) == "old"), "payload %q", payload)
		}
	}
}

func TestWriteFile_KeepsOnlyOldFileWhenDiskIsFull(t *testing.T) {
	device := newDiskWithFile(t, "old")
	expected := device.ListFiles()
	device.SetCapacity(2 * disk.BlockSize)
	require.ErrorIs(t, disk.WriteFile(device.Mount(), testPath, 2, make([]byte, 3*disk.BlockSize)), syscall.ENOSPC)
	require.Equal(t, expected, device.ListFiles())
}

func TestReadFile_ReportsEveryBitFlipAsCorruption(t *testing.T) {
	device := newDiskWithFile(t, "payload")
	for bitIndex := range device.ListFiles()[0].Size * 8 {
		damaged := device.Clone()
		require.NoError(t, damaged.FlipBit(testPath, bitIndex))
		_, err := disk.ReadFile(damaged.Mount(), testPath, 2)
		require.ErrorIs(t, err, disk.ErrCorrupt)
	}
}

func TestReadFile_DistinguishesMissingFileAndOtherVersions(t *testing.T) {
	fs := newDiskWithFile(t, "payload").Mount()
	_, err := disk.ReadFile(fs, testPath+"2", 2)
	require.ErrorIs(t, err, os.ErrNotExist)
	_, err = disk.ReadFile(fs, testPath, 1)
	require.ErrorIs(t, err, disk.ErrNewerFormat)
	_, err = disk.ReadFile(fs, testPath, 3)
	require.ErrorContains(t, err, "obsolete format version 2")
}

func TestOpenDirect_WritesAlignedBufferOnOSFileSystem(t *testing.T) {
	fs, path := disk.NewOS(), filepath.Join(t.TempDir(), "a", "b", "file")
	require.NoError(t, disk.MakeDirectory(fs, filepath.Dir(path)))
	_, err := fs.OpenDirect(path)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, disk.ReplaceFile(fs, path, nil))
	file, err := fs.OpenDirect(path)
	require.NoError(t, err)
	expected := disk.NewAlignedBuffer(2 * disk.BlockSize)
	copy(expected[disk.BlockSize:], "data")
	_, err = file.WriteAt(expected, 0)
	require.NoError(t, err)
	require.NoError(t, file.SyncData())
	require.NoError(t, file.Close())
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func FuzzReadFile(f *testing.F) {
	f.Add([]byte("short"))
	f.Add([]byte("12345678payload"))
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := simdisk.New(1).Mount()
		require.NoError(t, disk.ReplaceFile(fs, "/raw", data))
		if payload, err := disk.ReadFile(fs, "/raw", 1); err == nil {
			require.Equal(t, data[8:], payload)
		}
		require.NoError(t, disk.WriteFile(fs, "/file", 1, data))
		payload, err := disk.ReadFile(fs, "/file", 1)
		require.NoError(t, err)
		require.Equal(t, string(data), string(payload))
	})
}
