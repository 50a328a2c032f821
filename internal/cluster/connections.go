package cluster

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// statusTimeout bounds one GetStatus or GetTopology call.
	statusTimeout = 3 * time.Second
	// changeTimeout bounds one call that writes to a node's disk or to a shard.
	changeTimeout = 30 * time.Second
	// MaxReadsPerNode bounds the ReadShard streams from one node. It leaves one of
	// the node's four send slots to repairs, and no stream times out behind others.
	MaxReadsPerNode = 3
)

// DialFunc opens a lazy connection to a node's client address.
type DialFunc = func(address string) (*grpc.ClientConn, error)

// Connections keeps one connection per client address. It is safe for
// concurrent use.
type Connections struct {
	dial      DialFunc
	mutex     sync.Mutex
	byAddress map[string]*grpc.ClientConn // nil after Close
	readSlots map[string]*semaphore.Weighted
}

// NewConnections returns an empty set of connections.
func NewConnections(dial DialFunc) *Connections {
	return &Connections{dial: dial, byAddress: make(map[string]*grpc.ClientConn), readSlots: make(map[string]*semaphore.Weighted)}
}

// Close closes all connections.
func (c *Connections) Close() {
	c.mutex.Lock()
	byAddress := c.byAddress
	c.byAddress = nil
	c.mutex.Unlock()
	for _, connection := range byAddress {
		_ = connection.Close()
	}
}

// GetNode returns a client of the Node service at address.
func (c *Connections) GetNode(address string) nodev1.NodeClient {
	return nodev1.NewNodeClient(addressConnection{c, address})
}

// GetReadSlots returns the semaphore that a ReadShard stream from address must hold.
func (c *Connections) GetReadSlots(address string) *semaphore.Weighted {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.readSlots[address] == nil {
		c.readSlots[address] = semaphore.NewWeighted(MaxReadsPerNode)
	}
	return c.readSlots[address]
}

func (c *Connections) getConnection(address string) (*grpc.ClientConn, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byAddress == nil {
		return nil, errors.New("connections are closed")
	}
	if c.byAddress[address] == nil {
		connection, err := c.dial(address)
		if err != nil {
			return nil, fmt.Errorf("dial %q: %w", address, err)
		}
		c.byAddress[address] = connection
	}
	return c.byAddress[address], nil
}

func (c *Connections) getStatus(ctx context.Context, address string, omitReplicas bool) (*nodev1.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return c.GetNode(address).GetStatus(ctx, &nodev1.GetStatusRequest{OmitReplicas: omitReplicas})
}

// addressConnection defers dialing to the first call, so that a dial error is
// reported like any other failed call.
type addressConnection struct {
	connections *Connections
	address     string
}

func (a addressConnection) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	connection, err := a.connections.getConnection(a.address)
	if err != nil {
		return err
	}
	return connection.Invoke(ctx, method, request, reply, options...)
}

func (a addressConnection) NewStream(ctx context.Context, descriptor *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	connection, err := a.connections.getConnection(a.address)
	if err != nil {
		return nil, err
	}
	return connection.NewStream(ctx, descriptor, method, options...)
}
