// Package devtest starts clusters of real processes in tests.
//
// A package that uses it removes the binaries that it builds with:
//
//	func TestMain(m *testing.M) { devtest.RunMain(m) }
package devtest

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
)

const (
	defaultShardCount    = 8
	logTailBytes         = 8 << 10
	maxParallelTestCount = 4
)

// binaryDirectoryVariable names the environment variable with a directory of prebuilt binaries, so that
// many test processes share one build. The server refuses unknown variables with the prefix ONELOG_.
const binaryDirectoryVariable = "DEVTEST_BINARY_DIRECTORY"

// smallNodeArguments let many clusters share a small machine.
var smallNodeArguments = []string{
	"--cpus", "2", "--workers", "2", "--memory-budget", "300MiB",
	"--log-segment-size", "1MiB", "--log-replay-budget", "16MiB", "--log-retention-budget", "32MiB",
}

var builds struct {
	sync.Mutex
	directory string
	binaries  map[string]string // by package path
}

// RunMain runs the tests and then removes the built binaries. It lowers the default of -parallel,
// because each test runs a whole cluster, and "go test" runs several packages at once.
func RunMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "onelog-devtest-")
	if err == nil {
		err = flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallelTestCount)))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(directory)
	builds.directory, builds.binaries = directory, map[string]string{}
	m.Run()
}

// BuildBinary returns the path of the onelog binary.
func BuildBinary(t testing.TB) string {
	t.Helper()
	return BuildPackage(t, "github.com/dorellpay/onelog/cmd/onelog")
}

// BuildPackage returns the path of a main package's binary. Unless that is prebuilt, it builds each
// package once under RunMain, and otherwise once per call. With -short it skips the test.
func BuildPackage(t testing.TB, packagePath string) string {
	t.Helper()
	if testing.Short() {
		t.Skip("-short runs only code in the test's process")
	}
	if directory := os.Getenv(binaryDirectoryVariable); directory != "" {
		binary := filepath.Join(directory, path.Base(packagePath))
		_, err := os.Stat(binary)
		if err == nil {
			return binary
		}
	}
	builds.Lock()
	defer builds.Unlock()
	if binary, found := builds.binaries[packagePath]; found {
		return binary
	}
	directory := builds.directory
	if directory == "" {
		directory = t.TempDir()
	}
	binary := filepath.Join(directory, path.Base(packagePath))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", binary, packagePath).CombinedOutput()
	require.NoError(t, err, "build %s:\n%s", packagePath, output)
	if builds.binaries != nil {
		builds.binaries[packagePath] = binary
	}
	return binary
}

// StartCluster starts a cluster of small nodes and waits until all are ready.
// The zero Options gives 5 nodes and 8 shards in a temporary directory. Cleanup
// kills the nodes, and prints their logs if the test failed.
func StartCluster(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = BuildBinary(t)
	}
	if options.DataDirectory == "" {
		options.DataDirectory = t.TempDir()
	}
	if options.ShardCount == 0 {
		options.ShardCount = defaultShardCount
	}
	options.ServerArguments = slices.Concat(smallNodeArguments, options.ServerArguments)
	// Cleanups run in reverse order, so this one reads the logs of stopped nodes.
	t.Cleanup(func() { printLogsOnFailure(t, options.DataDirectory) })
	cluster, err := devcluster.Start(NewContext(t), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, node := range cluster.GetNodes() {
			require.NoError(t, cluster.Kill(node.ID))
		}
		require.NoError(t, cluster.Stop())
	})
	WaitReady(t, cluster)
	return cluster
}

// ReserveAddresses returns three addresses for a node that the test starts itself.
func ReserveAddresses(t testing.TB) [3]string {
	t.Helper()
	addresses, release, err := devcluster.ReserveAddresses()
	require.NoError(t, err)
	t.Cleanup(release)
	return addresses
}

func printLogsOnFailure(t testing.TB, dataDirectory string) {
	if !t.Failed() {
		return
	}
	entries, _ := os.ReadDir(dataDirectory) // empty if the start failed early
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".log" {
			node := devcluster.Node{LogFile: filepath.Join(dataDirectory, entry.Name())}
			t.Logf("end of %s:\n%s", entry.Name(), node.ReadLogTail(logTailBytes))
		}
	}
}
