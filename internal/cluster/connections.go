package cluster

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// statusTimeout is the running time after which a node counts as unreachable in one poll.
	statusTimeout = 3 * time.Second
	// changeTimeout bounds one attempt of a call that writes to a node's disk or to a shard.
	changeTimeout = 30 * time.Second
	// confirmationInterval separates two polls of a node within one attempt.
	confirmationInterval = 200 * time.Millisecond
	// MaxReadsPerNode is the number of ReadShard streams that a node serves at a time.
	MaxReadsPerNode = snapshot.MaxShardReadCount
)

// DialFunc opens a lazy connection to a node's client address.
type DialFunc = func(address string) (*grpc.ClientConn, error)

// Connections keeps one connection per client address, until it proves to lead to another
// node. It is safe for concurrent use.
type Connections struct {
	dial      DialFunc
	mutex     sync.Mutex
	byAddress map[string]*grpc.ClientConn // nil after Close
	readSlots map[string]*semaphore.Weighted
	// relays is nil except in a controller.
	relays *relayRoutes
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
	return c.getNodeThrough(address, c.relays.getRelay(address))
}

// GetConnection returns the connection to address, for the node's other services.
func (c *Connections) GetConnection(address string) grpc.ClientConnInterface {
	return addressConnection{c, address}
}

// getNodeThrough returns a client that calls directly if relayAddress is "".
func (c *Connections) getNodeThrough(address, relayAddress string) nodev1.NodeClient {
	if relayAddress != "" {
		return nodev1.NewNodeClient(rpc.RelayedConnection{ClientConnInterface: addressConnection{c, address}, Relay: addressConnection{c, relayAddress}, Address: address})
	}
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
		return nil, retry.MarkPermanent(errors.New("connections are closed"))
	}
	if c.byAddress[address] == nil {
		connection, err := c.dial(address)
		if err != nil {
			return nil, retry.MarkPermanent(fmt.Errorf("dial %q: %w", address, err))
		}
		c.byAddress[address] = connection
	}
	return c.byAddress[address], nil
}

// discardConnection makes the next call dial address, and so resolve its host name, again.
func (c *Connections) discardConnection(address string, connection *grpc.ClientConn) {
	c.mutex.Lock()
	if c.byAddress[address] == connection {
		delete(c.byAddress, address)
	}
	c.mutex.Unlock()
	_ = connection.Close()
}

// GetStatus makes one attempt to get the status of the node at address.
func (c *Connections) GetStatus(ctx context.Context, address string, omitReplicas bool) (*nodev1.NodeStatus, error) {
	if c.relays != nil {
		return c.pollWithRelay(ctx, address, omitReplicas)
	}
	return pollStatus(ctx, c.GetNode(address), omitReplicas)
}

func pollStatus(ctx context.Context, node nodev1.NodeClient, omitReplicas bool) (nodeStatus *nodev1.NodeStatus, err error) {
	err = ProbeNode(ctx, statusTimeout, func(ctx context.Context) (err error) {
		nodeStatus, err = node.GetStatus(ctx, &nodev1.GetStatusRequest{OmitReplicas: omitReplicas})
		return err
	})
	return nodeStatus, err
}

// waitForStatus is GetStatus for a node whose failure has consequences. Neither a refused nor
// a reset connection ends it before statusTimeout.
func (c *Connections) waitForStatus(ctx context.Context, address string, omitReplicas bool) (nodeStatus *nodev1.NodeStatus, err error) {
	ctx, cancel := WithRunningTimeout(ctx, statusTimeout)
	defer cancel()
	err = retry.Run(ctx, func() (err error) {
		nodeStatus, err = c.GetNode(address).GetStatus(ctx, &nodev1.GetStatusRequest{OmitReplicas: omitReplicas}, grpc.WaitForReady(true))
		return err
	})
	return nodeStatus, err
}

// ChangeNode repeats an idempotent call until the node at address accepts or refuses it.
func (c *Connections) ChangeNode(ctx context.Context, address string, call func(context.Context, nodev1.NodeClient) (*nodev1.Empty, error)) error {
	return Retry(ctx, func() error {
		ctx, cancel := withChangeTimeout(ctx)
		defer cancel()
		_, err := call(ctx, c.GetNode(address))
		if status.Code(err) == codes.FailedPrecondition {
			return retry.MarkPermanent(err)
		}
		return err
	})
}

func withChangeTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return WithRunningTimeout(ctx, LimitAttemptTimeout(ctx, changeTimeout))
}

// addressConnection defers dialing to the first call, so that a dial error is
// reported like any other failed call. It marks the errors that no retry fixes.
type addressConnection struct {
	connections *Connections
	address     string
}

func (a addressConnection) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	connection, err := a.connections.getConnection(a.address)
	if err != nil {
		return err
	}
	err = connection.Invoke(ctx, method, request, reply, options...)
	// This also finds an empty node, and one of another cluster.
	nodeStatus, isStatus := reply.(*nodev1.NodeStatus)
	if rpc.IsWrongNodeError(err) || err == nil && isStatus && nodeStatus.GetNode().GetClientAddress() != a.address {
		a.connections.discardConnection(a.address, connection)
	}
	return classifyError(ctx, err)
}

func (a addressConnection) NewStream(ctx context.Context, descriptor *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	connection, err := a.connections.getConnection(a.address)
	if err != nil {
		return nil, err
	}
	stream, err := connection.NewStream(ctx, descriptor, method, options...)
	if err != nil {
		return nil, classifyError(ctx, err)
	}
	return classifiedStream{stream, ctx, func() { a.connections.discardConnection(a.address, connection) }}, nil
}

type classifiedStream struct {
	grpc.ClientStream
	ctx               context.Context
	discardConnection func()
}

func (s classifiedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if rpc.IsWrongNodeError(err) {
		s.discardConnection()
	}
	return classifyError(s.ctx, err)
}

// classifyError marks a configuration error as permanent, and names the timeout that has canceled a call.
func classifyError(ctx context.Context, err error) error {
	if rpc.IsConfigurationError(err) {
		return retry.MarkPermanent(err)
	}
	if cause := context.Cause(ctx); status.Code(err) == codes.Canceled && cause != nil && !errors.Is(cause, context.Canceled) {
		return status.Error(codes.DeadlineExceeded, cause.Error())
	}
	return err
}
