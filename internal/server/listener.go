package server

import (
	"errors"
	"net"
	"slices"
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
	// closed is nil unless the connection has been pending.
	closed chan struct{}
	// Server.connectionMutex guards owner, and isWaiting, which is set for a pending connection that replaces no other.
	owner     connectionOwner
	isWaiting bool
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
	return &budget.StallTimer{Connection: c.memory, IsBlockingOthers: c.listener.isFull, OnStall: c.closeStalled}
}

// listener is one client port.
type listener struct {
	net.Listener
	server   *Server
	isClosed atomic.Bool
	// waitingCount counts the goroutines that wait for the admission of a connection.
	waitingCount atomic.Int32
	// searching has capacity 1, and is full while a pending connection waits for admission.
	searching chan struct{}
	// handlers is nil on a simulated network.
	handlers *admission.HandlerQueue
	// Server.connectionMutex guards the remaining fields. connectionCount omits pending, which is in the order of arrival.
	connectionCount int
	pending         []*connection
	// learnsOwners is set by the first handshake that has called identifyOwner.
	learnsOwners bool
}

// isFull reports whether an accepted connection waits for admission.
func (l *listener) isFull() bool { return l.waitingCount.Load() > 0 }

// WrapListener must be applied, below TLS, to the listeners of the gRPC and HTTP
// servers. At Config.MaxConnectionCount a new connection replaces the one that has
// been idle for longest. If none is idle, new ones wait in the kernel's backlog, or as connectionOwner describes.
func (s *Server) WrapListener(plain net.Listener) net.Listener {
	l := &listener{Listener: plain, server: s, searching: make(chan struct{}, 1)}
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
	if !l.waitForAdmission(c, true) {
		_ = socket.Close()
		return nil, net.ErrClosed
	}
	return c, nil
}

// waitForAdmission returns false once the listener, or a pending c, is closed. With isNew it may make c pending instead.
func (l *listener) waitForAdmission(c *connection, isNew bool) bool {
	isAdmitted, idle := l.admitConnection(c)
	if isAdmitted {
		return true
	}
	l.waitingCount.Add(1)
	defer l.waitingCount.Add(-1)
	for ; !isAdmitted; isAdmitted, idle = l.admitConnection(c) {
		if onFullPort := l.server.config.OnFullPort; onFullPort != nil {
			onFullPort()
		}
		isPending := false
		if idle == nil && isNew {
			isPending, idle = l.addPending(c)
		}
		if idle != nil {
			l.server.metrics.idleConnectionCount.Inc()
			_ = idle.Close()
		} else if !isPending {
			select {
			case <-c.closed:
				return false
			case <-l.server.connectionClosed:
			case <-time.After(admissionInterval):
			}
		}
		if isPending || l.isClosed.Load() {
			return isPending
		}
	}
	return true
}

func getPortLimit(nodeLimit int) int {
	return nodeLimit - min(nodeLimit/portReserveDivisor, maxPortReserve)
}

// admitConnection registers c, or else returns the connection to close for it, if any.
func (l *listener) admitConnection(c *connection) (isAdmitted bool, idle *connection) {
	s := l.server
	s.connectionMutex.Lock()
	defer s.connectionMutex.Unlock()
	if c.closed != nil && !slices.Contains(l.pending, c) {
		return false, nil
	}
	limit, now := s.config.MaxConnectionCount, s.getUptime()
	isPortFull := l.connectionCount >= getPortLimit(limit)
	if !isPortFull && len(s.connections) < limit {
		l.registerConnection(c)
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

// registerConnection requires Server.connectionMutex, as does unregisterConnection.
func (l *listener) registerConnection(c *connection) {
	s := l.server
	l.unregisterConnection(c)
	c.idleSince.Store(int64(s.getUptime()))
	s.connections[c.clientSocket] = c
	l.connectionCount++
	s.metrics.connectionCount.Inc()
}

// unregisterConnection takes a connection that is admitted, pending or neither.
func (l *listener) unregisterConnection(c *connection) {
	s := l.server
	l.pending = slices.DeleteFunc(l.pending, func(other *connection) bool { return other == c })
	if s.connections[c.clientSocket] != nil {
		delete(s.connections, c.clientSocket)
		l.connectionCount--
		s.metrics.connectionCount.Dec()
	}
}

func (l *listener) removeConnection(c *connection) {
	s := l.server
	s.connectionMutex.Lock()
	l.unregisterConnection(c)
	s.connectionMutex.Unlock()
	if c.closed != nil {
		close(c.closed)
	}
	wakeup.Signal(s.connectionClosed)
}
