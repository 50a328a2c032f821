package devcluster

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

func TestResolveShape_LimitsDefaultReplicasToNodes(t *testing.T) {
	shape, err := resolveShape(Options{DataDirectory: t.TempDir(), NodeCount: 3})
	require.NoError(t, err)
	require.Equal(t, Shape{Version: shapeVersion, NodeCount: 3, ShardCount: DefaultShardCount, ReplicaCount: 3}, shape)
}

func TestResolveShape_KeepsExistingShapeAndRefusesAnother(t *testing.T) {
	directory := t.TempDir()
	existing := Shape{Version: shapeVersion, NodeCount: 7, ShardCount: 9, ReplicaCount: 3, BasePort: 12000, TLS: true, Initialized: true}
	require.NoError(t, writeShape(directory, existing))
	shape, err := resolveShape(Options{DataDirectory: directory, NodeCount: 7})
	require.NoError(t, err)
	require.Equal(t, existing, shape)
	_, err = resolveShape(Options{DataDirectory: directory, ShardCount: 10})
	require.ErrorContains(t, err, "has shard count 9, not 10")

	existing.Version++
	require.NoError(t, writeShape(directory, existing))
	_, err = resolveShape(Options{DataDirectory: directory})
	require.ErrorIs(t, err, disk.ErrNewerFormat)
}

func TestStart_RefusesInvalidOptionsWithoutCreatingFiles(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for expected, options := range map[string]Options{
		"node count is -1":                     {NodeCount: -1},
		"replica count 5 exceeds node count 3": {NodeCount: 3, ReplicaCount: 5},
		"shard count is 70000":                 {ShardCount: 70000},
		"need ports above 65535":               {BasePort: 65530},
		"must be free":                         {BasePort: listener.Addr().(*net.TCPAddr).Port},
	} {
		options.Binary, options.DataDirectory = "onelog", filepath.Join(t.TempDir(), "data")
		_, err := Start(t.Context(), options)
		require.ErrorContains(t, err, expected)
		_, err = os.Stat(options.DataDirectory)
		require.ErrorIs(t, err, os.ErrNotExist)
	}
}

func TestGetSizingArguments_StaysWithinHalfOfHostMemory(t *testing.T) {
	for _, test := range []struct {
		nodeCount, cpuCount int
		memoryBytes         uint64
		expected            string
	}{
		{45, 32, 125 << 30, "--memory-budget 800MiB"},
		{5, 8, 8 << 30, "--memory-budget 500MiB"},
	} {
		require.Contains(t, strings.Join(getSizingArguments(test.nodeCount, test.cpuCount, test.memoryBytes), " "), test.expected)
	}
}
