package backup_test

import (
	"path/filepath"
	"testing"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
)

// The lost node's topology lists only the two survivors, which have left the cluster.
func TestRecover_FencesRemovedNodeThatKnowsNoRunningNode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 1, ShardCount: 3})
	directory := filepath.Join(t.TempDir(), "backup")
	c.RequireSuccess("backup", directory)
	killNodes(t, c, 3)
	c.RequireSuccess("recover", "--lost-nodes", "3", "--backup", directory, "--accept-data-loss")
	added := c.StartEmptyNodes(3).Endpoints
	c.RequireSuccess(append([]string{"node", "add"}, added...)...)
	c.RequireSuccess("node", "remove", "1", "2", "3", "--endpoints", added[0])
	killNodes(t, c, 1, 2)

	restartNodes(t, c, 3)
	waitUntilFenced(t, c, 3)
}
