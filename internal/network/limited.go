package network

import (
	"context"
	"net"
	"sync"
)

// Limited is a network whose listeners each accept up to ConnectionCount
// connections at a time. Further ones wait in the kernel's backlog.
//
// It does the job of netutil.LimitListener, whose connections hide their Socket.
type Limited struct {
	Network
	ConnectionCount int
}

type limitedListener struct {
	net.Listener
	// slots has one element per open connection.
	slots  chan struct{}
	ctx    context.Context
	cancel context.CancelFunc
}

type limitedConnection struct {
	net.Conn
	releaseSlot func()
}

// Listen implements Network.
func (n Limited) Listen(ctx context.Context, address string) (net.Listener, error) {
	listener, err := n.Network.Listen(ctx, address)
	if err != nil {
		return nil, err
	}
	l := &limitedListener{Listener: listener, slots: make(chan struct{}, n.ConnectionCount)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	return l, nil
}

func (l *limitedListener) Accept() (net.Conn, error) {
	select {
	case l.slots <- struct{}{}:
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
	connection, err := l.Listener.Accept()
	if err != nil {
		<-l.slots
		return nil, err
	}
	return limitedConnection{connection, sync.OnceFunc(func() { <-l.slots })}, nil
}

func (l *limitedListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

func (c limitedConnection) NetConn() net.Conn { return c.Conn }

func (c limitedConnection) Close() error {
	defer c.releaseSlot()
	return c.Conn.Close()
}
