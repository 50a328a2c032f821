package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// The later recovery copies a replica that lacks more writes than microseconds have passed.
func TestSkipIssuedVersions_ExceedsTheVersionsAfterAnEarlierRecovery(t *testing.T) {
	const missingWriteCount = 1 << 32
	firstTime := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	// The last counter follows an import, and exceeds the time.
	for _, lastVersion := range []uint64{0, VersionGap, 1 << 62} {
		first := SkipIssuedVersions(lastVersion+missingWriteCount, firstTime)
		require.Greater(t, first, lastVersion+missingWriteCount+VersionGap)
		require.GreaterOrEqual(t, SkipIssuedVersions(lastVersion, firstTime.Add(time.Second)), first+1_000_000)
	}
}

// Each history continues from a copy of any earlier one.
func TestSkipIssuedVersions_ExceedsTheVersionsOfAllEarlierHistories(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		now, copies, highest := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), []uint64{0}, uint64(0)
		for range 10 {
			counter := SkipIssuedVersions(rapid.SampledFrom(copies).Draw(t, "copy"), now)
			require.Greater(t, counter, highest)
			duration := time.Duration(rapid.Int64Range(2, 1e7).Draw(t, "seconds")) * time.Second
			now = now.Add(duration)
			highest = counter + rapid.Uint64Range(0, uint64(duration.Microseconds())).Draw(t, "writeCount")
			copies = append(copies, counter, highest)
		}
		// An import of the previous release, and each of its recoveries, has added the Unix time in microseconds.
		require.Greater(t, SkipIssuedVersions(0, now), 100*uint64(now.UnixMicro()))
	})
}
