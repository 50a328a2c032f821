// Package router delivers requests to shard leaders over one batched stream per
// node, and retries them when that is safe. The public client and the server's
// forwarding both use it.
//
// It implements docs/reference/framed-protocol.md. A request has at most one current attempt. A slow or silent node does
// not by itself cause another one, because under saturation that would multiply the load. Nodes push their leaders
// (see route), and tell the router how many requests it may send (see shedder).
//
// Lock order: shard.mutex, then link.mutex or Router.mutex. No callback runs
// and no I/O happens under a lock.
package router

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// DefaultMaxOutstandingBytes admits about 200,000 small requests.
const DefaultMaxOutstandingBytes = 128 << 20

var errClosed = errors.New("client is closed")

// Config configures a Router.
type Config struct {
	Dialer rpc.Dialer
	// IsForwarder marks a server's router. It adds no session identity.
	IsForwarder bool
	// AllowsForwarding asks nodes to forward every request instead of naming the
	// leader. It costs a hop, so only the benchmark of forwarding sets it.
	AllowsForwarding bool
	// MaxOutstandingBytes bounds the memory of unanswered requests: see shard.isFull.
	// 0 means DefaultMaxOutstandingBytes.
	MaxOutstandingBytes int64
	// OnStaleRouting, if set, asks for a call of SetRouting. It must not block.
	OnStaleRouting func()
}

// Stats counts events since New.
type Stats struct {
	// RetryCount counts attempts that were repeated or redirected.
	RetryCount uint64
	// OverloadCount counts refusals for overload, retried or not, by a node or
	// by the bounds on outstanding requests.
	OverloadCount uint64
	// ProbeCount counts the attempts that searched for a shard's leader.
	ProbeCount uint64
	// BatchCount counts the messages sent.
	BatchCount uint64
	// PingCount counts the checks of a silent connection.
	PingCount uint64
	// ConnectionCount counts the attempts to open a stream.
	ConnectionCount uint64
}

// Router is safe for concurrent use.
type Router struct {
	config    Config
	clusterID uint64
	clientID  uint64
	// Instants in this package are durations since startTime.
	startTime time.Time
	ctx       context.Context
	cancel    context.CancelFunc
	group     sync.WaitGroup
	isClosed  atomic.Bool

	table atomic.Pointer[table]
	// clusterStartMs is the cluster time at startTime.
	clusterStartMs atomic.Int64
	// shards[i] is shard i+1, allocated on first use.
	shards []atomic.Pointer[shard]
	// needsVisit is parallel to shards: see activeShard.
	needsVisit []atomic.Bool

	mutex        sync.Mutex
	activeShards []activeShard
	watchedLinks []*link
	sweepTimer   *time.Timer
	// sweepDueAt is 0 unless a sweep is scheduled.
	sweepDueAt time.Duration
	// sweptTime advances with each sweep, by at most maxSweptStep, and is never 0. Silence is measured in it, because
	// a process that is paused or short of CPU may have unread answers. It advances more slowly on a slow path.
	sweptTime atomic.Int64
	// hasConfirmedTime is set once clusterStartMs has come from a ready node.
	hasConfirmedTime atomic.Bool
	// isIsolated is set while no link has been usable for maxReconnectDelay: see checkIsolation.
	isIsolated atomic.Bool

	// outstandingBytes rounds each shard up to whole units, which adds at most 1/32 of Config.MaxOutstandingBytes.
	outstandingBytes     atomic.Int64
	outstandingUnitShift int
	fullMessage          string
	// lockedCallCount counts the unfinished calls that have been refused for a locked key.
	lockedCallCount atomic.Int64
	retryBudget     retryBudget
	path            pathMonitor
	redials         redialQueue
	// standbyDialAt is the time before which no standby of a responsive leader is dialed.
	standbyDialAt         atomic.Int64
	lacksDescriptorsUntil atomic.Int64

	retryCount, overloadCount, searchCount, batchCount, pingCount, connectionCount atomic.Uint64
}

// New returns a router for the cluster that routing describes, which must have
// at least one shard. It connects to a node when it first needs it.
func New(config Config, routing *onelogv1.Routing) *Router {
	if config.MaxOutstandingBytes == 0 {
		config.MaxOutstandingBytes = DefaultMaxOutstandingBytes
	}
	var random [8]byte
	rand.Read(random[:])
	r := &Router{
		config:      config,
		clusterID:   routing.ClusterId,
		clientID:    max(binary.LittleEndian.Uint64(random[:]), 1),
		startTime:   time.Now(),
		shards:      make([]atomic.Pointer[shard], len(routing.Shards)),
		needsVisit:  make([]atomic.Bool, len(routing.Shards)),
		sweepTimer:  time.NewTimer(0),
		fullMessage: fmt.Sprintf("unanswered requests exceed the limit of %d bytes", config.MaxOutstandingBytes),
	}
	r.outstandingUnitShift = bits.Len64(uint64(config.MaxOutstandingBytes) / 64 / uint64(len(r.shards)))
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.retryBudget.credit.Store(initialRetryCredit)
	r.sweptTime.Store(1)
	r.table.Store(new(table))
	r.SetRouting(routing)
	r.group.Go(r.runSweeps)
	return r
}

// Close ends all unanswered requests and waits for the router's goroutines. It
// must not be called from a done callback.
func (r *Router) Close() {
	r.isClosed.Store(true)
	for index := range r.shards {
		if s := r.shards[index].Load(); s != nil {
			var ended []*call
			s.mutex.Lock()
			for s.head != nil {
				ended = append(ended, s.abandonCall(s.head, errClosed))
			}
			s.mutex.Unlock()
			deliverResponses(ended)
		}
	}
	r.cancel()
	r.group.Wait()
}

// GetStats returns the router's counters.
func (r *Router) GetStats() Stats {
	return Stats{
		RetryCount:      r.retryCount.Load(),
		OverloadCount:   r.overloadCount.Load(),
		ProbeCount:      r.searchCount.Load(),
		BatchCount:      r.batchCount.Load(),
		PingCount:       r.pingCount.Load(),
		ConnectionCount: r.connectionCount.Load(),
	}
}

// Submit starts a request and calls done exactly once with its response, which
// has the request's ID. It neither blocks nor keeps or modifies message. done
// must not block, and runs before Submit returns if the request is refused here.
func (r *Router) Submit(ctx context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) {
	r.startCall(ctx, message, done)
}

// Do is the blocking form of Submit.
func (r *Router) Do(ctx context.Context, message *onelogv1.Request) *onelogv1.Response {
	responses := make(chan *onelogv1.Response, 1)
	c := r.startCall(ctx, message, func(response *onelogv1.Response) { responses <- response })
	select {
	case response := <-responses:
		return response
	case <-ctx.Done():
		if c != nil {
			c.shard.cancelCall(c)
		}
		return <-responses
	}
}

// startCall returns nil if it has refused the request.
func (r *Router) startCall(ctx context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) *call {
	slot, failure := request.ValidateContent(message)
	if failure == nil {
		s := r.getShard(keyspace.GetShard(slot, uint32(len(r.shards))))
		var selected *credits
		if selected, failure = s.admitCall(ctx, request.IsRead(message), message); failure == nil {
			now := r.getNow()
			c := r.newCall(ctx, message, done, now)
			c.credits = selected
			if failure = s.addCall(c, now); failure == nil {
				return c
			}
		}
	}
	done(request.NewRefusal(message.GetId(), failure))
	return nil
}

func (r *Router) getShard(id uint32) *shard {
	pointer := &r.shards[id-1]
	if s := pointer.Load(); s != nil {
		return s
	}
	s := &shard{router: r, id: id, nextSequence: 1}
	if table := r.table.Load(); len(table.getReplicas(id)) > 0 {
		s.leader = table.links[table.getReplicas(id)[0]]
		s.lastReadLink.Store(s.leader)
		s.lastWriteLink.Store(s.leader)
	}
	pointer.CompareAndSwap(nil, s)
	return pointer.Load()
}

// getNow returns the monotonic time, which is never 0.
func (r *Router) getNow() time.Duration {
	return time.Since(r.startTime) + 1
}

func (r *Router) lacksDescriptors(now time.Duration) bool {
	return now < time.Duration(r.lacksDescriptorsUntil.Load())
}

// reportStaleRouting asks for no refresh that could open no connection.
func (r *Router) reportStaleRouting() {
	if r.config.OnStaleRouting != nil && !r.lacksDescriptors(r.getNow()) {
		r.config.OnStaleRouting()
	}
}
