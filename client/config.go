// Package client is the Go client of OneLog.
package client

import (
	"context"
	"crypto/tls"
	"net"
)

// Config configures a Client. Only Endpoints is required.
type Config struct {
	// Endpoints are client addresses ("host:port") of one or more nodes. The
	// client learns the other nodes from the first that answers.
	Endpoints []string
	// TLS holds the client's certificate and the cluster's CA. Nil means plaintext.
	TLS *tls.Config
	// DialContext opens a connection to a node. Nil means TCP.
	DialContext func(ctx context.Context, address string) (net.Conn, error)
}
