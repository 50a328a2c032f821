package server

import (
	"context"
	"errors"
	"io"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// samplingInterval is the number of a stream's requests per timed request.
const samplingInterval = 16

// Stream sends responses, while a second goroutine receives requests.
func (k kvService) Stream(stream onelogv1.KV_StreamServer) error {
	s, ctx := k.server, stream.Context()
	receiver := &streamReceiver{server: s, stream: stream, queue: newResponseQueue(s), caller: caller{Principal: getPrincipal(ctx)}}
	if values := metadata.ValueFromIncomingContext(ctx, rpc.ClusterIDHeader); len(values) > 0 {
		// A client of another cluster numbers its sessions by other shards.
		view := s.loadView()
		if view == nil {
			return status.Error(codes.Unavailable, newNotJoinedError().Message)
		}
		if actual := strconv.FormatUint(view.topology.ClusterId, 10); actual != values[0] {
			return status.Errorf(codes.FailedPrecondition, "node belongs to cluster %s, expected %.20q", actual, values[0])
		}
	}
	s.metrics.streamCount.Inc()
	defer s.metrics.streamCount.Dec()
	defer receiver.queue.closeQueue()
	failures := make(chan error, 1)
	s.group.Go(func() {
		if err := receiver.receiveBatches(); !errors.Is(err, io.EOF) {
			failures <- err
		}
	})
	return s.sendBatches(stream, receiver.queue, failures)
}

// sendBatches returns once the client has closed its side and has all responses.
func (s *Server) sendBatches(stream onelogv1.KV_StreamServer, queue *responseQueue, failures <-chan error) error {
	var responses []*onelogv1.Response
	batch, draining := new(onelogv1.ResponseBatch), s.draining
	select {
	case <-draining:
		return status.Error(codes.Unavailable, "node is stopping")
	default:
	}
	for {
		select {
		case <-queue.trigger.Ready:
		case <-draining:
			batch.Draining, draining = true, nil
			queue.requestPong()
		case err := <-failures:
			return err
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		}
		taken := queue.takeResponses(responses[:0])
		responses = taken.responses
		s.metrics.stream.countResponses(responses...)
		var err error
		for remaining := responses; err == nil && (len(remaining) > 0 || taken.needsPong); taken.needsPong = false {
			count := len(remaining)
			if taken.size > rpc.MaxBatchSize {
				count = countBatchResponses(remaining)
			}
			batch.Responses, remaining = remaining[:count], remaining[count:]
			err = stream.Send(batch)
		}
		s.largeResponseBytes.Add(-taken.largeBytes)
		clear(responses)
		if err != nil || taken.isLast {
			return err
		}
	}
}

// countBatchResponses returns how many of responses fill one message.
func countBatchResponses(responses []*onelogv1.Response) (count int) {
	for size := 0; count < len(responses) && size < rpc.MaxBatchSize; count++ {
		size += estimateSize(responses[count])
	}
	return count
}

// streamReceiver passes a stream's requests to the node.
type streamReceiver struct {
	server       *Server
	stream       onelogv1.KV_StreamServer
	queue        *responseQueue
	caller       caller
	calls        []node.Call
	requestCount uint64
}

func (r *streamReceiver) receiveBatches() error {
	batch := new(onelogv1.RequestBatch)
	for {
		if err := r.queue.waitForCapacity(r.stream.Context()); err != nil {
			return err
		}
		// Decoding appends to Requests, so the slice is reused.
		clear(batch.Requests)
		*batch = onelogv1.RequestBatch{Requests: batch.Requests[:0]}
		if err := r.stream.RecvMsg(batch); err != nil {
			if errors.Is(err, io.EOF) {
				r.queue.endRequests()
			}
			return err
		}
		if len(batch.Requests) == 0 {
			r.queue.requestPong()
		} else {
			r.submitBatch(batch)
		}
	}
}

func (r *streamReceiver) submitBatch(batch *onelogv1.RequestBatch) {
	view := r.server.loadView()
	r.server.metrics.batchSize.Observe(float64(len(batch.Requests)))
	r.queue.addPending(len(batch.Requests))
	for _, message := range batch.Requests {
		call, failure := r.newCall(view, message, !batch.DisableForwarding)
		if failure != nil {
			r.queue.Reply(request.NewRefusal(message.Id, failure))
		} else {
			r.calls = append(r.calls, call)
		}
	}
	r.server.config.Node.Submit(r.calls)
	clear(r.calls)
	r.calls = r.calls[:0]
}

func (r *streamReceiver) newCall(view *clusterView, message *onelogv1.Request, allowsForwarding bool) (node.Call, *onelogv1.Error) {
	if message.ProbeShardId != 0 {
		return r.newProbeCall(view, message)
	}
	shard, failure := r.caller.admitRequest(view, message)
	call := node.Call{Shard: shard, Request: message, Sink: r.queue}
	if r.requestCount++; r.requestCount%samplingInterval == 0 {
		call.Sink = &timingSink{queue: r.queue, startTime: time.Now()}
	}
	if allowsForwarding {
		call.Sink = &forwardingSink{server: r.server, ctx: r.stream.Context(), view: view, message: message, next: call.Sink}
	}
	return call, failure
}

func (r *streamReceiver) newProbeCall(view *clusterView, message *onelogv1.Request) (node.Call, *onelogv1.Error) {
	shard := message.ProbeShardId
	switch {
	case view == nil:
		return node.Call{}, newNotJoinedError()
	case shard > view.getShardCount():
		return node.Call{}, request.NewInvalidError("probe_shard_id %d exceeds the shard count %d", shard, view.getShardCount())
	case len(message.Operations) > 0 || message.Scan != nil:
		return node.Call{}, request.NewInvalidError("probe_shard_id excludes operations and scan")
	}
	get := &onelogv1.Request{Id: message.Id, Operations: []*onelogv1.Operation{{Type: request.Get, Key: view.getProbeKeys()[shard]}}}
	return node.Call{Shard: shard, Request: get, Sink: probeSink{r.queue}}, nil
}

// probeSink drops the results, so a probe needs no permission.
type probeSink struct{ queue *responseQueue }

func (s probeSink) Reply(response *onelogv1.Response) {
	response.Results = nil
	s.queue.Reply(response)
}

// timingSink measures the latency of one request.
type timingSink struct {
	queue     *responseQueue
	startTime time.Time
}

func (s *timingSink) Reply(response *onelogv1.Response) {
	s.queue.server.metrics.stream.duration.Observe(time.Since(s.startTime).Seconds())
	s.queue.Reply(response)
}

// forwardingSink forwards a request that the local node could not serve.
type forwardingSink struct {
	server  *Server
	ctx     context.Context
	view    *clusterView
	message *onelogv1.Request
	next    node.Sink
}

func (s *forwardingSink) Reply(local *onelogv1.Response) {
	if !shouldForward(s.message, local) {
		s.next.Reply(local)
		return
	}
	s.server.metrics.forwardedCount.Inc()
	ctx, cancel := context.WithTimeout(s.ctx, defaultTimeout)
	s.view.router.Submit(ctx, s.message, func(forwarded *onelogv1.Response) {
		cancel()
		s.next.Reply(mergeResponses(s.message, local, forwarded))
	})
}
