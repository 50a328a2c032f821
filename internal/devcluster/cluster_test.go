package devcluster_test

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestMain(m *testing.M) { devtest.RunMain(m) }

func TestCluster_ControlsNodesAndKeepsClusterFileCurrent(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 3, TLS: true})
	killedPID := cluster.GetNodes()[0].PID
	require.NoError(t, cluster.Kill(1))
	require.False(t, cluster.IsRunning(1))
	require.Error(t, cluster.CheckReadiness(t.Context(), 1))
	require.NoError(t, cluster.Restart(1))
	require.NoError(t, cluster.Terminate(2))
	require.NoError(t, cluster.Restart(2))
	require.NoError(t, cluster.Pause(3))
	devtest.WaitReady(t, cluster)
	require.NoError(t, cluster.Resume(3))
	devtest.WaitUntil(t, "node 1 is ready", func() bool { return cluster.CheckReadiness(t.Context(), 1) == nil })
	require.ErrorContains(t, cluster.Kill(4), "expected 1 to 3")

	added, err := cluster.AddNode(devtest.NewContext(t))
	require.NoError(t, err)
	status, err := cluster.GetNodeStatus(t.Context(), added.ID)
	require.NoError(t, err)
	require.Zero(t, status.ClusterId)
	require.NotEqual(t, nodev1.NodeStatus_STATE_ACTIVE, status.State)

	nodes, err := devcluster.ReadFile(cluster.GetFilePath())
	require.NoError(t, err)
	expectedNodes := cluster.GetNodes()
	for index := range expectedNodes[:3] {
		expectedNodes[index].Command = slices.Concat(expectedNodes[index].Command, []string{"--cluster-id", fmt.Sprint(cluster.GetShape().ClusterID)})
	}
	require.Equal(t, expectedNodes, nodes)
	require.NotEqual(t, killedPID, nodes[0].PID)

	require.NoError(t, cluster.CheckProcesses())
	require.NoError(t, syscall.Kill(added.PID, syscall.SIGKILL))
	devtest.WaitUntil(t, "the exit is reported", func() bool { return cluster.CheckProcesses() != nil })
}

func TestStart_IgnoresTheCertificatesOfTheShell(t *testing.T) {
	t.Setenv("ONELOG_TLS_CA", "absent.crt")
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
	require.NotZero(t, cluster.GetShape().ClusterID)
}

func TestStart_ReportsNodeLogWhenNodeExits(t *testing.T) {
	_, err := devcluster.Start(devtest.NewContext(t), devcluster.Options{
		Binary: devtest.BuildBinary(t), DataDirectory: t.TempDir(), ServerArguments: []string{"--no-such-flag"},
	})
	require.ErrorContains(t, err, "unknown flag: --no-such-flag")
}

// startDev runs the dev command until it has written the cluster file.
func startDev(t *testing.T, directory string) (*exec.Cmd, []devcluster.Node) {
	t.Helper()
	var output bytes.Buffer
	dev := exec.CommandContext(t.Context(), devtest.BuildBinary(t),
		"dev", "--data-dir", directory, "--timeout", devtest.GetTimeout(t).String(), "--", "--log-segment-size", "1MiB")
	dev.Stdout, dev.Stderr = &output, &output
	require.NoError(t, dev.Start())
	t.Cleanup(func() {
		_ = dev.Wait() // the test may have waited already
		t.Log(output.String())
	})
	var nodes []devcluster.Node
	devtest.WaitUntil(t, "the cluster file exists", func() bool {
		nodes, _ = devcluster.ReadFile(filepath.Join(directory, "cluster.json"))
		return nodes != nil
	})
	return dev, nodes
}

func runCommand(t *testing.T, endpoint string, arguments ...string) string {
	t.Helper()
	arguments = append(arguments, "--endpoints", endpoint, "--timeout", devtest.GetTimeout(t).String())
	output, err := exec.CommandContext(t.Context(), devtest.BuildBinary(t), arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func isAnyListening(nodes []devcluster.Node) bool {
	for _, node := range nodes {
		if connection, err := net.Dial("tcp", node.ClientAddress); err == nil {
			connection.Close()
			return true
		}
	}
	return false
}

func TestDev_ReopensDataAndEndsItsNodes(t *testing.T) {
	// The first start chooses free ports, and keeps them reserved.
	directory := t.TempDir()
	first := devtest.StartCluster(t, devcluster.Options{DataDirectory: directory, NodeCount: 3})
	runCommand(t, first.GetEndpoints()[0], "put", "greeting", "hello")
	for _, node := range first.GetNodes() {
		require.NoError(t, first.Kill(node.ID))
	}
	require.NoError(t, os.Remove(first.GetFilePath()))

	dev, nodes := startDev(t, directory)
	require.Len(t, nodes, 3)
	require.Contains(t, runCommand(t, nodes[1].ClientAddress, "get", "greeting"), "hello")
	output, err := exec.CommandContext(t.Context(), devtest.BuildBinary(t), "dev", "--data-dir", directory).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), fmt.Sprintf("ports %d to", first.GetShape().BasePort))
	require.FileExists(t, first.GetFilePath())

	require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
	require.NoError(t, dev.Wait())
	require.False(t, isAnyListening(nodes))

	if runtime.GOOS == "linux" {
		dev, nodes = startDev(t, directory)
		require.NoError(t, dev.Process.Kill())
		devtest.WaitUntil(t, "no node listens", func() bool { return !isAnyListening(nodes) })
	}
}
