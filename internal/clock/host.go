package clock

import (
	"context"
	"os"
	"time"
)

const (
	hostTickInterval = 100 * time.Millisecond
	// stallThreshold is the length of a tick from which the host counts as stalled.
	stallThreshold = time.Second
)

// Host measures the time in which this process runs and its disk completes syncs.
// Nodes on the same host can make no progress at other times.
type Host struct {
	// SyncDisk is nil if the nodes use other disks.
	SyncDisk func()
}

// NewHost returns a Host that observes a disk by overwriting file.
func NewHost(file *os.File) Host {
	return Host{SyncDisk: func() {
		// Only the duration matters: the nodes report a failing disk.
		_, _ = file.WriteAt([]byte{0}, 0)
		_ = file.Sync()
	}}
}

// runTick sleeps for duration and syncs the disk, unless ctx ends first.
func (h Host) runTick(ctx context.Context, duration time.Duration) {
	if Sleep(ctx, duration) == nil && h.SyncDisk != nil {
		h.SyncDisk()
	}
}

// SleepFor counts a stall of any length as one tick.
func (h Host) SleepFor(ctx context.Context, duration time.Duration) error {
	for duration > 0 && ctx.Err() == nil {
		startTime, tick := time.Now(), min(duration, hostTickInterval)
		h.runTick(ctx, tick)
		if elapsed := time.Since(startTime); elapsed < stallThreshold {
			tick = elapsed
		}
		duration -= tick
	}
	return ctx.Err()
}

// StartTimeout returns a context that ends after timeout on this clock.
func (h Host) StartTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_ = h.SleepFor(ctx, timeout) // fails only if ctx has ended
	}()
	return ctx, cancel
}

// MeasureStalls calls action, and returns the total length of the stalls that overlapped the call.
func (h Host) MeasureStalls(action func()) time.Duration {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	result, startTime := make(chan time.Duration, 1), time.Now()
	go func() {
		var stallTime time.Duration
		// The ticks leave no gap, and the last one ends after action.
		for isLast := false; !isLast; {
			h.runTick(ctx, hostTickInterval)
			isLast = ctx.Err() != nil
			elapsed := time.Since(startTime)
			if startTime = startTime.Add(elapsed); elapsed >= stallThreshold {
				stallTime += elapsed
			}
		}
		result <- stallTime
	}()
	action()
	cancel()
	return <-result
}
