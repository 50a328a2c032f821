package cluster_test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// interruptInit runs an Initialize whose Join reaches only the first joinCount nodes.
func interruptInit(t *testing.T, nodes *clustertest.Cluster, joinCount uint32) {
	dropJoin := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if method == nodev1.Node_Join_FullMethodName && request.(*nodev1.JoinRequest).NodeId > joinCount {
			return retry.MarkPermanent(errors.New("interrupted"))
		}
		return invoke(ctx, method, request, reply, connection, options...)
	}
	_, err := cluster.Initialize(devtest.NewContext(t), cluster.InitOptions{
		Addresses: nodes.Endpoints, ShardCount: 4, ReplicaCount: 3,
		Dial: func(address string) (*grpc.ClientConn, error) {
			return grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(dropJoin))
		},
	})
	require.ErrorContains(t, err, "interrupted")
}

func TestInit_CompletesInterruptedRunAndThenRefuses(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}).StartEmptyNodes(3)
	interruptInit(t, nodes, 1)
	nodes.RequireFailure("an interrupted init used shard count 4", "init", "--shards", "5", "--replicas", "3")
	nodes.RequireSuccess("init", "--shards", "4", "--replicas", "3")
	nodes.WaitHealthy()
	load := nodes.StartLoad()
	nodes.RequireFailure("already initialized", "init", "--shards", "4", "--replicas", "3")
	load.Stop()
}

func TestInit_CompletesInterruptedRunAfterAllNodesRestart(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}).StartEmptyNodes(3)
	interruptInit(t, nodes, 1)
	for _, started := range nodes.GetNodes()[1:] {
		require.NoError(t, errors.Join(nodes.Kill(started.ID), nodes.Restart(started.ID)))
	}
	nodes.RequireSuccess("init", "--shards", "4", "--replicas", "3")
	nodes.WaitHealthy()
	nodes.StartLoad().Stop()
}

func TestInit_IsCompletedByControllerOnceMajorityJoined(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}).StartEmptyNodes(3)
	interruptInit(t, nodes, 2)
	require.Zero(t, nodes.WaitHealthy().Nodes[2].Counters["snapshots_installed"])
}

func TestInit_NeverBootstrapsWipedMajority(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3})
	c.WipeNode(1)
	c.WipeNode(2)
	require.NoError(t, errors.Join(c.Restart(1), c.Restart(2)))
	c.RequireFailure("already initialized", "init", "--shards", "8", "--replicas", "3")
	status := clustertest.DecodeJSON[cluster.Status](t, c.RequireSuccess("status", "--json"))
	require.Equal(t, []string{"empty", "empty"}, []string{status.Nodes[0].State, status.Nodes[1].State})
	require.Len(t, status.LeaderlessShards, 9)
}

func TestInit_RefusesInvalidNodesAndChangesNothing(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, GetNodeArguments: func(node devcluster.Node) []string {
		if node.ID == 3 {
			return []string{"--cluster-name", "other"}
		}
		return nil
	}}).StartEmptyNodes(2)
	first := nodes.Endpoints[0]
	nodes.RequireFailure(`has cluster name "other"`, "init", "--replicas", "2")
	nodes.RequireFailure("both advertise address", "init", "--replicas", "2", first, first)
	nodes.RequireFailure("replica count 5 exceeds node count 1", "init", first)
	nodes.RequireFailure("shard count 0", "init", "--shards", "0", first)
	nodes.RequireFailure("has not joined a cluster", "status")
}

// With a table and a sync per shard, a join of many shards exceeds its timeout.
func TestInit_WritesABoundedNumberOfTables(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1000})
	tables, err := filepath.Glob(filepath.Join(c.GetDataDirectory(1), datadir.TablesName, "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, tables)
	require.LessOrEqual(t, len(tables), 256)
	c.WaitHealthy()
}
