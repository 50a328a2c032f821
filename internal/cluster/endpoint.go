package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/discovery"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/rpc"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// activeNodeTimeout bounds the search for an active node. It leaves most of statusTimeout for a confirmation.
const activeNodeTimeout = time.Second

var errNotJoined = errors.New("the node has not joined a cluster")

// fetchOwnTopology returns the topology of the node at endpoint, unless that node may be
// a copy, whose topology would lead administrative calls to the original cluster.
func (c *Connections) fetchOwnTopology(ctx context.Context, endpoint string) (topology *nodev1.Topology, err error) {
	var process rpc.Process
	fetchTopology := func() error {
		topology, process, err = rpc.FetchAddresses(endpoint, func(address string, option grpc.CallOption) (*nodev1.Topology, error) {
			return c.GetNode(address).GetTopology(ctx, &nodev1.Empty{}, option)
		})
		return err
	}
	if fetchTopology() != nil || topology.Version == 0 {
		// A node that is starting gives the same answer as an empty one.
		if nodeStatus, _ := c.GetStatus(ctx, endpoint, true); nodeStatus != nil && isEmpty(nodeStatus) {
			return nil, retry.MarkPermanent(discovery.ErrEmptyNode)
		}
		return nil, cmp.Or(err, errNotJoined)
	}
	if process.IsConfirmed {
		return topology, nil
	}
	// On a cloned machine the node's own host name may resolve to the clone, and all
	// others to the originals. An active peer confirms a node that is not a copy.
	refusal := c.requireNoActivePeer(ctx, topology, process.RegisteredAddress)
	if refusal == nil {
		return topology, context.Cause(ctx)
	}
	waitError := clock.WaitUntil(ctx, confirmationInterval, func() error {
		if fetchTopology() != nil || !process.IsConfirmed {
			return refusal
		}
		return nil
	})
	return topology, waitError
}

func (c *Connections) requireNoActivePeer(ctx context.Context, topology *nodev1.Topology, ownAddress string) error {
	ctx, cancel := WithRunningTimeout(ctx, activeNodeTimeout)
	defer cancel()
	return RunAll(len(topology.Nodes), func(index int) error {
		address := topology.Nodes[index].ClientAddress
		if address == ownAddress {
			return nil
		}
		if peer, _ := c.GetStatus(ctx, address, true); peer.GetState() != nodev1.NodeStatus_STATE_ACTIVE || peer.GetClusterId() != topology.ClusterId {
			return nil
		}
		cancel()
		return fmt.Errorf("the node at %s is active, but no peer has accepted this node: it is a copy, is not active, or reaches no peer address; use another endpoint", address)
	})
}
