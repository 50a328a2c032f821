package devcluster_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// startUnrecordedCluster returns a running cluster whose shape file is that of a
// first start in progress.
func startUnrecordedCluster(t *testing.T, options devcluster.Options) *devcluster.Cluster {
	cluster := devtest.StartCluster(t, options)
	path := filepath.Join(options.DataDirectory, "shape.json")
	shape, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(shape), `"initialized": true`)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(shape, &fields))
	fields["initialized"] = false
	delete(fields, "cluster_id")
	shape, err = json.Marshal(fields)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, shape, 0o600))
	return cluster
}

func TestStart_SucceedsAfterInterruptedFirstStart(t *testing.T) {
	for name, interrupt := range map[string]func(directory string) error{
		"first node joined": os.RemoveAll,
		"stores incomplete": func(directory string) error { return os.WriteFile(filepath.Join(directory, "discard"), nil, 0o600) },
		"deletion started":  func(directory string) error { return os.Remove(filepath.Join(directory, "identity")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := devcluster.Options{DataDirectory: t.TempDir(), NodeCount: 3}
			first := startUnrecordedCluster(t, options)
			for _, node := range first.GetNodes() {
				require.NoError(t, first.Kill(node.ID))
			}
			for _, node := range first.GetNodes()[1:] {
				require.NoError(t, interrupt(node.DataDirectory))
			}
			runCommand(t, devtest.StartCluster(t, options).GetEndpoints()[0], "put", "greeting", "hello")
		})
	}
}

func TestStart_KeepsDataWhenAllNodesJoinedBeforeInterruption(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{DataDirectory: t.TempDir(), NodeCount: 3}
	first := startUnrecordedCluster(t, options)
	runCommand(t, first.GetEndpoints()[0], "put", "greeting", "hello")
	for _, node := range first.GetNodes() {
		require.NoError(t, first.Kill(node.ID))
	}
	require.Contains(t, runCommand(t, devtest.StartCluster(t, options).GetEndpoints()[0], "get", "greeting"), "hello")
}

func TestStart_DeletesNothingWhileFirstStartIsRunning(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Binary: devtest.BuildBinary(t), DataDirectory: t.TempDir(), NodeCount: 1}
	directory := startUnrecordedCluster(t, options).GetNodes()[0].DataDirectory
	require.NoError(t, os.Remove(filepath.Join(directory, "identity")))
	_, err := devcluster.Start(t.Context(), options)
	require.ErrorContains(t, err, "is locked by another process")
	require.FileExists(t, filepath.Join(directory, "topology"))
}
