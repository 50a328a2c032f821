package router

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// A node that has sent nothing for pingDelay while it owes a response is
	// pinged. If it sends nothing for pingTimeout more, it is unusable.
	pingDelay   = 100 * time.Millisecond
	pingTimeout = 140 * time.Millisecond
	// silenceTimeout later, its connection is replaced. After a partition, TCP's
	// retransmission backoff would keep it silent for about as long again.
	silenceTimeout = 2 * time.Second
	// reconnectDelay separates a stream's failure from the next stream.
	reconnectDelay = 100 * time.Millisecond
)

// link is the stream to one node. It connects on first use, and from then on
// reconnects by itself. An unusable link gets no new attempts, which bounds its
// queue. It becomes usable again with the next message from the node.
type link struct {
	router  *Router
	nodeID  uint32
	address string
	ctx     context.Context
	cancel  context.CancelFunc

	// unusableSince is 0 while the link is usable. pingedAt is 0 unless a ping
	// is outstanding.
	unusableSince, receivedAt, pingedAt, hastenedAt atomic.Int64
	connection                                      atomic.Pointer[grpc.ClientConn]
	failure                                         atomic.Pointer[error]

	startOnce sync.Once
	// mutex is on every caller's path, so no loop runs under it.
	mutex sync.Mutex
	// trigger is nil until the link has started.
	trigger    *rpc.BatchTrigger
	queue      []attempt
	needsPing  bool
	isDraining bool
	// dropConnection ends the current connection. It is nil until the first dial.
	dropConnection context.CancelFunc

	inFlight flightTable
}

func newLink(router *Router, nodeID uint32, address string) *link {
	l := &link{router: router, nodeID: nodeID, address: address}
	l.ctx, l.cancel = context.WithCancel(router.ctx)
	return l
}

// isUsable is false for a nil link.
func (l *link) isUsable() bool {
	return l != nil && l.unusableSince.Load() == 0
}

func (l *link) markUnusable(now time.Duration) {
	l.unusableSince.CompareAndSwap(0, int64(now))
}

func (l *link) getDowntime(now time.Duration) time.Duration {
	if since := l.unusableSince.Load(); since != 0 {
		return now - time.Duration(since)
	}
	return 0
}

// retireLink ends the link to a node that left the routing.
func (l *link) retireLink() {
	l.markUnusable(l.router.getNow())
	l.cancel()
}

func (l *link) getFailure() *onelogv1.Error {
	return request.NewError(onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %d at %s: %v", l.nodeID, l.address, *l.failure.Load())
}

// startLink is called with a shard's mutex held and the router open, so Close cannot
// miss the goroutine.
func (l *link) startLink() {
	l.startOnce.Do(func() {
		l.trigger = rpc.NewBatchTrigger()
		l.router.group.Go(l.runStreams)
	})
}

// enqueueAttempt queues an attempt on a started link.
func (l *link) enqueueAttempt(a attempt) {
	l.mutex.Lock()
	l.queue = append(l.queue, a)
	mustFire := l.trigger.Update(len(l.queue), int(l.inFlight.count.Load()))
	l.mutex.Unlock()
	if mustFire {
		l.trigger.Fire()
	}
}

// checkLiveness is called while the started link owes a response.
func (l *link) checkLiveness(now time.Duration) {
	timeout := l.router.saturation.scaleTimeout(pingTimeout, now)
	if pingedAt := time.Duration(l.pingedAt.Load()); pingedAt != 0 && now-pingedAt < timeout ||
		!l.isUsable() || now-time.Duration(l.receivedAt.Load()) < pingDelay {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pingedAt.CompareAndSwap(0, int64(now)) {
		l.needsPing = true
		l.trigger.Fire()
	} else if pingedAt := l.pingedAt.Load(); now-time.Duration(pingedAt) >= timeout {
		l.markUnusable(now)
		drop := l.dropConnection
		time.AfterFunc(silenceTimeout, func() {
			if drop != nil && l.pingedAt.Load() == pingedAt {
				drop()
			}
		})
	}
}

// acceptsProbe is false while an earlier probe or ping is overdue, so a silent
// or saturated node gets one burst of probes per round trip.
func (l *link) acceptsProbe(now time.Duration) bool {
	pingedAt := time.Duration(l.pingedAt.Load())
	if pingedAt == 0 {
		return true
	}
	l.checkLiveness(now)
	return now-pingedAt < sweepInterval/2
}

// skipReconnectBackoff skips gRPC's backoff when a peer reports the node as leader.
func (l *link) skipReconnectBackoff(now time.Duration) {
	previous := l.hastenedAt.Load()
	if connection := l.connection.Load(); connection != nil &&
		now-time.Duration(previous) >= reconnectDelay && l.hastenedAt.CompareAndSwap(previous, int64(now)) {
		l.router.group.Go(func() { rpc.SkipBackoff(connection) })
	}
}

func (l *link) runStreams() {
	// Only the first stream has attempts waiting for it, and must fail fast.
	for waitsForReady := false; !waitsForReady || l.ctx.Err() == nil; {
		connection, err := l.router.config.Dial(l.address)
		if err != nil {
			l.failAttempts(err)
			return
		}
		ctx, drop := context.WithCancel(l.ctx)
		l.connection.Store(connection)
		l.mutex.Lock()
		l.dropConnection = drop
		l.mutex.Unlock()
		for ; !waitsForReady || ctx.Err() == nil; waitsForReady = true {
			l.failAttempts(l.runStream(ctx, connection, waitsForReady))
			_ = clock.Sleep(ctx, reconnectDelay)
		}
		// Closing waits for a blocked write.
		l.router.group.Go(func() { _ = connection.Close() })
	}
}

// failAttempts returns all attempts to their shards after the stream has ended.
func (l *link) failAttempts(err error) {
	now := l.router.getNow()
	l.failure.Store(&err)
	l.markUnusable(now)
	l.mutex.Lock()
	attempts := l.queue
	l.queue, l.isDraining = nil, false
	l.trigger.Reset()
	l.mutex.Unlock()
	for _, a := range l.inFlight.takeAll(attempts) {
		a.call.shard.handleResponse(a, l, nil, now)
	}
}
