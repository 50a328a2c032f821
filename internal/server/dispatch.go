package server

import (
	"io"
	"net"
	"strconv"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// refusalTimeout bounds the wait for a refused client to close. A stop of the gRPC server waits for it too.
const refusalTimeout = time.Second

// protocolDispatcher shares the client address between gRPC and the framed protocol.
// It runs as gRPC's handshake, and reads the first byte after that of TLS.
type protocolDispatcher struct {
	credentials.TransportCredentials
	server *Server
}

// prefixedConnection returns bytes that were read ahead before the connection's own.
type prefixedConnection struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConnection) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	size := copy(buffer, c.prefix)
	c.prefix = c.prefix[size:]
	return size, nil
}

func (d protocolDispatcher) ServerHandshake(plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := d.TransportCredentials.ServerHandshake(plain)
	if err != nil {
		return nil, nil, err
	}
	prefixed := &prefixedConnection{secured, make([]byte, 1)}
	if _, err := io.ReadFull(secured, prefixed.prefix); err != nil {
		return nil, nil, err
	}
	principal, isFramed := getAuthenticatedPrincipal(info), prefixed.prefix[0] == rpc.FramedMagic[0]
	var preamble rpc.Preamble
	if isFramed {
		preamble, err = rpc.ReadPreamble(prefixed)
	}
	if err == nil {
		owner := connectionOwner{certificate: getCertificateID(getTLSState(info)), isNode: principal.IsNode || preamble.Caller.ID != "" && principal.MayBeNode()}
		err = secured.LocalAddr().(connectionAddress).connection.identifyOwner(owner)
	}
	if !isFramed {
		return prefixed, info, err
	}
	var discovery []byte
	switch {
	case err != nil:
	case preamble.IsFeed:
		err = d.server.serveFramedFeed(secured, principal, getCertificateID(getTLSState(info)), preamble)
	case preamble.IsMesh:
		err = d.server.serveMesh(secured, principal, preamble)
	default:
		discovery = d.server.encodeDiscoveryFrame(preamble)
		err = d.server.serveFramed(secured, principal, preamble)
	}
	if err != nil {
		_ = secured.SetDeadline(time.Now().Add(refusalTimeout))
		_, _ = secured.Write(append(discovery, encodeFinalFrame(err)...))
		// Closing with unread input would reset the connection, and discard the reason.
		_, _ = io.CopyN(io.Discard, secured, smallMessageSize)
		_ = secured.Close()
	}
	return nil, nil, credentials.ErrConnDispatched
}

// encodeDiscoveryFrame returns nil, or the routing that precedes the refusal of a preamble without a cluster ID.
func (s *Server) encodeDiscoveryFrame(preamble rpc.Preamble) []byte {
	topology := s.config.Node.LoadTopology()
	if preamble.ClusterID != 0 || topology == nil {
		return nil
	}
	// Marshaling of this message cannot fail.
	body, _ := (&onelogv1.ResponseBatch{NodeId: s.config.GetNodeID(), Routing: s.describeStreamRouting(topology, 0)}).MarshalVT()
	return rpc.SealFrame(append(make([]byte, rpc.FrameHeaderSize), body...), 0)
}

func (s *Server) checkPreamble(preamble rpc.Preamble) error {
	if err := s.checkClusterID([]string{strconv.FormatUint(preamble.ClusterID, 10)}); err != nil || s.config.CheckCaller == nil {
		return err
	}
	return s.config.CheckCaller(s.draining, preamble.Caller)
}

// serveFramed hands a connection of the framed protocol to one of the node's loops.
func (s *Server) serveFramed(secured net.Conn, principal *security.Principal, preamble rpc.Preamble) error {
	if err := s.checkPreamble(preamble); err != nil {
		return err
	}
	if !s.addFramedConnection() {
		return errNotServing
	}
	loop, socket, err := s.attachConnection(secured, preamble.Class)
	if err != nil {
		s.removeFramedConnection()
		return err
	}
	_ = secured.SetDeadline(time.Time{})
	charged := secured.LocalAddr().(connectionAddress).connection.selectAccounts(principal, preamble.Caller, preamble.Class)
	charged.loop = loop
	framed := s.newFramedConnection(socket, charged, principal)
	framed.caller.getInputLag = socket.GetInputLag
	socket.Start(framed)
	return nil
}

// attachConnection takes one connection at a time, because the choice of a loop depends on the sockets that each has.
func (s *Server) attachConnection(secured net.Conn, class request.Class) (*eventloop.Loop, *eventloop.Socket, error) {
	s.attachMutex.Lock()
	defer s.attachMutex.Unlock()
	loop := s.config.Node.SelectLoop(class)
	if loop == nil {
		return nil, nil, errNotServing
	}
	socket, err := loop.Attach(secured)
	return loop, socket, err
}

// addFramedConnection fails once the server drains.
func (s *Server) addFramedConnection() bool {
	s.connectionMutex.Lock()
	defer s.connectionMutex.Unlock()
	if s.draining.Err() != nil {
		return false
	}
	s.framedConnections.Add(1)
	s.metrics.streamCount.Inc()
	return true
}

func (s *Server) removeFramedConnection() {
	s.metrics.streamCount.Dec()
	s.framedConnections.Done()
}

// Drain asks the clients of all streams to finish them. The result is closed when no
// connection needs the node's loops any more.
func (s *Server) Drain() <-chan struct{} {
	s.connectionMutex.Lock()
	s.startDraining()
	s.connectionMutex.Unlock()
	drained := make(chan struct{})
	s.group.Go(func() {
		s.framedConnections.Wait()
		close(drained)
	})
	return drained
}
