package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"google.golang.org/grpc/metadata"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// A process may run on a copy of a data directory, whose topology leads to the
// original cluster. So it forwards no request, publishes no routing and runs no
// controller until its address is confirmed: it has created the store, or a peer
// has found it at the node's registered address.

// LoadRoutingTopology returns the topology by which requests may be routed, or nil.
func (n *Node) LoadRoutingTopology() *nodev1.Topology {
	if n.isAddressConfirmed.Load() {
		return n.LoadTopology()
	}
	return n.detachedTopology.Load()
}

// checkAddress returns an error if the process is known not to be at the node's registered address.
func (n *Node) checkAddress() error {
	own := n.LoadTopology().FindNode(n.GetNodeID())
	if n.isAddressConfirmed.Load() || n.isAddressOwn.Load() || own == nil || (own.ClientAddress == n.config.ClientAddress && !n.isAddressTaken.Load()) {
		return nil
	}
	return fmt.Errorf(`the data directory belongs to node %d at %s, but this process is not at that address: it is a copy, or needs "onelog node set-address"`,
		own.Id, own.ClientAddress)
}

// checkEndpoint returns an error unless the topology leads the caller to this
// process. Otherwise an administrative command could act on another cluster.
func (n *Node) checkEndpoint(ctx context.Context) error {
	own := n.LoadTopology().FindNode(n.GetNodeID())
	if err := n.checkAddress(); err != nil || own == nil || n.isAddressConfirmed.Load() || n.isAddressOwn.Load() ||
		slices.Contains(metadata.ValueFromIncomingContext(ctx, ":authority"), own.ClientAddress) {
		return err
	}
	return fmt.Errorf("no peer has confirmed that this process is node %d: use its address %s as the endpoint", own.Id, own.ClientAddress)
}

// SetProcessHeader describes this process in a response that has the addresses of topology.
func (n *Node) SetProcessHeader(ctx context.Context, topology *nodev1.Topology) {
	if own := topology.FindNode(n.GetNodeID()); own.GetClientAddress() != "" {
		rpc.Process{ID: n.config.ProcessID, RegisteredAddress: own.ClientAddress, IsConfirmed: n.isAddressConfirmed.Load()}.SetHeader(ctx)
	}
}

// forwardingNetwork connects to a client address, unless that may be the original of this node.
type forwardingNetwork struct {
	network.Network
	node *Node
}

// GetForwardingNetwork returns the network on which requests may be forwarded.
func (n *Node) GetForwardingNetwork() network.Network { return forwardingNetwork{n.config.Network, n} }

func (f forwardingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if n := f.node; !n.isAddressConfirmed.Load() && address == n.LoadTopology().FindNode(n.GetNodeID()).GetClientAddress() {
		return nil, fmt.Errorf("this process has not reached itself at its registered address %s", address)
	}
	return f.Network.Dial(ctx, address)
}

// detachTopology lets a cluster's only node serve clients although it is not at its
// registered address. Without a peer, nothing can confirm it.
func (n *Node) detachTopology(topology *nodev1.Topology) {
	if n.isAddressTaken.Load() && topology.Nodes[0].ClientAddress == n.config.ClientAddress {
		n.detachedTopology.Store(nil)
	} else if n.detachedTopology.Load() == nil {
		detached := topology.CloneVT()
		detached.Nodes[0].ClientAddress = n.config.ClientAddress
		n.detachedTopology.Store(detached)
	}
}

// isOnlyMetadataVoter reports whether a recovery has left the metadata group on this node alone. The other
// nodes may then all be lost or empty, and no peer exists until this node's controller has added one.
func (s *store) isOnlyMetadataVoter() bool {
	isOnlyVoter, _ := callReplica(s.ctx, s, keyspace.MetadataShard, func(hosted *hostedReplica) (bool, error) {
		return !slices.ContainsFunc(hosted.GetMembership().Members, func(member *nodev1.Member) bool {
			return !member.Learner && member.ReplicaId != hosted.GetID()
		}), nil
	})
	return isOnlyVoter
}

// confirmAddress runs until the address is confirmed or the store stops.
func (s *store) confirmAddress() {
	n := s.node
	for attempt := 0; !n.isAddressConfirmed.Load(); attempt++ {
		isOwn, err := s.transport.ProbeOwnAddress()
		n.isAddressOwn.Store(isOwn)
		n.isAddressTaken.Store(err == nil && !isOwn)
		// Behind a port mapping, a node may be unable to reach its own address.
		mayDial := isOwn || (errors.Is(err, transport.ErrNoListener) && n.checkAddress() == nil)
		s.transport.SetDialing(mayDial)

		topology := n.LoadTopology()
		if isSole := len(topology.Nodes) == 1; isOwn && (isSole || s.isOnlyMetadataVoter()) {
			n.isAddressConfirmed.Store(true)
		} else if isSole {
			n.detachTopology(topology)
		} else if other := topology.Nodes[attempt%len(topology.Nodes)]; attempt > 3 && other.Id != s.identity.NodeId {
			// The node may share a shard with no running node.
			s.transport.GetPeer(other.Id).Require()
		}
		if problem := n.checkAddress(); problem != nil && attempt == 1 {
			s.logger.Warn("the node takes no part in the cluster", "error", problem)
		}
		if clock.Sleep(s.ctx, min(transport.TickInterval<<min(attempt, 8), transport.ResponseTimeout)) != nil {
			return
		}
	}
	s.transport.SetDialing(true)
}
