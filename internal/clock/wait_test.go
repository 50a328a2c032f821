package clock

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var errNotReady = errors.New("not ready")

func TestWaitUntil_StopsAtFirstSuccess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callCount := 0
		require.NoError(t, WaitUntil(t.Context(), time.Second, func() error {
			if callCount++; callCount < 3 {
				return errNotReady
			}
			return nil
		}))
		require.Equal(t, 3, callCount)
	})
}

func TestWaitUntil_KeepsEarlierErrorWhenContextEndsDuringCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		callCount := 0
		require.ErrorIs(t, WaitUntil(ctx, time.Second, func() error {
			if callCount++; callCount == 1 {
				return errNotReady
			}
			cancel()
			return ctx.Err()
		}), errNotReady)
	})
}
