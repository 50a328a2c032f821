package transport

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/wakeup"
)

const (
	handshakeTimeout = time.Second
	readBufferSize   = 64 << 10
	// A send buffer above maxRetainedBuffer is released after retentionTicks without
	// a frame that fills an eighth of it.
	maxRetainedBuffer = 1 << 20
	retentionTicks    = 10
)

// connection carries frames in both directions between two nodes.
type connection struct {
	peer   *Peer
	socket net.Conn
	remote hello
	// preferred is true if the node with the lower ID dialed. When both nodes
	// dial at once, both keep that connection.
	preferred bool

	// received is set by every read, so a large frame does not look like silence.
	received    atomic.Bool
	silentTicks atomic.Int32
	flags       atomic.Uint32

	mutex sync.Mutex
	// queue is the next frame: room for the header, then messages.
	queue []byte
	wake  chan struct{}

	closeOnce sync.Once
	closed    chan struct{}
}

// runConnection serves a socket until it fails. peer is nil if the other node dialed.
func (t *Transport) runConnection(socket net.Conn, peer *Peer) error {
	c := &connection{
		peer: peer, socket: socket, queue: make([]byte, frameHeaderSize),
		wake: make(chan struct{}, 1), closed: make(chan struct{}),
	}
	// Closing a TLS socket can block, so it has its own goroutine.
	t.group.Go(func() {
		select {
		case <-c.closed:
		case <-t.ctx.Done():
		}
		_ = socket.Close()
	})
	defer c.close()
	if err := t.exchangeHellos(c); err != nil {
		return err
	}
	if !c.peer.attachConnection(c) {
		return nil
	}
	defer c.peer.detachConnection(c)
	c.requestFrame()
	t.group.Go(c.writeFrames)
	return c.readFrames()
}

// exchangeHellos fails if this node's disk is older than a state that the peer saw.
func (t *Transport) exchangeHellos(c *connection) (err error) {
	if err := c.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	dialed := c.peer != nil
	if dialed {
		if err := writeHello(c.socket, c.peer.buildHello()); err != nil {
			return err
		}
	}
	if c.remote, err = readHello(c.socket); err != nil {
		return err
	}
	remote, nodeID := c.remote, uint64(t.config.NodeID)
	if remote.clusterID != t.config.ClusterID || remote.toNodeID != nodeID || (dialed && remote.fromNodeID != uint64(c.peer.nodeID)) {
		return fmt.Errorf("%w: node %d of cluster %016x expects node %d, but this is node %d of cluster %016x",
			errIncompatible, remote.fromNodeID, remote.clusterID, remote.toNodeID, nodeID, t.config.ClusterID)
	}
	if remote.seen.storeID == t.config.StoreID && !t.config.Log.ContainsPosition(remote.seen.position) {
		err := fmt.Errorf("old disk: node %d saw log position %+v, which this log does not contain", remote.fromNodeID, remote.seen.position)
		t.config.OnOldDisk(err)
		return err
	}
	if !dialed {
		c.peer = t.GetPeer(uint32(remote.fromNodeID))
		if err := writeHello(c.socket, c.peer.buildHello()); err != nil {
			return err
		}
	}
	c.preferred = dialed == (nodeID < remote.fromNodeID)
	return c.socket.SetDeadline(time.Time{})
}

func (c *connection) close() { c.closeOnce.Do(func() { close(c.closed) }) }

// Read implements io.Reader for readFrames.
func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.socket.Read(buffer)
	c.received.Store(true)
	return count, err
}

func (c *connection) readFrames() error {
	reader := bufio.NewReaderSize(c, readBufferSize)
	var scratch [frameHeaderSize]byte
	for {
		header, messages, err := readFrame(reader, &scratch)
		if err != nil {
			return err
		}
		c.flags.Store(uint32(header.flags))
		if !c.peer.recordFrame(c, header) {
			return errors.New("connection was replaced")
		}
		if len(messages) > 0 {
			c.peer.transport.config.OnMessages(c.peer, messages)
		}
	}
}

// enqueueMessages drops the messages if the queue is full. Raft sends them again.
func (c *connection) enqueueMessages(messages []byte) {
	c.mutex.Lock()
	if len(c.queue)+len(messages) <= maxQueueBytes {
		if len(messages) > cap(c.queue)-len(c.queue) {
			// append would grow a large buffer by only a quarter each time.
			c.queue = slices.Grow(c.queue, len(c.queue)+len(messages))
		}
		c.queue = append(c.queue, messages...)
	}
	c.mutex.Unlock()
	c.requestFrame()
}

// requestFrame makes the writer send a frame, which is a heartbeat if it has no messages.
func (c *connection) requestFrame() {
	wakeup.Signal(c.wake)
}

func (c *connection) writeFrames() {
	defer c.close()
	t := c.peer.transport
	frame, usedAt := make([]byte, frameHeaderSize), int64(0)
	for {
		select {
		case <-c.wake:
		case <-c.closed:
			return
		}
		c.mutex.Lock()
		frame, c.queue = c.queue, frame[:frameHeaderSize]
		c.mutex.Unlock()

		flags := Flags(t.flags.Load())
		if c.peer.isRequired() {
			flags |= flagRequired
		}
		// The position is read after the messages were queued, so it covers all
		// that they acknowledge.
		sealFrame(frame, frameHeader{flags: flags, wallTime: t.config.Clock.GetUnixMilli(), logOffset: t.config.Log.GetPosition().Offset})
		if _, err := c.socket.Write(frame); err != nil {
			return
		}
		t.sentFrameCount.Add(1)
		t.sentByteCount.Add(uint64(len(frame)))
		if 8*len(frame) > cap(frame) {
			usedAt = t.tickCount.Load()
		} else if cap(frame) > maxRetainedBuffer && t.tickCount.Load()-usedAt > retentionTicks {
			frame = make([]byte, frameHeaderSize)
		}
	}
}
