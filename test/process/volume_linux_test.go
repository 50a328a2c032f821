package process_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// mountScript runs "server --data-dir D" in its own mount namespace, with D.volume mounted in D unless D.unmounted exists.
const mountScript = `#!/bin/sh
binary=%q subdirectory=%q
if [ "$1" != server ] || [ -e "$3.unmounted" ]; then exec "$binary" "$@"; fi
mkdir -p "$3.volume/lost+found" "$3/$subdirectory"
exec unshare --mount sh -c 'mount --bind "$0.volume" "$0/$1" && shift && exec "$@"' "$3" "$subdirectory" "$binary" "$@"
`

// runOnVolumes runs test with the data directory, and then with each of its subdirectories, as a mount point.
func runOnVolumes(t *testing.T, test func(c *testCluster)) {
	if output, err := exec.CommandContext(t.Context(), "unshare", "--mount", "true").CombinedOutput(); err != nil {
		t.Skipf("cannot create a mount namespace: %v: %s", err, output)
	}
	for name, subdirectory := range map[string]string{"data": "", datadir.LogName: datadir.LogName, datadir.TablesName: datadir.TablesName} {
		t.Run(name, func(t *testing.T) {
			script := filepath.Join(t.TempDir(), "onelog")
			require.NoError(t, os.WriteFile(script, fmt.Appendf(nil, mountScript, devtest.BuildBinary(t), subdirectory), 0o700))
			test(&testCluster{Cluster: clustertest.Start(t, devcluster.Options{Binary: script, NodeCount: 3, ShardCount: 2}), t: t})
		})
	}
}

// restartUnmounted requires that the status names the problem, and that the node is not rebuilt.
func (c *testCluster) restartUnmounted(nodeID uint32) {
	c.applyToNodes(c.Kill, nodeID)
	require.NoError(c.t, os.WriteFile(c.GetDataDirectory(nodeID)+".unmounted", nil, 0o600))
	c.applyToNodes(c.Restart, nodeID)
	status := c.WaitUntil("the node is refused or rebuilt", func(status *cluster.Status) bool {
		return status.Healthy || strings.Contains(status.Nodes[nodeID-1].Problem, "a volume may not be mounted")
	})
	require.False(c.t, status.Healthy)
	require.Contains(c.t, status.Nodes[nodeID-1].Problem, fmt.Sprint("onelog node replace ", nodeID))
}

func TestUnmountedVolumes_InARollingRestartLoseNoWrite(t *testing.T) {
	runOnVolumes(t, func(c *testCluster) {
		nodeIDs := []uint32{2, 3}
		c.restartUnmounted(3)
		c.RequireSuccess("put", "key", "value")
		c.restartUnmounted(2)
		c.RequireTimeout("a volume may not be mounted", "recover", "--accept-data-loss")
		c.applyToNodes(c.Kill, nodeIDs...)
		for _, nodeID := range nodeIDs {
			require.NoError(c.t, os.Remove(c.GetDataDirectory(nodeID)+".unmounted"))
		}
		c.applyToNodes(c.Restart, nodeIDs...)
		c.WaitHealthy()
		require.Contains(c.t, c.RequireSuccess("get", "key"), "value")
	})
}

func TestEmptyVolume_IsRebuiltByItselfAndItsMountPointOnRequest(t *testing.T) {
	runOnVolumes(t, func(c *testCluster) {
		c.RequireSuccess("put", "key", "value")
		c.applyToNodes(c.Kill, 3)
		volume := c.GetDataDirectory(3) + ".volume"
		require.NoError(c.t, os.RemoveAll(volume))
		c.applyToNodes(c.Restart, 3)
		c.WaitHealthy()
		c.waitForStaleValue(3, "key", "value")
		require.DirExists(c.t, filepath.Join(volume, "lost+found"))

		c.restartUnmounted(3)
		c.RequireSuccess("node", "replace", "3")
		c.WaitHealthy()
		c.waitForStaleValue(3, "key", "value")
	})
}
