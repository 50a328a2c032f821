// Package mesh connects any two nodes on demand, for the batches of calls between their shards. Both nodes send
// on one connection, so calls share their messages with responses. The workers read and write it themselves.
//
// Package transport cannot carry them, because its peers are also sources of time and evidence of old disks.
package mesh

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/network"
)

const (
	// handshakeTimeout lasts from a dial to the other node's first frame.
	handshakeTimeout = 3 * time.Second
	// redialDelay separates the end of a dialed connection, or a failed dial, from the next dial of that node.
	redialDelay = time.Second
	// retransmissionTimeout ends a connection that loses its output while no call waits on it. TCP's backoff would outlast a partition.
	retransmissionTimeout = 2 * time.Second
)

// Config configures a Mesh. The callbacks run on a loop, and must not block.
type Config struct {
	NodeID uint32
	// Dial returns a connection that the other node passes to Accept. It closes that when ctx ends.
	Dial func(ctx context.Context, nodeID uint32) (net.Conn, error)
	// StartJob runs a goroutine, unless the context of New has ended.
	StartJob func(func()) (started bool)
	// Loops read the connections. Their owners close them when that context ends.
	Loops []*eventloop.Loop
	// OnFrame owns body, which is not empty.
	OnFrame func(source *Connection, body []byte)
	// OnClose follows the last OnFrame of a connection.
	OnClose func(*Connection)
	// GetUtilization returns the recent utilization of the node's CPU, up to 1, or 0 while it has time to spare.
	GetUtilization func() float64
	// MayStatePause reports whether all nodes know kindPacedBatch.
	MayStatePause func() bool
}

// Mesh is a node's set of connections. It is safe for concurrent use.
//
// Invariant: a pair of nodes has at most one connection that each of them has dialed, apart from those that are closing.
type Mesh struct {
	ctx    context.Context
	config Config
	pacer  pacer

	mutex         sync.Mutex
	peers         map[uint32]*peer
	attachedCount int
}

type peer struct {
	// Each connection is nil until its handshake has ended.
	dialed, accepted *Connection
	// isDialing lasts until redialDelay after the end of dialed.
	isDialing bool
}

// New returns a mesh without connections, which dials until ctx ends.
func New(ctx context.Context, config Config) *Mesh {
	return &Mesh{ctx: ctx, config: config, pacer: pacer{startTime: time.Now()}, peers: map[uint32]*peer{}}
}

// FindConnection returns a connection to a node. Without one it returns nil, and dials in the background.
func (m *Mesh) FindConnection(nodeID uint32) *Connection {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p := m.getPeer(nodeID)
	switch {
	case p.dialed != nil && (p.accepted == nil || p.dialed.IsPreferred()):
		return p.dialed
	case p.accepted == nil && !p.isDialing:
		p.isDialing = m.config.StartJob(func() { m.runDial(nodeID, p) })
	}
	return p.accepted
}

func (m *Mesh) getPeer(nodeID uint32) *peer {
	if m.peers[nodeID] == nil {
		m.peers[nodeID] = &peer{}
	}
	return m.peers[nodeID]
}

// runDial reports no error, because the calls that it would have served take another way.
func (m *Mesh) runDial(nodeID uint32, p *peer) {
	ctx, cancel := context.WithCancel(m.ctx)
	timer := time.AfterFunc(handshakeTimeout, cancel)
	c := &Connection{mesh: m, nodeID: nodeID, isDialed: true, handshakeTimer: timer, cancel: cancel}
	if socket, err := m.config.Dial(ctx, nodeID); err == nil && m.attachConnection(c, socket) == nil {
		<-ctx.Done()
	}
	timer.Stop()
	cancel()
	_ = clock.Sleep(m.ctx, redialDelay)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p.isDialing = false
}

// Accept serves a connection that another node has dialed. After an error the caller must close it.
func (m *Mesh) Accept(socket net.Conn) error {
	timer := time.AfterFunc(handshakeTimeout, func() { _ = socket.Close() })
	return m.attachConnection(&Connection{mesh: m, handshakeTimer: timer, cancel: func() {}}, socket)
}

func (m *Mesh) attachConnection(c *Connection, socket net.Conn) (err error) {
	m.mutex.Lock()
	m.attachedCount++
	loop := m.config.Loops[m.attachedCount%len(m.config.Loops)]
	m.mutex.Unlock()
	network.LimitRetransmissions(socket, retransmissionTimeout)
	if c.socket, err = loop.Attach(socket); err != nil {
		return err
	}
	c.sendHello()
	c.socket.Start(c)
	return nil
}

func (m *Mesh) findSlot(c *Connection) **Connection {
	if c.isDialed {
		return &m.getPeer(c.nodeID).dialed
	}
	return &m.getPeer(c.nodeID).accepted
}

// addConnection closes the connection that c replaces, which the other node has given up.
func (m *Mesh) addConnection(c *Connection) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	slot := m.findSlot(c)
	if *slot != nil {
		(*slot).socket.Close()
	}
	*slot = c
}

func (m *Mesh) removeConnection(c *Connection) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if slot := m.findSlot(c); *slot == c {
		*slot = nil
	}
}
