package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/eventloop"
)

// connection carries frames in both directions between two nodes.
type connection struct {
	// writerCount counts the calls of sendFrame that are writing.
	writerCount atomic.Int32
	peer        *Peer
	socket      *eventloop.Socket
	remote      hello
	// preferred is true if the node with the lower ID dialed. When both nodes
	// dial at once, both keep that connection.
	preferred bool
	// helloTime is a result of Transport.getElapsedTime before this node's hello. The peer sends no frame before it has that.
	helloTime time.Duration

	// The times are results of Transport.getElapsedTime. Peer.mutex guards frameTime,
	// which is that of the latest frame. The other two belong to the ticker.
	frameTime, silentSince, checkTime time.Duration
	// isSilent is set from half of silenceTimeout on.
	isSilent atomic.Bool
	// mustClose is set by Peer.Disconnect.
	mustClose atomic.Bool
	flags     atomic.Uint32
	// isVerified is set once the peer has compared its sighting of this store, if it has one.
	isVerified atomic.Bool
	// hasReceivedFrame is set once the peer has completed the handshake too.
	hasReceivedFrame atomic.Bool
	// These two belong to the loop. frame is nil, or the arriving frame with the capacity of its size.
	hasReceivedPosition bool
	frame               []byte
	// closed receives the reason why the socket has ended.
	closed chan error
}

// runConnection serves a socket until it fails. peer is nil if the other node dialed.
func (t *Transport) runConnection(socket net.Conn, peer *Peer) error {
	c := &connection{peer: peer, closed: make(chan error, 1)}
	stopInterrupting := context.AfterFunc(t.ctx, func() { _ = socket.Close() })
	err := t.exchangeHellos(c, socket)
	if !stopInterrupting() {
		return t.ctx.Err()
	}
	if err == nil {
		c.socket, err = t.config.Loops[int(c.peer.nodeID)%len(t.config.Loops)].Attach(socket)
	}
	if err != nil {
		_ = socket.Close()
		return err
	}
	defer c.close()
	if !c.peer.attachConnection(c) {
		return nil
	}
	defer c.peer.detachConnection(c)
	c.sendHeartbeat()
	c.socket.Start(c)
	return <-c.closed
}

// exchangeHellos fails if the other process is not at the peer's registered
// address, or if this node's disk is older than a state that the peer saw.
func (t *Transport) exchangeHellos(c *connection, socket net.Conn) (err error) {
	if err := socket.SetDeadline(time.Now().Add(ResponseTimeout)); err != nil {
		return err
	}
	dialed := c.peer != nil
	var sent hello
	if dialed {
		c.helloTime, sent = t.getElapsedTime(), c.peer.buildHello()
		if err := writeHello(socket, sent); err != nil {
			return err
		}
	}
	if c.remote, err = readHello(socket); err != nil {
		return err
	}
	remote, nodeID := c.remote, uint64(t.config.NodeID)
	if !dialed && remote.clusterID == t.config.ClusterID && remote.storeID == 0 {
		return cmp.Or(writeHello(socket, t.buildProbeAnswer(remote)), errProbed)
	}
	if t.isBlocked.Load() {
		return errBlocked
	}
	if remote.clusterID != t.config.ClusterID || remote.toNodeID != nodeID || (dialed && remote.fromNodeID != uint64(c.peer.nodeID)) {
		return fmt.Errorf("%w: node %d of cluster %016x expects node %d, but this is node %d of cluster %016x",
			errIncompatible, remote.fromNodeID, remote.clusterID, remote.toNodeID, nodeID, t.config.ClusterID)
	}
	if err := t.checkRelease(remote); err != nil {
		return err
	}
	if dialed {
		c.peer.registeredBootID.Store(remote.position.BootID)
	} else if err := t.GetPeer(uint32(remote.fromNodeID)).checkCaller(remote); err != nil {
		return err
	}
	if remote.seen.storeID == t.config.StoreID && !t.config.Log.ContainsPosition(remote.seen.position) {
		err := fmt.Errorf("old disk: node %d saw log position %+v, which this log does not contain", remote.fromNodeID, remote.seen.position)
		proof := OldDiskProof{NodeID: uint32(remote.fromNodeID), StoreID: remote.storeID, BootID: remote.seen.position.BootID, IsAnswer: dialed, Err: err}
		isExcused := t.config.OnOldDisk(proof)
		if !isExcused {
			return err
		}
	}
	c.peer = t.GetPeer(uint32(remote.fromNodeID))
	c.peer.registeredStoreID.Store(remote.storeID)
	// A caller has to guess the store whose sighting it presents. After a wrong guess it sends no frame.
	c.isVerified.Store(dialed || remote.seen.storeID == 0 || remote.seen.storeID == t.config.StoreID)
	if !dialed {
		c.helloTime = t.getElapsedTime()
		if err := writeHello(socket, c.peer.buildHello()); err != nil {
			return err
		}
	} else if sent.seen.storeID != remote.storeID && c.peer.findSighting(remote.storeID).storeID != 0 {
		return fmt.Errorf("node %d has returned to store %016x, whose position the next handshake presents", remote.fromNodeID, remote.storeID)
	}
	c.preferred = dialed == (nodeID < remote.fromNodeID)
	return socket.SetDeadline(time.Time{})
}

func (c *connection) close() { c.socket.Close() }

// HandleInput implements eventloop.Handler. It copies each byte once, into memory that the entries of the frame then alias.
func (c *connection) HandleInput(input []byte) (consumedSize int, err error) {
	for {
		if c.frame == nil {
			size, err := decodeFrameSize(input[consumedSize:])
			if size == 0 {
				return consumedSize, err
			}
			c.frame = make([]byte, 0, size)
		}
		size := min(len(input)-consumedSize, cap(c.frame)-len(c.frame))
		c.frame, consumedSize = append(c.frame, input[consumedSize:][:size]...), consumedSize+size
		if len(c.frame) < cap(c.frame) {
			return consumedSize, nil
		}
		err := c.handleFrame(c.frame)
		if c.frame = nil; err != nil {
			return consumedSize, err
		}
	}
}

func (c *connection) handleFrame(frame []byte) error {
	header, messages, _, err := decodeFrame(frame)
	if err != nil {
		return err
	}
	c.flags.Store(uint32(header.flags ^ FlagDeclinesLeadership))
	if err := c.peer.recordFrame(c, header); err != nil {
		return err
	}
	if !c.hasReceivedFrame.Load() {
		c.hasReceivedFrame.Store(true)
		if wasVerified := c.isVerified.Swap(true); !wasVerified && c.peer.transport.config.OnLateVerification != nil {
			c.peer.transport.config.OnLateVerification()
		}
		c.peer.attempted.Store(true)
	}
	if !c.hasReceivedPosition && header.logOffset != 0 {
		c.hasReceivedPosition = true
		// Every log submission that the peer's messages cause then includes its boot.
		c.peer.transport.persistSightings()
	}
	if len(messages) > 0 {
		c.peer.transport.config.OnMessages(c.peer, messages)
	}
	return nil
}

// HandleNotification implements eventloop.Handler.
func (c *connection) HandleNotification() {}

// HandleClose implements eventloop.Handler.
func (c *connection) HandleClose(cause error) { c.closed <- cause }

// sendFrame fills the header of a frame and sends it. It counts, logs and drops the frame if the peer
// has not read earlier ones. Raft sends its messages again.
func (c *connection) sendFrame(frame []byte) {
	t := c.peer.transport
	if unsentSize := c.socket.GetUnsentSize(); unsentSize+len(frame) > maxQueueBytes {
		t.recordDroppedFrame(c.peer.nodeID, len(frame), unsentSize)
		return
	}
	frameTime, flags := t.readFrameTime()
	flags |= Flags(t.flags.Load()) ^ FlagDeclinesLeadership
	if c.peer.isRequired() {
		flags |= flagRequired
	}
	sealFrame(frame, frameHeader{flags: flags, time: frameTime, logOffset: t.getAnnouncedOffset(frame[FrameHeaderSize:])})
	c.writerCount.Add(1)
	c.socket.Write(frame)
	c.writerCount.Add(-1)
	t.sentFrameCount.Add(1)
	t.sentByteCount.Add(uint64(len(frame)))
}

// sendHeartbeat does not wait behind the copy of a large frame, which would delay the heartbeats of other peers.
func (c *connection) sendHeartbeat() {
	if c.writerCount.Load() == 0 {
		c.sendFrame(make([]byte, FrameHeaderSize))
	}
}
