// Package retry repeats an attempt until it succeeds, fails permanently or its context ends.
package retry

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
)

// The delay between attempts doubles from minDelay to maxDelay, with jitter.
const minDelay, maxDelay = 20 * time.Millisecond, time.Second

type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// MarkPermanent returns err as an error that no retry fixes. It returns nil for nil.
func MarkPermanent(err error) error {
	if err == nil {
		return nil
	}
	return permanentError{err}
}

// IsPermanent reports whether err wraps a marked error. An error that joins several, such as
// those of alternative addresses, is permanent only if all of them are.
func IsPermanent(err error) bool {
	for ; err != nil; err = errors.Unwrap(err) {
		switch current := err.(type) { //nolint:errorlint // errors.As would accept any one of the joined errors.
		case permanentError:
			return true
		case interface{ Unwrap() []error }:
			return !slices.ContainsFunc(current.Unwrap(), func(joined error) bool { return !IsPermanent(joined) })
		}
	}
	return false
}

// Run calls attempt until it returns nil or a permanent error. If ctx ends first, the result wraps the
// context's error and that of the last attempt which ctx did not interrupt, or else that of the only one.
func Run(ctx context.Context, attempt func() error) error {
	var lastError error
	for delay := minDelay; ; delay = min(2*delay, maxDelay) {
		err := attempt()
		if err == nil || IsPermanent(err) {
			return err
		}
		if lastError == nil || !hasEnded(ctx) {
			lastError = err
		}
		if err := clock.Sleep(ctx, delay-rand.N(delay/2)); err != nil {
			return fmt.Errorf("%w; last error: %w", err, lastError)
		}
	}
}

// hasEnded also compares the deadline, which gRPC can notice before the context's timer has run.
func hasEnded(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return ctx.Err() != nil || hasDeadline && !time.Now().Before(deadline)
}
