// Package server implements the framed, gRPC and HTTP interfaces of a node. All of them
// pass their requests through one path, which the type exchange describes.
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
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dorellpay/onelog/internal/budget"
	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/leaders"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// defaultTimeout applies to a unary or HTTP request without a deadline, and to the forwarding of one on a stream.
const defaultTimeout = 5 * time.Second

// Node is the part of *node.Node that the server uses.
type Node interface {
	Submit(calls []node.Call)
	LoadTopology() *nodev1.Topology
	GetClusterTime() uint64
	HasClusterTime() bool
	IsReady() bool
	IsLagging() bool
	SelectLoop(class request.Class) *eventloop.Loop
	CountRefusal(reason onelogv1.RefusalReason)
	GetUtilization() float64
}

// Config configures a Server.
type Config struct {
	Node Node
	// Dialer connects to other nodes' client addresses.
	Dialer rpc.Dialer
	Logger *slog.Logger
	// AccessLog is nil without TLS.
	AccessLog *security.AccessLog
	// CheckCaller, if set, precedes each stream of requests, and each administrative call but GetTopology.
	CheckCaller func(ctx context.Context, caller rpc.Process) error
	// OnFullPort, if set, runs repeatedly while a connection waits for admission. It must not block.
	OnFullPort func()
	// AcceptMesh, if set, takes the connections on which other nodes send batches of calls.
	AcceptMesh func(net.Conn) error
	// DescribeEmptyNode, if set, returns the status detail with which a node without a store refuses GetRouting, and otherwise nil.
	DescribeEmptyNode func() *onelogv1.Routing
	// GetNodeID, if set, lets callers check which node they have reached.
	GetNodeID func() uint32
	// SetProcessHeader, if set, describes the process in a response that has the addresses of topology.
	SetProcessHeader func(ctx context.Context, topology *nodev1.Topology)
	// Leaders, if set, is pushed to the streams that subscribe.
	Leaders *leaders.Table
	// Registry receives the server's metrics, and is served at /metrics.
	Registry *prometheus.Registry
	// MemoryBudget is that of the process. Clients get about two fifths of it.
	MemoryBudget int64
	// MaxConnectionCount, unless 0, lowers the limit that follows from MemoryBudget.
	MaxConnectionCount int
}

// Server serves one node's data API.
type Server struct {
	config    Config
	metrics   metrics
	publisher leaderPublisher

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
	// nodePools, which is indexed by class. With one set of pools, nodes that forward to each other or to themselves would deadlock.
	pools     budget.Pools
	nodePools [request.ClassCount]budget.Pools
	// The administrative calls of nodes and administrators use privilegedCallBytes, and those of the role backup backupCallBytes.
	callBytes, privilegedCallBytes, backupCallBytes *callBudget
	// That role's responses are far larger than its requests.
	backupResponseBytes *callBudget
	feeds               *callBudget

	controllers controllers

	// attachMutex belongs to attachConnection.
	attachMutex sync.Mutex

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
	var nodePools [request.ClassCount]budget.Pools
	for class := range nodePools {
		nodePools[class] = pools.NewFraction(forwardedPoolDivisor)
	}
	draining, startDraining := context.WithCancel(context.Background())
	s := &Server{
		config:              config,
		metrics:             newMetrics(config.Registry, append(nodePools[:], pools), config.Node),
		draining:            draining,
		startDraining:       startDraining,
		startTime:           time.Now(),
		pauses:              newPauseMeter(),
		closed:              make(chan struct{}),
		pools:               pools,
		nodePools:           nodePools,
		callBytes:           newCallBudget(overheadBudget, minCallShare),
		privilegedCallBytes: newCallBudget(max(overheadBudget, minPrivilegedCallBudget), minCallShare),
		backupCallBytes:     newCallBudget(overheadBudget/backupPoolDivisor, minCallShare),
		backupResponseBytes: newCallBudget(max(overheadBudget/backupPoolDivisor, minBackupResponseBudget), minCallShare),
		feeds:               newFeedBudget(config.MemoryBudget),
		connections:         map[*clientSocket]*connection{},
		connectionClosed:    make(chan struct{}, 1),
	}
	s.controllers.shared.GetUtilization, s.controllers.hot.Controller.GetUtilization = config.Node.GetUtilization, config.Node.GetUtilization
	s.group.Go(s.samplePauses)
	if config.Leaders != nil {
		s.group.Go(func() { s.publisher.publishLeaders(config.Leaders, s.closed) })
	}
	return s
}

// GetChargedBytes returns the memory that requests hold.
func (s *Server) GetChargedBytes() int64 {
	usage := s.pools.GetUsage()
	for _, classPools := range s.nodePools {
		usage += classPools.GetUsage()
	}
	return usage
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
		view.closeRouters()
	}
	s.group.Wait()
}
