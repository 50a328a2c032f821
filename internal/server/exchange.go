package server

import (
	"context"
	"time"

	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/router"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// requestBatch is what the requests of one stream message share. They also share
// their allocations, so its charge lasts until the last response.
type requestBatch struct {
	queue *responseQueue
	// ctx ends with the stream.
	ctx              context.Context
	view             *clusterView
	allowsForwarding bool
	messageBytes     int64
	// sentAt is the server's uptime from which the timeouts count.
	sentAt time.Duration
	// clientLoad is the number of the stream's unanswered requests, with this batch.
	clientLoad uint32
	// The queue's mutex guards pendingCount.
	pendingCount int
}

// exchange is one request of a stream from its arrival to its response, and the
// node.Sink of its attempts. One attempt or wait is in progress at a time, and no
// method blocks.
type exchange struct {
	batch   *requestBatch
	message *onelogv1.Request
	reservation
	// startTime is the server's uptime at the arrival, or 0 unless the request is timed.
	startTime time.Duration
	shard     uint32
	// clientLimit is the client's max_result_size.
	clientLimit uint32
	// isUnknown is set once an earlier attempt of a write may have taken effect.
	isProbe, isForwarded, isUnknown bool
	retryDeadline
}

// getRemainingTime is for a request that has a timeout. The extra millisecond covers the rounding of sent_at_ms.
func (e *exchange) getRemainingTime(now time.Duration) time.Duration {
	return e.batch.sentAt + (time.Duration(e.message.TimeoutMs)+1)*time.Millisecond - now
}

func (e *exchange) newCall(now time.Duration) node.Call {
	call := node.Call{Shard: e.shard, Request: e.message, Sink: e, Account: e.account, ReservedSize: e.size, Context: e.batch.ctx, ClientLoad: e.batch.clientLoad}
	if e.message.TimeoutMs != 0 {
		call.TimeoutMs = request.ConvertTimeout(e.getRemainingTime(now))
	}
	return call
}

// Reply implements node.Sink.
func (e *exchange) Reply(response *onelogv1.Response) {
	if response.Error == nil {
		e.finishExchange(response)
		return
	}
	isUnknown := e.isUnknown || response.Outcome == request.Unknown && !request.IsRead(e.message) && !e.isUndated
	switch requiredSize := response.Error.RequiredResultSize; {
	case !e.isUnknown && e.renewDeadline(e.message, response, e.batch.queue.server, e.batch.view, e.shard):
		e.startAttempt()
	case e.renewEpoch(e.message, response, e.batch.queue.server, e.batch.view, e.shard):
		e.isUnknown = isUnknown
		e.startAttempt()
	case requiredSize != 0 && (e.clientLimit == 0 || requiredSize <= e.clientLimit):
		e.isUnknown = isUnknown
		e.awaitMemory(int(requiredSize))
	case e.batch.allowsForwarding && !e.isProbe && !e.isForwarded && shouldForward(e.message, response):
		e.isForwarded, e.isUnknown = true, isUnknown
		e.batch.queue.server.metrics.forwardedCount.Inc()
		e.startAttempt()
	default:
		e.finishExchange(response)
	}
}

// awaitMemory repeats the attempt once it can hold results of size.
func (e *exchange) awaitMemory(size int) {
	e.releaseResults()
	ctx, cancel := e.batch.ctx, func() {}
	if e.message.TimeoutMs != 0 {
		ctx, cancel = context.WithTimeout(ctx, e.getRemainingTime(e.batch.queue.server.getUptime()))
	}
	e.account.AcquireAsync(ctx, request.GetResultCharge(size), func(err error) {
		if cancel(); err != nil {
			e.finishExchange(request.NewRefusal(e.message.Id, newMemoryError(err)))
			return
		}
		e.size = size
		e.startAttempt()
	})
}

func (e *exchange) startAttempt() {
	s := e.batch.queue.server
	now, timeout := s.getUptime(), defaultTimeout
	if e.message.TimeoutMs != 0 && e.getRemainingTime(now) <= 0 && !e.isForwarded {
		s.config.Node.CountRefusal(request.ReasonAbandoned)
		e.finishExchange(request.NewRefusal(e.message.Id, request.NewAbandonedError()))
		return
	}
	e.updateCallAge(e.message, now)
	if !e.isForwarded {
		s.config.Node.Submit([]node.Call{e.newCall(now)})
		return
	}
	if e.message.TimeoutMs != 0 {
		timeout = e.getRemainingTime(now)
	}
	e.limitForwarded(e.message, e.clientLimit)
	ctx, cancel := context.WithTimeout(e.batch.ctx, timeout)
	if e.batch.queue.connection.isFromNode {
		ctx = router.MarkRelayed(ctx)
	}
	e.batch.view.router.Submit(e.addHistory(ctx, e.message, s, e.isUnknown), e.message, func(forwarded *onelogv1.Response) {
		cancel()
		e.Reply(detachResponse(forwarded))
	})
}

func (e *exchange) finishExchange(response *onelogv1.Response) {
	queue := e.batch.queue
	if e.isUnknown {
		router.KeepUnknown(response)
	}
	// A probe has no results, so it needs no permission.
	if e.isProbe {
		response.Results = nil
		// Only a leader reads the probe's key, which may be damaged.
		if response.Error.GetReason() == request.ReasonReadFailed {
			response.Outcome, response.Error = request.Applied, nil
		}
	}
	if e.startTime != 0 {
		queue.server.metrics.stream.duration.Observe((queue.server.getUptime() - e.startTime).Seconds())
	}
	queue.addResponse(e.batch, response)
	e.releaseResults()
}

// detachResponse copies a forwarded response, which would otherwise keep the whole
// message that it arrived in alive.
func detachResponse(forwarded *onelogv1.Response) *onelogv1.Response { return forwarded.CloneVT() }
