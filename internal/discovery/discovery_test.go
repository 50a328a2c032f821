package discovery_test

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/discovery"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
)

const otherEndpoint = "localhost:9"

// getEndpoint returns a loopback address that the finder of startTwoClusters maps to a node.
func getEndpoint(nodeID uint32) string { return "127.0.0.1:" + strconv.Itoa(int(nodeID)) }

// startTwoClusters returns a finder that reaches a second dev cluster at otherEndpoint.
func startTwoClusters(t *testing.T) (finder discovery.Finder, first, second *servertest.Cluster) {
	first, second = servertest.StartCluster(t), servertest.StartCluster(t)
	for index, started := range []*servertest.Cluster{first, second} {
		topology := started.Topology.Load().CloneVT()
		topology.ClusterId, topology.ClusterName = topology.ClusterId+uint64(index), discovery.DevClusterName
		started.Topology.Store(topology)
	}
	return discovery.Finder{Dial: func(address string) (*grpc.ClientConn, error) {
		if address == otherEndpoint {
			return rpc.Dialer{Network: second.Network}.Dial(servertest.GetAddress(1))
		}
		if port, isEndpoint := strings.CutPrefix(address, "127.0.0.1:"); isEndpoint {
			address = "node" + port + ":7401"
		}
		return rpc.Dialer{Network: first.Network}.Dial(address)
	}}, first, second
}

func TestFindCluster_RefusesSlowEndpointOfAnotherCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finder, _, second := startTwoClusters(t)
		second.Nodes[1].Process.SetPaused(true)
		time.AfterFunc(2*time.Second, func() { second.Nodes[1].Process.SetPaused(false) })
		_, err := finder.FindCluster(t.Context(), []string{getEndpoint(1), otherEndpoint})
		require.ErrorContains(t, err, "different clusters")
		require.True(t, retry.IsPermanent(err))
	})
}

func TestFindCluster_RefusesEndpointOfAnotherClusterAfterAPauseOfTheCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finder, _, second := startTwoClusters(t)
		second.Fabric.SetLatency(20*time.Millisecond, 20*time.Millisecond)
		dial, resumeTime := finder.Dial, time.Now().Add(6*time.Second)
		finder.Dial = func(address string) (*grpc.ClientConn, error) {
			time.Sleep(time.Until(resumeTime))
			return dial(address)
		}
		_, err := finder.FindCluster(t.Context(), []string{getEndpoint(1), otherEndpoint})
		require.ErrorIs(t, err, discovery.ErrDifferentClusters)
	})
}

func TestFindCluster_SucceedsBeforeItsDeadlineWhileEndpointsAreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finder, first, second := startTwoClusters(t)
		first.Nodes[2].Process.SetPaused(true)
		second.Nodes[1].Process.SetPaused(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		routing, err := finder.FindCluster(ctx, []string{getEndpoint(1), getEndpoint(2), otherEndpoint})
		require.NoError(t, err)
		require.Equal(t, first.Topology.Load().ClusterId, routing.ClusterId)
	})
}

func TestFindCluster_SelectsNoStrayEndpointWhileTheClusterIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finder, first, second := startTwoClusters(t)
		topology := second.Topology.Load().CloneVT()
		topology.ClusterName = "onelog"
		second.Topology.Store(topology)
		first.Nodes[2].Process.SetPaused(true)
		first.Nodes[3].Process.SetPaused(true)
		endpoints := []string{otherEndpoint, getEndpoint(2), getEndpoint(3)}
		_, err := finder.FindCluster(t.Context(), endpoints)
		require.ErrorIs(t, err, discovery.ErrClusterIDRequired)
		require.True(t, retry.IsPermanent(err))

		finder.ClusterID = servertest.ClusterID
		time.AfterFunc(time.Minute, func() { first.Nodes[3].Process.SetPaused(false) })
		routing, err := finder.WaitForCluster(t.Context(), endpoints)
		require.NoError(t, err)
		require.Equal(t, finder.ClusterID, routing.ClusterId)
	})
}

// Either endpoint answers first, at random.
func TestFindCluster_ReturnsTheHighestRoutingVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		finder, first, second := startTwoClusters(t)
		newer := first.Topology.Load().CloneVT()
		newer.Version++
		second.Topology.Store(newer)
		for range 40 {
			routing, err := finder.FindCluster(t.Context(), []string{getEndpoint(1), otherEndpoint})
			require.NoError(t, err)
			require.Equal(t, newer.Version, routing.Version)
		}
	})
}

func TestRequireClusterID_ExemptsADevClusterOnlyAtLocalEndpoints(t *testing.T) {
	require.NoError(t, discovery.RequireClusterID([]string{"127.0.0.1:1", "localhost:2", "[::1]:3"}, 0, "dev"))
	require.ErrorIs(t, discovery.RequireClusterID([]string{"127.0.0.1:1", "node1.example.com:1"}, 0, "dev"), discovery.ErrClusterIDRequired)
	require.ErrorIs(t, discovery.RequireClusterID([]string{"127.0.0.1:1", "127.0.0.1:2"}, 0, "onelog"), discovery.ErrClusterIDRequired)
}
