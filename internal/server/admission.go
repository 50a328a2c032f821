package server

import (
	"context"
	"time"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/server/security"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// caller is the source of requests: one stream, or one unary or HTTP call.
type caller struct {
	server     *Server
	connection *connection
	// ctx ends with the stream or the call.
	ctx       context.Context
	principal *security.Principal
	metrics   *protocolMetrics
	// Either queue or unary receives the responses, and the other is nil.
	queue *responseQueue
	unary *unaryCall
	// flows is the client's state in the node's admission control.
	flows *clientFlows
	// getInputLag is nil unless an event loop reads the requests.
	getInputLag func() time.Duration
	// memoryWaitTime is the sum of that loop's waits for memory for this caller, up to the latest transit delay.
	memoryWaitTime time.Duration
	// clientID is the last session ID, and boundClientID its form for the principal. Only admitRequest uses them.
	clientID, boundClientID uint64
}

// requestBatch is what the requests of one message share. They also share
// their allocations, so its charge lasts until the last response.
type requestBatch struct {
	*caller
	// view is nil if the node has no topology.
	view *clusterView
	// sentAt is the server's uptime from which the timeouts count, and readAt that of the decoding.
	sentAt, readAt time.Duration
	// socketDelay is the part of the time between them that the node's loop has caused, and memoryDelay the part that its memory budget has.
	socketDelay, memoryDelay time.Duration
	// deadline is 0, or the server's uptime at which a request without timeout_ms ends.
	deadline time.Duration
	// clientLoad is the number of the client's unanswered requests, with this batch.
	clientLoad uint32
	// hasDefaultDeadline is set if the server has chosen deadline. That starts again with each repeated attempt.
	allowsForwarding, hasDefaultDeadline bool
	// The queue's mutex guards pendingCount. messageBytes is the charge that the last response takes over.
	pendingCount int
	messageBytes int64
}

// startExchanges is the entry of the request path. Each of exchanges has its message, arrival and startTime.
// calls is an empty buffer, which it returns for reuse.
func (b *requestBatch) startExchanges(exchanges []exchange, calls []node.Call, now time.Duration) []node.Call {
	b.readAt, b.socketDelay = now, b.getSocketDelay(now-b.sentAt)
	b.memoryWaitTime = min(b.memoryWaitTime, now-b.sentAt)
	b.memoryDelay = min(b.memoryWaitTime, now-b.sentAt-b.socketDelay)
	for index := range exchanges {
		e := &exchanges[index]
		e.batch, e.account, e.clientLimit = b, b.connection.memory.Results, e.message.MaxResultSize
		failure := e.admitRequest(now)
		switch {
		case failure != nil:
			e.finishExchange(request.NewRefusal(e.message.Id, failure))
		case b.unary != nil && needsLeader(e.message) && b.view.isLedElsewhere(e.shard):
			e.startForwarding()
		case e.enterController():
			calls = append(calls, e.prepareLocalCall(now))
		}
	}
	if len(calls) > 0 {
		b.server.config.Node.Submit(calls)
	}
	clear(calls)
	return calls[:0]
}

func needsLeader(message *onelogv1.Request) bool {
	return !request.IsRead(message) || request.GetConsistency(message) == onelogv1.Consistency_CONSISTENCY_LINEARIZABLE
}

// admitRequest returns why the request gets no attempt, or else prepares it for the first.
func (e *exchange) admitRequest(now time.Duration) *onelogv1.Error {
	if e.isProbe = e.message.ProbeShardId != 0; e.isProbe {
		return e.convertProbe()
	}
	failure := e.checkTimeout(now)
	if failure != nil {
		e.recordOverdue()
		return failure
	}
	failure = e.batch.principal.Authorize(e.message)
	if e.message.Step != nil && e.batch.connection.class == request.ClassClient {
		failure = request.NewError(onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "only a node may send a step of a transaction")
	}
	if failure != nil {
		e.batch.server.logDeniedRequest(e.batch.principal, e.batch.connection)
		return failure
	}
	slot, failure := request.Validate(e.message)
	if failure == nil && e.batch.view == nil {
		failure = newNotJoinedError()
	}
	if failure != nil {
		return failure
	}
	e.batch.principal.RestrictResolve(e.message)
	e.slot, e.shard = slot, keyspace.GetShard(slot, e.batch.view.getShardCount())
	e.batch.bindSession(e.message.Session)
	return e.dateRequest(now)
}

func newNotJoinedError() *onelogv1.Error {
	return request.NewRefusalError(request.ReasonNotJoined, "node has not joined a cluster, or no peer has confirmed its address "+
		`since it started; see "onelog init", "onelog node add" and "onelog status"`)
}

// bindSession keeps the sessions of different principals apart. session may be nil.
func (c *caller) bindSession(session *onelogv1.Session) {
	if session == nil {
		return
	}
	if session.ClientId != c.clientID {
		c.clientID, c.boundClientID = session.ClientId, c.principal.BindClientID(session.ClientId)
	}
	session.ClientId = c.boundClientID
}

// dateRequest sets the retry deadline and the call age. It refuses a request that only its delay has made too old.
func (e *exchange) dateRequest(now time.Duration) *onelogv1.Error {
	if e.batch.queue != nil {
		coverUndatedRetries(e.message)
	}
	isDatedBySender := e.message.RetryDeadlineMs != 0
	e.arrivedAt = min(e.arrivedAt, e.batch.sentAt)
	e.initializeDeadline(e.message, e.batch.server, e.batch.view, e.shard)
	e.updateCallAge(e.message, now)
	if !isDatedBySender {
		return nil
	}
	failure := e.checkDelay(e.message, now-e.batch.sentAt)
	if failure.GetReason() != request.ReasonAbandoned {
		return failure
	}
	if e.message.TimeoutMs == 0 && e.batch.queue != nil {
		// Only a sender with timeouts corrects sent_at_ms after a suspension. Any other needs a new stream, which has a new estimate.
		e.batch.queue.isDraining.Store(true)
		return request.NewError(onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", failure.Message)
	}
	e.batch.server.config.Node.CountRefusal(request.ReasonAbandoned)
	return failure
}

// convertProbe replaces the message of a probe with a get.
func (e *exchange) convertProbe() *onelogv1.Error {
	view, message, shard := e.batch.view, e.message, e.message.ProbeShardId
	switch {
	case view == nil:
		return newNotJoinedError()
	case shard > view.getShardCount():
		return request.NewInvalidError("probe_shard_id %d exceeds the shard count %d", shard, view.getShardCount())
	case len(message.Operations) > 0 || message.Scan != nil:
		return request.NewInvalidError("probe_shard_id excludes operations and scan")
	}
	e.shard, e.clientLimit, e.startTime = shard, 0, 0
	e.message = &onelogv1.Request{Id: message.Id, Operations: []*onelogv1.Operation{{Type: request.Get, Key: view.getProbeKeys()[shard]}}}
	return nil
}
