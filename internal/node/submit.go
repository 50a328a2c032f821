package node

import (
	"context"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/replica"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// maxAdmittedCount bounds a worker's requests in progress. It leaves room for
	// bursts: under lasting overload each shard lowers its own limit.
	maxAdmittedCount = 32768
	// metadataReserve of them are for the metadata group, so that repair goes on under overload.
	metadataReserve = 64
	// maxScanCount bounds a node's scans in progress, each of which pins tables.
	maxScanCount = 1024
	// taskOverhead approximates the memory of a request beside its keys and values.
	taskOverhead = 512
)

// Sink receives the response to a Call, exactly once.
type Sink = replica.Sink

// Call is a validated request for a shard. The request must not change before the reply.
type Call struct {
	Shard   uint32
	Request *onelogv1.Request
	Sink    Sink
}

func (c Call) reply(response *onelogv1.Response) {
	response.Id = c.Request.Id
	c.Sink.Reply(response)
}

// Submit starts calls without blocking. It does not keep the slice.
func (n *Node) Submit(calls []Call) {
	s := n.phase.Load().store
	if s == nil {
		for _, call := range calls {
			call.reply(replica.NewRedirect(0))
		}
		return
	}
	// One allocation serves the whole batch.
	tasks := make([]replica.Task, len(calls))
	var workerMask uint64
	for index, call := range calls {
		task := &tasks[index]
		task.Initialize(call.Shard, call.Request)
		task.Shard, task.Sink, task.Size = call.Shard, call.Sink, taskOverhead
		for _, operation := range call.Request.Operations {
			task.Size += len(operation.Key) + len(operation.Value) + len(operation.ExpectedValue)
		}
		workerMask |= 1 << s.getWorkerIndex(call.Shard)
	}
	startTraces(tasks)
	for index, w := range s.workers {
		if workerMask&(1<<index) == 0 {
			continue
		}
		for _, task := range w.admitTasks(tasks) {
			response := kv.NewRefusal(onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, "the node has too many requests in progress")
			if s.ctx.Err() != nil {
				response = replica.NewRedirect(0)
			}
			Call{Request: task.Request, Sink: task.Sink}.reply(response)
		}
	}
}

// admitTasks queues the tasks of this worker's shards, and returns those that it refuses.
func (w *worker) admitTasks(tasks []replica.Task) (refused []*replica.Task) {
	w.mutex.Lock()
	for index := range tasks {
		task := &tasks[index]
		if w.store.getWorkerIndex(task.Shard) != w.index {
			continue
		}
		countLimit, byteLimit := maxAdmittedCount-metadataReserve, w.queueLimit
		if task.Shard == keyspace.MetadataShard {
			countLimit, byteLimit = maxAdmittedCount, 2*w.queueLimit
		}
		if w.closed || w.admittedCount >= countLimit || w.admittedBytes >= byteLimit || (task.Request.Scan != nil && !w.store.admitScan()) {
			refused = append(refused, task)
			continue
		}
		w.admittedCount++
		w.admittedBytes += task.Size
		w.inbox.tasks = append(w.inbox.tasks, task)
	}
	w.mutex.Unlock()
	w.signal()
	w.store.node.metrics.refusedCount.Add(uint64(len(refused)))
	return refused
}

func (s *store) admitScan() bool {
	if s.scanCount.Add(1) > maxScanCount {
		s.scanCount.Add(-1)
		return false
	}
	return true
}

type channelSink chan *onelogv1.Response

func (c channelSink) Reply(response *onelogv1.Response) { c <- response }

// Execute submits one request and waits for its response.
func (n *Node) Execute(ctx context.Context, shard uint32, request *onelogv1.Request) *onelogv1.Response {
	sink := make(channelSink, 1)
	n.Submit([]Call{{Shard: shard, Request: request, Sink: sink}})
	select {
	case response := <-sink:
		return response
	case <-ctx.Done():
		return kv.NewUnknown(onelogv1.ErrorCode_ERROR_CODE_TIMEOUT, ctx.Err().Error())
	}
}
