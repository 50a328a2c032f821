package server

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/admission"
	"github.com/dorellpay/onelog/internal/budget"
	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	"github.com/dorellpay/onelog/internal/wakeup"
)

const (
	// minIdleTime lets a new connection send its first request.
	minIdleTime = time.Second
	// admissionInterval separates the searches for an idle connection.
	admissionInterval = 20 * time.Millisecond
	// Each port leaves 1/portReserveDivisor of the connections to the other, and at most maxPortReserve.
	portReserveDivisor, maxPortReserve = 8, 64
	// maxUnsentBytes keeps the kernel from taking whole responses for a client that reads nothing, which would look like progress.
	maxUnsentBytes = budget.TransferUnit / 2
)

// connection is a client's socket with its accounts.
type connection struct {
	*clientSocket
	memory budget.Connection
	// isFromNode is set for a stream of forwarded requests, or of calls, whose class is not request.ClassClient.
	isFromNode bool
	class      request.Class
	// loop is nil unless the connection has the framed protocol.
	loop *eventloop.Loop
	// hasReadLog and hasRetainedLog are set after the first ReadLogTail and the first RetainLog.
	hasReadLog, hasRetainedLog atomic.Bool
	// isLogged is set by the first HTTP request.
	isLogged atomic.Bool
}

type clientSocket struct {
	net.Conn
	listener *listener
	// busyCount counts the calls and streams that have requests in progress.
	busyCount atomic.Int64
	// idleSince is the server's uptime at the end of the last request.
	idleSince atomic.Int64
	closeOnce sync.Once
	// unaryClient is nil until the first unary or HTTP request.
	unaryClient atomic.Pointer[unaryClient]
}

// connectionAddress carries a connection through TLS, gRPC and net/http, which
// all pass the local address to their handlers.
type connectionAddress struct {
	net.Addr
	connection *connection
}

// selectAccounts returns the connection of a stream of caller. Only a node's stream can have another class than a client's.
func (c *connection) selectAccounts(principal *security.Principal, caller rpc.Process, class request.Class) *connection {
	if caller.ID == "" || !principal.MayBeNode() {
		return c
	}
	return &connection{clientSocket: c.clientSocket, memory: c.listener.server.nodePools[class].NewConnection(), isFromNode: true, class: class}
}

func (c *connection) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }

// NetConn lets an event loop find the socket.
func (c *connection) NetConn() net.Conn { return c.Conn }

// CloseWrite lets net/http deliver a refusal before it closes the connection.
func (c *connection) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (c *connection) Close() error {
	err := c.Conn.Close()
	c.closeOnce.Do(func() { c.listener.removeConnection(c) })
	return err
}

func (c *connection) beginRequest() { c.busyCount.Add(1) }

func (c *connection) endRequest() {
	c.idleSince.Store(int64(c.listener.server.getUptime()))
	c.busyCount.Add(-1)
}

// closeStalled frees what gRPC has queued for a client, which nothing else does.
func (c *connection) closeStalled() {
	c.listener.server.metrics.stalledConnectionCount.Inc()
	_ = c.Close()
}

func (c *connection) newStallTimer() *budget.StallTimer {
	return &budget.StallTimer{Connection: c.memory, IsBlockingOthers: c.listener.isFull.Load, OnStall: c.closeStalled}
}

// listener is one client port.
type listener struct {
	net.Listener
	server   *Server
	isClosed atomic.Bool
	// isFull is set while an accepted connection waits for admission.
	isFull atomic.Bool
	// handlers is nil on a simulated network.
	handlers *admission.HandlerQueue
	// Server.connectionMutex guards connectionCount.
	connectionCount int
}

// WrapListener must be applied, below TLS, to the listeners of the gRPC and HTTP
// servers. At Config.MaxConnectionCount a new connection replaces the one that has
// been idle for longest. If none is idle, new ones wait in the kernel's backlog.
func (s *Server) WrapListener(plain net.Listener) net.Listener {
	l := &listener{Listener: plain, server: s}
	if _, isReal := plain.Addr().(*net.TCPAddr); isReal {
		var err error
		if l.handlers, err = admission.NewHandlerQueue(s.config.Node.GetUtilization); err != nil {
			s.config.Logger.Warn("the wait of HTTP and unary requests is not bounded", "error", err)
		}
	}
	return l
}

func (l *listener) Close() error {
	if !l.isClosed.Swap(true) && l.handlers != nil {
		l.handlers.Close()
	}
	return l.Listener.Close()
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	network.LimitUnsentBytes(socket, maxUnsentBytes)
	c := &connection{clientSocket: &clientSocket{Conn: socket, listener: l}, memory: l.server.pools.NewConnection()}
	for !l.isClosed.Load() {
		isAdmitted, idle := l.admitConnection(c)
		switch l.isFull.Store(!isAdmitted); {
		case isAdmitted:
			return c, nil
		case idle != nil:
			l.server.metrics.idleConnectionCount.Inc()
			_ = idle.Close()
		default:
			select {
			case <-l.server.connectionClosed:
			case <-time.After(admissionInterval):
			}
		}
	}
	_ = socket.Close()
	return nil, net.ErrClosed
}

func getPortLimit(nodeLimit int) int {
	return nodeLimit - min(nodeLimit/portReserveDivisor, maxPortReserve)
}

// admitConnection registers c, or else returns the connection to close for it, if any.
func (l *listener) admitConnection(c *connection) (isAdmitted bool, idle *connection) {
	s := l.server
	s.connectionMutex.Lock()
	defer s.connectionMutex.Unlock()
	limit, now := s.config.MaxConnectionCount, s.getUptime()
	isPortFull := l.connectionCount >= getPortLimit(limit)
	if !isPortFull && len(s.connections) < limit {
		c.idleSince.Store(int64(now))
		s.connections[c.clientSocket] = c
		l.connectionCount++
		s.metrics.connectionCount.Inc()
		return true, nil
	}
	earliest := int64(now - minIdleTime)
	for _, other := range s.connections {
		if (other.listener == l || !isPortFull) && other.busyCount.Load() == 0 && other.idleSince.Load() <= earliest {
			idle, earliest = other, other.idleSince.Load()
		}
	}
	return false, idle
}

func (l *listener) removeConnection(c *connection) {
	s := l.server
	s.connectionMutex.Lock()
	delete(s.connections, c.clientSocket)
	l.connectionCount--
	s.connectionMutex.Unlock()
	s.metrics.connectionCount.Dec()
	wakeup.Signal(s.connectionClosed)
}
