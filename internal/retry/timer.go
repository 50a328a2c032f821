package retry

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
)

const (
	// TimerTick is the most that one pause of this process adds to its running time.
	TimerTick = 100 * time.Millisecond
	// MinPause is the excess of elapsed time over running time that indicates a pause.
	MinPause = time.Second
)

// timeoutError is the cause with which a running timeout ends its context.
type timeoutError time.Duration

func (e timeoutError) Error() string { return fmt.Sprintf("timeout after %s", time.Duration(e)) }

func (timeoutError) Unwrap() error { return context.DeadlineExceeded }

// StartRunningTimer is like context.WithTimeout, but does not count the time for which this process is paused.
func StartRunningTimer(parent context.Context, timeout time.Duration) (_ context.Context, _ context.CancelFunc, hasPaused func() bool) {
	ctx, cancel := context.WithCancelCause(parent)
	startTime := time.Now()
	var runningTime atomic.Int64
	go func() {
		for remaining := timeout; remaining > 0 && clock.Sleep(ctx, min(remaining, TimerTick)) == nil; remaining -= TimerTick {
			runningTime.Add(int64(TimerTick))
		}
		cancel(timeoutError(timeout))
	}()
	return ctx, func() { cancel(nil) }, func() bool { return time.Since(startTime)-time.Duration(runningTime.Load()) > MinPause }
}
