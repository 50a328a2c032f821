package marker

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// runBoot opens the log, passes it to start, and syncs one record. It returns
// a copy of the disk from before that record.
func runBoot(t *testing.T, device *simdisk.Disk, m *Marker, start func(*logstore.Store)) (earlier *simdisk.Disk) {
	log, err := logstore.Open(logstore.Options{FS: device.Mount(), Directory: "/log", Create: true, SegmentSize: 64 << 10})
	require.NoError(t, err)
	start(log)
	earlier = device.Clone()
	var batch logstore.Batch
	batch.Reset(1, 1, logstore.HardState{Term: 1}, 1, 1)
	require.NoError(t, log.WaitDurable(t.Context(), log.Submit(&batch)))
	m.SetOffset(log.GetPosition().Offset)
	require.NoError(t, log.Close())
	return earlier
}

func TestStartBoot_KeepsEvidenceOnlyForTheMarkedLog(t *testing.T) {
	device, m := simdisk.New(1), new(Marker)
	runBoot(t, device, m, m.StartNewLog)
	earlierBoot := device.Clone()
	earlierOffset := runBoot(t, device, m, m.StartBoot)
	// A process without this marker has run, and its last state is unknown.
	unmarkedBoot := device.Clone()
	runBoot(t, unmarkedBoot, new(Marker), func(*logstore.Store) {})

	for name, started := range map[string]*simdisk.Disk{"current": device, "earlier boot": earlierBoot, "earlier offset": earlierOffset, "unmarked boot": unmarkedBoot} {
		clone := m.Clone()
		for range 2 {
			runBoot(t, started, clone, clone.StartBoot)
			require.Equal(t, name == "current", clone.IsCurrent(1), name)
		}
	}
}

func TestMap_SharesAMarkerOnlyAtOneAddress(t *testing.T) {
	directory := t.TempDir()
	first, err := Map(directory, "127.0.0.1:1")
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	require.NoError(t, err)
	first.SetCurrent(70)
	for address, expected := range map[string]bool{"127.0.0.1:1": true, "127.0.0.2:1": false} {
		mapped, err := Map(directory, address)
		require.NoError(t, err)
		require.Equal(t, expected, mapped.IsCurrent(70), address)
		require.False(t, mapped.IsCurrent(6), address)
	}
}

func TestSteadyOffset_IsKeptOnlyThroughBootsOfOneLogInThisRelease(t *testing.T) {
	device, m := simdisk.New(1), new(Marker)
	runBoot(t, device, m, m.StartNewLog)
	_, isKnown := m.GetSteadyOffset()
	require.False(t, isKnown)
	m.SetSteadyOffset(7)
	for range 2 {
		runBoot(t, device, m, m.StartBoot)
	}
	offset, isKnown := m.Clone().GetSteadyOffset()
	require.True(t, isKnown)
	require.EqualValues(t, 7, offset)

	other := m.Clone()
	runBoot(t, simdisk.New(2), other, other.StartNewLog)
	_, isKnown = other.GetSteadyOffset()
	require.False(t, isKnown, "another log")

	runBoot(t, device, m, func(log *logstore.Store) { m.setPosition(log.GetPosition()) })
	runBoot(t, device, m, m.StartBoot)
	_, isKnown = m.GetSteadyOffset()
	require.False(t, isKnown, "an earlier release has run in between")
}
