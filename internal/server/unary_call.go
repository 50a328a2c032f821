package server

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/server/security"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// unaryCall is the caller of one unary gRPC or HTTP request: a batch of one exchange, which it runs on the
// handler's goroutine. It holds the request's memory from the first byte until the reply is written.
type unaryCall struct {
	caller
	batch     requestBatch
	exchanges [1]exchange
	calls     [1]node.Call
	// replies has capacity 1, so the node does not block on a call that has timed out.
	replies chan *onelogv1.Response
	// response is nil until the exchange has finished.
	response                 *onelogv1.Response
	inputBytes, requestBytes int64

	mutex       sync.Mutex
	resultBytes int64
	isReleased  bool
}

// startUnaryCall precedes the reading of a request. The caller must call releaseAll.
func (s *Server) startUnaryCall(c *connection, principal *security.Principal, metrics *protocolMetrics) *unaryCall {
	c.beginRequest()
	u := &unaryCall{replies: make(chan *onelogv1.Response, 1)}
	u.caller = caller{server: s, connection: c, principal: principal, metrics: metrics, unary: u}
	u.batch = requestBatch{caller: &u.caller, allowsForwarding: true}
	u.exchanges[0] = exchange{batch: &u.batch, startTime: s.getUptime(), retryDeadline: retryDeadline{arrival: s.pauses.getArrival()}}
	return u
}

// executeRequest returns the response to message. It, or refuseRequest, may be called once.
func (u *unaryCall) executeRequest(ctx context.Context, message *onelogv1.Request) *onelogv1.Response {
	s, batch, e := u.server, &u.batch, &u.exchanges[0]
	now, timeout := s.getUptime(), defaultTimeout
	deadline, hasDeadline := ctx.Deadline()
	if hasDeadline {
		timeout = min(max(time.Until(deadline), 0), math.MaxInt64/2)
	}
	if holdTime := u.connection.listener.handlers.AdmitRequest(); holdTime != 0 {
		s.config.Node.CountRefusal(request.ReasonNodeBacklog)
		_ = clock.Sleep(ctx, min(holdTime, timeout/2))
		return u.refuseRequest(newBacklogError())
	}
	u.ctx, e.message = ctx, message
	batch.view, batch.sentAt, batch.deadline, batch.hasDefaultDeadline = s.loadView(), now, now+timeout, !hasDeadline
	client := s.controllers.getUnaryClient(u.connection.clientSocket, u.principal)
	u.flows, batch.clientLoad = &client.flows, uint32(client.requestCount.Add(1))
	defer client.requestCount.Add(-1)
	batch.startExchanges(u.exchanges[:], u.calls[:0], now)
	for u.response == nil {
		reply, err := u.awaitReply(e)
		if err != nil {
			e.finishExchange(newTimeoutResponse(e, err))
		} else {
			e.handleReply(reply)
		}
	}
	u.connection.listener.handlers.FinishRequest(s.getUptime() - now)
	if u.response.Error.GetCode() == onelogv1.ErrorCode_ERROR_CODE_OVERLOADED {
		_ = clock.Sleep(ctx, min(u.connection.listener.handlers.GetHoldTime(), timeout/2)-(s.getUptime()-now))
	}
	return u.response
}

// refuseRequest returns the response to a request that could not be decoded.
func (u *unaryCall) refuseRequest(failure *onelogv1.Error) *onelogv1.Response {
	u.exchanges[0].finishExchange(request.NewRefusal(0, failure))
	return u.response
}

// awaitReply fails if the local node has not replied before the call ends.
func (u *unaryCall) awaitReply(e *exchange) (*onelogv1.Response, error) {
	if !e.isLocal {
		return <-u.replies, nil
	}
	timer := time.NewTimer(e.getDeadline() - u.server.getUptime())
	defer timer.Stop()
	select {
	case reply := <-u.replies:
		return reply, nil
	case <-timer.C:
	case <-u.ctx.Done():
	}
	return nil, cmp.Or(u.ctx.Err(), context.DeadlineExceeded)
}

func newTimeoutResponse(e *exchange, cause error) *onelogv1.Response {
	response := request.NewRefusal(0, request.NewError(onelogv1.ErrorCode_ERROR_CODE_TIMEOUT, "%v: no response for shard %d", cause, e.shard))
	if !request.IsRead(e.message) {
		response.Outcome = request.Unknown
	}
	return response
}

// postReply passes reply to the call's goroutine, and takes over its charge from the reservation that covered it.
func (u *unaryCall) postReply(reply *onelogv1.Response) {
	if reply != nil {
		u.chargeResults(request.GetResultCharge(request.GetResultSize(reply)))
	}
	u.replies <- reply
}

func (u *unaryCall) chargeResults(charge int64) {
	if charge == 0 {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !u.isReleased {
		u.resultBytes += charge
		u.connection.memory.Results.Charge(charge)
	}
}

func (u *unaryCall) setResponse(response *onelogv1.Response) {
	if u.response != nil {
		panic("server: the exchange of a unary call has finished twice")
	}
	u.response = response
	u.metrics.countResponses(response)
}

func (u *unaryCall) releaseInput() {
	u.connection.memory.Input.Release(u.inputBytes)
	u.inputBytes = 0
}

func (u *unaryCall) releaseAll() {
	u.mutex.Lock()
	u.isReleased = true
	u.mutex.Unlock()
	u.releaseInput()
	u.connection.memory.Requests.Release(u.requestBytes)
	u.connection.memory.Results.Release(u.resultBytes)
	u.connection.endRequest()
}
