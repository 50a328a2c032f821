package devcluster_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// stopAnHourAgo stops the nodes, and lowers their stored times, whose format is in docs/internals/formats.md.
func stopAnHourAgo(t *testing.T, nodes *devcluster.Cluster) {
	require.NoError(t, nodes.Stop())
	for _, node := range nodes.GetNodes() {
		path := filepath.Join(node.DataDirectory, "cluster-time")
		payload, err := disk.ReadInPlace(disk.NewOS(), path)
		require.NoError(t, err)
		binary.LittleEndian.PutUint64(payload[16:], binary.LittleEndian.Uint64(payload[16:])-uint64(time.Hour.Milliseconds()))
		require.NoError(t, disk.WriteInPlace(disk.NewOS(), path, payload))
	}
}

func TestDev_AcceptsTheWallClockAfterALongStop(t *testing.T) {
	const advice = `run "onelog accept-clock"`
	options := devcluster.Options{DataDirectory: t.TempDir(), NodeCount: 3}
	stopAnHourAgo(t, devtest.StartCluster(t, options))

	reopened := devtest.StartCluster(t, options)
	endpoint := reopened.GetEndpoints()[0]
	require.Contains(t, runCommand(t, endpoint, "status"), advice)
	for range 2 {
		require.Contains(t, runCommand(t, endpoint, "incr", "balance", "100", "--idempotency-key", "payment"), "100")
	}
	for _, node := range reopened.GetNodes() {
		require.NoError(t, reopened.Kill(node.ID))
	}
	require.NoError(t, os.Remove(reopened.GetFilePath()))

	startDev(t, options.DataDirectory)
	devtest.WaitUntil(t, "the acceptance", func() bool {
		output := runCommand(t, endpoint, "status")
		return strings.Contains(output, "Writes work") && !strings.Contains(output, advice)
	})
}
