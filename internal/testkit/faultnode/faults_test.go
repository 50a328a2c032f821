package faultnode

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func newInjector(faults Faults) *injector {
	result := new(injector)
	result.storeFaults(faults)
	return result
}

func TestFaultConnection_LosesOutputSilentlyUntilFaultEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		faults := newInjector(Faults{DropOutbound: true})
		local, remote := net.Pipe()
		connection, received := newFaultConnection(local, faults, false), make(chan []byte, 1)
		go func() {
			data, _ := io.ReadAll(remote)
			received <- data
		}()
		_, err := connection.Write([]byte("lost"))
		require.NoError(t, err)
		require.NoError(t, connection.Close())
		synctest.Wait()
		require.Empty(t, received, "the remote side saw the close")
		faults.storeFaults(Faults{})
		require.Empty(t, <-received)
	})
}

func TestFaultConnection_LosesInputExceptFromSparedClients(t *testing.T) {
	for servesClients, expected := range map[bool]string{false: "", true: "data"} {
		synctest.Test(t, func(t *testing.T) {
			faults := newInjector(Faults{DropInbound: true, SpareClients: true})
			defer faults.storeFaults(Faults{})
			local, remote := net.Pipe()
			go func() {
				_, _ = remote.Write([]byte("data"))
				remote.Close()
			}()
			data, err := io.ReadAll(newFaultConnection(local, faults, servesClients))
			require.NoError(t, err)
			require.Equal(t, expected, string(data))
		})
	}
}

func TestFaultFS_StallsAndFailsOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		faults := newInjector(Faults{})
		file, err := newFaultFS(simdisk.New(1).Mount(), faults).Create("/file", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		defer file.Close()

		faults.storeFaults(Faults{FillDisk: true})
		_, err = file.Write([]byte("data"))
		require.ErrorIs(t, err, syscall.ENOSPC)

		faults.storeFaults(Faults{StallDisk: true})
		synced := make(chan error, 1)
		go func() { synced <- file.Sync() }()
		synctest.Wait()
		require.Empty(t, synced)
		faults.storeFaults(Faults{FailSync: true})
		require.ErrorIs(t, <-synced, syscall.EIO)
	})
}

func TestFaultFS_AllowsAsyncWritesOnlyWithoutDiskFault(t *testing.T) {
	faults, path := newInjector(Faults{DropInbound: true}), filepath.Join(t.TempDir(), "segment")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	file, err := newFaultFS(disk.NewOS(), faults).OpenDirect(path)
	require.NoError(t, err)
	defer file.Close()
	require.Equal(t, runtime.GOOS == "linux", file.(disk.AsyncFile).AllowsAsyncWrite())
	for _, fault := range []Faults{{StallDisk: true}, {FillDisk: true}, {FailSync: true}} {
		faults.storeFaults(fault)
		require.False(t, file.(disk.AsyncFile).AllowsAsyncWrite(), "%+v", fault)
	}
}
