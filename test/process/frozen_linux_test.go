//go:build external

package process_test

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// freezeScript owns a new file system, and freezes or thaws it after each line of input.
// It thaws and unmounts it when its input ends, so also if the test is killed.
const freezeScript = `truncate -s 512M "$1.image" && mkfs.ext4 -q "$1.image" && mkdir "$1" && mount -o loop "$1.image" "$1" || exit
trap 'umount --lazy "$1"' EXIT
echo mounted
while read -r && fsfreeze --freeze "$1"; do
	echo frozen
	read -r
	fsfreeze --unfreeze "$1"
	echo thawed
done`

func TestExternalFrozenFileSystem_FailsNoClientAndLosesNoWrite(t *testing.T) {
	mountPoint := filepath.Join(t.TempDir(), "disk")
	script := exec.Command("bash", "-c", freezeScript, "freeze", mountPoint)
	script.Stderr = os.Stderr
	input, err := script.StdinPipe()
	require.NoError(t, err)
	output, err := script.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, script.Start())
	t.Cleanup(func() { _ = script.Wait() })
	// A process that waits for the frozen file system cannot be killed, so this precedes the cluster's cleanup.
	defer input.Close()
	replies := bufio.NewReader(output)
	if _, err := replies.ReadString('\n'); err != nil {
		t.Skip("cannot mount a loop device, which needs root")
	}
	advanceScript := func() {
		_, err := input.Write([]byte("\n"))
		require.NoError(t, err)
		_, err = replies.ReadString('\n')
		require.NoError(t, err)
	}

	c := &testCluster{Cluster: clustertest.Start(t, devcluster.Options{}), t: t}
	node, directory := c.GetNodes()[0], filepath.Join(mountPoint, "data")
	require.NoError(t, c.Terminate(node.ID))
	require.NoError(t, os.CopyFS(directory, os.DirFS(node.DataDirectory)))
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, os.Symlink(directory, node.DataDirectory))
	require.NoError(t, c.Restart(node.ID))
	c.WaitHealthy()
	load := c.StartLoad()
	isWorkerBlocked := func() bool {
		logTail := node.ReadLogTail(1 << 20)
		return strings.LastIndex(logTail, "a worker is blocked") > strings.LastIndex(logTail, "the blocked worker runs again")
	}
	// The freeze blocks a worker unless it first blocks a thread of the log. Clients must proceed in both cases.
	devtest.WaitUntil(t, "a freeze that blocks a worker", func() bool {
		c.waitForStatus(node.ID, func(status *nodev1.NodeStatus) bool {
			return slices.ContainsFunc(status.Replicas, func(replica *nodev1.ReplicaStatus) bool { return replica.IsLeader && replica.ShardId != 0 })
		})
		advanceScript()
		startTime := time.Now()
		load.WaitForProgress()
		t.Log("every shard took writes again after", time.Since(startTime))
		devtest.WaitUntil(t, "the report of the freeze", func() bool {
			if isWorkerBlocked() {
				return true
			}
			status, _ := c.GetNodeStatus(t.Context(), node.ID)
			return strings.Contains(status.GetProblem(), "a log sync has not finished")
		})
		wasWorkerBlocked := isWorkerBlocked()
		load.WaitForProgress()
		advanceScript()
		c.WaitHealthy()
		return wasWorkerBlocked
	})
	load.Stop()
}
