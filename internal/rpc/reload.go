package rpc

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc/credentials"
)

// reloadingCredentials lets a command that runs for months use renewed certificates. load may be nil.
type reloadingCredentials struct {
	credentials.TransportCredentials
	load func() (*tls.Config, error)
}

func (c reloadingCredentials) ClientHandshake(ctx context.Context, authority string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if c.load != nil {
		// The files are invalid halfway through their replacement.
		if config, err := c.load(); err == nil {
			return NewCredentials(config).ClientHandshake(ctx, authority, connection)
		}
	}
	return c.TransportCredentials.ClientHandshake(ctx, authority, connection)
}

func (c reloadingCredentials) Clone() credentials.TransportCredentials {
	return reloadingCredentials{c.TransportCredentials.Clone(), c.load}
}
