package node

import (
	"bytes"
	"context"
	"net"
	"slices"
	"time"

	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/mesh"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/wire"
)

// A connection with unanswered calls is pinged after pingTicks without input, and closed after
// silenceTicks. That is about when the other node's peers elect new leaders.
const pingTicks, silenceTicks = 2, 7

// statedPauseVersion is the first format version in which a batch of calls states its sender's pause.
const statedPauseVersion = 6

// callFrame is a batch of calls and responses. Without a body it reports that its connection has closed.
type callFrame struct {
	// connection is nil for a batch of this node.
	connection *mesh.Connection
	body       []byte
}

// callChannel collects a worker's calls and responses for one connection.
type callChannel struct {
	// connection is nil for the channel to this node's workers.
	connection *mesh.Connection
	// output is that of the current cycle.
	output mesh.Messages
	// pendingCount counts the calls without a response.
	pendingCount int
	// inputCount is that of connection at the last tick, and has not changed for silentTicks.
	inputCount         uint64
	silentTicks        int
	isListed, isClosed bool
}

// channelSet is the channels of a worker.
type channelSet struct {
	local        callChannel
	byConnection map[*mesh.Connection]*callChannel
	// byNode has the channels for new calls. A response returns on the channel of its call.
	byNode map[uint32]*callChannel
	// unsent lists the channels with isListed.
	unsent []*callChannel
}

func (s *store) newMesh(loops []*eventloop.Loop) *mesh.Mesh {
	dialer := rpc.Dialer{Network: s.config.Network, Caller: rpc.Process{ID: s.config.ProcessID, RegisteredAddress: s.config.ClientAddress}, IsMesh: true}
	return mesh.New(s.ctx, mesh.Config{
		NodeID: s.identity.NodeId, StartJob: s.startJob, Loops: loops, GetUtilization: s.health.GetCPUUtilization,
		MayStatePause: func() bool { return format.GetVersion(s.node.LoadTopology()) >= statedPauseVersion },
		Dial: func(ctx context.Context, nodeID uint32) (net.Conn, error) {
			stream, err := dialer.OpenFramedStream(ctx, s.node.LoadTopology().FindNode(nodeID).GetClientAddress(), s.identity.ClusterId)
			if err != nil {
				return nil, err
			}
			return stream.GetConnection(), nil
		},
		OnFrame: func(source *mesh.Connection, body []byte) { s.dispatchCallFrame(callFrame{source, body}) },
		OnClose: func(closed *mesh.Connection) {
			for _, w := range s.workers {
				w.receiveCallFrame(callFrame{connection: closed})
			}
		},
	})
}

// AcceptMesh serves a connection on which another node sends batches of calls.
func (n *Node) AcceptMesh(socket net.Conn) error {
	s := n.phase.Load().store
	if s == nil {
		return errStoreClosed
	}
	return s.mesh.Accept(socket)
}

// dispatchCallFrame gives a frame to each worker that has a message in it.
func (s *store) dispatchCallFrame(received callFrame) {
	workerMask := uint64(1)
	if len(s.workers) > 1 {
		workerMask = 0
		var header wire.CallHeader
		for decoder := wire.NewDecoder(received.body); decoder.Len() > 0; {
			decoder.ReadCall(&header)
			workerMask |= 1 << s.getWorkerIndex(header.Shard)
		}
	}
	for index, w := range s.workers {
		if workerMask&(1<<index) != 0 {
			w.receiveCallFrame(received)
		}
	}
}

// receiveCallFrame drops a batch if the worker is far behind. Its calls then time out.
func (w *worker) receiveCallFrame(received callFrame) {
	w.mutex.Lock()
	if w.frameBytes < w.queueLimit || received.body == nil {
		w.frameBytes += len(received.body)
		w.inbox.callFrames = append(w.inbox.callFrames, received)
	}
	w.mutex.Unlock()
	w.signal()
}

// handleCallFrame adds the tasks of the calls in a frame to input.
func (w *worker) handleCallFrame(received callFrame, input *inbox) {
	channel := w.getChannel(received.connection)
	if received.body == nil {
		w.closeChannel(channel)
		return
	}
	var header wire.CallHeader
	for decoder := wire.NewDecoder(received.body); decoder.Len() > 0; {
		switch message := decoder.ReadCall(&header); {
		case decoder.Err() != nil:
			w.store.logger.Error("dropped the rest of a malformed batch of calls", "size", len(received.body))
		case w.store.getWorkerIndex(header.Shard) != w.index:
		case header.IsResponse:
			w.handleDirectResponse(channel, header.ID, message)
		default:
			w.serveCall(channel, &header, message, input)
		}
	}
}

func (w *worker) getChannel(connection *mesh.Connection) *callChannel {
	set := &w.calls.channels
	if connection == nil {
		return &set.local
	}
	channel := set.byConnection[connection]
	if channel == nil {
		channel = &callChannel{connection: connection}
		set.byConnection[connection] = channel
		if connection.IsPreferred() {
			set.byNode[connection.GetNodeID()] = channel
		}
	}
	return channel
}

// findChannel returns nil while there is no connection to a node.
func (w *worker) findChannel(nodeID uint32) *callChannel {
	set := &w.calls.channels
	if nodeID == w.store.identity.NodeId {
		return &set.local
	}
	channel := set.byNode[nodeID]
	if channel == nil {
		if connection := w.store.mesh.FindConnection(nodeID); connection != nil {
			channel = w.getChannel(connection)
			set.byNode[nodeID] = channel
		}
	}
	return channel
}

func (w *worker) closeChannel(channel *callChannel) {
	set, nodeID := &w.calls.channels, channel.connection.GetNodeID()
	if delete(set.byConnection, channel.connection); set.byNode[nodeID] == channel {
		delete(set.byNode, nodeID)
	}
	channel.isClosed, channel.output = true, mesh.Messages{}
	w.failDirectCalls(channel)
}

// appendCall queues a request or a response, whose size header has.
func (w *worker) appendCall(channel *callChannel, header *wire.CallHeader, message sizedMessage, urgency mesh.Urgency) {
	if channel.isClosed {
		return
	}
	if !channel.isListed {
		channel.isListed, w.calls.channels.unsent = true, append(w.calls.channels.unsent, channel)
	}
	output := &channel.output
	encoded := wire.AppendCallHeader(output.Encoded, header)
	output.Encoded = slices.Grow(encoded, header.Size)[:len(encoded)+header.Size]
	output.Count, output.Urgency = output.Count+1, max(output.Urgency, urgency)
	// Marshaling into a buffer of the right size cannot fail.
	_, _ = message.MarshalToSizedBufferVT(output.Encoded[len(encoded):])
	if len(output.Encoded) > mesh.MaxMessagesSize-2*maxDirectCallSize {
		w.flushChannel(channel)
	}
}

type sizedMessage interface {
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

func (w *worker) flushChannel(channel *callChannel) {
	switch output := &channel.output; {
	case output.Count == 0:
	case channel.connection == nil:
		w.store.dispatchCallFrame(callFrame{body: bytes.Clone(output.Encoded)})
	default:
		channel.connection.QueueMessages(output)
	}
	channel.output = mesh.Messages{Encoded: channel.output.Encoded[:0]}
}

// flushChannels adds the cycle's output to the node's batches, sends those that are due, and returns the time until the next one is.
func (w *worker) flushChannels() (timeout time.Duration) {
	set := &w.calls.channels
	for _, channel := range set.unsent {
		channel.isListed = false
		w.flushChannel(channel)
	}
	clear(set.unsent)
	set.unsent = set.unsent[:0]
	return w.store.mesh.SendDueBatches()
}

// checkChannels closes the connections that leave calls unanswered in silence.
func (w *worker) checkChannels() {
	for connection, channel := range w.calls.channels.byConnection {
		inputCount := connection.GetInputCount()
		if channel.silentTicks++; channel.pendingCount == 0 || inputCount != channel.inputCount {
			channel.inputCount, channel.silentTicks = inputCount, 0
		} else if channel.silentTicks == pingTicks {
			connection.SendPing()
		} else if channel.silentTicks == silenceTicks {
			connection.Close()
		}
	}
}
