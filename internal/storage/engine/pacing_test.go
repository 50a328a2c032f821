package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

func TestPauseMaintenance_ShortensAsLevel0DeepensAndEndsBeforeFlushesStall(t *testing.T) {
	for _, current := range []struct {
		depth          uint64
		isShortOfSpace bool
		work, expected time.Duration
	}{
		{depth: 0, work: 10 * time.Millisecond, expected: 150 * time.Millisecond},
		{depth: 12, work: 10 * time.Millisecond, expected: 150 * time.Millisecond},
		{depth: 18, work: 10 * time.Millisecond, expected: 75 * time.Millisecond},
		{depth: 24, work: 10 * time.Millisecond},
		{depth: 0, work: time.Minute, expected: maxPause},
		{depth: 0, work: 10 * time.Millisecond, isShortOfSpace: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			e := &Engine{ctx: t.Context(), tuning: GetDefaultTuning(), stats: Stats{Level0Depth: current.depth}}
			e.isShortOfSpace.Store(current.isShortOfSpace)
			now := time.Now()
			e.pauseMaintenance(now.Add(-current.work))
			require.Equal(t, current.expected, time.Since(now), "%+v", current)
		})
	}
}

func TestPauseMaintenance_OutlastsACongestionWithinItsLimit(t *testing.T) {
	for _, current := range []struct {
		depth                    uint64
		congestionTime, expected time.Duration
	}{
		{depth: 12, congestionTime: 3 * time.Second, expected: 4 * time.Second},
		{depth: 12, congestionTime: time.Minute, expected: maxCongestionPause},
		{depth: 18, congestionTime: time.Minute, expected: maxCongestionPause / 2},
		{depth: 24, congestionTime: time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			congestion := new(disk.Congestion)
			for range 20_000 {
				congestion.ObserveSync(time.Millisecond)
			}
			e := &Engine{ctx: t.Context(), options: Options{Congestion: congestion}, tuning: GetDefaultTuning(), stats: Stats{Level0Depth: current.depth}}
			now, pause := time.Now(), make(chan time.Duration, 1)
			go func() {
				e.pauseMaintenance(now.Add(-10 * time.Millisecond))
				pause <- time.Since(now)
			}()
			for ; time.Since(now) <= current.congestionTime; time.Sleep(100 * time.Millisecond) {
				congestion.ObserveSync(100 * time.Millisecond)
			}
			require.Equal(t, current.expected, <-pause, "%+v", current)
		})
	}
}
