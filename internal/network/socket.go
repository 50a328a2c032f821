package network

import (
	"cmp"
	"io"
	"net"
	"sync"
	"syscall"
)

// Socket is a connection of TCP, whose reads and writes an event loop can take over.
type Socket struct {
	net.Conn
	// mutex orders Redirect and Close.
	mutex    sync.Mutex
	isClosed bool
	// target is Conn until Redirect.
	target io.ReadWriteCloser
}

func newSocket(connection net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return &Socket{Conn: connection, target: connection}, nil
}

// FindSocket returns the Socket at the bottom of a stack of connections, or nil.
// Each wrapper names the connection below it as tls.Conn does.
func FindSocket(connection net.Conn) *Socket {
	for {
		switch typed := connection.(type) {
		case *Socket:
			return typed
		case interface{ NetConn() net.Conn }:
			connection = typed.NetConn()
		default:
			return nil
		}
	}
}

// Redirect lets duplicate copy the descriptor, closes the original, and passes all
// later calls of Read, Write and Close to target. Only Close may run concurrently.
func (s *Socket) Redirect(target io.ReadWriteCloser, duplicate func(fd uintptr) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	raw, err := s.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	var duplicateError error
	if err := cmp.Or(raw.Control(func(fd uintptr) { duplicateError = duplicate(fd) }), duplicateError); err != nil {
		return err
	}
	s.target = target
	// The duplicate keeps the connection open, whatever this returns.
	_ = s.Conn.Close()
	return nil
}

func (s *Socket) Read(buffer []byte) (int, error) { return s.target.Read(buffer) }
func (s *Socket) Write(data []byte) (int, error)  { return s.target.Write(data) }

// Close implements net.Conn.
func (s *Socket) Close() error {
	s.mutex.Lock()
	s.isClosed = true
	s.mutex.Unlock()
	return s.target.Close()
}

type socketListener struct{ net.Listener }

func (l socketListener) Accept() (net.Conn, error) { return newSocket(l.Listener.Accept()) }

// CloseWrite lets net/http deliver a response before it closes the connection.
func (s *Socket) CloseWrite() error { return s.Conn.(*net.TCPConn).CloseWrite() }
