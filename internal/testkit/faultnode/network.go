package faultnode

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/network"
)

type faultNetwork struct {
	base   network.Network
	faults *injector
	// Both are the node's own.
	peerAddress, clientAddress string
}

func isPartitioned(faults *Faults) bool { return faults.DropInbound || faults.DropOutbound }

func (n *faultNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	isOwnClient := address == n.clientAddress
	// A handshake needs both directions.
	isBlocked := func(faults *Faults) bool { return isPartitioned(faults) && (!isOwnClient || !faults.SpareClients) }
	if !n.faults.waitWhile(isBlocked, ctx.Done()) {
		return nil, ctx.Err()
	}
	connection, err := n.base.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return newFaultConnection(connection, n.faults, isOwnClient), nil
}

func (n *faultNetwork) Listen(ctx context.Context, address string) (net.Listener, error) {
	listener, err := n.base.Listen(ctx, address)
	if err != nil {
		return nil, err
	}
	return &faultListener{listener, n.faults, address != n.peerAddress}, nil
}

type faultListener struct {
	net.Listener
	faults        *injector
	servesClients bool
}

func (l *faultListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newFaultConnection(connection, l.faults, l.servesClients), nil
}

// faultConnection discards data while a fault is active. A stream with a hole is
// useless, so it then passes nothing more in that direction, and closes when the
// fault ends. The other side sees no sign of this before then.
type faultConnection struct {
	net.Conn
	faults        *injector
	servesClients bool

	hasLostInput, hasLostOutput, isClosed atomic.Bool
	closeAfterFault                       func()
}

func newFaultConnection(connection net.Conn, faults *injector, servesClients bool) *faultConnection {
	c := &faultConnection{Conn: connection, faults: faults, servesClients: servesClients}
	c.closeAfterFault = sync.OnceFunc(func() {
		go func() {
			faults.waitWhile(isPartitioned, nil)
			connection.Close()
		}()
	})
	return c
}

// NetConn lets an event loop drive the connection, as it does in production.
func (c *faultConnection) NetConn() net.Conn { return c.Conn }

func (c *faultConnection) getDrops() (dropsInput, dropsOutput bool) {
	state := c.faults.state.Load()
	isAffected := !c.servesClients || !state.SpareClients
	return isAffected && state.DropInbound, isAffected && state.DropOutbound
}

func (c *faultConnection) Read(buffer []byte) (int, error) {
	for !c.isClosed.Load() {
		count, err := c.Conn.Read(buffer)
		if dropsInput, _ := c.getDrops(); !dropsInput && !c.hasLostInput.Load() {
			return count, err
		}
		if err != nil {
			return 0, err
		}
		c.hasLostInput.Store(true)
		c.closeAfterFault()
	}
	return 0, net.ErrClosed
}

func (c *faultConnection) Write(data []byte) (int, error) {
	if c.isClosed.Load() {
		return 0, net.ErrClosed
	}
	if _, dropsOutput := c.getDrops(); !dropsOutput && !c.hasLostOutput.Load() {
		return c.Conn.Write(data)
	}
	c.hasLostOutput.Store(true)
	c.closeAfterFault()
	return len(data), nil
}

func (c *faultConnection) Close() error {
	c.isClosed.Store(true)
	if _, dropsOutput := c.getDrops(); !dropsOutput {
		return c.Conn.Close()
	}
	c.closeAfterFault()
	return c.SetDeadline(time.Now()) // ends a blocked Read without sending anything
}
