package marker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// openLog is a start that ends before StartBoot, unless action calls that.
func openLog(t *testing.T, device *simdisk.Disk, m *Marker, action func(*logstore.Store)) {
	log, err := logstore.Open(logstore.Options{FS: device.Mount(), Directory: "/log", SegmentSize: 64 << 10, OnBoot: func(boots []logstore.Position) error {
		m.PrepareBoot(boots)
		return nil
	}})
	require.NoError(t, err)
	action(log)
	require.NoError(t, log.Close())
}

func TestPrepareBoot_KeepsEvidenceOnlyThroughItsOwnInterruptedStarts(t *testing.T) {
	device, original := simdisk.New(1), new(Marker)
	runBoot(t, device, original, original.StartNewLog)
	earlierBoot := device.Clone()
	earlierOffset := runBoot(t, device, original, original.StartBoot)
	otherBoot := earlierBoot.Clone()
	runBoot(t, otherBoot, new(Marker), func(*logstore.Store) {})

	interrupt := func(*logstore.Store) {}
	for name, started := range map[string]*simdisk.Disk{"current": device, "earlier boot": earlierBoot, "earlier offset": earlierOffset, "other boot": otherBoot} {
		for count := 1; count <= 3; count++ {
			copied, m := started.Clone(), original.Clone()
			for range count {
				openLog(t, copied, m, interrupt)
			}
			openLog(t, copied, m, m.StartBoot)
			require.Equal(t, name == "current", m.IsCurrent(1), "%s after %d interrupted starts", name, count)
		}
	}

	// This copy is from the start of a run on another machine.
	copied, m := device.Clone(), original.Clone()
	openLog(t, device.Clone(), m, interrupt)
	openLog(t, copied, new(Marker), interrupt)
	openLog(t, copied, m, m.StartBoot)
	require.False(t, m.IsCurrent(1), "a boot of another machine")

	// The last frame of the marked boot was lost after the interrupted start.
	m = original.Clone()
	marked := m.GetPosition()
	interrupted := logstore.Position{BootNumber: marked.BootNumber + 1, BootID: 7, Offset: marked.Offset}
	m.PrepareBoot([]logstore.Position{marked, interrupted})
	interrupted.Offset--
	m.PrepareBoot([]logstore.Position{marked, interrupted, {BootNumber: marked.BootNumber + 2, BootID: 8, Offset: interrupted.Offset}})
	require.Equal(t, marked, m.GetPosition())
}
