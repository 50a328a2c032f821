package devtest

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/devcluster"
)

const (
	pollInterval = 10 * time.Millisecond
	// maxCleanupMargin is the time that a failed test gets to stop its nodes and
	// print their logs, before "go test -timeout" ends the process.
	maxCleanupMargin = 30 * time.Second
	// unlimitedTimeout applies to benchmarks, and under "go test -timeout 0".
	unlimitedTimeout = math.MaxInt32 * time.Millisecond
)

// GetTimeout returns the time until shortly before the test's deadline. A host can
// stall for any time, so real-process tests use no shorter timeout for a step that
// must succeed. It must not be called in a synctest bubble.
func GetTimeout(t testing.TB) time.Duration {
	if test, isTest := t.(*testing.T); isTest {
		if deadline, hasDeadline := test.Deadline(); hasDeadline {
			remaining := time.Until(deadline)
			return (remaining - min(maxCleanupMargin, remaining/4)).Truncate(time.Millisecond)
		}
	}
	return unlimitedTimeout
}

// NewContext returns a context that ends with the test, or after GetTimeout.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), GetTimeout(t))
	t.Cleanup(cancel)
	return ctx
}

// NewHostClock returns a clock that excludes stalls of this process and of the disk that holds the test's directories.
func NewHostClock(t testing.TB) clock.Host {
	t.Helper()
	file, err := os.Create(filepath.Join(t.TempDir(), "sync-probe"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return clock.NewHost(file)
}

// WaitReady fails the test unless the cluster becomes ready within GetTimeout.
func WaitReady(t testing.TB, cluster *devcluster.Cluster) {
	t.Helper()
	require.NoError(t, cluster.WaitReady(NewContext(t)))
}

// WaitUntil polls condition on the calling goroutine, and fails the test after GetTimeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for ctx := NewContext(t); !condition(); {
		require.NoError(t, clock.Sleep(ctx, pollInterval), "wait until: %s", description)
	}
}
