package process_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
)

// Before and after each fault, the log is written asynchronously.
func TestDiskFaults_FailNoClientAndLoseNoWrite(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{Binary: devtest.BuildPackage(t, faultnode.MainPackage)})
	c.CommandBinary = devtest.BuildBinary(t)
	load := c.StartLoad()
	for index, test := range []struct {
		faults          faultnode.Faults
		expectedMessage string
	}{
		{faultnode.Faults{StallDisk: true}, "the log is stalled"},
		{faultnode.Faults{FillDisk: true}, "no space left on device"},
		{faultnode.Faults{FailSync: true}, "input/output error"},
	} {
		node := c.GetNodes()[index]
		require.NoError(t, faultnode.SetFaults(c.Cluster, node.ID, test.faults))
		devtest.WaitUntil(t, test.expectedMessage, func() bool { return strings.Contains(node.ReadLogTail(1<<20), test.expectedMessage) })
		load.WaitForProgress()
		if test.faults.FailSync {
			devtest.WaitUntil(t, "the exit after a failed sync", func() bool { return !c.IsRunning(node.ID) })
		}
		require.NoError(t, faultnode.SetFaults(c.Cluster, node.ID, faultnode.Faults{}))
		if test.faults.FailSync {
			require.NoError(t, c.Restart(node.ID))
		}
		devtest.WaitReady(t, c.Cluster)
	}
	load.Stop()
}
