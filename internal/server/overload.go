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
	"github.com/dorellpay/onelog/internal/shard"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// controllers decide which requests of clients start on this node.
type controllers struct {
	shared admission.Controller
	hot    admission.HotSlot
	bulk   bulkGate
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
	// Without credits, a wait for memory is a backlog only above 1/memoryDelayDivisor of the timeout, or above maxIgnoredMemoryDelay.
	// The start of a closed loop is read gradually from paused sockets, and would otherwise be taken for a surge.
	memoryDelayDivisor, maxIgnoredMemoryDelay = 4, 10 * time.Second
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
type clientFlows struct{ shared, hot admission.Client }

func newBacklogError() *onelogv1.Error {
	return request.NewRefusalError(request.ReasonNodeBacklog, "requests arrive faster than the node finishes them")
}

// getSocketDelay returns the part of transitDelay that is a queue of this node, which began after its loop last had
// no input. The cause of the rest is the client, its clock or the network, and no refusal would shorten it.
func (c *caller) getSocketDelay(transitDelay time.Duration) time.Duration {
	if c.getInputLag == nil || transitDelay < time.Millisecond {
		return 0
	}
	return min(c.getInputLag(), transitDelay)
}

func (e *exchange) classifyRequest() {
	e.isRead, e.payloadSize = request.IsRead(e.message), int32(request.GetPayloadSize(e.message))
	e.isHot = !e.isRead && request.HasSlot(e.message, e.batch.server.controllers.hot.GetSlots())
}

func (e *exchange) getHotState() shard.HotState {
	switch {
	case !e.isCounted || !e.isHot:
		return shard.NotHot
	case e.batch.server.controllers.hot.Controller.HasCredits():
		return shard.HotWithCredits
	default:
		return shard.HotWithoutCredits
	}
}

// selectController returns nil for calls between shards, probes and scans. The node has a budget for each of them.
func (e *exchange) selectController() (*admission.Controller, admission.Request) {
	b := e.batch
	if b.connection.class != request.ClassClient || e.isProbe || e.message.Scan != nil {
		return nil, admission.Request{}
	}
	arrived := admission.Request{
		Client: &b.flows.shared, Shard: e.countedShard, IsRead: e.isRead, TransitDelay: b.socketDelay,
		Size: int(e.payloadSize), OperationCount: len(e.message.Operations),
	}
	controller := &b.server.controllers.shared
	if e.isHot {
		controller, arrived.Client = &b.server.controllers.hot.Controller, &b.flows.hot
	}
	deadline, ignoredDelay := e.getDeadline(), maxIgnoredMemoryDelay
	if deadline != 0 {
		ignoredDelay = min(ignoredDelay, (deadline-b.sentAt)/memoryDelayDivisor)
	}
	if b.memoryDelay > ignoredDelay || controller.HasCredits() {
		arrived.TransitDelay += b.memoryDelay
	}
	if deadline != 0 {
		arrived.Timeout = deadline - b.readAt + arrived.TransitDelay
	}
	return controller, arrived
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
	e.classifyRequest()
	controller, arrived := e.selectController()
	if controller == nil || controller.AdmitRequest(arrived, now) {
		e.isCounted = controller != nil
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
	e.classifyRequest()
	if controller, arrived := e.selectController(); controller != nil {
		controller.RecordOverdue(arrived, e.batch.readAt)
	}
}

// leaveController takes each reply, and ends the count of the first local attempt.
func (e *exchange) leaveController(response *onelogv1.Response) {
	if e.bulkSize != 0 {
		e.batch.server.controllers.bulk.endRequest(e)
	}
	if e.isWaiting {
		e.batch.flows.shared.WaitingCount.Add(-1)
		e.isWaiting = false
	}
	if !e.isCounted {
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
func (e *exchange) ObserveLongWait() {
	// The writes of the hot slot keep their credits, which no other key needs.
	if e.isWaiting = e.isCounted && !e.isHot; e.isWaiting {
		e.batch.flows.shared.WaitingCount.Add(1)
	}
	e.finishCount(admission.ResultRedirected)
}

// ObserveParticipantQueue implements shard.QueueObserver.
func (e *exchange) ObserveParticipantQueue(delay time.Duration) { e.participantDelay = delay }

// IsShortOfMemory implements shard.MemoryHolder.
func (e *exchange) IsShortOfMemory() bool { return e.batch.connection.memory.Requests.IsHalfFull() }

func (e *exchange) finishCount(result admission.Result) {
	if !e.isCounted {
		return
	}
	s := e.batch.server
	controller, finished := e.selectController()
	now := s.getUptime()
	e.isCounted, finished.ParticipantDelay = false, e.participantDelay
	controller.FinishRequest(finished, result, e.batch.readAt, now)
	if !e.isRead && result != admission.ResultRedirected {
		s.controllers.hot.RecordWrite(request.ListSlots(e.message), now-e.batch.readAt+e.batch.socketDelay, &s.controllers.shared)
	}
}

// GetAdmissionLoad returns the sums over the node's controllers.
func (s *Server) GetAdmissionLoad() admission.Load {
	now := s.getUptime()
	shared, hot := s.controllers.shared.GetLoad(now), s.controllers.hot.Controller.GetLoad(now)
	return admission.Load{WaitingCount: shared.WaitingCount + hot.WaitingCount, RefusedCount: shared.RefusedCount + hot.RefusedCount}
}

func (c *controllers) recordShed(batch *onelogv1.RequestBatch, flows *clientFlows, now time.Duration) {
	c.shared.RecordShed(&flows.shared, uint64(batch.ShedReadCount)+uint64(batch.ShedWriteCount), now)
	c.hot.Controller.RecordShed(&flows.hot, uint64(batch.ShedHotCount), now)
}

func (s *Server) addCredits(batch *onelogv1.ResponseBatch, flows *clientFlows) {
	now := s.getUptime()
	shared, hot := s.controllers.shared.GetCredits(&flows.shared, now), admission.Credits{}
	batch.HotSlot, batch.OtherHotSlots = 0, nil
	if slots := s.controllers.hot.GetSlots(); len(slots) > 0 {
		if hot = s.controllers.hot.Controller.GetCredits(&flows.hot, now); hot.Count != 0 {
			batch.HotSlot, batch.OtherHotSlots = slots[0], slots[1:]
		}
	}
	batch.CreditCount, batch.PauseMs = shared.Count, uint32(shared.Pause.Milliseconds())
	batch.HotCreditCount, batch.HotPauseMs = hot.Count, uint32(hot.Pause.Milliseconds())
}
