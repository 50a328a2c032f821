package client

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/rpc"
)

// Config configures a Client. Endpoints is required, and with several also ClusterID.
type Config struct {
	// Endpoints are client addresses ("host:port") of one or more nodes. The
	// client learns the other nodes from the first that answers.
	Endpoints []string
	// ClusterName and ClusterID, where set, name the expected cluster, and endpoints of
	// other clusters are skipped. "onelog status" shows both. The name is the nodes'
	// --cluster-name. The ID is unique, and a restored cluster has a new one.
	// ClusterID defaults to the environment variable ONELOG_CLUSTER_ID. Several endpoints
	// require it, unless they belong to a local cluster of "onelog dev".
	ClusterName string
	ClusterID   uint64
	// TLS holds the client's certificate and the cluster's CA. Nil means plaintext.
	TLS *tls.Config
	// DialContext opens a connection to a node. Nil means TCP.
	DialContext func(ctx context.Context, address string) (net.Conn, error)
	// MaxOutstandingBytes bounds the memory of unanswered requests, each counted
	// as its encoded size plus 512 bytes. Beyond it, requests fail at once with
	// ErrOverloaded, except those for shards that hold less than an equal share,
	// up to twice the bound. 0 means 128 MiB.
	MaxOutstandingBytes int64
}

// sessionCacheSize exceeds the node count of a large cluster.
const sessionCacheSize = 256

func (c Config) getDialer() rpc.Dialer {
	// A resumed session would keep a certificate that GetClientCertificate has replaced.
	if c.TLS != nil && c.TLS.ClientSessionCache == nil && c.TLS.GetClientCertificate == nil {
		c.TLS = c.TLS.Clone()
		c.TLS.ClientSessionCache = tls.NewLRUClientSessionCache(sessionCacheSize)
	}
	if c.DialContext == nil {
		return rpc.Dialer{Network: network.TCP{}, TLS: c.TLS}
	}
	return rpc.Dialer{Network: customNetwork{dial: c.DialContext}, TLS: c.TLS}
}

// customNetwork replaces the dial function of TCP.
type customNetwork struct {
	network.TCP
	dial func(ctx context.Context, address string) (net.Conn, error)
}

func (n customNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.dial(ctx, address)
}
