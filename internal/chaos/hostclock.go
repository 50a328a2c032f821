package chaos

import (
	"context"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
)

const (
	hostTickInterval = 100 * time.Millisecond
	// stallThreshold is the length of a tick from which the host counts as stalled.
	stallThreshold = time.Second
)

// hostClock measures the time in which this process runs and its disk completes syncs.
// The nodes can make no progress at other times, so a stalled host causes no violation.
type hostClock struct {
	// syncDisk is nil if the nodes use other disks.
	syncDisk func()
}

// sleepFor counts a stall of any length as one tick.
func (c hostClock) sleepFor(ctx context.Context, duration time.Duration) error {
	for duration > 0 {
		startTime, tick := time.Now(), min(duration, hostTickInterval)
		if err := clock.Sleep(ctx, tick); err != nil {
			return err
		}
		if c.syncDisk != nil {
			c.syncDisk()
		}
		if elapsed := time.Since(startTime); elapsed < stallThreshold {
			tick = elapsed
		}
		duration -= tick
	}
	return ctx.Err()
}

// startTimeout returns a context that ends after timeout on this clock.
func (c hostClock) startTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_ = c.sleepFor(ctx, timeout) // fails only if ctx has ended
	}()
	return ctx, cancel
}
