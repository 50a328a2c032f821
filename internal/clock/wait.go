package clock

import (
	"context"
	"time"
)

// Sleep waits for duration, and returns the context's error if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

// WithDefaultTimeout applies timeout only to a context without a deadline.
func WithDefaultTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, timeout)
}

// WaitUntil calls check every interval until it returns nil. If ctx ends first, it
// returns the last error of a call that ended before ctx, or else that of the only call.
func WaitUntil(ctx context.Context, interval time.Duration, check func() error) error {
	lastErr := check()
	for lastErr != nil && Sleep(ctx, interval) == nil {
		if err := check(); err == nil || ctx.Err() == nil {
			lastErr = err
		}
	}
	return lastErr
}
