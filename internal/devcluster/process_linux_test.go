package devcluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestPause_ReturnsOnceEveryThreadHasStopped(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	for range 100 {
		require.NoError(t, cluster.Pause(1))
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", cluster.GetNodes()[0].PID))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			// A thread that was exiting may be gone or dead.
			status, _ := os.ReadFile(path)
			require.NotRegexp(t, `State:\s+[RSD]`, string(status))
		}
		require.NoError(t, cluster.Resume(1))
	}
}
