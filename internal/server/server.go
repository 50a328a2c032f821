// Package server implements the gRPC and HTTP interfaces of a node: validation,
// authorization and forwarding.
//
// A request goes to the local node first. If that cannot serve it, a router
// forwards it under the node's own certificate, with its write identity, to the
// leader or through one other node. Authorization therefore happens at the first node.
package server

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/dorellpay/onelog/internal/budget"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/router"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// defaultTimeout applies to a request without a deadline, and starts again after a wait for memory.
const defaultTimeout = 5 * time.Second

// Node is the part of *node.Node that the server uses.
type Node interface {
	Submit(calls []node.Call)
	LoadTopology() *nodev1.Topology
	GetClusterTime() uint64
	HasClusterTime() bool
	IsReady() bool
	IsLagging() bool
	SelectLoop() *eventloop.Loop
	CountRefusal(reason onelogv1.RefusalReason)
}

// Config configures a Server.
type Config struct {
	Node Node
	// Dialer connects to other nodes' client addresses.
	Dialer rpc.Dialer
	Logger *slog.Logger
	// CheckCaller, if set, precedes each stream of requests, and each administrative call but GetTopology.
	CheckCaller func(ctx context.Context, caller rpc.Process) error
	// DescribeEmptyNode, if set, returns the status detail with which a node without a store refuses GetRouting, and otherwise nil.
	DescribeEmptyNode func() *onelogv1.Routing
	// GetNodeID, if set, lets callers check which node they have reached.
	GetNodeID func() uint32
	// SetProcessHeader, if set, describes the process in a response that has the addresses of topology.
	SetProcessHeader func(ctx context.Context, topology *nodev1.Topology)
	// Registry receives the server's metrics, and is served at /metrics.
	Registry *prometheus.Registry
	// MemoryBudget is that of the process. Clients get about two fifths of it.
	MemoryBudget int64
	// MaxConnectionCount, unless 0, lowers the limit that follows from MemoryBudget.
	MaxConnectionCount int
}

// Server serves one node's data API.
type Server struct {
	config  Config
	metrics metrics

	view      atomic.Pointer[clusterView]
	viewMutex sync.Mutex
	isClosed  bool

	// draining ends when the node stops.
	draining                 context.Context
	startDraining            context.CancelFunc
	group, framedConnections sync.WaitGroup

	startTime time.Time
	pauses    *pauseMeter
	closed    chan struct{}
	// A request holds bytes of pools while it is forwarded, and its copy needs bytes of the leader's
	// forwardedPools. With one set of pools, nodes that forward to each other or to themselves would deadlock.
	pools, forwardedPools budget.Pools
	// callBytes bounds the goroutines and receive windows of gRPC calls.
	callBytes *semaphore.Weighted
	// unaryCount counts the unary and HTTP requests in progress. Their callers can open any number
	// of connections, so admission control takes them all for one client.
	unaryCount atomic.Int32

	connectionMutex  sync.Mutex
	connections      map[*clientSocket]*connection
	connectionClosed chan struct{}
}

// New returns a server. The caller must call Close.
func New(config Config) *Server {
	overheadBudget := max(config.MemoryBudget/overheadDivisor, minOverheadBudget)
	config.MaxConnectionCount = min(cmp.Or(config.MaxConnectionCount, math.MaxInt), int(overheadBudget/connectionOverhead))
	if config.GetNodeID == nil {
		config.GetNodeID = func() uint32 { return 0 }
	}
	pools := budget.NewPools(config.MemoryBudget)
	forwardedPools := pools.NewFraction(forwardedPoolDivisor)
	draining, startDraining := context.WithCancel(context.Background())
	s := &Server{
		config:           config,
		metrics:          newMetrics(config.Registry, pools, forwardedPools, config.Node),
		draining:         draining,
		startDraining:    startDraining,
		startTime:        time.Now(),
		pauses:           newPauseMeter(),
		closed:           make(chan struct{}),
		pools:            pools,
		forwardedPools:   forwardedPools,
		callBytes:        semaphore.NewWeighted(overheadBudget),
		connections:      map[*clientSocket]*connection{},
		connectionClosed: make(chan struct{}, 1),
	}
	s.group.Go(s.samplePauses)
	return s
}

// GetChargedBytes returns the memory that requests hold.
func (s *Server) GetChargedBytes() int64 {
	return s.pools.GetUsage() + s.forwardedPools.GetUsage()
}

// getUptime returns the monotonic time since New, which is never 0.
func (s *Server) getUptime() time.Duration { return time.Since(s.startTime) + 1 }

// Close ends forwarding. Call it after the gRPC and HTTP servers have stopped.
func (s *Server) Close() {
	s.viewMutex.Lock()
	if !s.isClosed {
		s.isClosed = true
		close(s.closed)
	}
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
	return request.NewRefusalError(request.ReasonNotJoined, "node has not joined a cluster, or no peer has confirmed its address since it started; see \"onelog init\", \"onelog node add\" and \"onelog status\"")
}

// executeRequest serves one unary or HTTP request, whose lease is in ctx. view may be nil.
func (s *Server) executeRequest(ctx context.Context, view *clusterView, principal *security.Principal, message *onelogv1.Request) *onelogv1.Response {
	shard, failure := (&caller{Principal: principal}).admitRequest(view, message)
	if failure != nil {
		return request.NewRefusal(0, failure)
	}
	s.unaryCount.Add(1)
	defer s.unaryCount.Add(-1)
	l := getLease(ctx)
	defer l.releaseResults()
	l.initializeDeadline(message, s, view, shard)
	response := s.attemptRequest(ctx, l, view, shard, message, false)
	for response.Error != nil {
		if l.renewDeadline(message, response, s, view, shard) {
			message.MaxResultSize = 0
			response = s.attemptRequest(ctx, l, view, shard, message, false)
			continue
		}
		if l.renewEpoch(message, response, s, view, shard) {
			message.MaxResultSize = 0
			response = mergeResponses(message, response, s.attemptRequest(ctx, l, view, shard, message, true))
			continue
		}
		size := int(response.Error.RequiredResultSize)
		if size == 0 {
			break
		}
		l.releaseResults()
		if err := acquireBytes(ctx, l.account, request.GetResultCharge(size)); err != nil {
			return mergeResponses(message, response, request.NewRefusal(0, newMemoryError(err)))
		}
		l.size, message.MaxResultSize = size, 0
		response = mergeResponses(message, response, s.attemptRequest(ctx, l, view, shard, message, response.Outcome == request.Unknown))
	}
	return response
}

// attemptRequest tries the local node and then the leader. isUnknown is set if an earlier attempt may have taken effect.
func (s *Server) attemptRequest(ctx context.Context, l *lease, view *clusterView, shard uint32, message *onelogv1.Request, isUnknown bool) *onelogv1.Response {
	ctx, cancel := clock.WithDefaultTimeout(ctx, defaultTimeout)
	defer cancel()
	needsLeader := !request.IsRead(message) || request.GetConsistency(message) == onelogv1.Consistency_CONSISTENCY_LINEARIZABLE
	if needsLeader && view.isLedElsewhere(shard) {
		return s.forwardRequest(ctx, l, view, message, isUnknown)
	}
	l.updateCallAge(message, s.getUptime())
	s.config.Node.Submit([]node.Call{{
		Shard: shard, Request: message, Sink: l, Account: l.account, ReservedSize: l.size, Context: ctx, ClientLoad: uint32(s.unaryCount.Load()),
	}})
	select {
	case local := <-l.responses:
		if !shouldForward(message, local) {
			return local
		}
		if local.Error.LeaderNodeId != 0 {
			view.redirectTimes[shard].Store(new(time.Now()))
		}
		return mergeResponses(message, local, s.forwardRequest(ctx, l, view, message, isUnknown || local.Outcome == request.Unknown))
	case <-ctx.Done():
		response := request.NewRefusal(0, request.NewError(onelogv1.ErrorCode_ERROR_CODE_TIMEOUT, "%v: no response for shard %d", ctx.Err(), shard))
		if !request.IsRead(message) {
			response.Outcome = request.Unknown
		}
		return response
	}
}

func (s *Server) forwardRequest(ctx context.Context, l *lease, view *clusterView, message *onelogv1.Request, isUnknown bool) *onelogv1.Response {
	s.metrics.forwardedCount.Inc()
	l.limitForwarded(message, 0)
	l.updateCallAge(message, s.getUptime())
	response := detachResponse(view.router.Do(l.addHistory(ctx, message, s, isUnknown), message))
	l.chargeResponse(response)
	return response
}

// shouldForward reports whether another attempt is useful and safe after the
// local node's response.
func shouldForward(message *onelogv1.Request, local *onelogv1.Response) bool {
	return request.IsTransient(local) && local.Error.Code != onelogv1.ErrorCode_ERROR_CODE_OVERLOADED &&
		(local.Outcome == request.NotApplied || request.IsRead(message) || request.HasIdentity(message))
}

// mergeResponses returns the outcome of two attempts together.
func mergeResponses(message *onelogv1.Request, earlier, later *onelogv1.Response) *onelogv1.Response {
	if earlier.Outcome == request.Unknown && !request.IsRead(message) {
		router.KeepUnknown(later)
	}
	return later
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
