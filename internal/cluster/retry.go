package cluster

import (
	"context"
	"time"

	"github.com/dorellpay/onelog/internal/retry"
)

// RetryPolicy bounds each step of an administrative operation, and each request to an object store.
type RetryPolicy = retry.Policy

// MarkProgress returns nil, or an error that restarts the timeout of the RetryPolicy.
func MarkProgress(err error) error { return retry.MarkProgress(err) }

// WithRetryPolicy applies policy to every Retry under the returned context.
func WithRetryPolicy(ctx context.Context, policy RetryPolicy) context.Context {
	return retry.WithPolicy(ctx, policy)
}

// LimitAttemptTimeout returns timeout, or that of the RetryPolicy if it is shorter.
func LimitAttemptTimeout(ctx context.Context, timeout time.Duration) time.Duration {
	if limit := retry.GetPolicy(ctx).Timeout; limit > 0 {
		return min(timeout, limit)
	}
	return timeout
}

// Retry is the retry loop of all administrative operations.
func Retry(ctx context.Context, attempt func() error) error { return retry.RunWithPolicy(ctx, attempt) }
