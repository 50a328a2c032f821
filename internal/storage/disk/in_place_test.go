package disk_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

const inPlacePath = "/in-place"

func requireInPlacePayload(t *testing.T, device *simdisk.Disk, expected ...[]byte) []byte {
	t.Helper()
	payload, err := disk.ReadInPlace(device.Mount(), inPlacePath)
	require.NoError(t, err)
	require.Contains(t, expected, payload)
	return payload
}

func TestWriteInPlace_NeedsSpaceOnlyToEnlargeTheSlots(t *testing.T) {
	device := simdisk.New(1)
	_, err := disk.ReadInPlace(device.Mount(), inPlacePath)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, disk.WriteInPlace(device.Mount(), inPlacePath, nil))
	small, large := bytes.Repeat([]byte{1}, disk.BlockSize-8), bytes.Repeat([]byte{2}, disk.BlockSize-7)
	device.SetCapacity(device.GetUsedBytes())
	require.NoError(t, disk.WriteInPlace(device.Mount(), inPlacePath, small))
	require.ErrorIs(t, disk.WriteInPlace(device.Mount(), inPlacePath, large), syscall.ENOSPC)
	requireInPlacePayload(t, device, small)
	device.SetCapacity(simdisk.DefaultCapacity)
	for _, payload := range [][]byte{large, small} {
		require.NoError(t, disk.WriteInPlace(device.Mount(), inPlacePath, payload))
		device.Crash(simdisk.PowerLoss)
		requireInPlacePayload(t, device, payload)
	}
}

func TestReadInPlace_ToleratesOneDamagedSlot(t *testing.T) {
	for slotIndex := range int64(2) {
		device := simdisk.New(1)
		require.NoError(t, disk.WriteInPlace(device.Mount(), inPlacePath, []byte("old")))
		require.NoError(t, disk.WriteInPlace(device.Mount(), inPlacePath, []byte("new")))
		require.NoError(t, device.FlipBit(inPlacePath, slotIndex*disk.BlockSize*8+70))
		requireInPlacePayload(t, device, []byte("new"))
		require.NoError(t, device.FlipBit(inPlacePath, (1-slotIndex)*disk.BlockSize*8+70))
		_, err := disk.ReadInPlace(device.Mount(), inPlacePath)
		require.ErrorIs(t, err, disk.ErrCorrupt)
	}
}

func TestWriteInPlace_KeepsAPayloadThroughConsecutiveCrashes(t *testing.T) {
	device, random := simdisk.New(1), rand.New(rand.NewPCG(1, 1))
	require.NoError(t, disk.WriteInPlace(device.Mount(), inPlacePath, nil))
	// candidates has the last payload whose write has returned, and all later ones.
	candidates := [][]byte{{}}
	for round := range 3000 {
		payload, remainingCount := bytes.Repeat([]byte{byte(round)}, 3000), random.IntN(4)
		mode := []simdisk.CrashMode{simdisk.ProcessCrash, simdisk.TornPowerLoss}[random.IntN(2)]
		device.SetHook(func(operation simdisk.Operation) error {
			if operation.Kind == simdisk.KindSync {
				if remainingCount--; remainingCount == -1 {
					device.Crash(mode)
				}
			}
			return nil
		})
		if disk.WriteInPlace(device.Mount(), inPlacePath, payload) == nil {
			candidates = nil
		}
		candidates = append(candidates, payload)
		requireInPlacePayload(t, device, candidates...)
	}
}
