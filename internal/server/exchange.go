package server

import (
	"context"
	"time"

	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/router"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// exchange is one request from its decoding to its response, for every protocol: framed, gRPC stream, unary gRPC
// and HTTP. A protocol only decodes and charges a message, calls requestBatch.startExchanges, and encodes the response.
//
//  1. admitRequest validates, authorizes and dates the request, and finds its shard.
//  2. The local node gets the first attempt, unless its admission controller refuses that.
//  3. handleReply repeats the attempt with a renewed retry deadline or epoch, or with memory for larger results.
//     If the local node cannot serve the request, the router gets it.
//  4. finishExchange corrects the outcome, and hands the response to the protocol.
//
// Invariants:
//   - admitRequest precedes the first attempt, so nothing reaches a node or the router without authorization.
//   - One attempt or wait is in progress at a time, and ends with one call of Reply. Only the goroutine that handles
//     that reply uses the exchange, so it needs no lock.
//   - finishExchange runs exactly once. It passes the response's charge to the caller, and releases the reservation.
//   - isUnknown is never cleared. Once an attempt of a write may have taken effect, no later refusal is reported as
//     "not applied", and the retry deadline is not renewed. A write without an identity is then not forwarded.
//   - All attempts have the same identity, and count their call age from the same arrival.
//   - The attempts are bounded: request.MaxRenewalCount renewals, one change to forwarding, and one wait for each
//     larger result size. A forwarded request stays with the router, which retries until the deadline.
//
// On a stream no method blocks, and each reply is handled by the goroutine that has it, which can be a worker.
// A unary request has a goroutine of its own, which runs all steps: see unaryCall.
type exchange struct {
	batch   *requestBatch
	message *onelogv1.Request
	reservation
	// startTime is the server's uptime at the arrival, or 0 unless the request is timed.
	startTime time.Duration
	shard     uint32
	slot      uint16
	// clientLimit is the client's max_result_size.
	clientLimit uint32
	// isUnknown is set once an earlier attempt of a write may have taken effect.
	isProbe, isForwarded, isUnknown bool
	// isLocal is set while the local node has the attempt. Unlike the other steps, that can outlast the deadline.
	isLocal bool
	// isHot marks a write of the node's hot slot. bulkSize is 0 unless the bulkGate counts the local attempt.
	isHot    bool
	bulkSize int32
	// isCounted is set while a controller counts the local attempt, for countedShard and as isRead says.
	// isWaiting follows it during a long wait, in which the attempt is part of admission.Client.WaitingCount.
	isCounted, isRead, isWaiting bool
	countedShard                 uint32
	payloadSize                  int32
	// participantDelay is the longest wait of a part of the transaction.
	participantDelay time.Duration
	retryDeadline
}

// getDeadline returns the server's uptime at which the caller stops waiting, or 0.
func (e *exchange) getDeadline() time.Duration {
	if e.message.TimeoutMs == 0 {
		return e.batch.deadline
	}
	// The extra millisecond covers the rounding of sent_at_ms.
	return e.batch.sentAt + (time.Duration(e.message.TimeoutMs)+1)*time.Millisecond
}

// checkTimeout refuses a request whose timeout_ms has passed. A unaryCall reports its timeout itself.
func (e *exchange) checkTimeout(now time.Duration) *onelogv1.Error {
	if e.message.TimeoutMs == 0 || now < e.getDeadline() || e.batch.connection.class == request.ClassInternal {
		return nil
	}
	e.batch.server.config.Node.CountRefusal(request.ReasonAbandoned)
	return request.NewAbandonedError()
}

// prepareLocalCall starts an attempt, which the caller must submit to the node.
func (e *exchange) prepareLocalCall(now time.Duration) node.Call {
	e.isLocal = true
	call := node.Call{
		Shard: e.shard, Class: e.batch.connection.class, Request: e.message, Sink: e, Account: e.account, ReservedSize: e.size,
		Context: e.batch.ctx, ClientLoad: e.batch.clientLoad, Origin: e.batch.connection.loop,
		HotState:  e.getHotState(),
		IsBatched: e.isCounted && !e.isHot && e.batch.server.controllers.shared.HasCredits(),
	}
	if deadline := e.getDeadline(); deadline != 0 {
		call.TimeoutMs = request.ConvertTimeout(deadline - now)
	}
	return call
}

// Reply implements node.Sink. A nil response ends a wait for memory.
func (e *exchange) Reply(response *onelogv1.Response) {
	e.leaveController(response)
	if unary := e.batch.unary; unary != nil {
		unary.postReply(response)
		return
	}
	e.handleReply(response)
}

// handleReply selects the step that follows an attempt or a wait.
func (e *exchange) handleReply(response *onelogv1.Response) {
	e.isLocal = false
	if response == nil {
		e.repeatAttempt()
		return
	}
	if response.Error == nil {
		e.finishExchange(response)
		return
	}
	s, view := e.batch.server, e.batch.view
	isUnknown := e.isUnknown || response.Outcome == request.Unknown && !request.IsRead(e.message) && !e.isUndated
	switch requiredSize := response.Error.RequiredResultSize; {
	case !e.isUnknown && e.renewDeadline(e.message, response, s, view, e.shard):
		e.repeatAttempt()
	case e.renewEpoch(e.message, response, s, view, e.shard):
		e.isUnknown = isUnknown
		e.repeatAttempt()
	case requiredSize != 0 && (e.clientLimit == 0 || requiredSize <= e.clientLimit):
		e.isUnknown = isUnknown
		e.awaitMemory(int(requiredSize))
	case e.batch.allowsForwarding && !e.isProbe && !e.isForwarded && shouldForward(e.message, response):
		if e.batch.unary != nil && response.Error.LeaderNodeId != 0 {
			view.redirectTimes[e.shard].Store(new(time.Now()))
		}
		e.isUnknown = isUnknown
		e.startForwarding()
	default:
		e.finishExchange(response)
	}
}

// shouldForward reports whether another attempt is useful and safe after the local node's response.
func shouldForward(message *onelogv1.Request, local *onelogv1.Response) bool {
	return request.IsTransient(local) && local.Error.Code != onelogv1.ErrorCode_ERROR_CODE_OVERLOADED &&
		(local.Outcome == request.NotApplied || request.IsRead(message) || request.HasIdentity(message))
}

// awaitMemory repeats the attempt once it can hold results of size.
func (e *exchange) awaitMemory(size int) {
	e.releaseResults()
	ctx, cancel := e.batch.ctx, func() {}
	if e.batch.hasDefaultDeadline {
		ctx, cancel = context.WithTimeout(ctx, memoryTimeout)
	} else if deadline := e.getDeadline(); deadline != 0 {
		ctx, cancel = context.WithTimeout(ctx, deadline-e.batch.server.getUptime())
	}
	e.account.AcquireAsync(ctx, request.GetResultCharge(size), func(err error) {
		cancel()
		if err != nil {
			e.Reply(request.NewRefusal(e.message.Id, newMemoryError(err)))
			return
		}
		e.size = size
		e.Reply(nil)
	})
}

// repeatAttempt sends the request to the recipient of the previous attempt.
func (e *exchange) repeatAttempt() {
	s := e.batch.server
	now := s.getUptime()
	if e.batch.hasDefaultDeadline {
		e.batch.deadline = now + defaultTimeout
	}
	if e.isForwarded {
		e.forwardRequest(now)
		return
	}
	failure := e.checkTimeout(now)
	if failure != nil {
		e.finishExchange(request.NewRefusal(e.message.Id, failure))
		return
	}
	e.updateCallAge(e.message, now)
	call := e.prepareLocalCall(now)
	// Any goroutine can handle a reply.
	call.Origin = nil
	s.config.Node.Submit([]node.Call{call})
}

// startForwarding keeps the requests for shards without a leader from taking all the memory of their connection.
func (e *exchange) startForwarding() {
	if b := e.batch; b.queue != nil && b.view.routers[b.connection.class].IsWaitingForLeader(e.shard) && e.IsShortOfMemory() {
		b.server.config.Node.CountRefusal(request.ReasonNodeMemory)
		e.finishExchange(request.NewRefusal(e.message.Id, newMemoryError(errNoLeader)))
		return
	}
	e.isForwarded = true
	e.batch.server.metrics.forwardedCount.Inc()
	e.forwardRequest(e.batch.server.getUptime())
}

func (e *exchange) forwardRequest(now time.Duration) {
	timeout := defaultTimeout
	if deadline := e.getDeadline(); deadline != 0 {
		timeout = deadline - now
	}
	e.updateCallAge(e.message, now)
	e.limitForwarded(e.message, e.clientLimit)
	ctx, cancel := context.WithTimeout(e.batch.ctx, timeout)
	if e.batch.connection.isFromNode {
		ctx = router.MarkRelayed(ctx)
	}
	if e.batch.queue != nil {
		// The leader may have seemed usable in startForwarding.
		ctx = router.WithMemoryCheck(ctx, e.batch.connection.memory.Requests.IsHalfFull)
	}
	if e.batch.server.controllers.recordForwarding(e.batch.clientLoad) {
		ctx = router.MarkLight(ctx)
	}
	ctx = e.addHistory(ctx, e.message, e.batch.server, e.isUnknown)
	done := func(forwarded *onelogv1.Response) {
		cancel()
		// The copy frees the whole message that the response has arrived in.
		e.Reply(forwarded.CloneVT())
	}
	classRouter := e.batch.view.routers[e.batch.connection.class]
	if e.batch.unary == nil {
		classRouter.Submit(ctx, e.message, done)
		return
	}
	// Do ends with ctx, and Submit only at the router's next sweep.
	done(classRouter.Do(ctx, e.message))
}

func (e *exchange) finishExchange(response *onelogv1.Response) {
	if response.Error.GetCode() == onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED && e.message.Idempotency.GetReplaysOnly() {
		e.batch.server.logDeniedRequest(e.batch.principal, e.batch.connection)
	}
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
		e.batch.metrics.duration.Observe((e.batch.server.getUptime() - e.startTime).Seconds())
	}
	if unary := e.batch.unary; unary != nil {
		unary.setResponse(response)
	} else {
		e.batch.queue.addResponse(e.batch, response)
	}
	e.releaseResults()
}
