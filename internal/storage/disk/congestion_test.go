package disk_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// observeSyncs returns the number of syncs after which the disk was congested.
func observeSyncs(c *disk.Congestion, count int, duration time.Duration) (congestedCount int) {
	for range count {
		time.Sleep(duration)
		if c.ObserveSync(duration); c.GetRemainingTime() > 0 {
			congestedCount++
		}
	}
	return congestedCount
}

func TestCongestion_LastsWhileSyncsAreMuchSlowerThanUsual(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c disk.Congestion
		require.Zero(t, observeSyncs(&c, 20_000, 8*time.Millisecond), "a disk that is always slow")
		require.Zero(t, observeSyncs(&c, 10_000, time.Millisecond))
		require.Zero(t, observeSyncs(&c, 1, 10*time.Millisecond), "one slow sync")
		require.Greater(t, observeSyncs(&c, 1000, 15*time.Millisecond), 995)
		require.Equal(t, 500, observeSyncs(&c, 500, time.Millisecond), "between two stalls")
		observeSyncs(&c, 600, time.Millisecond)
		require.Zero(t, c.GetRemainingTime())
		require.Less(t, observeSyncs(&c, 20_000, 15*time.Millisecond), 10_000, "a disk that stays slower")
	})
}

func TestCongestion_IgnoresVariationBelowAMillisecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c disk.Congestion
		require.Zero(t, observeSyncs(&c, 20_000, 30*time.Microsecond)+observeSyncs(&c, 100, time.Millisecond))
	})
}
