package cluster

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/retry"
)

const (
	// timerTick is the most that one pause of this process adds to its running time.
	timerTick = 100 * time.Millisecond
	// minPause is the excess of elapsed time over running time that indicates a pause.
	minPause = time.Second
)

// timeoutError is the cause with which a running timeout ends its context.
type timeoutError time.Duration

func (e timeoutError) Error() string { return fmt.Sprintf("timeout after %s", time.Duration(e)) }

func (timeoutError) Unwrap() error { return context.DeadlineExceeded }

// WithRunningTimeout is like context.WithTimeout, but does not count the time for which this process
// is paused. A peer cannot be heard during that time, so it is no evidence of the peer's failure.
func WithRunningTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel, _ := startRunningTimer(ctx, timeout)
	return ctx, cancel
}

func startRunningTimer(parent context.Context, timeout time.Duration) (_ context.Context, _ context.CancelFunc, hasPaused func() bool) {
	ctx, cancel := context.WithCancelCause(parent)
	startTime := time.Now()
	var runningTime atomic.Int64
	go func() {
		for remaining := timeout; remaining > 0 && clock.Sleep(ctx, min(remaining, timerTick)) == nil; remaining -= timerTick {
			runningTime.Add(int64(timerTick))
		}
		cancel(timeoutError(timeout))
	}()
	return ctx, func() { cancel(nil) }, func() bool { return time.Since(startTime)-time.Duration(runningTime.Load()) > minPause }
}

// ProbeNode makes a call whose failure is taken as the state of a node, and waits for timeout
// of running time. A pause of this process also expires the timers of connections, so a call
// that fails after one is repeated for the rest of timeout.
func ProbeNode(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	ctx, cancel, hasPaused := startRunningTimer(ctx, timeout)
	defer cancel()
	for {
		if err := call(ctx); err == nil || retry.IsPermanent(err) || !hasPaused() || clock.Sleep(ctx, timerTick) != nil {
			return err
		}
	}
}
