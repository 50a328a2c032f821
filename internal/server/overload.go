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

// enterController reports whether the first local attempt may start. Calls between shards, probes
// and scans always may: the node has a budget for each of them.
func (e *exchange) enterController() (isAdmitted bool) {
	b := e.batch
	if b.connection.class != request.ClassClient || e.isProbe || e.message.Scan != nil {
		return true
	}
	controller, client := &b.server.writeController, &b.flows.writes
	if request.IsRead(e.message) {
		controller, client = &b.server.readController, &b.flows.reads
	}
	arrived := admission.Request{Client: client, Shard: e.shard, TransitDelay: b.readAt - b.sentAt}
	if deadline := e.getDeadline(); deadline != 0 {
		arrived.Timeout = deadline - b.sentAt
	}
	if isAdmitted = controller.AdmitRequest(arrived, b.readAt); isAdmitted {
		e.controller = controller
	}
	return isAdmitted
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
