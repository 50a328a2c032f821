package server

import (
	"cmp"
	"errors"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	"github.com/dorellpay/onelog/internal/wakeup"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// samplingInterval is the number of a stream's requests per timed request.
	samplingInterval = 16
	// maxRetainedCount bounds the slices that a stream keeps for its next batch.
	maxRetainedCount = 256
)

// Stream sends responses, while a second goroutine receives requests.
func (k kvService) Stream(stream onelogv1.KV_StreamServer) error {
	s, ctx := k.server, stream.Context()
	ready := make(chan struct{}, 1)
	trigger := rpc.NewBatchTrigger(func() { wakeup.Signal(ready) })
	queue := newResponseQueue(getConnection(ctx).selectAccounts(getPrincipal(ctx), getCallerProcess(ctx), request.ClassClient), trigger)
	receiver := newStreamReceiver(s.newMessageReceiver(ctx, queue.requestPong), queue, getPrincipal(ctx))
	if err := s.checkCallClusterID(ctx); err != nil {
		return err
	}
	s.metrics.streamCount.Inc()
	defer s.metrics.streamCount.Dec()
	defer queue.closeQueue()
	failures := make(chan error, 1)
	s.group.Go(func() {
		if err := receiver.receiveBatches(); !errors.Is(err, io.EOF) {
			failures <- err
		}
	})
	sender := newMessageSender(stream, queue.connection)
	// A status would queue behind an unread message, which must stay charged.
	return cmp.Or(s.sendBatches(sender, queue, ready, failures), sender.waitUntilWritten())
}

// getSessionNamespace is equal for two principals if they share their sessions. It is not 0.
func getSessionNamespace(principal *security.Principal) uint64 { return principal.BindClientID(1) }

// sendBatches returns once the client has closed its side and has all responses.
func (s *Server) sendBatches(sender *messageSender, queue *responseQueue, ready <-chan struct{}, failures <-chan error) error {
	var responses []*onelogv1.Response
	ctx, batch, draining := sender.stream.Context(), &onelogv1.ResponseBatch{NodeId: s.config.GetNodeID()}, s.draining.Done()
	batch.SessionNamespace = getSessionNamespace(getPrincipal(ctx))
	select {
	case <-draining:
		return status.Error(codes.Unavailable, "node is stopping")
	default:
	}
	for {
		select {
		case <-ready:
		case <-draining:
			draining = nil
			queue.isDraining.Store(true)
			queue.requestPong()
		case err := <-failures:
			return err
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
		taken := queue.takeResponses(responses[:0])
		responses, batch.Draining = taken.responses, queue.isDraining.Load()
		s.metrics.stream.countResponses(responses...)
		for ; len(taken.responses) > 0 || taken.needsPong; taken.needsPong = false {
			err := sender.waitUntilWritten()
			if err == nil {
				var requestBytes, resultBytes int64
				batch.Responses, requestBytes, resultBytes = taken.takeMessage()
				resultBytes += s.addRouting(batch, queue)
				s.addCredits(batch, &queue.flows)
				err = sender.sendMessage(batch, requestBytes, resultBytes)
				clear(batch.Responses)
				batch.NodeId, batch.SessionNamespace = 0, 0
			}
			if err != nil {
				queue.discardResponses(taken)
				return err
			}
		}
		if taken.isLast {
			return nil
		}
		if cap(responses) > maxRetainedCount {
			responses, batch.Responses = nil, nil
		}
	}
}

// streamReceiver passes a stream's requests to the node.
type streamReceiver struct {
	messageReceiver
	queue        *responseQueue
	caller       *caller
	calls        []node.Call
	requestCount uint64
	transit      transitClock
}

// newStreamReceiver charges the messages of receiver to the connection of queue.
func newStreamReceiver(receiver messageReceiver, queue *responseQueue, principal *security.Principal) streamReceiver {
	receiver.connection = queue.connection
	return streamReceiver{messageReceiver: receiver, queue: queue, caller: &caller{
		server: receiver.server, connection: queue.connection, ctx: receiver.ctx, principal: principal,
		metrics: &receiver.server.metrics.stream, queue: queue, flows: &queue.flows,
	}}
}

func (r *streamReceiver) receiveBatches() error {
	batch := new(onelogv1.RequestBatch)
	for {
		if r.queue.isFull() {
			if err := r.pauseReading(rpc.ServerWindowSize, func() error { return r.queue.waitForCapacity(r.ctx) }); err != nil {
				return err
			}
		}
		messageBytes, err := r.receiveMessage(batch)
		if errors.Is(err, io.EOF) {
			r.queue.endRequests()
		}
		if err != nil {
			return err
		}
		r.handleBatch(batch, messageBytes)
	}
}

// handleBatch starts the requests of a decoded batch, and empties it.
func (r *streamReceiver) handleBatch(batch *onelogv1.RequestBatch, messageBytes int64) {
	if len(batch.Requests) == 0 {
		r.connection.memory.Requests.Release(messageBytes)
		// A ping gives the first requests a batch to be compared with.
		r.transit.measureDelay(batch.SentAtMs, r.server.getUptime())
		r.handleSubscription(batch)
		r.queue.requestPong()
	} else {
		r.submitBatch(batch, messageBytes)
	}
	// Decoding appends to Requests, so the slice is reused.
	if clear(batch.Requests); cap(batch.Requests) > maxRetainedCount {
		batch.Requests, r.calls = nil, nil
	}
	*batch = onelogv1.RequestBatch{Requests: batch.Requests[:0]}
}

func (r *streamReceiver) submitBatch(batch *onelogv1.RequestBatch, messageBytes int64) {
	count, now := len(batch.Requests), r.server.getUptime()
	shared := &requestBatch{
		caller: r.caller, view: r.server.loadView(), allowsForwarding: !batch.DisableForwarding, messageBytes: messageBytes, pendingCount: count,
		sentAt: now - r.transit.measureDelay(batch.SentAtMs, now), clientLoad: uint32(r.queue.addPending(count)),
	}
	r.server.controllers.recordShed(batch, r.caller.flows, now)
	r.server.metrics.batchSize.Observe(float64(count))
	exchanges := make([]exchange, count)
	for index, message := range batch.Requests {
		e := &exchanges[index]
		e.message, e.arrival = message, r.arrival
		if r.requestCount++; r.requestCount%samplingInterval == 0 {
			e.startTime = now
		}
	}
	r.calls = shared.startExchanges(exchanges, r.calls, now)
}
