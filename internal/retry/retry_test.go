package retry_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/retry"
)

var (
	errTransient = errors.New("connection refused")
	errPermanent = retry.MarkPermanent(errors.New("bad certificate"))
)

func TestIsPermanent_RequiresAllJoinedErrorsToBePermanent(t *testing.T) {
	require.True(t, retry.IsPermanent(fmt.Errorf("connect: %w", errors.Join(errPermanent, errPermanent))))
	require.True(t, retry.IsPermanent(retry.MarkPermanent(errors.Join(errPermanent, errTransient))))
	require.False(t, retry.IsPermanent(fmt.Errorf("connect: %w", errors.Join(errPermanent, errTransient))))
	require.False(t, retry.IsPermanent(retry.MarkPermanent(nil)))
}

func TestRun_StopsAtSuccessOrPermanentError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, expected := range []error{nil, errPermanent} {
			endTime := time.Now().Add(time.Hour)
			err := retry.Run(t.Context(), func() error {
				if time.Now().Before(endTime) {
					return errTransient
				}
				return expected
			})
			require.Equal(t, expected, err)
			require.LessOrEqual(t, time.Since(endTime), time.Second)
		}
	})
}

func TestRun_ReportsLastUninterruptedAttemptAtTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		attemptCount := 0
		err := retry.Run(ctx, func() error {
			if attemptCount++; attemptCount <= 3 {
				return fmt.Errorf("attempt %d: %w", attemptCount, errTransient)
			}
			<-ctx.Done()
			return ctx.Err()
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorIs(t, err, errTransient)
		require.ErrorContains(t, err, "attempt 3")
	})
}
