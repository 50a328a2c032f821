package cluster_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
)

const restoreAdvice = `run "onelog backup", and "onelog restore" on the empty nodes of a new cluster`

// After a growth in place, the old disk of the first node would serve old data while it reaches no later node.
func TestOnlyNode_GrowsOnlyByBackupAndRestore(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 2})
	c.RequireSuccess("put", "balance", "5")
	larger := c.StartEmptyNodes(3)
	c.RequireFailure(restoreAdvice, append([]string{"node", "add"}, larger.Endpoints...)...)
	c.RequireFailure(restoreAdvice, "set-replicas", "3")
	require.Len(t, c.WaitHealthy().Nodes, 1)

	directory := filepath.Join(t.TempDir(), "backup")
	c.RequireSuccess("backup", directory)
	larger.RequireSuccess("restore", directory, "--replicas", "3")
	require.Len(t, larger.WaitHealthy().Shards[1].Voters, 3)
	require.Contains(t, larger.RequireSuccess("get", "balance"), "5")
}

func TestTwoReplicas_NeitherMoveNorChangeTheirCount(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 2, ShardCount: 3})
	for _, arguments := range [][]string{{"node", "drain", "1"}, {"node", "remove", "1"}, {"set-replicas", "3"}, {"set-replicas", "1"}} {
		c.RequireFailure(restoreAdvice, arguments...)
	}
	c.RequireSuccess("set-replicas", "2")
	c.RequireSuccess("put", "key", "value")
}

func TestSetReplicas_RefusesFewerThanThree(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, ShardCount: 1})
	for _, count := range []string{"0", "1", "2"} {
		c.RequireFailure("replica count "+count+" is less than 3", "set-replicas", count)
	}
	require.Len(t, c.WaitHealthy().Shards[1].Voters, 3)
}
