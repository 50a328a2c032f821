package node

import (
	"context"
	"fmt"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// AnnounceAddress changes only the topology in memory, and keeps its version. The next version replaces the change.
func (v *service) AnnounceAddress(ctx context.Context, request *nodev1.AnnounceAddressRequest) (*nodev1.Empty, error) {
	n, reported := v.node, request.GetNode()
	known := findDescriptor(n.LoadTopology(), reported.GetId())
	switch {
	case known == nil || request.ClusterId != n.LoadTopology().GetClusterId() || !known.HasStore(reported.StoreId):
		return nil, convertError(fmt.Errorf("%w: node %d of cluster %016x has no store %016x in this node's topology",
			consensus.ErrRefused, reported.GetId(), request.ClusterId, reported.GetStoreId()))
	case reported.ClientAddress == "" || reported.PeerAddress == "":
		return nil, convertError(fmt.Errorf("%w: node %d has no client address or no peer address", consensus.ErrRefused, known.Id))
	case known.ClientAddress != reported.ClientAddress && n.isRunningAtAddress(ctx, known):
		return nil, convertError(fmt.Errorf("%w: node %d still runs at %s; stop it first", consensus.ErrRefused, known.Id, known.ClientAddress))
	}
	return n.changeDirectory(ctx, func(current *phase) error {
		topology := n.LoadTopology().CloneVT()
		descriptor := findDescriptor(topology, known.Id)
		if current.store == nil || descriptor == nil {
			return fmt.Errorf("the node has no open store with node %d: its state is %s", known.Id, current.state)
		}
		topology.SetAddresses(descriptor, reported)
		n.topology.Store(topology)
		return nil
	})
}

// isRunningAtAddress reports whether a node answers at its registered address. Another process with its store is then a copy.
func (n *Node) isRunningAtAddress(ctx context.Context, descriptor *nodev1.NodeDescriptor) bool {
	connection, err := n.config.Dial(descriptor.ClientAddress)
	if err != nil {
		return false
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, transport.ResponseTimeout)
	defer cancel()
	status, _ := nodev1.NewNodeClient(connection).GetStatus(ctx, &nodev1.GetStatusRequest{OmitReplicas: true})
	return descriptor.HasStore(status.GetNode().GetStoreId()) && status.Node.ClientAddress == descriptor.ClientAddress
}
