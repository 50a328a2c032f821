package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/kv"
)

// The age is negative if the clock that has dated the backup is ahead of the one that restores it.
func TestComputeVersionGap_SeparatesTwoRestoresOfABackupOfAnyAge(t *testing.T) {
	const interval, year = time.Minute, 365 * 24 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		for _, age := range []time.Duration{year, 0, -interval / 2, -time.Hour, -year} {
			manifest := &archive.Manifest{StartTime: time.Now().Add(-age)}
			first := computeVersionGap(manifest)
			time.Sleep(interval)
			second := computeVersionGap(manifest)
			require.GreaterOrEqual(t, min(first, second), uint64(kv.VersionGap), "age %s", age)
			require.GreaterOrEqual(t, max(first, second)-min(first, second), uint64(interval.Microseconds()), "age %s", age)
		}
	})
}
