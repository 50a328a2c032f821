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
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// releasedCommits has the released commits of each format version, from 1, which is release 1.0.0.
var releasedCommits = [][]string{{"9f1453e"}, {"cd3bed9"}, {"1e4daa5"}, {"651ab25", "504bdeb", "a6236d2"}}

// firstReleaseInFlight keeps two benches and a Load below the 32 requests per shard that release 1.0.0
// always admits. Beyond them, that release refuses requests as overload when its disk stalls.
const firstReleaseInFlight = 12

// maxBenchTimeout is the highest --timeout that bench accepts.
const maxBenchTimeout = 30 * time.Minute

// maxLatency is the longest that a request may wait, not counting stalls of the host.
const maxLatency = 30 * time.Second

// benchResult covers one or more runs of bench.
type benchResult struct {
	// refusedCount counts the requests that were refused as overload.
	refusedCount uint64
	stallTime    time.Duration
}

func (r benchResult) addResult(other benchResult) benchResult {
	return benchResult{r.refusedCount + other.refusedCount, r.stallTime + other.stallTime}
}

func buildReleasedBinary(t *testing.T, commit string) string {
	directory := t.TempDir()
	build := exec.CommandContext(t.Context(), "bash", "-eo", "pipefail", "-c",
		`git -C ../.. archive "$1" | tar -x -C "$2"; go build -C "$2" -trimpath -buildvcs=false -o onelog ./cmd/onelog`, "build", commit, directory)
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "onelog")
}

// startBench repeats the binary's bench until stop. Two series of different
// durations overlap, so the load has no gap. A maxInFlight of 0 is a limit that the load cannot reach.
func startBench(t *testing.T, binary string, c *clustertest.Cluster, maxInFlight int) (stop func() benchResult) {
	var group errgroup.Group
	var isStopped atomic.Bool
	var runCount atomic.Int64
	var totals [2]benchResult
	host := devtest.NewHostClock(t)
	for index, duration := range []string{"3s", "5s"} {
		group.Go(func() error {
			for isFirst := true; isFirst || !isStopped.Load(); isFirst = false {
				bench := exec.CommandContext(t.Context(), binary, "bench", "--endpoints", strings.Join(c.Endpoints, ","), "--json", "--rate", "500",
					"--keys", "1000", "--first-key", fmt.Sprint(1000*runCount.Add(1)), "--warmup", "0s", "--duration", duration,
					"--max-in-flight", fmt.Sprint(maxInFlight), "--timeout", min(devtest.GetTimeout(t), maxBenchTimeout).String())
				result, err := checkBenchRun(host, bench)
				if err != nil {
					return err
				}
				totals[index] = totals[index].addResult(result)
			}
			return nil
		})
	}
	return func() benchResult {
		isStopped.Store(true)
		require.NoError(t, group.Wait())
		return totals[0].addResult(totals[1])
	}
}

// hasDiskStalled reports whether a majority of the nodes have logged a stall of the disk, which all nodes share.
func hasDiskStalled(c *clustertest.Cluster) bool {
	stalledCount := 0
	for _, node := range c.GetNodes() {
		if strings.Contains(node.ReadLogTail(1<<20), "the log is stalled") {
			stalledCount++
		}
	}
	return stalledCount > len(c.GetNodes())/2
}

func getStoreID(t *testing.T, c *clustertest.Cluster, nodeID uint32) (storeID uint64) {
	devtest.WaitUntil(t, "the node reports its store", func() bool {
		status, _ := c.GetNodeStatus(t.Context(), nodeID)
		storeID = status.GetNode().GetStoreId()
		return storeID != 0
	})
	return storeID
}

func TestExternalUpgrade_RollsFromEachReleaseUnderLoad(t *testing.T) {
	for index, commits := range releasedCommits {
		version := uint32(index + 1)
		for _, commit := range commits {
			t.Run(fmt.Sprintf("v%d_%s", version, commit), func(t *testing.T) {
				t.Parallel()
				requireRollingUpgrade(t, buildReleasedBinary(t, commit), version)
			})
		}
	}
}

func requireRollingUpgrade(t *testing.T, released string, releasedVersion uint32) {
	current := devtest.BuildBinary(t)
	// Nodes start through this link.
	link := filepath.Join(t.TempDir(), "onelog")
	require.NoError(t, os.Symlink(released, link))
	c := clustertest.Start(t, devcluster.Options{Binary: link})
	selectBinary := func(binary string) {
		require.NoError(t, os.Remove(link))
		require.NoError(t, os.Symlink(binary, link))
		c.CommandBinary = binary
	}
	restartNode := func(nodeID uint32, binary string) *cluster.Status {
		require.NoError(t, c.Terminate(nodeID))
		selectBinary(binary)
		require.NoError(t, c.Restart(nodeID))
		return c.WaitHealthy()
	}
	writeContent(t, connectClient(t, c))
	maxInFlight := 0
	if releasedVersion == 1 {
		maxInFlight = firstReleaseInFlight
	}
	stopBench, load := startBench(t, released, c, maxInFlight), c.StartLoadWithTimeout(maxLatency)
	for _, step := range []struct {
		nodeID uint32
		binary string
	}{{1, current}, {2, current}, {3, current}, {2, released}, {2, current}, {4, current}} {
		require.Equal(t, releasedVersion, restartNode(step.nodeID, step.binary).FormatVersion)
		load.WaitForProgress()
		c.RequireSuccess("verify")
	}
	// An upgraded node is rebuilt without an operator once the controller has recorded its location.
	devtest.WaitUntil(t, "the topology has the location of node 4", func() bool {
		connections := cluster.NewConnections(c.GetDialer().Dial)
		defer connections.Close()
		topology, err := cluster.FetchTopology(t.Context(), connections, c.Endpoints)
		return err == nil && topology.Nodes[3].Location != ""
	})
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
	if releasedVersion == format.CurrentVersion {
		// Without a new version, the released binary must recover every directory, also after all nodes were upgraded.
		restartNode(5, current)
		for _, binary := range []string{released, current} {
			for _, node := range c.GetNodes() {
				storeID := getStoreID(t, c, node.ID)
				require.NoError(t, c.Kill(node.ID))
				selectBinary(binary)
				require.NoError(t, c.Restart(node.ID))
				c.WaitHealthy()
				require.Equal(t, storeID, getStoreID(t, c, node.ID), "the store was rebuilt")
				load.WaitForProgress()
			}
			c.RequireSuccess("verify")
		}
		require.Zero(t, stopBench().refusedCount)
		load.Stop()
		requireContent(t, connectClient(t, c))
		return
	}
	require.Contains(t, c.RequireSuccess("status"), fmt.Sprintf("%d (%d once these nodes run this release: 5)", releasedVersion, format.CurrentVersion))
	require.NoError(t, c.Terminate(5))
	oldDirectory := filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(c.GetDataDirectory(5))))
	restartNode(5, current)
	c.WaitUntil("the format version has risen", func(status *cluster.Status) bool { return status.FormatVersion == format.CurrentVersion })
	// Nodes of release 1.0.0 report a stalled disk as overload. This test stalls none, but its host may.
	if result := stopBench(); releasedVersion > 1 || result.stallTime == 0 && !hasDiskStalled(c) {
		require.Zero(t, result.refusedCount)
	}
	stopBench = startBench(t, released, c, 0) // Each series runs once more, wholly in the current version.
	require.Zero(t, stopBench().refusedCount)
	load.Stop()
	requireContent(t, connectClient(t, c))

	backupDirectory := filepath.Join(t.TempDir(), "backup")
	require.Contains(t, c.RequireSuccess("backup", backupDirectory), fmt.Sprint("format version ", format.CurrentVersion))
	selectBinary(released)
	c.RequireFailure("unsupported format version", "backup", "--check", backupDirectory)

	// The older release leaves a marked directory unchanged.
	require.NoError(t, c.Terminate(5))
	before := readDirectory(t, c.GetDataDirectory(5))
	c.RequireFailure(fmt.Sprintf("topology: version %d, expected %d: unsupported format version", format.CurrentVersion, releasedVersion), c.GetNodes()[4].Command[1:]...)
	require.Equal(t, before, readDirectory(t, c.GetDataDirectory(5)))

	// It cannot rejoin with a directory from before the upgrade.
	c.WipeNode(5)
	require.NoError(t, os.Rename(oldDirectory, c.GetDataDirectory(5)))
	require.NoError(t, c.Restart(5))
	devtest.WaitUntil(t, "the old directory is damaged", func() bool {
		status, _ := c.GetNodeStatus(t.Context(), 5)
		require.False(t, status.GetReady())
		return status.GetState() == nodev1.NodeStatus_STATE_DAMAGED
	})

	// It cannot join with an empty directory either, nor receive the backup.
	refusal := fmt.Sprint("supports format version ", releasedVersion)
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

// checkBenchRun fails for any failed request but a refusal for overload, which it counts,
// and for any request that exceeded maxLatency.
func checkBenchRun(host clock.Host, bench *exec.Cmd) (result benchResult, err error) {
	var diagnostics strings.Builder
	bench.Stderr = &diagnostics
	var output []byte
	startTime := time.Now()
	result.stallTime = host.MeasureStalls(func() { output, err = bench.Output() })
	elapsed := time.Since(startTime)
	type latency struct {
		MaxMilliseconds float64 `json:"max"`
	}
	var report struct {
		ErrorCount   *uint64 `json:"error_count"`
		DroppedCount uint64  `json:"dropped_count"`
		RefusedCount uint64  `json:"refused_count"`
		WriteLatency latency `json:"write_latency_ms"`
		ReadLatency  latency `json:"read_latency_ms"`
	}
	// The exit status covers wrong answers, and error_count the failed requests. It includes those
	// that bench never sent because its own process stalled, or because of firstReleaseInFlight.
	if err = errors.Join(err, json.Unmarshal(output, &report)); err != nil || report.ErrorCount == nil || *report.ErrorCount > report.DroppedCount+report.RefusedCount {
		return result, errors.Join(fmt.Errorf("bench failed:\n%s%s", output, &diagnostics), err)
	}
	// Releases after 1.0.0 report --timeout as the latency of a request that they never sent. No real latency exceeds elapsed.
	longest := min(elapsed, time.Duration(max(report.WriteLatency.MaxMilliseconds, report.ReadLatency.MaxMilliseconds))*time.Millisecond)
	if longest > maxLatency+result.stallTime {
		return result, fmt.Errorf("a request waited for %v with stalls of %v, expected at most %v without them:\n%s", longest, result.stallTime, maxLatency, output)
	}
	result.refusedCount = report.RefusedCount
	return result, nil
}
