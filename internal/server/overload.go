package server

import (
	"time"

	"github.com/dorellpay/onelog/internal/admission"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// clientFlows has one client's state in Server.readController and Server.writeController.
type clientFlows struct{ reads, writes admission.Client }

func newBacklogRefusal(id uint64) *onelogv1.Response {
	return request.NewRefusal(id, request.NewRefusalError(request.ReasonNodeBacklog, "requests arrive faster than the node finishes them"))
}

// getSocketDelay returns the part of transitDelay that is a queue of this node. While the node reads promptly,
// the cause is the network or the client's clock, and no refusal would shorten it.
func (c *caller) getSocketDelay(transitDelay time.Duration) time.Duration {
	if c.getInputLag == nil || transitDelay < time.Millisecond {
		return 0
	}
	if lag := c.getInputLag(); lag < admission.QueueDelay {
		return min(lag, transitDelay)
	}
	// This includes the wait at the sender behind a full socket, and shows whether the backlog of a pause is shrinking.
	return transitDelay
}

// selectController returns nil for calls between shards, probes and scans. The node has a budget for each of them.
func (e *exchange) selectController() (*admission.Controller, admission.Request) {
	b := e.batch
	if b.connection.class != request.ClassClient || e.isProbe || e.message.Scan != nil {
		return nil, admission.Request{}
	}
	arrived := admission.Request{Client: &b.flows.writes, Shard: e.shard, TransitDelay: b.socketDelay}
	if deadline := e.getDeadline(); deadline != 0 {
		arrived.Timeout = deadline - b.readAt + b.socketDelay
	}
	if request.IsRead(e.message) {
		arrived.Client = &b.flows.reads
		return &b.server.readController, arrived
	}
	return &b.server.writeController, arrived
}

// enterController reports whether the first local attempt may start.
func (e *exchange) enterController() (isAdmitted bool) {
	controller, arrived := e.selectController()
	if controller != nil && !controller.AdmitRequest(arrived, e.batch.readAt) {
		return false
	}
	e.controller = controller
	return true
}

// recordOverdue counts a request whose timeout has passed before it was read.
func (e *exchange) recordOverdue() {
	if controller, arrived := e.selectController(); controller != nil {
		controller.RecordOverdue(arrived, e.batch.readAt)
	}
}

// leaveController takes each reply, and ends the count of the first local attempt.
func (e *exchange) leaveController(response *onelogv1.Response) {
	if e.controller == nil {
		return
	}
	result := admission.ResultServed
	if response.Error.GetCode() == onelogv1.ErrorCode_ERROR_CODE_OVERLOADED {
		result = admission.ResultRefused
	} else if request.IsTransient(response) {
		result = admission.ResultRedirected
	}
	e.controller.FinishRequest(e.shard, result, e.batch.readAt, e.batch.server.getUptime())
	e.controller = nil
}

func (c *caller) recordShed(batch *onelogv1.RequestBatch, now time.Duration) {
	c.server.readController.RecordShed(&c.flows.reads, batch.ShedReadCount, now)
	c.server.writeController.RecordShed(&c.flows.writes, batch.ShedWriteCount, now)
}

func (s *Server) advertiseShedding(batch *onelogv1.ResponseBatch, flows *clientFlows) {
	now := s.getUptime()
	batch.ShedReadPermille, batch.ShedWritePermille = flows.reads.GetShedPermille(now), flows.writes.GetShedPermille(now)
}
