// Package servertest runs real API servers in front of mock nodes, so that tests
// of routing and forwarding decide every response.
package servertest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/leaders"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server"
	"github.com/dorellpay/onelog/internal/testkit/sim/simnet"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// NodeCount is the number of nodes. Their hosts are "node1" and so on.
	NodeCount = 3
	// ShardCount is the number of shards. Every node holds all of them.
	ShardCount = 4
	// ClientHost is the host of all clients.
	ClientHost = "client"
	// ClockOffset is how far cluster time is ahead of the test's clock.
	ClockOffset = 48 * time.Hour
)

// Attempt is a request that reached a node.
type Attempt struct {
	NodeID uint32
	node.Call
}

// Reply answers the attempt.
func (a Attempt) Reply(response *onelogv1.Response) {
	response.Id = a.Request.Id
	a.Sink.Reply(response)
}

// Fail answers the attempt with an error. hint is the leader's node or 0.
func (a Attempt) Fail(outcome onelogv1.Outcome, code onelogv1.ErrorCode, hint uint32) {
	a.Reply(&onelogv1.Response{Outcome: outcome, Error: &onelogv1.Error{Code: code, Message: "mock failure", LeaderNodeId: hint}})
}

// Apply answers the attempt with results whose version is the node's ID.
func (a Attempt) Apply() {
	response := &onelogv1.Response{Outcome: request.Applied}
	for range a.Request.Operations {
		response.Results = append(response.Results, &onelogv1.Result{Version: uint64(a.NodeID)})
	}
	a.Reply(response)
}

// IsWrite is false for reads and leader probes.
func (a Attempt) IsWrite() bool { return !request.IsRead(a.Request) }

// Handler answers an attempt, now, later or never. It must not block.
type Handler func(Attempt)

// NewLeaderHandler lets one node lead every shard, and the others name it. With
// leaderID 0 there is no leader.
func NewLeaderHandler(leaderID uint32) Handler {
	return func(a Attempt) {
		if a.NodeID == leaderID {
			a.Apply()
		} else {
			a.Fail(request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_NOT_LEADER, leaderID)
		}
	}
}

// Node is a mock node with its API servers.
type Node struct {
	*server.Server
	GRPC     *grpc.Server
	Process  *simnet.Process
	Registry *prometheus.Registry
	// Leaders is what the node pushes. It starts empty.
	Leaders *leaders.Table
	// ClockError is added to the node's cluster time, and makes it not ready.
	ClockError atomic.Int64
	// LacksClusterTime declares the cluster time to be the node's own wall clock.
	LacksClusterTime atomic.Bool
	// RefusalCounts has the refusals that the server has reported, by reason.
	RefusalCounts [request.ReasonCount]atomic.Uint64

	id      uint32
	loop    *eventloop.Loop
	cluster *Cluster
}

// Submit implements server.Node.
func (n *Node) Submit(calls []node.Call) {
	for _, call := range calls {
		n.cluster.mutex.Lock()
		attempt, handler := Attempt{n.id, call}, n.cluster.handler
		if attempt.IsWrite() {
			n.cluster.writes = append(n.cluster.writes, attempt)
		}
		n.cluster.mutex.Unlock()
		handler(attempt)
	}
}

// LoadTopology implements server.Node.
func (n *Node) LoadTopology() *nodev1.Topology { return n.cluster.Topology.Load() }

// GetClusterTime implements server.Node.
func (n *Node) GetClusterTime() uint64 {
	return uint64(time.Now().Add(ClockOffset + time.Duration(n.ClockError.Load())).UnixMilli())
}

// HasClusterTime implements server.Node.
func (n *Node) HasClusterTime() bool { return !n.LacksClusterTime.Load() }

// CountRefusal implements server.Node.
func (n *Node) CountRefusal(reason onelogv1.RefusalReason) { n.RefusalCounts[reason].Add(1) }

// GetUtilization implements server.Node. Every delay of the handler counts as a queue.
func (*Node) GetUtilization() float64 { return 1 }

// IsReady implements server.Node.
func (n *Node) IsReady() bool { return n.ClockError.Load() == 0 }

// IsLagging implements server.Node.
func (n *Node) IsLagging() bool { return false }

// SelectLoop implements server.Node.
func (n *Node) SelectLoop(request.Class) *eventloop.Loop { return n.loop }

// Cluster is a set of mock nodes on a simulated network. Use it in a synctest bubble.
type Cluster struct {
	Fabric *simnet.Fabric
	// Network is that of ClientHost.
	Network  network.Network
	Topology atomic.Pointer[nodev1.Topology]
	// Nodes is indexed by node ID.
	Nodes [NodeCount + 1]*Node

	t            *testing.T
	memoryBudget int64
	term         atomic.Uint64
	mutex        sync.Mutex
	handler      Handler
	writes       []Attempt
}

// GetAddress returns a node's client address. Its HTTP port is 80.
func GetAddress(nodeID uint32) string { return fmt.Sprintf("node%d:7401", nodeID) }

// FindKey returns a key of a shard.
func FindKey(shard uint32) []byte {
	for index := 0; ; index++ {
		if key := fmt.Appendf(nil, "key%d", index); keyspace.GetShard(keyspace.GetSlot(key), ShardCount) == shard {
			return key
		}
	}
}

// StartCluster starts a cluster in which node 1 leads, and is preferred for, every shard.
// Its servers have the smallest memory budget.
func StartCluster(t *testing.T) *Cluster { return StartClusterWithBudget(t, 0) }

// StartClusterWithBudget is StartCluster with a memory budget for each node.
func StartClusterWithBudget(t *testing.T, memoryBudget int64) *Cluster {
	c := &Cluster{Fabric: simnet.New(1), t: t, memoryBudget: memoryBudget, handler: NewLeaderHandler(1)}
	c.Network = c.Fabric.Start(ClientHost)
	topology := &nodev1.Topology{ClusterId: ClusterID, FormatVersion: format.CurrentVersion, Version: 1, Shards: slices.Repeat([]*nodev1.Placement{{NodeIds: []uint32{1, 2, 3}}}, ShardCount+1)}
	for id := uint32(1); id <= NodeCount; id++ {
		topology.Nodes = append(topology.Nodes, &nodev1.NodeDescriptor{Id: id, ClientAddress: GetAddress(id)})
		c.StartNode(id)
	}
	c.Topology.Store(topology)
	return c
}

// StartNode starts a node's process, and kills its previous one.
func (c *Cluster) StartNode(id uint32) {
	n := &Node{id: id, Leaders: leaders.NewTable(), loop: eventloop.New(), cluster: c, Registry: prometheus.NewRegistry(), Process: c.Fabric.Start(fmt.Sprintf("node%d", id))}
	n.Server = server.New(server.Config{
		Node: n, Dialer: rpc.Dialer{Network: n.Process, Caller: rpc.Process{ID: fmt.Sprint(id), RegisteredAddress: GetAddress(id)}},
		Logger: slog.New(slog.DiscardHandler), Registry: n.Registry, MemoryBudget: c.memoryBudget, Leaders: n.Leaders,
		GetNodeID: func() uint32 { return id },
	})
	n.GRPC = n.NewGRPCServer(nil)
	httpServer := n.NewHTTPServer(http.NewServeMux(), GetAddress(id))
	var group sync.WaitGroup
	for address, serve := range map[string]func(net.Listener) error{":7401": n.GRPC.Serve, ":80": httpServer.Serve} {
		listener, err := n.Process.Listen(c.t.Context(), address)
		require.NoError(c.t, err)
		group.Go(func() { _ = serve(n.WrapListener(listener)) })
	}
	stopLoop := n.loop.Start()
	c.t.Cleanup(func() {
		n.Process.Kill()
		stopLoop()
		n.GRPC.Stop()
		_ = httpServer.Close()
		n.Close()
		group.Wait()
	})
	c.Nodes[id] = n
}

// SetHandler replaces the behavior of all nodes.
func (c *Cluster) SetHandler(handler Handler) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handler = handler
}

// PushLeader makes every node push leaderID as the winner of a new term of all shards.
func (c *Cluster) PushLeader(leaderID uint32) {
	leader := leaders.Leader{NodeID: leaderID, Term: c.term.Add(1)}
	for _, n := range c.Nodes[1:] {
		for shard := range uint32(ShardCount) {
			n.Leaders.SetLeader(shard+1, leader)
		}
	}
}

// ElectLeader lets leaderID serve all shards, and pushes that.
func (c *Cluster) ElectLeader(leaderID uint32) {
	c.SetHandler(NewLeaderHandler(leaderID))
	c.PushLeader(leaderID)
}

// TakeWrites returns the attempts of writes since the last call.
func (c *Cluster) TakeWrites() []Attempt {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	writes := c.writes
	c.writes = nil
	return writes
}

// ClusterID is the ID with which a cluster starts.
const ClusterID = 7

// NewClient returns a client of all nodes.
func (c *Cluster) NewClient(config client.Config) *client.Client {
	if config.Endpoints = []string{GetAddress(1), GetAddress(2), GetAddress(3)}; config.DialContext == nil {
		config.DialContext = c.Network.Dial
	}
	config.ClusterID = c.Topology.Load().GetClusterId()
	created, err := client.New(c.t.Context(), config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = created.Close() })
	return created
}

// NewStub returns a generated client of one node.
func (c *Cluster) NewStub(nodeID uint32) onelogv1.KVClient {
	connection, err := rpc.Dialer{Network: c.Network}.Dial(GetAddress(nodeID))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return onelogv1.NewKVClient(connection)
}

// NewHTTPClient returns an HTTP client on the simulated network.
func (c *Cluster) NewHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return c.Network.Dial(ctx, address) },
	}}
}
