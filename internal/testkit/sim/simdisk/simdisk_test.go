package simdisk

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

func syncRoot(t *testing.T, mount disk.FS) {
	directory, err := mount.OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, directory.Sync())
}

func writeAt(t *testing.T, file vfs.File, text string, offset int64) {
	_, err := file.WriteAt([]byte(text), offset)
	require.NoError(t, err)
}

// newDiskWithFile returns a disk with a durable file called "a".
func newDiskWithFile(t *testing.T, seed uint64, text string) (*Disk, vfs.File) {
	device := New(seed)
	file, err := device.Mount().Create("a", "")
	require.NoError(t, err)
	writeAt(t, file, text, 0)
	require.NoError(t, file.Sync())
	syncRoot(t, device.Mount())
	return device, file
}

func readFile(t *testing.T, device *Disk, name string) string {
	file, err := device.Mount().Open(name)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return string(data)
}

func TestCrash_DiscardsUnsyncedStateOnlyOnPowerLoss(t *testing.T) {
	device, file := newDiskWithFile(t, 1, "old")
	writeAt(t, file, "newer", 0)
	require.NoError(t, device.Mount().Rename("a", "b"))
	_, err := device.Mount().Lock("LOCK")
	require.NoError(t, err)
	_, err = device.Mount().Lock("LOCK")
	require.ErrorIs(t, err, syscall.EAGAIN)

	device.Crash(ProcessCrash)
	require.ErrorIs(t, file.Sync(), ErrCrashed)
	require.Equal(t, "newer", readFile(t, device, "b"))
	_, err = device.Mount().Lock("LOCK")
	require.NoError(t, err)

	device.Crash(PowerLoss)
	require.Equal(t, []FileSize{{"/a", 3}}, device.ListFiles())
	require.Equal(t, "old", readFile(t, device, "a"))
	require.EqualValues(t, 3, device.GetUsedBytes())
}

func TestTruncate_IsDurableOnlyAfterASync(t *testing.T) {
	text := string(bytes.Repeat([]byte("o"), 3*SectorSize))
	tornSizes := map[int]bool{}
	for seed := range uint64(20) {
		device, file := newDiskWithFile(t, seed, text)
		require.NoError(t, device.Mount().Truncate("a", SectorSize+1))
		writeAt(t, file, "new", 0)
		require.EqualValues(t, SectorSize+1, device.GetUsedBytes())
		lost, torn := device.Clone(), device.Clone()
		lost.Crash(PowerLoss)
		require.Equal(t, text, readFile(t, lost, "a"))
		torn.Crash(TornPowerLoss)
		tornSizes[len(readFile(t, torn, "a"))] = true

		require.NoError(t, file.Sync())
		device.Crash(PowerLoss)
		require.Equal(t, "new"+text[3:SectorSize+1], readFile(t, device, "a"))
	}
	require.Equal(t, map[int]bool{SectorSize + 1: true, len(text): true}, tornSizes)
}

func TestCrash_KeepsEverySubsetOfSectorsAndAtomicRenamesWhenTorn(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(1000) {
		device, file := newDiskWithFile(t, seed, string(bytes.Repeat([]byte("o"), 3*SectorSize)))
		writeAt(t, file, string(bytes.Repeat([]byte("n"), 3*SectorSize)), 0)
		require.NoError(t, device.Mount().Rename("a", "b"))
		device.Crash(TornPowerLoss)
		files := device.ListFiles()
		require.Len(t, files, 1)
		text := readFile(t, device, files[0].Path)
		for start := 0; start < len(text); start += SectorSize {
			require.Equal(t, text[start], text[start+SectorSize-1])
		}
		var expectedTornPaths []string
		if text[0] != text[SectorSize] || text[0] != text[2*SectorSize] {
			expectedTornPaths = []string{files[0].Path}
		}
		require.Equal(t, expectedTornPaths, device.Clone().ListTornPaths())
		outcomes[fmt.Sprint(files[0].Path, text[0], text[SectorSize], text[2*SectorSize])] = true
	}
	require.Len(t, outcomes, 2*8)
}

func TestSync_NeverStoresThePagesOfAFailedSync(t *testing.T) {
	for cachesFailedSyncs, expectedBeforeCrash := range map[bool]string{false: "old", true: "new"} {
		device, file := newDiskWithFile(t, 1, "old")
		if cachesFailedSyncs {
			device.CacheFailedSyncs()
		}
		writeAt(t, file, "new", 0)
		device.SetHook(func(Operation) error { return syscall.EIO })
		require.ErrorIs(t, file.Sync(), syscall.EIO)
		device.SetHook(nil)
		require.NoError(t, file.Sync())
		require.Equal(t, expectedBeforeCrash, readFile(t, device, "a"))
		device.Crash(PowerLoss)
		require.Equal(t, "old", readFile(t, device, "a"))
	}
}

func TestWrite_FailsAtCapacityUntilTheLastLinkIsRemoved(t *testing.T) {
	device, _ := newDiskWithFile(t, 1, string(make([]byte, disk.BlockSize)))
	device.SetCapacity(2 * disk.BlockSize)
	mount := device.Mount()
	require.NoError(t, mount.Link("a", "link"))
	require.NoError(t, mount.Remove("a"))
	file, err := mount.Create("b", "")
	require.NoError(t, err)
	count, err := file.Write(make([]byte, 2*disk.BlockSize))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, disk.BlockSize, count)

	require.NoError(t, mount.RemoveAll("link"))
	_, err = mount.Stat("link")
	require.ErrorIs(t, err, fs.ErrNotExist)
	writeAt(t, file, "x", 2*disk.BlockSize-1)
}

func TestClone_IsIndependentAndKeepsUnsyncedState(t *testing.T) {
	device, file := newDiskWithFile(t, 1, "old")
	writeAt(t, file, "new", 0)
	clone := device.Clone()
	require.NoError(t, device.FlipBit("a", 8))
	require.Equal(t, "ndw", readFile(t, device, "a"))
	require.Equal(t, "new", readFile(t, clone, "a"))
	clone.Crash(PowerLoss)
	require.Equal(t, "old", readFile(t, clone, "a"))
	device.Crash(PowerLoss)
	require.Equal(t, "omd", readFile(t, device, "a"))
}

func TestOpenDirect_RefusesUnalignedWrites(t *testing.T) {
	device, _ := newDiskWithFile(t, 1, "old")
	file, err := device.Mount().OpenDirect("a")
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, SectorSize), 0)
	require.ErrorIs(t, err, syscall.EINVAL)
}
