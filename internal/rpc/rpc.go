// Package rpc configures gRPC clients and servers: codec, flow control, message
// limits and transport security.
package rpc

import (
	"crypto/tls"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/request"
)

const (
	// MaxMessageSize bounds one gRPC message in either direction.
	MaxMessageSize = 64 << 20

	// Static windows turn off bandwidth estimation, which costs a ping and its
	// acknowledgement for nearly every message of a request stream.
	streamWindowSize     = 4 << 20
	connectionWindowSize = 16 << 20
	// ServerWindowSize is the least that gRPC accepts. A server buffers that much of
	// each call unasked, and widens the window for a message that it reads.
	ServerWindowSize = 64 << 10
	// MaxHeaderSize bounds the headers of one call.
	MaxHeaderSize = 16 << 10

	serverReadBufferSize = 16 << 10
	// Further calls on a connection wait in the client.
	maxConcurrentStreams = 1024
	keepaliveInterval    = 10 * time.Second
	keepaliveTimeout     = 10 * time.Second
)

// Dialer creates gRPC connections.
type Dialer struct {
	Network network.Network
	// TLS is nil for plaintext.
	TLS *tls.Config
	// LoadTLS, unless nil, supplies the configuration of each gRPC handshake. After its failure, TLS applies.
	LoadTLS func() (*tls.Config, error)
	// Caller is the node process that dials, and empty for any other caller.
	Caller Process
	// Class is that of the requests on a framed stream. Any other than request.ClassClient needs a Caller.
	Class request.Class
	// IsMesh opens a connection of package mesh instead of a stream. It needs a Caller.
	IsMesh bool
	// IsFeed opens the connection of one change feed instead.
	IsFeed bool
}

// Dial returns a new connection to address, which connects on first use and
// reconnects within a second of the server's return.
func (d Dialer) Dial(address string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithContextDialer(d.Network.Dial),
		grpc.WithTransportCredentials(reloadingCredentials{NewCredentials(d.TLS), d.LoadTLS}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(MaxMessageSize)),
		grpc.WithStaticStreamWindowSize(streamWindowSize),
		grpc.WithStaticConnWindowSize(connectionWindowSize),
		grpc.WithPerRPCCredentials(callerCredentials(d.Caller)),
		grpc.WithDisableRetry(),
		grpc.WithIdleTimeout(0),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 800 * time.Millisecond},
			MinConnectTimeout: 3 * time.Second,
		}),
	)
}

// NewServer returns a server that matches Dialer.
func NewServer(handshake credentials.TransportCredentials, options ...grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(handshake),
		grpc.ForceServerCodecV2(codec{}),
		grpc.MaxRecvMsgSize(MaxMessageSize),
		grpc.MaxHeaderListSize(MaxHeaderSize),
		grpc.ReadBufferSize(serverReadBufferSize),
		grpc.StaticStreamWindowSize(ServerWindowSize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.MaxConcurrentStreams(maxConcurrentStreams),
		grpc.ConnectionTimeout(10 * time.Second),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 6 * keepaliveInterval, Timeout: 2 * keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}),
		grpc.WaitForHandlers(true),
	}, options...)...)
}

// NewCredentials returns gRPC's handshake. config is nil for plaintext.
func NewCredentials(config *tls.Config) credentials.TransportCredentials {
	if config == nil {
		return insecure.NewCredentials()
	}
	return credentials.NewTLS(config)
}

// SkipBackoff makes a connection that has failed try again now.
//
// gRPC's ResetConnectBackoff iterates over the subchannels without its lock. They
// change only when a connection leaves or enters the idle state, so it is safe
// after a failure of a connection that never becomes idle.
func SkipBackoff(connection *grpc.ClientConn) {
	if connection.GetState() == connectivity.TransientFailure {
		connection.ResetConnectBackoff()
	}
}
