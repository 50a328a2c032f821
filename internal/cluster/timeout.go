package cluster

import (
	"context"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/retry"
)

// WithRunningTimeout is like context.WithTimeout, but does not count the time for which this process
// is paused. A peer cannot be heard during that time, so it is no evidence of the peer's failure.
func WithRunningTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel, _ := retry.StartRunningTimer(ctx, timeout)
	return ctx, cancel
}

// ProbeNode makes a call whose failure is taken as the state of a node, and waits for timeout
// of running time. A pause of this process also expires the timers of connections, so a call
// that fails after one is repeated for the rest of timeout.
func ProbeNode(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	ctx, cancel, hasPaused := retry.StartRunningTimer(ctx, timeout)
	defer cancel()
	for {
		if err := call(ctx); err == nil || retry.IsPermanent(err) || !hasPaused() || clock.Sleep(ctx, retry.TimerTick) != nil {
			return err
		}
	}
}
