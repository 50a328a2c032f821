// Package network abstracts stream connections, so that a simulation or TLS
// can replace or wrap them.
package network

import (
	"context"
	"net"
)

// Network opens stream connections to "host:port" addresses.
type Network interface {
	Listen(ctx context.Context, address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// TCP is the operating system's network.
type TCP struct{}

// Listen implements Network.
func (TCP) Listen(ctx context.Context, address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return socketListener{listener}, nil
}

// Dial implements Network.
func (TCP) Dial(ctx context.Context, address string) (net.Conn, error) {
	return newSocket(new(net.Dialer).DialContext(ctx, "tcp", address))
}
