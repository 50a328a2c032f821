package chaos

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/transport"
)

// Link is one direction of the Raft traffic between two nodes.
type Link struct{ From, To uint32 }

// Network is a TCP proxy in front of each node's peer port. A blocked link
// silently delays its data until it is unblocked, as TCP does in a partition.
// Client ports have no proxy, so clients still reach an isolated leader.
type Network struct {
	ctx       context.Context
	cancel    context.CancelFunc
	group     sync.WaitGroup
	listeners []net.Listener // indexed by node ID - 1

	mutex   sync.Mutex
	changed *sync.Cond
	blocked []Link
}

// NewNetwork reserves a loopback port for each node. The caller closes it.
func NewNetwork(nodeCount int) (*Network, error) {
	n := new(Network)
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.changed = sync.NewCond(&n.mutex)
	for range nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			n.Close()
			return nil, err
		}
		n.listeners = append(n.listeners, listener)
	}
	return n, nil
}

// StartProxy starts the node's proxy and returns the server arguments that
// advertise it. It is a devcluster.Options.GetNodeArguments.
func (n *Network) StartProxy(node devcluster.Node) []string {
	listener := n.listeners[node.ID-1]
	n.group.Go(func() {
		for {
			if inbound, err := listener.Accept(); err == nil {
				n.group.Go(func() { n.forwardConnection(inbound, node) })
			} else if errors.Is(err, net.ErrClosed) {
				return
			}
		}
	})
	return []string{"--advertise-peer-address", listener.Addr().String()}
}

// BlockLinks replaces the set of blocked links. Nil heals the network.
func (n *Network) BlockLinks(links []Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.blocked = links
	n.changed.Broadcast()
}

// Close ends all proxies and their connections.
func (n *Network) Close() {
	n.cancel()
	n.BlockLinks(nil)
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.group.Wait()
}

func (n *Network) waitUntilUnblocked(link Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for slices.Contains(n.blocked, link) {
		n.changed.Wait()
	}
}

func (n *Network) forwardConnection(inbound net.Conn, node devcluster.Node) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { inbound.Close() })
	var hello bytes.Buffer
	senderID, err := transport.ReadSenderID(io.TeeReader(inbound, &hello))
	if err != nil {
		return
	}
	outbound, err := new(net.Dialer).DialContext(ctx, "tcp", node.PeerAddress)
	if err != nil {
		return
	}
	defer outbound.Close()
	n.group.Go(func() {
		defer cancel()
		n.copyStream(inbound, outbound, Link{node.ID, senderID})
	})
	n.copyStream(outbound, io.MultiReader(&hello, inbound), Link{senderID, node.ID})
}

// copyStream delays the end of the stream like its data.
func (n *Network) copyStream(destination io.Writer, source io.Reader, link Link) {
	buffer := make([]byte, 32<<10)
	for {
		byteCount, readErr := source.Read(buffer)
		n.waitUntilUnblocked(link)
		if _, writeErr := destination.Write(buffer[:byteCount]); readErr != nil || writeErr != nil {
			return
		}
	}
}

// ListLinks returns both directions of every link between two sets of nodes.
func ListLinks(firstIDs, secondIDs []uint32) (links []Link) {
	for _, first := range firstIDs {
		for _, second := range secondIDs {
			links = append(links, Link{first, second}, Link{second, first})
		}
	}
	return links
}
