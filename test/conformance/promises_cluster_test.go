//go:build external && linux

package conformance_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	promiseShardCount = 14
	promiseBasePort   = 28500
	segmentBytes      = 2 << 20
	replayBytes       = 16 << 20
	retentionBytes    = 96 << 20
	recoveryTimeout   = 3 * time.Minute
	// ext4Shutdown is EXT4_IOC_SHUTDOWN, and ext4NoLogFlush its flag that discards all that was not synced.
	ext4Shutdown, ext4NoLogFlush = 0x8004587d, 2
)

// serverScript runs a node with its client port as its group ID, by which the firewall tells the nodes' connections apart.
// A node with a fault file runs as a fault node.
const serverScript = `#!/bin/bash
binary=%q
[[ $1 == server ]] || exec "$binary" "$@"
[[ -e $3.faults.json ]] && binary=%q
[[ $* =~ --client-address\ [0-9.]+:([0-9]+) ]]
exec setpriv --regid "${BASH_REMATCH[1]}" --clear-groups --pdeathsig keep "$binary" "$@"
`

// faultyCluster has an ext4 file system per node, and firewall rules between the nodes. It runs in namespaces of its own.
type faultyCluster struct {
	*clustertest.Cluster
	t      *testing.T
	random *rand.Rand
	// placement has the node IDs of each shard, by shard ID minus 1.
	placement [][]uint32
	nodeIDs   []uint32
	flood     *floodLoad
	record    faultRecord
	faultName string
	// markerPaths has each node's file in /dev/shm, which a reboot removes.
	markerPaths map[uint32]string
}

func runTool(t *testing.T, name string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(context.WithoutCancel(t.Context()), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %v: %s", name, arguments, output)
}

func getClientPort(nodeID uint32) uint32 { return promiseBasePort + 3*(nodeID-1) }

func startFaultyCluster(t *testing.T, random *rand.Rand) *faultyCluster {
	require.Equal(t, 1, os.Getpid(), "%s is set outside the test's namespaces", namespaceVariable)
	require.NotContains(t, os.Getenv(namespaceVariable), listNamespaces(t)[0])
	require.NotContains(t, os.Getenv(namespaceVariable), listNamespaces(t)[1])
	runTool(t, "mount", "-t", "proc", "proc", "/proc")
	c := &faultyCluster{t: t, random: random, markerPaths: map[uint32]string{}}
	runTool(t, "ip", "link", "set", "lo", "up")
	runTool(t, "mount", "-t", "tmpfs", "markers", "/dev/shm")
	runTool(t, "nft", "add table ip faults; add chain ip faults owners { type filter hook output priority 0; };"+
		"add chain ip faults links { type filter hook input priority 0; }")
	directory := t.TempDir()
	for nodeID := uint32(1); int(nodeID) <= *promiseNodeCount; nodeID++ {
		c.nodeIDs = append(c.nodeIDs, nodeID)
		runTool(t, "nft", fmt.Sprintf("add rule ip faults owners ct state new meta skgid %[1]d ct mark set %[1]d", getClientPort(nodeID)))
		mountPath := filepath.Join(directory, fmt.Sprint("node", nodeID))
		require.NoError(t, os.Mkdir(mountPath, 0o700))
		mountEmptyDisk(t, mountPath)
		t.Cleanup(func() { _ = unix.Unmount(mountPath, unix.MNT_DETACH) })
	}
	script := filepath.Join(t.TempDir(), "onelog")
	require.NoError(t, os.WriteFile(script, fmt.Appendf(nil, serverScript, devtest.BuildBinary(t), devtest.BuildPackage(t, faultnode.MainPackage)), 0o700))
	c.Cluster = clustertest.Start(t, devcluster.Options{
		Binary: script, DataDirectory: directory, BasePort: promiseBasePort,
		NodeCount: *promiseNodeCount, ReplicaCount: *promiseReplicaCount, ShardCount: promiseShardCount,
		ServerArguments: []string{
			"--memory-budget=2GiB", "--snapshot-rate=8MiB", fmt.Sprint("--log-segment-size=", segmentBytes),
			fmt.Sprint("--log-replay-budget=", replayBytes), fmt.Sprint("--log-retention-budget=", retentionBytes),
		},
	})
	for _, nodeID := range c.nodeIDs {
		mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", c.GetNodes()[nodeID-1].PID))
		require.NoError(t, err)
		c.markerPaths[nodeID] = string(regexp.MustCompile(`/dev/shm/\S+`).Find(mappings))
		require.FileExists(t, c.markerPaths[nodeID])
	}
	c.WaitHealthy()
	c.placement, c.flood = c.readPlacement(), &floodLoad{store: c.NewClient()}
	return c
}

func (c *faultyCluster) readPlacement() (placement [][]uint32) {
	connection, err := c.GetDialer().Dial(c.Endpoints[0])
	require.NoError(c.t, err)
	defer connection.Close()
	routing, err := onelogv1.NewKVClient(connection).GetRouting(devtest.NewContext(c.t), &onelogv1.GetRoutingRequest{})
	require.NoError(c.t, err)
	for _, shard := range routing.Shards {
		placement = append(placement, slices.Sorted(slices.Values(shard.NodeIds)))
	}
	return placement
}

func mountEmptyDisk(t *testing.T, mountPath string) {
	runTool(t, "bash", "-c", `rm -f "$0.image" && truncate -s 640M "$0.image" && mkfs.ext4 -q -m 0 "$0.image" &&
		mount -o loop "$0.image" "$0" && rmdir "$0/lost+found"`, mountPath)
}

// unmountDisk waits for the processes that a killed node has left.
func (c *faultyCluster) unmountDisk(nodeID uint32) {
	devtest.WaitUntil(c.t, "the disk is unmounted", func() bool { return unix.Unmount(c.GetDataDirectory(nodeID), 0) == nil })
}

func (c *faultyCluster) mountDisk(nodeID uint32) {
	runTool(c.t, "mount", "-o", "loop", c.GetDataDirectory(nodeID)+".image", c.GetDataDirectory(nodeID))
}

func (c *faultyCluster) applyToNodes(action func(uint32) error, nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		require.NoError(c.t, action(nodeID))
	}
}

// cutPower stops the nodes at one moment, discards what they have not synced, and removes their markers.
func (c *faultyCluster) cutPower(nodeIDs ...uint32) {
	for _, nodeID := range nodeIDs {
		_ = unix.Kill(c.GetNodes()[nodeID-1].PID, unix.SIGSTOP)
	}
	for _, nodeID := range nodeIDs {
		file, err := os.CreateTemp(c.GetDataDirectory(nodeID), "unsynced")
		require.NoError(c.t, err)
		_, err = file.WriteString("unsynced")
		require.NoError(c.t, err)
		require.NoError(c.t, unix.IoctlSetPointerInt(int(file.Fd()), ext4Shutdown, ext4NoLogFlush))
		_ = file.Close()
		defer func() {
			content, _ := os.ReadFile(file.Name())
			assert.NotEqual(c.t, "unsynced", string(content), "the power loss of node %d has kept an unsynced file", nodeID)
			_ = os.Remove(file.Name())
		}()
	}
	for _, nodeID := range nodeIDs {
		require.NoError(c.t, c.Kill(nodeID))
		c.unmountDisk(nodeID)
		c.mountDisk(nodeID)
		require.NoError(c.t, os.RemoveAll(c.markerPaths[nodeID]))
	}
}

func (c *faultyCluster) emptyDisk(nodeID uint32) {
	require.NoError(c.t, c.Kill(nodeID))
	c.unmountDisk(nodeID)
	mountEmptyDisk(c.t, c.GetDataDirectory(nodeID))
}

// copyDisk restarts the node, and returns a function that kills it and gives it its present disk again.
func (c *faultyCluster) copyDisk(nodeID uint32) (rollBack func()) {
	imagePath := c.GetDataDirectory(nodeID) + ".image"
	require.NoError(c.t, c.Kill(nodeID))
	c.unmountDisk(nodeID)
	runTool(c.t, "cp", "--sparse=always", imagePath, imagePath+".old")
	c.mountDisk(nodeID)
	c.healFaults()
	return func() {
		require.NoError(c.t, c.Kill(nodeID))
		c.unmountDisk(nodeID)
		require.NoError(c.t, os.Rename(imagePath+".old", imagePath))
		c.mountDisk(nodeID)
		require.NoError(c.t, os.RemoveAll(c.markerPaths[nodeID]))
	}
}

func (c *faultyCluster) getFillerPath(nodeID uint32) string {
	return filepath.Join(c.GetDataDirectory(nodeID), "filler")
}

// fillDisk takes all free blocks.
func (c *faultyCluster) fillDisk(nodeID uint32) error {
	file, err := os.Create(c.getFillerPath(nodeID))
	if err == nil {
		_ = unix.Fallocate(int(file.Fd()), 0, 0, 1<<30) // It keeps the blocks that it got before ENOSPC.
		err = file.Close()
	}
	return err
}

// dropPackets loses what source sends to destination, on the connections of both.
func (c *faultyCluster) dropPackets(source, destination uint32) {
	from, to := getClientPort(source), getClientPort(destination)
	runTool(c.t, "nft", fmt.Sprintf("add rule ip faults links ct mark %d tcp dport %d-%d drop; add rule ip faults links ct mark %d tcp sport %d-%d drop",
		from, to, to+2, to, from, from+2))
}

func (c *faultyCluster) partitionNodes(groups ...[]uint32) {
	for _, group := range groups {
		for _, source := range group {
			for _, destination := range c.listOtherNodes(group...) {
				c.dropPackets(source, destination)
			}
		}
	}
}

func (c *faultyCluster) listOtherNodes(excluded ...uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(c.nodeIDs), func(nodeID uint32) bool { return slices.Contains(excluded, nodeID) })
}

// startNode starts a stopped node, and records when.
func (c *faultyCluster) startNode(nodeID uint32) error {
	c.record.starts = append(c.record.starts, nodeStart{nodeID, time.Now()})
	return c.Restart(nodeID)
}

// healFaults ends all faults, records how long each node takes to be ready, and waits until the cluster is healthy.
func (c *faultyCluster) healFaults() {
	require.NoError(c.t, c.CheckProcesses())
	runTool(c.t, "nft", "flush chain ip faults links")
	ctx, cancel := context.WithTimeout(c.t.Context(), recoveryTimeout)
	defer cancel()
	rejoins, startTime := make([]rejoin, len(c.nodeIDs)), time.Now()
	var waits sync.WaitGroup
	for index, nodeID := range c.nodeIDs {
		require.NoError(c.t, os.RemoveAll(c.getFillerPath(nodeID)))
		if c.IsRunning(nodeID) {
			require.NoError(c.t, c.Resume(nodeID))
		} else {
			require.NoError(c.t, c.startNode(nodeID))
		}
		waits.Go(func() {
			_ = clock.WaitUntil(ctx, 100*time.Millisecond, func() error { return c.CheckReadiness(ctx, nodeID) }) // The duration shows a timeout.
			rejoins[index] = rejoin{c.faultName + ", node " + strconv.Itoa(int(nodeID)), time.Since(startTime)}
		})
	}
	waits.Wait()
	c.record.rejoins = append(c.record.rejoins, rejoins...)
	c.WaitUntil("the cluster is healthy", func(status *cluster.Status) bool {
		require.NoError(c.t, ctx.Err(), "not healthy after %s: %+v", c.faultName, status)
		return status.Healthy
	})
	require.Equal(c.t, c.placement, c.readPlacement(), "the checks of outages assume a fixed placement")
}
