package server

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/dorellpay/onelog/internal/admission"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/server/security"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// controllers decide which requests of clients start on this node. Reads and writes have one each,
// because a node that takes no writes still serves reads.
type controllers struct {
	reads, writes admission.Controller
	hot           admission.HotSlot
	bulk          bulkGate
	// Unary and HTTP callers can open any number of connections, so all of one host and certificate name are one client.
	unaryClients [unaryClientCount]unaryClient
	// meanForwardedLoad is a moving average over forwarded requests, times loadSampleCount. Concurrent samples may be lost.
	meanForwardedLoad atomic.Int64
}

const (
	// Clients beyond unaryClientCount share their state with others.
	unaryClientCount = 256
	loadSampleCount  = 256
	// A caller is light with at most 1/lightLoadDivisor of the requests in progress that the callers of other forwarded requests have.
	lightLoadDivisor = 4
)

type unaryClient struct {
	requestCount atomic.Int32
	flows        clientFlows
}

func (c *controllers) getUnaryClient(socket *clientSocket, principal *security.Principal) *unaryClient {
	if client := socket.unaryClient.Load(); client != nil {
		return client
	}
	host, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
	client := &c.unaryClients[xxhash.Sum64String(host+" "+principal.Name)%unaryClientCount]
	socket.unaryClient.Store(client)
	return client
}

// recordForwarding reports whether the caller is light. This node is one client of the leader's node, and sheds only the other callers.
func (c *controllers) recordForwarding(clientLoad uint32) (isLight bool) {
	sum := c.meanForwardedLoad.Load()
	c.meanForwardedLoad.Store(sum + int64(clientLoad) - sum/loadSampleCount)
	return lightLoadDivisor*int64(clientLoad) <= sum/loadSampleCount
}

// clientFlows has one client's state in each of the controllers.
type clientFlows struct{ reads, writes, hot admission.Client }

func newBacklogError() *onelogv1.Error {
	return request.NewRefusalError(request.ReasonNodeBacklog, "requests arrive faster than the node finishes them")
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
	arrived := admission.Request{Client: &b.flows.writes, Shard: e.countedShard, TransitDelay: b.socketDelay}
	if deadline := e.getDeadline(); deadline != 0 {
		arrived.Timeout = deadline - b.readAt + b.socketDelay
	}
	if request.IsRead(e.message) {
		arrived.Client = &b.flows.reads
		return &b.server.controllers.reads, arrived
	}
	if e.isHot {
		arrived.Client = &b.flows.hot
		return &b.server.controllers.hot.Controller, arrived
	}
	return &b.server.controllers.writes, arrived
}

// enterController reports whether the first local attempt may start now. Otherwise it has refused the request, or the bulkGate has it.
func (e *exchange) enterController() (mayStart bool) {
	s, now := e.batch.server, e.batch.readAt
	if e.batch.connection.class != request.ClassClient {
		return true
	}
	if e.message.IsBulk {
		return s.controllers.bulk.beginRequest(e, now)
	}
	s.controllers.bulk.recordForeground(now)
	// A transaction counts for the shard of its last operation. If that has failed, the wait for it is no backlog of this node.
	if e.countedShard = e.shard; len(e.message.Operations) > 1 {
		e.countedShard = keyspace.GetShard(keyspace.GetSlot(e.message.Operations[len(e.message.Operations)-1].Key), e.batch.view.getShardCount())
	}
	e.isHot = !request.IsRead(e.message) && s.controllers.hot.RecordWrite(e.slot, &s.controllers.writes)
	controller, arrived := e.selectController()
	if controller == nil || controller.AdmitRequest(arrived, now) {
		e.controller = controller
		return true
	}
	failure := newBacklogError()
	if e.isHot {
		failure = request.NewRefusalError(request.ReasonShardBacklog, "requests arrive faster than the shard finishes them")
	}
	s.config.Node.CountRefusal(failure.Reason)
	e.finishExchange(request.NewRefusal(e.message.Id, failure))
	return false
}

// recordOverdue counts a request whose timeout has passed before it was read.
func (e *exchange) recordOverdue() {
	if controller, arrived := e.selectController(); controller != nil {
		controller.RecordOverdue(arrived, e.batch.readAt)
	}
}

// leaveController takes each reply, and ends the count of the first local attempt.
func (e *exchange) leaveController(response *onelogv1.Response) {
	if e.bulkSize != 0 {
		e.batch.server.controllers.bulk.endRequest(e)
	}
	if e.controller == nil {
		return
	}
	result := admission.ResultServed
	if response.Error.GetCode() == onelogv1.ErrorCode_ERROR_CODE_OVERLOADED {
		result = admission.ResultRefused
	} else if request.IsTransient(response) {
		result = admission.ResultRedirected
	}
	e.finishCount(result)
}

// ObserveLongWait implements shard.WaitObserver.
func (e *exchange) ObserveLongWait() { e.finishCount(admission.ResultRedirected) }

func (e *exchange) finishCount(result admission.Result) {
	if e.controller != nil {
		e.controller.FinishRequest(e.countedShard, result, e.batch.readAt, e.batch.server.getUptime())
		e.controller = nil
	}
}

func (c *caller) recordShed(batch *onelogv1.RequestBatch, sentAt, now time.Duration) {
	if batch.ShedReadCount|batch.ShedWriteCount|batch.ShedHotCount == 0 {
		return
	}
	delay := c.getSocketDelay(now - sentAt)
	c.server.controllers.reads.RecordShed(&c.flows.reads, batch.ShedReadCount, delay, now)
	c.server.controllers.hot.Controller.RecordShed(&c.flows.hot, batch.ShedHotCount, delay, now)
	c.server.controllers.writes.RecordShed(&c.flows.writes, batch.ShedWriteCount, delay, now)
}

func (s *Server) advertiseShedding(batch *onelogv1.ResponseBatch, flows *clientFlows) {
	now := s.getUptime()
	batch.ShedReadPermille, batch.ShedWritePermille = flows.reads.GetShedPermille(now), flows.writes.GetShedPermille(now)
	batch.HotSlot, batch.ShedHotPermille = 0, 0
	if slot, isHot := s.controllers.hot.GetSlot(); isHot {
		if batch.ShedHotPermille = flows.hot.GetShedPermille(now); batch.ShedHotPermille != 0 {
			batch.HotSlot = uint32(slot)
		}
	}
}
