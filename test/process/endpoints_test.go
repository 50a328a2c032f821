package process_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestCommands_UseNoStrayEndpointWhileTheirClusterIsDown(t *testing.T) {
	options := devcluster.Options{NodeCount: 1, ShardCount: 1}
	stopped, stray := &testCluster{Cluster: clustertest.Start(t, options), t: t}, clustertest.Start(t, options)
	strayID := stray.WaitHealthy().ClusterID
	stopped.applyToNodes(stopped.Kill, 1)
	stray.Endpoints = slices.Concat(stopped.Endpoints, stray.Endpoints)
	for _, arguments := range [][]string{{"put", "key", "value"}, {"set-replicas", "1"}} {
		stray.RequireTimeout("has only 1 of 2 endpoints", arguments...)
		stray.RequireSuccess(append(arguments, "--cluster-id", fmt.Sprint(strayID))...)
	}
}

func TestCommands_UseTheirClusterWhileHalfOfTheEndpointsAreEmptyNodes(t *testing.T) {
	c := clustertest.Start(t, devcluster.Options{NodeCount: 2, ReplicaCount: 1, ShardCount: 1})
	c.Endpoints = slices.Concat(c.Endpoints, c.StartEmptyNodes(2).Endpoints)
	c.RequireSuccess("put", "key", "value")
	c.RequireSuccess("set-replicas", "1")
}

func TestCommands_IgnoreARemovedNodesEndpointUntilAnotherClusterRunsThere(t *testing.T) {
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 1})
	c.RequireSuccess("node", "add", c.StartEmptyNodes(1).Endpoints[0])
	c.RequireSuccess("node", "remove", "2")
	c.WipeNode(2)
	removedAddress := c.GetNodes()[1].ClientAddress
	bothEndpoints := "--endpoints=" + c.Endpoints[0] + "," + removedAddress
	commands := [][]string{{"put", "key", "value", bothEndpoints}, {"set-replicas", "1", bothEndpoints}}
	for _, arguments := range commands {
		c.RequireSuccess(arguments...)
	}

	require.NoError(t, c.Restart(2))
	c.RequireSuccess("init", "--shards", "1", "--replicas", "1", removedAddress)
	connections := cluster.NewConnections(c.GetDialer().Dial)
	defer connections.Close()
	devtest.WaitUntil(t, "the first cluster has met the second", func() bool {
		topology, err := cluster.FetchTopology(t.Context(), connections, c.Endpoints)
		return err == nil && len(topology.FormerAddresses) == 0
	})
	require.NoError(t, c.Kill(2))
	for _, arguments := range commands {
		c.RequireTimeout("has only 1 of 2 endpoints", arguments...)
	}
}
