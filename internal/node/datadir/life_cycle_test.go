package datadir

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

var testIdentity = &nodev1.Identity{ClusterId: 1, NodeId: 2, StoreId: 3}

// beginTestStore returns a directory whose creation has written a file to each subdirectory.
func beginTestStore(t *testing.T) Directory {
	d, lock, err := Open(simdisk.New(1).Mount(), "data", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, lock.Close()) })
	require.NoError(t, d.BeginCreation(testIdentity.StoreId))
	for _, subdirectory := range []string{LogName, TablesName} {
		require.NoError(t, createEmptyFile(d.fs, d.JoinPath(subdirectory+"/file")))
	}
	return d
}

func createTestStore(t *testing.T) Directory {
	d := beginTestStore(t)
	require.NoError(t, d.FinishCreation(testIdentity, &nodev1.Topology{}))
	identity, err := d.LoadIdentity()
	require.NoError(t, err)
	require.True(t, testIdentity.EqualVT(identity))
	return d
}

func requireNoStore(t *testing.T, d Directory) {
	t.Helper()
	identity, err := d.LoadIdentity()
	require.NoError(t, err)
	require.Nil(t, identity)
	require.NoError(t, d.CheckSubdirectoriesAreEmpty())
	names, err := d.fs.List(d.path)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{LockName, LogName, TablesName}, names)
}

func TestLoadIdentity_ErasesAnInterruptedCreation(t *testing.T) { requireNoStore(t, beginTestStore(t)) }

func TestLoadIdentity_ErasesNothingWhileAVolumeIsOfAnotherStore(t *testing.T) {
	d := createTestStore(t)
	require.NoError(t, d.BeginErasure([]uint64{testIdentity.StoreId}))
	ownLabel, otherLabel := d.JoinPath(TablesName+"/"+formatStoreLabel(testIdentity.StoreId)), d.JoinPath(TablesName+"/"+formatStoreLabel(4))
	require.NoError(t, d.fs.Rename(ownLabel, otherLabel))
	_, err := d.LoadIdentity()
	require.ErrorIs(t, err, disk.ErrCorrupt)
	for _, name := range []string{LogName + "/file", TablesName + "/file", identityName} {
		isFound, err := d.hasFile(name)
		require.NoError(t, err)
		require.True(t, isFound, name)
	}

	require.NoError(t, d.fs.Rename(otherLabel, ownLabel))
	requireNoStore(t, d)
}

func TestRecordDamage_KeepsTheFirstCauseButNoUnmountedVolume(t *testing.T) {
	d := createTestStore(t)
	require.NoError(t, d.fs.RemoveAll(d.JoinPath(LogName)))
	unmountedError := d.CheckSubdirectories(testIdentity)
	require.ErrorIs(t, unmountedError, disk.ErrCorrupt)
	require.NoError(t, d.RecordDamage(unmountedError))
	require.NoError(t, d.CheckDamage())

	require.NoError(t, d.RecordDamage(errors.New("first cause")))
	require.NoError(t, d.RecordDamage(errors.New("second cause")))
	require.ErrorIs(t, d.CheckDamage(), disk.ErrCorrupt)
	require.ErrorContains(t, d.CheckDamage(), "first cause")
}
