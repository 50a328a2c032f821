package process_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
)

func TestCommands_UseNoStrayEndpointWhileTheirClusterIsDown(t *testing.T) {
	options := devcluster.Options{NodeCount: 1, ShardCount: 1, ServerArguments: []string{"--cluster-name", "onelog"}}
	stopped, stray := &testCluster{Cluster: clustertest.Start(t, options), t: t}, clustertest.Start(t, options)
	stopped.applyToNodes(stopped.Kill, 1)
	stray.Endpoints = slices.Concat(stopped.Endpoints, stray.Endpoints)
	for _, arguments := range [][]string{{"put", "key", "value"}, {"set-replicas", "1"}} {
		stray.RequireFailure("several endpoints require a cluster ID", arguments...)
		stray.RequireTimeout("expected ID", append(arguments, "--cluster-id", fmt.Sprint(stopped.GetShape().ClusterID))...)
		stray.RequireSuccess(append(arguments, "--cluster-id", fmt.Sprint(stray.GetShape().ClusterID))...)
	}
}

func TestCommands_UseTheirClusterWhileHalfOfTheEndpointsAreEmptyNodes(t *testing.T) {
	c := clustertest.Start(t, devcluster.Options{NodeCount: 2, ReplicaCount: 1, ShardCount: 1})
	c.Endpoints = slices.Concat(c.Endpoints, c.StartEmptyNodes(2).Endpoints)
	c.RequireSuccess("put", "key", "value")
	c.RequireSuccess("set-replicas", "1")
}
