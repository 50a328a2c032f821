package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/retry"
)

// progressError is the error of an attempt that got further than all earlier ones.
type progressError struct{ error }

func (e progressError) Unwrap() error { return e.error }

func hasProgress(err error) bool {
	_, found := errors.AsType[progressError](err)
	return found
}

// MarkProgress returns nil, or an error that restarts the timeout of the RetryPolicy.
func MarkProgress(err error) error {
	if err == nil {
		return nil
	}
	return progressError{err}
}

// RetryPolicy bounds each step of an operation whose total duration the caller cannot know.
type RetryPolicy struct {
	// Timeout is the running time for which a step is repeated without progress.
	// With 0, only the context ends the retries.
	Timeout time.Duration
	// OnRetry may be nil. It is called concurrently, with the time since the step's first failure.
	OnRetry func(err error, elapsed time.Duration)
}

type retryPolicyKey struct{}

// WithRetryPolicy applies policy to every Retry under the returned context.
func WithRetryPolicy(ctx context.Context, policy RetryPolicy) context.Context {
	return context.WithValue(ctx, retryPolicyKey{}, policy)
}

func getRetryPolicy(ctx context.Context) RetryPolicy {
	policy, _ := ctx.Value(retryPolicyKey{}).(RetryPolicy)
	return policy
}

// LimitAttemptTimeout returns timeout, or that of the RetryPolicy if it is shorter.
func LimitAttemptTimeout(ctx context.Context, timeout time.Duration) time.Duration {
	if limit := getRetryPolicy(ctx).Timeout; limit > 0 {
		return min(timeout, limit)
	}
	return timeout
}

// Retry is the retry loop of all administrative operations. It repeats attempt until that
// succeeds or fails permanently, ctx ends, or the timeout of the RetryPolicy expires.
//
// That timeout starts at the first failure and interrupts no attempt, because a transfer
// may take hours. So attempt bounds its own waits. It must be idempotent.
func Retry(ctx context.Context, attempt func() error) error {
	policy := getRetryPolicy(ctx)
	if policy.Timeout == 0 {
		return retry.Run(ctx, attempt)
	}
	var timeoutCtx context.Context
	var failureTime time.Time
	stopTimeout := func() {}
	defer func() { stopTimeout() }()
	return retry.Run(ctx, func() error {
		err := attempt()
		switch {
		case err == nil || retry.IsPermanent(err) || ctx.Err() != nil:
		case timeoutCtx == nil || hasProgress(err):
			stopTimeout()
			timeoutCtx, stopTimeout = WithRunningTimeout(ctx, policy.Timeout)
			failureTime = time.Now()
		case timeoutCtx.Err() != nil:
			return retry.MarkPermanent(fmt.Errorf("%w; last error: %w", context.Cause(timeoutCtx), err))
		case policy.OnRetry != nil:
			policy.OnRetry(err, time.Since(failureTime))
		}
		return err
	})
}
