package backup_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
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

func TestRecover_CopiesTheFencedStoreOfARemovedNode(t *testing.T) {
	t.Parallel()
	const keyCount = 20
	c := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 1, ShardCount: 3})
	directory := filepath.Join(t.TempDir(), "backup")
	c.RequireSuccess("backup", directory)
	writer := c.NewClient()
	for index := range keyCount {
		_, err := writer.Put(devtest.NewContext(t), fmt.Sprint("key", index), nil)
		require.NoError(t, err)
	}
	require.NoError(t, writer.Close())
	killNodes(t, c, 3)
	c.RequireSuccess("recover", "--lost-nodes", "3", "--backup", directory, "--accept-data-loss")
	c.RequireSuccess("node", "remove", "3")
	restartNodes(t, c, 3)
	devtest.WaitUntil(t, "the fenced store is open", func() bool {
		status, _ := c.GetNodeStatus(t.Context(), 3)
		return status.GetIsFenced()
	})

	c.RequireSuccess("recover", "--accept-data-loss")
	for index := range keyCount {
		c.RequireSuccess("get", fmt.Sprint("key", index))
	}
}
