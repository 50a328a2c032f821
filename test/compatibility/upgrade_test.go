//go:build external

package compatibility_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// previousRelease is the only release from which a cluster upgrades one node at a time.
const previousRelease = "992f56b7"

// maxBenchTimeout is the highest --timeout that bench accepts.
const maxBenchTimeout = 30 * time.Minute

// maxLatency is the longest that a request may wait, not counting stalls of the host.
const maxLatency = 30 * time.Second

func buildReleasedBinary(t *testing.T, commit string) string {
	directory := t.TempDir()
	build := exec.CommandContext(t.Context(), "bash", "-eo", "pipefail", "-c",
		`git -C ../.. archive "$1" | tar -x -C "$2"; go build -C "$2" -trimpath -buildvcs=false -o onelog ./cmd/onelog`, "build", commit, directory)
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "onelog")
}

// binaryLink is the path through which the nodes of a cluster start.
type binaryLink struct {
	path string
	t    *testing.T
}

func newBinaryLink(t *testing.T, binary string) binaryLink {
	link := binaryLink{filepath.Join(t.TempDir(), "onelog"), t}
	require.NoError(t, os.Symlink(binary, link.path))
	return link
}

// selectBinary applies to the later starts and commands.
func (l binaryLink) selectBinary(c *clustertest.Cluster, binary string) {
	require.NoError(l.t, os.Remove(l.path))
	require.NoError(l.t, os.Symlink(binary, l.path))
	c.CommandBinary = binary
}

// startBench repeats the binary's bench until stop. Two series of different durations overlap, so the load has no gap.
func startBench(t *testing.T, binary string, c *clustertest.Cluster) (stop func()) {
	var group errgroup.Group
	var isStopped atomic.Bool
	var runCount atomic.Int64
	host, clusterID := devtest.NewHostClock(t), fmt.Sprint(c.WaitHealthy().ClusterID)
	for _, duration := range []string{"3s", "5s"} {
		group.Go(func() error {
			for isFirst := true; isFirst || !isStopped.Load(); isFirst = false {
				bench := exec.CommandContext(t.Context(), binary, "bench", "--endpoints", strings.Join(c.Endpoints, ","), "--cluster-id", clusterID,
					"--json", "--rate", "500", "--keys", "1000", "--first-key", fmt.Sprint(1000*runCount.Add(1)), "--warmup", "0s", "--duration", duration,
					"--max-in-flight", "0", "--timeout", min(devtest.GetTimeout(t), maxBenchTimeout).String())
				if err := checkBenchRun(host, bench); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return func() {
		isStopped.Store(true)
		require.NoError(t, group.Wait())
	}
}

// requireNeverReady observes a node for several intervals between dials.
func requireNeverReady(t *testing.T, c *clustertest.Cluster, nodeID uint32) {
	for range 30 {
		status, _ := c.GetNodeStatus(t.Context(), nodeID)
		require.False(t, status.GetReady())
		for _, replica := range status.GetReplicas() {
			require.False(t, replica.IsLeader || replica.LeaderNodeId != 0, "the replica takes part in Raft: %v", replica)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func getStoreID(t *testing.T, c *clustertest.Cluster, nodeID uint32) (storeID uint64) {
	devtest.WaitUntil(t, "the node reports its store", func() bool {
		status, _ := c.GetNodeStatus(t.Context(), nodeID)
		storeID = status.GetNode().GetStoreId()
		return storeID != 0
	})
	return storeID
}

// The previous release's bench and this release's client check every answer.
func TestExternalUpgrade_RollsFromThePreviousReleaseUnderLoad(t *testing.T) {
	t.Parallel()
	released, current := buildReleasedBinary(t, previousRelease), devtest.BuildBinary(t)
	link := newBinaryLink(t, released)
	c := clustertest.Start(t, devcluster.Options{Binary: link.path})
	selectBinary := func(binary string) { link.selectBinary(c, binary) }
	restartNode := func(nodeID uint32, binary string) *cluster.Status {
		require.NoError(t, c.Terminate(nodeID))
		selectBinary(binary)
		require.NoError(t, c.Restart(nodeID))
		return c.WaitHealthy()
	}
	writeContent(t, connectClient(t, c))
	stopBench, load := startBench(t, released, c), c.StartLoadWithTimeout(maxLatency)
	for _, step := range []struct {
		nodeID uint32
		binary string
	}{{1, current}, {2, current}, {3, current}, {2, released}, {2, current}, {4, current}} {
		require.Equal(t, format.PreviousVersion, restartNode(step.nodeID, step.binary).FormatVersion)
		load.WaitForProgress()
		c.RequireSuccess("verify")
	}
	// Leaders of each release send snapshots to a node of the other one.
	for nodeID, binary := range map[uint32]string{4: current, 5: released} {
		c.WipeNode(nodeID)
		selectBinary(binary)
		require.NoError(t, c.Restart(nodeID))
		devtest.WaitUntil(t, "the node is rebuilt", func() bool {
			status, _ := c.GetNodeStatus(t.Context(), nodeID)
			return status.GetReady() && status.Counters["snapshots_installed"] > 0
		})
		c.WaitHealthy()
	}
	selectBinary(current)
	c.RequireSuccess("verify")
	require.Contains(t, c.RequireSuccess("status"), fmt.Sprintf("%d (%d once these nodes run this release: 5)", format.PreviousVersion, format.CurrentVersion))
	require.Contains(t, c.RequireSuccess("backup", filepath.Join(t.TempDir(), "mixed")), fmt.Sprint("format version ", format.PreviousVersion))
	require.Contains(t, c.RequireSuccess("export", filepath.Join(t.TempDir(), "mixed.jsonl")), "at one cut")
	require.NoError(t, c.Terminate(5))
	oldDirectory := filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(c.GetDataDirectory(5))))
	restartNode(5, current)
	c.WaitUntil("the format version has risen", func(status *cluster.Status) bool { return status.FormatVersion == format.CurrentVersion })
	stopBench()
	// Each series runs once more, wholly in the current version.
	startBench(t, released, c)()
	startBench(t, current, c)()
	load.Stop()
	requireContent(t, connectClient(t, c))

	backupDirectory := filepath.Join(t.TempDir(), "backup")
	require.Contains(t, c.RequireSuccess("backup", backupDirectory), fmt.Sprint("format version ", format.CurrentVersion))
	selectBinary(released)
	c.RequireFailure("unsupported format version", "backup", "--check", backupDirectory)

	// The older release leaves a marked directory unchanged.
	require.NoError(t, c.Terminate(5))
	before := readDirectory(t, c.GetDataDirectory(5))
	c.RequireFailure(fmt.Sprintf("topology: version %d, expected %d: unsupported format version", format.CurrentVersion, format.PreviousVersion), c.GetNodes()[4].Command[1:]...)
	require.Equal(t, before, readDirectory(t, c.GetDataDirectory(5)))

	// It cannot rejoin with a directory from before the upgrade.
	c.WipeNode(5)
	require.NoError(t, os.Rename(oldDirectory, c.GetDataDirectory(5)))
	require.NoError(t, c.Restart(5))
	refusal := fmt.Sprint("supports format version ", format.PreviousVersion)
	c.WaitUntil("the status has the refusal", func(status *cluster.Status) bool { return strings.Contains(status.Nodes[4].Problem, refusal) })
	requireNeverReady(t, c, 5)

	// It cannot join with an empty directory either, nor receive the backup.
	c.WipeNode(5)
	require.NoError(t, c.Restart(5))
	empty := c.StartEmptyNodes(1)
	selectBinary(current)
	require.Contains(t, c.RequireSuccess("status"), refusal)
	c.RequireFailure(refusal, "node", "add", empty.Endpoints[0])
	empty.CommandBinary = current
	empty.RequireFailure(refusal, "restore", backupDirectory, "--replicas", "1")
	restartNode(5, current)
	c.RequireSuccess("verify")
}

// checkBenchRun fails for any wrong answer or failed request, and for any request that exceeded maxLatency.
func checkBenchRun(host clock.Host, bench *exec.Cmd) (err error) {
	var diagnostics strings.Builder
	bench.Stderr = &diagnostics
	var output []byte
	startTime := time.Now()
	stallTime := host.MeasureStalls(func() { output, err = bench.Output() })
	elapsed := time.Since(startTime)
	type latency struct {
		MaxMilliseconds float64 `json:"max"`
	}
	var report struct {
		ErrorCount   *uint64 `json:"error_count"`
		DroppedCount uint64  `json:"dropped_count"`
		WriteLatency latency `json:"write_latency_ms"`
		ReadLatency  latency `json:"read_latency_ms"`
	}
	// The exit status covers wrong answers, and error_count the failed requests. It includes those
	// that bench never sent because its own process stalled.
	if err = errors.Join(err, json.Unmarshal(output, &report)); err != nil || report.ErrorCount == nil || *report.ErrorCount > report.DroppedCount {
		return errors.Join(fmt.Errorf("bench failed:\n%s%s", output, &diagnostics), err)
	}
	// The report has --timeout as the latency of a request that bench never sent. No real latency exceeds elapsed.
	longest := min(elapsed, time.Duration(max(report.WriteLatency.MaxMilliseconds, report.ReadLatency.MaxMilliseconds))*time.Millisecond)
	if longest > maxLatency+stallTime {
		return fmt.Errorf("a request waited for %v with stalls of %v, expected at most %v without them:\n%s", longest, stallTime, maxLatency, output)
	}
	return nil
}
