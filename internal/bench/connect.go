package bench

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/discovery"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/rpc"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// maxOutstandingBytes replaces the client's default, so that Config.MaxInFlight
	// is the effective bound.
	maxOutstandingBytes = 1 << 30
	maxClientCount      = 100_000
	connectConcurrency  = 32
	// defaultWorkerCount is the concurrency of the unary and HTTP interfaces.
	defaultWorkerCount = 1024
)

// Interfaces lists the values of ConnectOptions.Interface, the default first.
var Interfaces = []string{"stream", "unary", "http", "forwarded"}

// ConnectOptions configures Connect.
type ConnectOptions struct {
	Client client.Config
	// Interface carries the load. The preload and the final check always use the Go client.
	Interface string
	// ClientCount is the number of separate Go clients, for the stream interface.
	ClientCount int
	// PoolSize, unless 0, is the concurrency of the unary and HTTP interfaces. A request then fails at once if all are busy.
	PoolSize int
	// Timeout bounds each step of connecting, with its retries. 0 means DefaultTimeout.
	Timeout time.Duration
}

// Connection is a Target for a OneLog cluster.
type Connection struct {
	Target
	// Routing is the placement at the time of Connect.
	Routing *onelogv1.Routing

	dialer  rpc.Dialer
	nodes   *cluster.Connections
	closers []func()
}

// Connect connects to a cluster. The caller must call Close.
func Connect(ctx context.Context, options ConnectOptions) (*Connection, error) {
	switch {
	case !slices.Contains(Interfaces, options.Interface):
		return nil, fmt.Errorf("interface is %q, expected one of %s", options.Interface, strings.Join(Interfaces, ", "))
	case options.ClientCount < 1 || options.ClientCount > maxClientCount:
		return nil, fmt.Errorf("client count is %d, expected 1 to %d", options.ClientCount, maxClientCount)
	case options.ClientCount > 1 && options.Interface != "stream":
		return nil, fmt.Errorf("client count is %d, but interface %s has no Go clients", options.ClientCount, options.Interface)
	}
	options.Client.MaxOutstandingBytes = cmp.Or(options.Client.MaxOutstandingBytes, maxOutstandingBytes)
	options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	c := &Connection{dialer: rpc.Dialer{Network: network.TCP{}, TLS: options.Client.TLS}}
	c.nodes = cluster.NewConnections(c.dialer.Dial)
	c.closers = append(c.closers, c.nodes.Close)
	if err := c.connectDrivers(ctx, options); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Connection) connectDrivers(ctx context.Context, options ConnectOptions) (err error) {
	finder := discovery.Finder{Dial: c.dialer.Dial, ClusterName: options.Client.ClusterName, ClusterID: options.Client.ClusterID}
	budget := descriptorBudget{clientCount: options.ClientCount, limit: getDescriptorLimit(), fetchRouting: func(ctx context.Context) (*onelogv1.Routing, error) {
		ctx, cancel := context.WithTimeout(ctx, options.Timeout)
		defer cancel()
		return finder.WaitForCluster(ctx, options.Client.Endpoints)
	}}
	if c.Routing, err = budget.waitForRouting(ctx); err != nil {
		return err
	}
	c.WaitUntilReady = func(ctx context.Context) error {
		routing, err := budget.waitForRouting(ctx)
		if err == nil && options.ClientCount > 1 {
			connectLeaders(ctx, c.Drivers, routing)
		}
		return err
	}
	c.GetExpiryDelay = c.fetchExpiryDelay
	options.Client.ClusterID = c.Routing.ClusterId
	clients, err := c.connectClients(ctx, options)
	if err != nil {
		return err
	}
	c.Setup, c.ShardCount = clients[0], uint32(len(c.Routing.Shards))
	var execute Execute
	switch options.Interface {
	case "unary":
		execute, err = c.connectUnary()
	case "http":
		execute, err = c.connectHTTP(ctx, options)
	case "forwarded":
		c.connectForwarders()
	default:
		c.Drivers = clients
	}
	if execute != nil {
		driver := NewWorkerDriver(cmp.Or(options.PoolSize, defaultWorkerCount), execute)
		driver.maxPendingCount = int64(options.PoolSize)
		c.Drivers, c.closers = []Driver{driver}, append(c.closers, driver.Close)
	}
	return err
}

// fetchExpiryDelay returns the longest expiry delay that is in effect. Only an administrator
// gets a status, and without any, a cluster that was ever recovered counts as delayed.
func (c *Connection) fetchExpiryDelay(ctx context.Context) (longest time.Duration) {
	statuses := make([]*nodev1.NodeStatus, len(c.Routing.Nodes))
	var group sync.WaitGroup
	for index, node := range c.Routing.Nodes {
		// A node that is down has no delay that the other voters lack.
		group.Go(func() { statuses[index], _ = c.nodes.GetStatus(ctx, node.ClientAddress, false) })
	}
	group.Wait()
	statuses = slices.DeleteFunc(statuses, func(status *nodev1.NodeStatus) bool { return status == nil })
	if len(statuses) == 0 && c.Routing.Version >= nodev1.RecoveryGap {
		return clock.MaxDeviationMs * time.Millisecond
	}
	for _, status := range statuses {
		longest = max(longest, findExpiryDelay(status))
	}
	return longest
}

// findExpiryDelay omits the delays that have ended, which a membership keeps until its next change.
func findExpiryDelay(status *nodev1.NodeStatus) (longest time.Duration) {
	for _, replica := range status.GetReplicas() {
		for _, delay := range replica.Membership.GetExpiryDelays() {
			if delay.EndTimeMs+uint64(delay.DelayMs) > status.ClusterTimeMs {
				longest = max(longest, time.Duration(delay.DelayMs)*time.Millisecond)
			}
		}
	}
	return longest
}

func (c *Connection) connectClients(ctx context.Context, options ConnectOptions) ([]Driver, error) {
	clients := make([]*client.Client, options.ClientCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(connectConcurrency)
	for index := range clients {
		group.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, options.Timeout)
			defer cancel()
			clients[index], err = client.New(ctx, options.Client)
			return err
		})
	}
	err := group.Wait()
	var drivers []Driver
	for _, connected := range clients {
		if connected != nil {
			drivers, c.closers = append(drivers, connected), append(c.closers, func() { connected.Close() })
		}
	}
	return drivers, err
}

// connectLeaders sends one read from each driver to each leader. Thousands of clients in one process
// would otherwise spend the first seconds of the load on their connections. The load reports any failure.
func connectLeaders(ctx context.Context, drivers []Driver, routing *onelogv1.Routing) {
	const keysPerShard = 8
	reads := map[uint32]*onelogv1.Request{}
	for index := range keysPerShard * len(routing.Shards) {
		key := fmt.Appendf(nil, "%s%d}/connect", KeyPrefix, index)
		if nodeIDs := routing.Shards[keyspace.GetShard(keyspace.GetSlot(key), uint32(len(routing.Shards)))-1].NodeIds; len(nodeIDs) > 0 {
			reads[nodeIDs[0]] = newReadRequest(key)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	slots := make(chan struct{}, 4*connectConcurrency)
	for _, read := range reads {
		for _, driver := range drivers {
			slots <- struct{}{}
			driver.Submit(ctx, read, func(*onelogv1.Response) { <-slots })
		}
	}
	for range cap(slots) {
		slots <- struct{}{}
	}
}

func (c *Connection) dialKV(address string) (onelogv1.KVClient, error) {
	connection, err := c.dialer.Dial(address)
	if err != nil {
		return nil, err
	}
	c.closers = append(c.closers, func() { connection.Close() })
	return onelogv1.NewKVClient(connection), nil
}

func (c *Connection) connectUnary() (Execute, error) {
	var nodes []onelogv1.KVClient
	for _, descriptor := range c.Routing.Nodes {
		node, err := c.dialKV(descriptor.ClientAddress)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	return newUnaryExecute(nodes), nil
}

// MonitorNodes makes the target measure the nodes of a cluster file, which it
// reads again for every sample, because a restart changes a node's PID.
func (c *Connection) MonitorNodes(clusterFile string) error {
	nodes, err := devcluster.ReadFile(clusterFile)
	if err != nil {
		return err
	}
	c.Monitor, err = NewMonitor(filepath.Dir(clusterFile), func() []Server {
		current, err := devcluster.ReadFile(clusterFile)
		if err != nil {
			current = nodes
		}
		servers := make([]Server, len(current))
		for index, node := range current {
			servers[index] = Server{PID: node.PID, GetCounters: func(ctx context.Context) (map[string]uint64, error) {
				status, err := c.nodes.GetNode(node.ClientAddress).GetStatus(ctx, &nodev1.GetStatusRequest{OmitReplicas: true})
				return status.GetCounters(), err
			}}
		}
		return servers
	})
	return err
}

// FindShards returns the shards whose placement, preferred leader first, matches.
func (c *Connection) FindShards(matches func(shard uint32, nodeIDs []uint32) bool) []uint32 {
	var shards []uint32
	for index, placement := range c.Routing.Shards {
		if shard := uint32(index + 1); matches(shard, placement.NodeIds) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// Close closes all connections. No request may be in flight.
func (c *Connection) Close() {
	for _, closeOne := range slices.Backward(c.closers) {
		closeOne()
	}
}
