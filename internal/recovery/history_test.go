package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
)

// The later recovery copies a replica that lacks more writes than microseconds have passed.
func TestComputeRecoveredCounter_ExceedsTheVersionsAfterAnEarlierRecovery(t *testing.T) {
	const missingWriteCount = 1 << 32
	firstTime := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	// The last counter follows an import, and exceeds the time.
	for _, lastVersion := range []uint64{0, backup.VersionGap, 1 << 62} {
		first := computeRecoveredCounter(lastVersion+missingWriteCount, firstTime)
		require.Greater(t, first, lastVersion+missingWriteCount+backup.VersionGap)
		require.GreaterOrEqual(t, computeRecoveredCounter(lastVersion, firstTime.Add(time.Second)), first+1_000_000)
	}
}
