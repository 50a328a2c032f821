package process_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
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
