// Package server implements the gRPC and HTTP interfaces of a node: validation,
// authorization and forwarding.
//
// A request goes to the local node first. If that cannot serve it, a router
// forwards it under the node's own certificate, with its write identity and with
// further forwarding disabled. Authorization therefore happens at the first node.
package server

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/router"
	"github.com/dorellpay/onelog/internal/security"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// defaultTimeout applies to a request without a deadline.
	defaultTimeout = 5 * time.Second
	// minBufferBudget fits the largest request and the largest response.
	minBufferBudget = 32 << 20
)

// Node is the part of *node.Node that the server uses.
type Node interface {
	Submit(calls []node.Call)
	LoadTopology() *nodev1.Topology
	GetClusterTime() uint64
	IsReady() bool
}

// Config configures a Server.
type Config struct {
	Node Node
	// Dial connects to other nodes' client addresses.
	Dial   func(address string) (*grpc.ClientConn, error)
	Logger *slog.Logger
	// Registry receives the server's metrics, and is served at /metrics.
	Registry *prometheus.Registry
	// BufferBudget bounds, each by itself, the bytes of HTTP bodies, of forwarded
	// requests and of large unsent responses. It is at least 32 MiB.
	BufferBudget int64
}

// Server serves one node's data API.
type Server struct {
	config  Config
	metrics metrics

	view      atomic.Pointer[clusterView]
	viewMutex sync.Mutex
	isClosed  bool

	// draining is closed when the node has stopped.
	draining chan struct{}
	group    sync.WaitGroup

	bodyBytes *semaphore.Weighted
	// largeResponseBytes counts the large responses that all streams hold.
	largeResponseBytes atomic.Int64
}

// New returns a server. The caller must call Close.
func New(config Config) *Server {
	config.BufferBudget = max(config.BufferBudget, minBufferBudget)
	return &Server{
		config:    config,
		metrics:   newMetrics(config.Registry),
		draining:  make(chan struct{}),
		bodyBytes: semaphore.NewWeighted(config.BufferBudget),
	}
}

// Drain asks the clients of all streams to finish them. Call it at most once.
func (s *Server) Drain() { close(s.draining) }

// Close ends forwarding. Call it after the gRPC and HTTP servers have stopped.
func (s *Server) Close() {
	s.viewMutex.Lock()
	s.isClosed = true
	s.viewMutex.Unlock()
	if view := s.view.Load(); view != nil {
		view.router.Close()
	}
	s.group.Wait()
}

// caller is the principal of a connection, with its last bound session ID.
type caller struct {
	*security.Principal
	clientID, boundClientID uint64
}

// admitRequest validates and authorizes message, binds its session to the caller,
// and returns its shard. view may be nil.
func (c *caller) admitRequest(view *clusterView, message *onelogv1.Request) (uint32, *onelogv1.Error) {
	slot, failure := request.Validate(message)
	if failure == nil {
		failure = c.Authorize(message)
	}
	if failure == nil && view == nil {
		failure = newNotJoinedError()
	}
	if failure != nil {
		return 0, failure
	}
	if session := message.Session; session != nil {
		if session.ClientId != c.clientID {
			c.clientID, c.boundClientID = session.ClientId, c.BindClientID(session.ClientId)
		}
		session.ClientId = c.boundClientID
	}
	return keyspace.GetShard(slot, view.getShardCount()), nil
}

func newNotJoinedError() *onelogv1.Error {
	return request.NewError(onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "node has not joined a cluster; see \"onelog init\" and \"onelog node add\"")
}

// channelSink passes one response to a waiting goroutine. Its capacity is 1.
type channelSink chan *onelogv1.Response

func (s channelSink) Reply(response *onelogv1.Response) { s <- response }

// executeRequest serves one unary or HTTP request.
func (s *Server) executeRequest(ctx context.Context, principal *security.Principal, message *onelogv1.Request) *onelogv1.Response {
	view := s.loadView()
	shard, failure := (&caller{Principal: principal}).admitRequest(view, message)
	if failure != nil {
		return request.NewRefusal(0, failure)
	}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultTimeout)
		defer cancel()
	}
	needsLeader := !request.IsRead(message) || request.GetConsistency(message) == onelogv1.Consistency_CONSISTENCY_LINEARIZABLE
	if needsLeader && view.isLedElsewhere(shard) {
		s.metrics.forwardedCount.Inc()
		return view.router.Do(ctx, message)
	}
	responses := make(channelSink, 1)
	s.config.Node.Submit([]node.Call{{Shard: shard, Request: message, Sink: responses}})
	select {
	case local := <-responses:
		if !shouldForward(message, local) {
			return local
		}
		if local.Error.LeaderNodeId != 0 {
			view.redirectTimes[shard].Store(new(time.Now()))
		}
		s.metrics.forwardedCount.Inc()
		return mergeResponses(message, local, view.router.Do(ctx, message))
	case <-ctx.Done():
		response := request.NewRefusal(0, request.NewError(onelogv1.ErrorCode_ERROR_CODE_TIMEOUT, "%v: no response for shard %d", ctx.Err(), shard))
		if !request.IsRead(message) {
			response.Outcome = request.Unknown
		}
		return response
	}
}

// shouldForward reports whether another attempt is useful and safe after the
// local node's response.
func shouldForward(message *onelogv1.Request, local *onelogv1.Response) bool {
	return request.IsTransient(local) && local.Error.Code != onelogv1.ErrorCode_ERROR_CODE_OVERLOADED &&
		(local.Outcome == request.NotApplied || request.IsRead(message) || request.HasIdentity(message))
}

// mergeResponses returns the outcome of the local and forwarded attempts together.
func mergeResponses(message *onelogv1.Request, local, forwarded *onelogv1.Response) *onelogv1.Response {
	if local.Outcome == request.Unknown && !request.IsRead(message) {
		router.KeepUnknown(forwarded)
	}
	return forwarded
}

// requireIdentity refuses a transaction that writes without an identity, also if
// it is a single unconditional write, which request.Validate accepts.
func requireIdentity(message *onelogv1.Request) *onelogv1.Error {
	if _, failure := request.ValidateContent(message); failure != nil {
		return failure
	}
	if !request.IsRead(message) && !request.HasIdentity(message) {
		return request.NewMissingIdentityError()
	}
	return nil
}
