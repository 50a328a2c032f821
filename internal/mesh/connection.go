package mesh

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/rpc"
)

// A frame is a header of the framed protocol, a kind, and a body. Each node begins with a hello.
const (
	// kindHello has the sender's node ID.
	kindHello byte = iota
	kindBatch
	// kindPing asks for kindPong.
	kindPing
	kindPong
	// kindPacedBatch is a kindBatch that ends with its sender's pause, which the other implies to be 0. It needs format version 6.
	kindPacedBatch

	// frameHeaderSize precedes a body.
	frameHeaderSize = rpc.FrameHeaderSize + 1
	// maxBodySize bounds one frame.
	maxBodySize = 256 << 10
	// maxUnsentBytes closes a connection whose other end does not read.
	maxUnsentBytes = 16 * maxBodySize
)

// Connection delivers batches of messages until it closes. Its exported methods are concurrent, and do not block.
type Connection struct {
	mesh   *Mesh
	socket *eventloop.Socket
	// nodeID is constant once hasHello is set.
	nodeID             uint32
	isDialed, hasHello bool
	handshakeTimer     *time.Timer
	// cancel ends the dial's goroutine.
	cancel     context.CancelFunc
	inputCount atomic.Uint64
	// peerPause is the time.Duration that the other node's latest batch has stated.
	peerPause atomic.Int64
	// batch is nil while no message waits. The previous one left at sendTime.
	batch    *batch
	sendTime time.Duration
}

// GetNodeID returns the ID of the other node.
func (c *Connection) GetNodeID() uint32 { return c.nodeID }

// IsPreferred reports whether the node with the lower ID has dialed. If both have, both send on that connection.
func (c *Connection) IsPreferred() bool { return c.isDialed == (c.mesh.config.NodeID < c.nodeID) }

// GetInputCount returns a number that changes whenever bytes arrive.
func (c *Connection) GetInputCount() uint64 { return c.inputCount.Load() }

// SendPing makes the other node send something.
func (c *Connection) SendPing() { c.sendKind(kindPing, make([]byte, frameHeaderSize)) }

// Close leads to Config.OnClose.
func (c *Connection) Close() { c.socket.Close() }

func (c *Connection) sendHello() {
	c.sendKind(kindHello, binary.LittleEndian.AppendUint32(make([]byte, frameHeaderSize), c.mesh.config.NodeID))
}

func (c *Connection) sendKind(kind byte, frame []byte) {
	if c.socket.GetUnsentSize() > maxUnsentBytes {
		c.Close()
		return
	}
	frame[rpc.FrameHeaderSize] = kind
	c.socket.Write(rpc.SealFrame(frame, 0))
}

// HandleInput implements eventloop.Handler.
func (c *Connection) HandleInput(input []byte) (consumedSize int, err error) {
	c.inputCount.Add(1)
	for remaining := input; len(remaining) >= rpc.FrameHeaderSize && err == nil; remaining = input[consumedSize:] {
		// Only a refusal is a final frame.
		size, isFinal := rpc.DecodeFrameHeader(remaining)
		if isFinal || size == 0 || size > 1+maxBodySize {
			return consumedSize, fmt.Errorf("frame has %d bytes and the final flag %t, expected 1 to %d and false", size, isFinal, 1+maxBodySize)
		} else if size += rpc.FrameHeaderSize; len(remaining) < size {
			break
		}
		consumedSize += size
		err = c.handleFrame(remaining[rpc.FrameHeaderSize], remaining[frameHeaderSize:size])
	}
	return consumedSize, err
}

func (c *Connection) handleFrame(kind byte, body []byte) error {
	switch {
	case !c.hasHello && kind == kindHello && len(body) == 4:
		return c.handleHello(binary.LittleEndian.Uint32(body))
	case c.hasHello && kind == kindBatch && len(body) > 0:
		c.handleBatch(body, 0)
	case c.hasHello && kind == kindPacedBatch && len(body) > pauseSize:
		size := len(body) - pauseSize
		c.handleBatch(body[:size], time.Duration(binary.LittleEndian.Uint16(body[size:]))*time.Microsecond)
	case c.hasHello && kind == kindPing:
		c.sendKind(kindPong, make([]byte, frameHeaderSize))
	case !c.hasHello || kind != kindPong:
		return fmt.Errorf("unexpected frame of kind %d with a body of %d bytes", kind, len(body))
	}
	return nil
}

func (c *Connection) handleBatch(messages []byte, pause time.Duration) {
	c.peerPause.Store(int64(min(pause, maxPause)))
	c.mesh.config.OnFrame(c, bytes.Clone(messages))
}

func (c *Connection) handleHello(nodeID uint32) error {
	if c.isDialed && nodeID != c.nodeID {
		return fmt.Errorf("the address of node %d leads to node %d", c.nodeID, nodeID)
	}
	c.handshakeTimer.Stop()
	c.nodeID, c.hasHello = nodeID, true
	c.mesh.addConnection(c)
	return nil
}

// HandleNotification implements eventloop.Handler.
func (c *Connection) HandleNotification() {}

// HandleClose implements eventloop.Handler.
func (c *Connection) HandleClose(error) {
	c.handshakeTimer.Stop()
	if c.hasHello {
		c.mesh.removeConnection(c)
		c.mesh.config.OnClose(c)
	}
	c.cancel()
}
