package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestRetry_CountsOnlyTheTimeWithoutProgress(t *testing.T) {
	const timeout, transferDuration, transferCount = time.Minute, time.Hour, 3
	synctest.Test(t, func(t *testing.T) {
		errBroken, attemptCount, startTime := errors.New("the stream broke"), 0, time.Now()
		err := cluster.Retry(cluster.WithRetryPolicy(t.Context(), cluster.RetryPolicy{Timeout: timeout}), func() error {
			if attemptCount++; attemptCount > transferCount {
				return errBroken
			}
			time.Sleep(transferDuration)
			return cluster.MarkProgress(errBroken)
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorIs(t, err, errBroken)
		expectedTime := startTime.Add(transferCount*transferDuration + timeout)
		require.WithinRange(t, time.Now(), expectedTime, expectedTime.Add(2*time.Second))
	})
}

// The test stops its own process, so it must not run in parallel with others.
func TestProbeNode_TakesNoFailureAfterItsOwnPauseForEvidence(t *testing.T) {
	callCount := 0
	require.NoError(t, cluster.ProbeNode(t.Context(), 3*time.Second, func(ctx context.Context) error {
		if callCount++; callCount > 1 {
			return ctx.Err()
		}
		pause := fmt.Sprintf("kill -STOP %[1]d; sleep 4; kill -CONT %[1]d", os.Getpid())
		require.NoError(t, exec.CommandContext(t.Context(), "sh", "-c", pause).Run())
		return errors.New("the handshake has timed out")
	}))
	require.Equal(t, 2, callCount)
}

func TestTimeoutFlag_BoundsRetriesAndNamesTheAddress(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	address := devtest.ReserveAddresses(t)[0]
	for _, arguments := range [][]string{{"status", "--endpoints", address}, {"init", "--replicas", "1", address}, {"node", "add", address}} {
		c.RequireTimeout(address+": connect: connection refused", arguments...)
	}
	c.RequireFailure("missing port in address", "status", "--endpoints", "127.0.0.1")
	c.RequireFailure("missing port in address", "node", "add", "127.0.0.1")
	c.RequireFailure("--timeout is 0s, expected a positive duration", "status", "--timeout", "0")
}
