package clustertest

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/daemon"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
)

// SimulatedNode is a cluster of one node in a synctest bubble, for tests that
// need minutes of simulated time.
type SimulatedNode struct {
	Admin    *cluster.Client
	Client   *client.Client
	Registry *prometheus.Registry
	// ClockOffsetMs is added to the node's wall clock.
	ClockOffsetMs atomic.Int64
}

// GetUnixMilli implements clock.Clock.
func (n *SimulatedNode) GetUnixMilli() int64 { return time.Now().UnixMilli() + n.ClockOffsetMs.Load() }

// StartSimulatedNode returns once every shard has a leader.
func StartSimulatedNode(t *testing.T, shardCount int) *SimulatedNode {
	fabric, addresses := simnet.New(1), []string{"node1:7401"}
	n, clientNetwork := &SimulatedNode{Registry: prometheus.NewRegistry()}, fabric.Start("client")
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		assert.NoError(t, daemon.Run(ctx, daemon.Config{
			ClientListenAddress: addresses[0], HTTPListenAddress: "node1:7402", Registry: n.Registry,
			Node: node.Config{
				FS: simdisk.New(1).Mount(), Network: fabric.Start("node1"), Clock: n, DataDirectory: "/data",
				ClusterName: "simulated", PeerListenAddress: "node1:7403", WorkerCount: 1, LogSegmentSize: 4 << 20,
			},
		}))
	})
	t.Cleanup(func() {
		cancel()
		group.Wait()
		// A bubble fails if it ends while a library's goroutine waits for a timer.
		time.Sleep(time.Minute)
	})
	dial := rpc.Dialer{Network: clientNetwork}.Dial
	_, err := cluster.Initialize(ctx, cluster.InitOptions{Addresses: addresses, ShardCount: shardCount, ReplicaCount: 1, Dial: dial})
	require.NoError(t, err)
	n.Admin, err = cluster.Connect(ctx, dial, addresses)
	require.NoError(t, err)
	t.Cleanup(n.Admin.Close)
	require.Eventually(t, func() bool { return n.Admin.TakeSurvey(ctx).GetStatus().Healthy }, time.Minute, 100*time.Millisecond)
	n.Client, err = client.New(ctx, client.Config{Endpoints: addresses, DialContext: clientNetwork.Dial})
	require.NoError(t, err)
	t.Cleanup(func() { _ = n.Client.Close() })
	return n
}
