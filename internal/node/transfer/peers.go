package transfer

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/transport"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Peers reaches other nodes on connections apart from Raft traffic.
type Peers struct {
	Transport    *transport.Transport
	LoadTopology func() *nodev1.Topology
	// Dial connects to a client address.
	Dial func(address string) (*grpc.ClientConn, error)
	// StartJob runs job in a goroutine that the store waits for, unless the store is stopping.
	StartJob func(job func()) (started bool)
}

// DialNode returns a new connection to a node of the topology.
func (p *Peers) DialNode(nodeID uint32) (*grpc.ClientConn, error) {
	descriptor := p.LoadTopology().FindNode(nodeID)
	if descriptor == nil {
		return nil, fmt.Errorf("node %d is not in the topology", nodeID)
	}
	return p.Dial(descriptor.ClientAddress)
}

// IsConnected reports whether a node has a peer connection. It also asks for the connection, which no other replica may need.
func (p *Peers) IsConnected(nodeID uint32) bool {
	peer := p.Transport.GetPeer(nodeID)
	peer.Require()
	return peer.GetLiveStoreID() != 0
}

// WatchConnectedPeer ends a transfer with a node once its present peer connection is lost. gRPC would notice only after its keepalive.
func (p *Peers) WatchConnectedPeer(ctx context.Context, abort context.CancelCauseFunc, nodeID uint32) {
	if peer := (&nodev1.Member{NodeId: nodeID, StoreId: p.Transport.GetPeer(nodeID).GetLiveStoreID()}); peer.StoreId != 0 {
		p.StartJob(func() { p.abortOnPeerLoss(ctx, abort, peer) })
	}
}

func (p *Peers) abortOnPeerLoss(ctx context.Context, abort context.CancelCauseFunc, to *nodev1.Member) {
	peer, ticker := p.Transport.GetPeer(to.NodeId), time.NewTicker(transport.ResponseTimeout)
	defer ticker.Stop()
	for peer.GetLiveStoreID() == to.StoreId {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
	abort(fmt.Errorf("node %d is down", to.NodeId))
}
