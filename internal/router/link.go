package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/wakeup"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// A node that has sent nothing for pingDelay while a call depends on it is pinged. If it sends
	// nothing for pingTimeout more, it is late, and after unusableTimeout it is unusable.
	pingDelay, sheddingPingDelay = 140 * time.Millisecond, 500 * time.Millisecond
	pingTimeout                  = 120 * time.Millisecond
	unusableTimeout              = 760*time.Millisecond - pingDelay
	// silenceTimeout later, its connection is replaced. After a partition, TCP's
	// retransmission backoff would keep it silent for about as long again.
	silenceTimeout = 1740 * time.Millisecond
	// connectTimeout bounds a dial, and the time between the messages of a draining stream.
	connectTimeout = 3 * time.Second
	// handshakeTimeout lasts from the dial to the node's first message. A repeated handshake would only wait behind the others again.
	handshakeTimeout = 10 * time.Second
)

// link is the stream to one node. It connects on first use, and reconnects while calls need it. An unusable link
// gets no new attempts, which bounds its queue. It becomes usable again with the next answer from the node.
//
// Invariants:
//   - Only an answer shows that the node receives. A push does not, because it also arrives while TCP holds back the other direction.
//   - Sweeps check a usable link for as long as it owes an answer, whether or not a call still waits for that.
type link struct {
	router  *Router
	nodeID  uint32
	address string
	ctx     context.Context
	cancel  context.CancelFunc

	// unusableSince is 0 while the link is usable. receivedAt is the time of the latest answer.
	unusableSince, receivedAt atomic.Int64
	// pingedAt is 0, or the Router.sweptTime of the outstanding ping.
	// pingSentAt is the time of the latest ping, or of the first one of an outstanding series.
	pingedAt, pingSentAt atomic.Int64
	// lateAnswerAt is 0, or when an answer last came pingTimeout or more after a ping.
	// answerDelay is the highest delay of the recent answers, and answerDelayAt the time of that answer.
	lateAnswerAt, answerDelay, answerDelayAt atomic.Int64
	// progressAt is when a part of an incomplete frame last arrived.
	progressAt atomic.Int64
	// relay and searchAt serve all shards that the node leads, while it is unusable: see route.
	relay    atomic.Pointer[link]
	searchAt atomic.Int64
	// clockSteps counts the steps of clockStep in the times that batches carry.
	clockSteps atomic.Uint64
	// A reconnection waits for connectionRequest. backoffSkip ends the delay before it.
	connectionRequest, backoffSkip chan struct{}
	failure                        atomic.Pointer[error]
	// certificateRefusal is nil unless the node has refused the client's certificate since its last answer.
	certificateRefusal atomic.Pointer[error]
	// hasFailedDial is set if the node never answered on the previous connection. It belongs to the link's goroutine.
	hasFailedDial bool

	// socket is nil while no event loop serves the link.
	socket atomic.Pointer[eventloop.Socket]
	// isDue is set from the trigger's firing until the connection takes the queue.
	isDue atomic.Bool
	// isWatched is set while the link is in Router.watchedLinks or being swept.
	isWatched atomic.Bool

	startOnce sync.Once
	isStarted atomic.Bool
	// mutex is on every caller's path, so no loop runs under it.
	mutex sync.Mutex
	// trigger is nil until the link has started.
	trigger    *rpc.BatchTrigger
	queue      []attempt
	window     largeWindow
	needsPing  bool
	isDraining bool
	// routingAnswer is nil unless the next ping asks for the routing.
	routingAnswer chan *onelogv1.Routing
	// dropConnection ends the current connection. It is nil until the first dial.
	dropConnection context.CancelFunc

	inFlight flightTable

	shedder shedder
}

func newLink(router *Router, nodeID uint32, address string) *link {
	l := &link{router: router, nodeID: nodeID, address: address, connectionRequest: make(chan struct{}, 1), backoffSkip: make(chan struct{}, 1)}
	l.ctx, l.cancel = context.WithCancel(router.ctx)
	return l
}

// isUsable is false for a nil link.
func (l *link) isUsable() bool {
	return l != nil && l.unusableSince.Load() == 0
}

// isResponsive reports whether the link is usable and not late, and has a descriptor or can expect one.
func (l *link) isResponsive() bool {
	return l.isUsable() && l.getPingAge() < pingTimeout && (l.isStarted.Load() || !l.router.lacksDescriptors(l.router.getNow()))
}

// isDialing reports whether the first connection is pending, and not overdue. Another dial would only compete with its handshake.
func (l *link) isDialing() bool {
	return l.isUsable() && l.isStarted.Load() && l.receivedAt.Load() == 0 && l.getPingAge() < unusableTimeout/2
}

// getPingAge returns 0 without an outstanding ping.
func (l *link) getPingAge() time.Duration {
	if pingedAt := l.pingedAt.Load(); pingedAt != 0 {
		return time.Duration(l.router.sweptTime.Load() - pingedAt)
	}
	return 0
}

// isTransferring reports whether a large response is arriving, which another attempt would only compete with.
func (l *link) isTransferring(now time.Duration) bool {
	progressAt := time.Duration(l.progressAt.Load())
	return progressAt != 0 && now-progressAt < pingDelay+pingTimeout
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
	return request.NewRefusalError(request.ReasonConnectionFailed, fmt.Sprintf("node %d at %s: %v", l.nodeID, l.address, *l.failure.Load()))
}

// startLink is called with a shard's mutex held and the router open, so Close cannot
// miss the goroutine.
func (l *link) startLink() {
	l.startOnce.Do(func() {
		l.trigger = rpc.NewBatchTrigger(l.notifySocket)
		l.isStarted.Store(true)
		l.router.group.Go(l.runStreams)
	})
}

// notifySocket makes the connection send what is queued.
func (l *link) notifySocket() {
	l.isDue.Store(true)
	if socket := l.socket.Load(); socket != nil {
		socket.Notify()
	}
}

// enqueueAttempt queues an attempt on a started link.
func (l *link) enqueueAttempt(a attempt) {
	l.mutex.Lock()
	l.queue = l.window.addAttempt(l.queue, a)
	mustFire := l.updateTrigger()
	l.mutex.Unlock()
	if mustFire {
		l.trigger.Fire()
	}
}

// getPingDelay is longer for an overloaded node, whose load the pings of thousands of clients would raise by a quarter.
func (l *link) getPingDelay(now time.Duration) time.Duration {
	if l.isShedding() {
		return l.router.path.extendDelay(sheddingPingDelay, now)
	}
	return l.router.path.extendDelay(pingDelay, now)
}

// owesAnswer reports whether the connection may have bytes that the node has not acknowledged.
func (l *link) owesAnswer() bool {
	return l.isUsable() && (l.inFlight.count.Load() > 0 || l.pingedAt.Load() != 0)
}

// checkLiveness is called while an answer from the started link is needed. It does nothing for a nil link.
func (l *link) checkLiveness(now time.Duration) {
	if !l.isUsable() || now-time.Duration(l.receivedAt.Load()) < l.getPingDelay(now) {
		return
	}
	pingedAt := l.pingedAt.Load()
	if pingedAt != 0 && l.getPingAge() < unusableTimeout {
		return
	}
	l.router.watchLink(l)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.pingedAt.CompareAndSwap(0, l.router.sweptTime.Load()):
		l.needsPing = true
		l.pingSentAt.Store(int64(now))
		l.router.pingCount.Add(1)
		l.trigger.Fire()
	case !l.router.path.confirmFailure(time.Duration(l.pingSentAt.Load()), now):
		// The link stays late, and gets the rest of the timeout again for when the path returns.
		l.pingedAt.Store(l.router.sweptTime.Load() - int64(pingTimeout))
	case l.pingedAt.Load() == pingedAt:
		l.markUnusable(max(now-unusableTimeout, 1))
		l.scheduleDrop(pingedAt, now)
	}
}

// scheduleDrop ends the connection unless the ping of pingedAt is answered first. It requires l.mutex.
// Each drop takes a turn, because the handshakes of all links at once would be a load of their own.
func (l *link) scheduleDrop(pingedAt int64, now time.Duration) {
	r, drop := l.router, l.dropConnection
	runIfSilent := func(delay time.Duration, action func()) {
		time.AfterFunc(delay, func() {
			if l.socket.Load() != nil && l.pingedAt.Load() == pingedAt {
				action()
			}
		})
	}
	runIfSilent(time.Duration(r.path.getSlowdown(now)*float64(silenceTimeout)), func() {
		now := r.getNow()
		delay, _ := r.redials.takeTurn(now)
		runIfSilent(r.path.extendDelay(delay, now), drop)
	})
}

// skipReconnectBackoff runs when a peer reports the node as leader.
func (l *link) skipReconnectBackoff() {
	wakeup.Signal(l.backoffSkip)
	l.requestConnection()
}

// requestConnection runs when a call would have used the link. It does nothing for a nil link.
func (l *link) requestConnection() {
	if l != nil {
		wakeup.Signal(l.connectionRequest)
	}
}

// failAttempts returns all attempts to their shards after the stream has ended.
func (l *link) failAttempts(err error) {
	now := l.router.getNow()
	l.failure.Store(&err)
	if IsCertificateAlert(err) {
		l.certificateRefusal.Store(&err)
	}
	l.markUnusable(now)
	if errors.Is(err, syscall.EMFILE) {
		// The next dial renews it in time.
		l.router.lacksDescriptorsUntil.Store(int64(now + descriptorDelay + maxReconnectDelay))
	}
	l.mutex.Lock()
	attempts := slices.Concat(l.queue, l.window.waiting.Drain())
	l.queue, l.window, l.isDraining = nil, largeWindow{}, false
	l.trigger.Reset()
	l.mutex.Unlock()
	attempts = l.inFlight.takeAll(attempts)
	l.deliverResponses(attempts, make([]*onelogv1.Response, len(attempts)), now)
}
