package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxRetainedFrameSize bounds the buffer that a connection keeps for its next batch.
const maxRetainedFrameSize = 64 << 10

var errSilent = errors.New("the node does not answer")

// connection is one connection of a link. The link's goroutine dials, and waits for the node's first message. An event
// loop of the process then does all reads and writes, so a response and the requests that its callback submits
// change no goroutine. Only one of the two uses the fields at a time.
type connection struct {
	link   *link
	socket *eventloop.Socket
	// certificateName is nil, or that of the client's certificate.
	certificateName *string
	// silenceTimer ends the connection. It runs until the first message, and between those of a draining node.
	silenceTimer *time.Timer
	// closed receives the reason why the socket has ended.
	closed chan error

	decoder    rpc.FrameDecoder
	batch      onelogv1.ResponseBatch
	answered   []attempt
	isDraining bool

	// taken has left the link's queue, and unsent is the part of it that waits for the socket.
	taken, unsent []attempt
	// withdrawnSize is the part of the link's window that taken holds, less that of the attempts that were sent.
	withdrawnSize  int
	frame          []byte
	hasEndedOutput bool
}

// runStream serves the link over one connection, and returns why that ended.
func (l *link) runStream() error {
	ctx, cancel := context.WithCancelCause(l.ctx)
	defer cancel(nil)
	l.mutex.Lock()
	l.dropConnection = func() { cancel(errSilent) }
	c := &connection{link: l, silenceTimer: time.AfterFunc(connectTimeout, l.dropConnection), closed: make(chan error, 1)}
	l.mutex.Unlock()
	defer c.silenceTimer.Stop()
	err := c.serveStream(ctx)
	return cmp.Or(context.Cause(ctx), err)
}

func (c *connection) serveStream(ctx context.Context) error {
	l := c.link
	var certificateName atomic.Pointer[string]
	dialer := l.router.config.Dialer
	dialer.TLS = observeCertificate(dialer.TLS, &certificateName)
	dialer.Network = observedNetwork{dialer.Network, func() { c.silenceTimer.Reset(handshakeTimeout) }}
	l.router.connectionCount.Add(1)
	stream, err := dialer.OpenFramedStream(ctx, l.address, l.router.clusterID)
	if err != nil {
		return err
	}
	// No request is sent before the node has answered a ping, so a stream that
	// is refused or never served leaves no outcome unknown. The ping's sent_at_ms
	// lets the node measure the delay of the first requests.
	sentAt := l.router.getNow()
	_ = stream.SendFrame(l.router.appendSubscription(l.appendSentAt(make([]byte, rpc.FrameHeaderSize), sentAt)))
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	c.silenceTimer.Stop()
	l.certificateRefusal.Store(nil)
	l.router.path.addAnswer(sentAt, l.router.getNow(), false)
	if l.hasFailedDial {
		l.router.redials.releaseLinks()
	}
	c.certificateName = certificateName.Load()
	err = c.handleBatch(first)
	if err != nil {
		return err
	}
	socket, release, err := eventloop.AttachShared(stream.GetConnection())
	if err != nil {
		return err
	}
	defer release()
	c.socket = socket
	l.socket.Store(socket)
	defer l.socket.Store(nil)
	socket.Start(c)
	return <-c.closed
}

// observedNetwork calls onDial after each successful dial.
type observedNetwork struct {
	network.Network
	onDial func()
}

func (n observedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	if err == nil {
		n.onDial()
	}
	return connection, err
}

// HandleInput implements eventloop.Handler.
func (c *connection) HandleInput(input []byte) (consumedSize int, err error) {
	for consumedSize < len(input) {
		size, isComplete, err := c.decoder.DecodeBatch(input[consumedSize:], &c.batch)
		consumedSize += size
		if err != nil {
			return consumedSize, err
		}
		if !isComplete {
			// A part of a frame shows that the node is alive.
			c.link.progressAt.Store(int64(c.link.router.getNow()))
			c.link.receiveBatch(&c.batch, nil)
			c.watchDrain()
			break
		}
		err = c.handleBatch(&c.batch)
		clear(c.batch.Responses)
		c.batch = onelogv1.ResponseBatch{Responses: c.batch.Responses[:0]}
		if err != nil {
			return consumedSize, err
		}
		// One read can hold the responses to all calls. The node would idle until the last callback has returned.
		c.HandleNotification()
	}
	return consumedSize, nil
}

func (c *connection) handleBatch(batch *onelogv1.ResponseBatch) error {
	l := c.link
	// The next dial resolves the host name again.
	if batch.NodeId != 0 && batch.NodeId != l.nodeID {
		return fmt.Errorf("the address leads to node %d", batch.NodeId)
	}
	l.adoptCredits(batch)
	c.answered = l.receiveBatch(batch, c.answered[:0])
	l.adoptPushedLeaders(batch.Leaders)
	c.isDraining = c.isDraining || batch.Draining
	c.watchDrain()
	return nil
}

// watchDrain follows all input. A draining stream carries no ping, so only the timer ends its silence.
func (c *connection) watchDrain() {
	if c.isDraining {
		c.silenceTimer.Reset(connectTimeout)
	}
}

// HandleNotification implements eventloop.Handler. It encodes a batch only when the socket has
// taken the previous one, so later attempts can still be withdrawn while the connection is blocked.
func (c *connection) HandleNotification() {
	for hasTaken := false; c.socket.GetUnsentSize() == 0; {
		switch {
		case len(c.unsent) > 0:
			c.sendBatch()
		case hasTaken || !c.link.isDue.Load() || c.hasEndedOutput:
			return
		default:
			hasTaken = true
			c.takeQueue()
		}
	}
}

func (c *connection) takeQueue() {
	l := c.link
	l.isDue.Store(false)
	l.mutex.Lock()
	needsPing, needsRouting, isDraining := l.needsPing, l.routingAnswer != nil, l.isDraining
	l.needsPing = false
	if !isDraining {
		c.taken, l.queue = l.queue, c.taken[:0]
		l.trigger.Reset()
	}
	l.mutex.Unlock()
	if isDraining {
		c.hasEndedOutput = true
		c.socket.Write(rpc.SealFrame(make([]byte, rpc.FrameHeaderSize), rpc.FinalFrameFlag))
		return
	}
	if needsPing {
		c.socket.Write(rpc.SealFrame(l.router.encodePing(needsRouting), 0))
	}
	bindSessions(c.taken, c.certificateName)
	c.unsent, c.withdrawnSize = c.taken, sumLargeSizes(c.taken)
}

func (c *connection) sendBatch() {
	l := c.link
	batch, size, remaining := takeBatch(c.unsent)
	if len(batch) > 0 {
		c.withdrawnSize -= sumLargeSizes(batch)
		l.inFlight.addAttempts(batch, l.router.getNow())
		c.frame = l.encodeBatch(c.frame, batch, size)
		l.router.batchCount.Add(1)
		c.socket.Write(rpc.SealFrame(c.frame, 0))
	}
	c.unsent = remaining
	if len(remaining) > 0 {
		return
	}
	if c.withdrawnSize > 0 {
		l.mutex.Lock()
		l.queue = l.window.releaseSize(l.queue, c.withdrawnSize)
		l.mutex.Unlock()
		l.trigger.Fire()
	}
	clear(c.taken)
	if cap(c.frame) > maxRetainedFrameSize {
		c.frame = nil
	}
}

// HandleClose implements eventloop.Handler.
func (c *connection) HandleClose(cause error) {
	// failAttempts returns the unsent attempts to their shards.
	c.link.mutex.Lock()
	c.link.queue = append(c.link.queue, c.unsent...)
	c.link.mutex.Unlock()
	c.closed <- c.decoder.ConvertError(cause)
}
