package retry

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// progressError is the error of an attempt that got further than all earlier ones.
type progressError struct {
	error
	isWaiting bool
}

func (e progressError) Unwrap() error { return e.error }

// HasProgress reports whether err wraps a result of MarkProgress.
func HasProgress(err error) bool {
	_, found := errors.AsType[progressError](err)
	return found
}

// MarkProgress returns nil, or an error that restarts the timeout of the Policy.
func MarkProgress(err error) error {
	if err == nil {
		return nil
	}
	return progressError{error: err}
}

// MarkWaiting is MarkProgress for the failure of an attempt that waits for the progress of others. OnRetry gets it.
func MarkWaiting(err error) error { return progressError{error: err, isWaiting: true} }

// Policy bounds each step of an operation whose total duration the caller cannot know.
type Policy struct {
	// Timeout is the running time for which a step is repeated without progress.
	// With 0, only the context ends the retries.
	Timeout time.Duration
	// OnRetry may be nil. It is called concurrently, with the time since the step's first failure.
	OnRetry func(err error, elapsed time.Duration)
}

type policyKey struct{}

// WithPolicy applies policy to every RunWithPolicy under the returned context.
func WithPolicy(ctx context.Context, policy Policy) context.Context {
	return context.WithValue(ctx, policyKey{}, policy)
}

// GetPolicy returns the zero value unless ctx has a policy.
func GetPolicy(ctx context.Context) Policy {
	policy, _ := ctx.Value(policyKey{}).(Policy)
	return policy
}

// RunWithPolicy repeats attempt until that
// succeeds or fails permanently, ctx ends, or the timeout of the Policy expires.
//
// That timeout starts at the first failure and interrupts no attempt, because a transfer
// may take hours. So attempt bounds its own waits. It must be idempotent.
func RunWithPolicy(ctx context.Context, attempt func() error) error {
	policy := GetPolicy(ctx)
	if policy.Timeout == 0 {
		return Run(ctx, attempt)
	}
	var timeoutCtx context.Context
	var failureTime time.Time
	stopTimeout := func() {}
	defer func() { stopTimeout() }()
	return Run(ctx, func() error {
		err := attempt()
		switch {
		case err == nil || IsPermanent(err) || ctx.Err() != nil:
		case timeoutCtx == nil || HasProgress(err):
			stopTimeout()
			timeoutCtx, stopTimeout, _ = StartRunningTimer(ctx, policy.Timeout)
			if progress, _ := errors.AsType[progressError](err); !progress.isWaiting || failureTime.IsZero() {
				failureTime = time.Now()
			} else if policy.OnRetry != nil {
				policy.OnRetry(err, time.Since(failureTime))
			}
		case timeoutCtx.Err() != nil:
			return MarkPermanent(fmt.Errorf("%w; last error: %w", context.Cause(timeoutCtx), err))
		case policy.OnRetry != nil:
			policy.OnRetry(err, time.Since(failureTime))
		}
		return err
	})
}
