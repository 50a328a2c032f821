// Package devcluster runs a cluster of real server processes on one host, for
// the dev command, tests, chaos runs and benchmarks.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/settings"
)

const (
	zoneCount = 5
	// DefaultStartTimeout bounds a Start whose context has no deadline.
	DefaultStartTimeout = 3 * time.Minute
	// catchUpTimeout bounds how long Start then waits for lagging replicas. The
	// cluster serves without them, and a rebuild can take arbitrarily long.
	catchUpTimeout = 10 * time.Second
)

// Options configures Start.
type Options struct {
	// Binary is the path of onelog, or of a program with the same server command.
	Binary string
	// DataDirectory holds a data directory and a log file per node.
	DataDirectory string
	// A count of 0 means that of the existing data, or else the default.
	NodeCount, ShardCount, ReplicaCount int
	// BasePort is the first of three ports per node. 0 means that of the
	// existing data, or else free ports.
	BasePort int
	// Scatter and RandomPlacement apply to a new cluster: see cluster.InitOptions.
	Scatter         int
	RandomPlacement bool
	// TLS turns on mutual TLS, for this and all later starts: see GetCertificateFiles.
	TLS bool
	// ServerArguments go to every node, and override the generated arguments.
	ServerArguments []string
	// GetNodeArguments, if set, returns further arguments for one node.
	GetNodeArguments func(Node) []string
	// Logger, if set, reports nodes that exit by themselves.
	Logger *slog.Logger
}

// Cluster is a set of server processes. Its methods are safe for concurrent use.
type Cluster struct {
	options     Options
	dialer      rpc.Dialer
	reservation reservation

	mutex   sync.Mutex
	shape   Shape
	members []*member // indexed by node ID - 1
	// published is true while the cluster file exists and must be kept current.
	published bool
}

// Start creates or reopens a cluster, waits until every shard has a leader, and
// writes the cluster file. ctx bounds only the start; the caller must call Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if options.Binary == "" || options.DataDirectory == "" {
		return nil, fmt.Errorf("binary %q and data directory %q must not be empty", options.Binary, options.DataDirectory)
	}
	var binaryErr, directoryErr error
	options.Binary, binaryErr = filepath.Abs(options.Binary)
	options.DataDirectory, directoryErr = filepath.Abs(options.DataDirectory)
	if err := errors.Join(binaryErr, directoryErr); err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	c := &Cluster{options: options, dialer: rpc.Dialer{Network: network.TCP{}}}
	if err := c.prepareDirectory(); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	if err := c.startNodes(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

// prepareDirectory changes nothing until the shape and the ports are valid. A
// second cluster on the same directory therefore fails without effect.
func (c *Cluster) prepareDirectory() error {
	var err error
	if c.shape, err = resolveShape(c.options); err != nil {
		return err
	}
	if c.shape.BasePort != 0 {
		if err := checkPorts(c.shape.BasePort, c.shape.NodeCount); err != nil {
			return err
		}
	}
	if c.options.BasePort == 0 {
		if c.shape.BasePort, c.reservation, err = reservePorts(c.shape); err != nil {
			return err
		}
	}
	if err := discardInterruptedStart(c.options.DataDirectory); err != nil {
		return err
	}
	if err := os.MkdirAll(c.options.DataDirectory, 0o700); err != nil {
		return err
	}
	if err := os.Remove(c.GetFilePath()); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if c.shape.TLS {
		if err := createCertificates(c.options.DataDirectory); err != nil {
			return err
		}
		if c.dialer.TLS, err = GetCertificateFiles(c.options.DataDirectory, "admin").LoadClientConfig(); err != nil {
			return err
		}
	}
	return writeShape(c.options.DataDirectory, c.shape)
}

func (c *Cluster) startNodes(ctx context.Context) error {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancelTimeout context.CancelFunc
		ctx, cancelTimeout = cluster.WithRunningTimeout(ctx, DefaultStartTimeout)
		defer cancelTimeout()
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for range c.shape.NodeCount {
		added, err := c.addMember(c.shape.ClusterID)
		if err != nil {
			return err
		}
		go func() {
			select {
			case <-added.process.exited:
				cancel(added.checkProcess())
			case <-ctx.Done():
			}
		}()
	}
	if err := c.initializeOnce(ctx); err != nil {
		if ctx.Err() != nil {
			return fmt.Errorf("%w\n%w", context.Cause(ctx), err)
		}
		return err
	}
	if err := c.WaitLeaders(ctx); err != nil {
		return err
	}
	if err := c.recordClusterID(ctx); err != nil {
		return err
	}
	catchUpContext, cancelCatchUp := cluster.WithRunningTimeout(ctx, catchUpTimeout)
	defer cancelCatchUp()
	if err := c.WaitReady(catchUpContext); err != nil {
		if ctx.Err() != nil {
			return err
		}
		c.options.Logger.Warn("some replicas are still catching up", "cause", err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.published = true
	return c.updateFile()
}

func (c *Cluster) initializeOnce(ctx context.Context) error {
	if c.shape.Initialized {
		return nil
	}
	if err := c.waitListening(ctx); err != nil {
		return err
	}
	_, err := cluster.Initialize(ctx, cluster.InitOptions{
		Addresses:       c.GetEndpoints(),
		ShardCount:      c.shape.ShardCount,
		ReplicaCount:    c.shape.ReplicaCount,
		Scatter:         c.options.Scatter,
		RandomPlacement: c.options.RandomPlacement,
		Dial:            c.dialer.Dial,
	})
	// An earlier start may have ended before it recorded the initialization.
	if err != nil && !errors.Is(err, cluster.ErrAlreadyInitialized) {
		return fmt.Errorf("initialize the cluster: %w", err)
	}
	c.shape.Initialized = true
	return writeShape(c.options.DataDirectory, c.shape)
}

// recordClusterID lets the cluster adopt every node that starts empty from now on.
func (c *Cluster) recordClusterID(ctx context.Context) error {
	connections := cluster.NewConnections(c.dialer.Dial)
	defer connections.Close()
	return cluster.Retry(ctx, func() error {
		topology, err := cluster.FetchTopology(ctx, connections, c.GetEndpoints())
		if err != nil {
			return err
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.shape.ClusterID = topology.ClusterId
		for _, m := range c.members {
			m.clusterID = settings.ClusterID(topology.ClusterId)
		}
		return retry.MarkPermanent(writeShape(c.options.DataDirectory, c.shape))
	})
}

// AddNode starts one more empty node without a cluster ID, and waits until it listens. The caller
// adds it to the topology, with "onelog node add" or the Admin service.
func (c *Cluster) AddNode(ctx context.Context) (Node, error) {
	added, err := c.addMember(0)
	if err != nil {
		return Node{}, err
	}
	return added.Node, c.waitListening(ctx)
}

// SetClusterID sets the cluster-id of a node's later starts.
func (c *Cluster) SetClusterID(nodeID uint32, clusterID uint64) error {
	if _, err := c.findMember(nodeID); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.members[nodeID-1].clusterID = settings.ClusterID(clusterID)
	return c.updateFile()
}

// Stop terminates all nodes gracefully, kills those that exceed the stop
// timeout, and removes the cluster file. It keeps the data.
func (c *Cluster) Stop() error {
	c.mutex.Lock()
	var err error
	if c.published {
		c.published = false
		if err = os.Remove(c.GetFilePath()); errors.Is(err, os.ErrNotExist) {
			err = nil
		}
	}
	members := slices.Clone(c.members)
	c.mutex.Unlock()

	var group sync.WaitGroup
	for _, stopping := range members {
		group.Go(func() {
			if err := c.Terminate(stopping.ID); errors.Is(err, errStopTimeout) {
				c.options.Logger.Warn("killed a node", "cause", err)
			}
			stopping.connection.Close()
		})
	}
	group.Wait()
	c.reservation.releaseBlocks()
	return err
}

// GetShape returns the cluster's counts and ports.
func (c *Cluster) GetShape() Shape {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.shape
}

// GetDialer returns an administrator's dialer for the nodes' client addresses.
func (c *Cluster) GetDialer() rpc.Dialer { return c.dialer }

// GetNodes returns all nodes in ID order, including stopped ones.
func (c *Cluster) GetNodes() []Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.copyNodes()
}

func (c *Cluster) copyNodes() []Node {
	nodes := make([]Node, len(c.members))
	for index, member := range c.members {
		nodes[index] = member.Node
	}
	return nodes
}

// GetEndpoints returns the client addresses of all nodes in ID order.
func (c *Cluster) GetEndpoints() []string { return ListEndpoints(c.GetNodes()) }

// ListEndpoints returns the client addresses of nodes.
func ListEndpoints(nodes []Node) []string {
	var endpoints []string
	for _, node := range nodes {
		endpoints = append(endpoints, node.ClientAddress)
	}
	return endpoints
}
