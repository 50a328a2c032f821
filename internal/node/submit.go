package node

import (
	"cmp"
	"context"

	"github.com/dorellpay/onelog/internal/budget"
	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shard"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// maxAdmittedCount bounds a worker's requests in progress, those in its inbox included.
	// It is above the limits of the shards, which refuse only the shards and clients that cause the load.
	maxAdmittedCount = shard.SharedTaskCount * 3 / 2
	// metadataReserve of them are for the metadata group, so that repair goes on under overload.
	metadataReserve = 64
	// shardClassDivisor is the ratio of a worker's limits for clients to those for each other class, which has its own.
	shardClassDivisor = 4
	// maxScanCount bounds a node's scans that have a view, which pins tables. One that waits for a lock has none.
	maxScanCount = 1024
	// taskOverhead approximates the memory of a request beside its keys and values.
	taskOverhead = 512
	// A few calls of request.ClassParticipant beyond maxSmallCallSize can fill a budget, so they have one of their own, at
	// both of their ends. It follows the budgets of the classes.
	maxSmallCallSize             = 16 << 10
	largeCallBudget, budgetCount = int(request.ClassCount), int(request.ClassCount) + 1
)

// selectBudget returns the index of the budget for a task or call with a charge of size bytes.
func selectBudget(class request.Class, size int) int {
	if class == request.ClassParticipant && size > maxSmallCallSize {
		return largeCallBudget
	}
	return int(class)
}

// Sink receives the response to a Call, exactly once.
type Sink = shard.Sink

// Call is a validated request for a shard. The request must not change before the reply.
type Call struct {
	Shard   uint32
	Class   request.Class
	Request *onelogv1.Request
	Sink    Sink
	// Account, unless nil, is charged for results beyond ReservedSize until Reply
	// returns. If it has no capacity, the response has ERROR_CODE_RESULT_LIMIT.
	Account *budget.Account
	// ReservedSize is the result size whose charge the caller holds.
	ReservedSize int
	// The call is dropped unless it starts within TimeoutMs, and before Context ends. Both are optional.
	Context   context.Context
	TimeoutMs uint32
	// ClientLoad is the number of requests that the call's client has in progress on this node.
	ClientLoad uint32
	// IsBatched lets the call wait for up to intakeInterval.
	IsBatched bool
	HotState  shard.HotState
	// Origin is nil, or the loop on whose goroutine Submit runs. The worker is then woken when that loop's cycle ends.
	Origin *eventloop.Loop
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
			call.reply(shard.NewRedirect(0))
		}
		return
	}
	// One allocation serves the whole batch.
	tasks := make([]shard.Task, len(calls))
	var workerMask uint64
	now, isBatched := s.transport.GetElapsedMilli(), true
	for index := range calls {
		isBatched = isBatched && calls[index].IsBatched
		s.initializeTask(&tasks[index], &calls[index], now)
		workerMask |= 1 << s.getWorkerIndex(calls[index].Shard)
	}
	startTraces(tasks)
	for index, w := range s.workers {
		if workerMask&(1<<index) == 0 {
			continue
		}
		refusals, needsWake := w.admitTasks(tasks, isBatched)
		if origin := calls[0].Origin; needsWake && origin != nil {
			origin.WakeLater(w.loop)
		} else if needsWake {
			w.signal()
		}
		for _, refused := range refusals {
			Call{Request: refused.task.Request, Sink: refused.task.Sink}.reply(s.newAdmissionRefusal(refused.reason))
		}
	}
}

// initializeTask prepares a zero task for a call that has arrived at the elapsed time now.
func (s *store) initializeTask(task *shard.Task, call *Call, now int64) {
	task.Initialize(call.Shard, s.shardCount, call.Request)
	task.SetAccount(call.Account, call.ReservedSize)
	task.Shard, task.Class, task.HotState, task.Sink, task.Size = call.Shard, call.Class, call.HotState, call.Sink, taskOverhead
	task.Context, task.ArrivedAt, task.TimeoutMs, task.ClientLoad = call.Context, now, call.TimeoutMs, call.ClientLoad
	if timeoutMs := call.Request.Step.GetTimeoutMs(); timeoutMs != 0 {
		task.TimeoutMs = min(timeoutMs, cmp.Or(task.TimeoutMs, timeoutMs))
	}
	for _, operation := range call.Request.Operations {
		task.Size += len(operation.Key) + len(operation.Value) + len(operation.ExpectedValue)
	}
}

func (s *store) newAdmissionRefusal(reason onelogv1.RefusalReason) *onelogv1.Response {
	response := kv.NewTransientRefusal(reason, "the node has too many requests in progress")
	if s.ctx.Err() != nil {
		response = shard.NewRedirect(0)
	}
	s.node.CountRefusal(response.Error.Reason)
	return response
}

// taskLoad is the number of a worker's tasks in one budget, and the sum of their sizes.
type taskLoad struct{ count, size int }

func (l *taskLoad) addTasks(count, size int) { l.count, l.size = l.count+count, l.size+size }

type refusedTask struct {
	task   *shard.Task
	reason onelogv1.RefusalReason
}

// admitTasks queues the tasks of this worker's shards, and returns those that it refuses. The caller wakes the worker if needsWake is set.
func (w *worker) admitTasks(tasks []shard.Task, isBatched bool) (refused []refusedTask, needsWake bool) {
	w.mutex.Lock()
	needsWake = !isBatched || len(w.inbox.tasks) == 0
	w.intake.isUrgent = w.intake.isUrgent || !isBatched
	for index := range tasks {
		task := &tasks[index]
		if w.store.getWorkerIndex(task.Shard) != w.index {
			continue
		}
		if reason := w.admitTask(task); reason != 0 {
			refused = append(refused, refusedTask{task, reason})
		} else {
			w.inbox.tasks = append(w.inbox.tasks, task)
		}
	}
	w.mutex.Unlock()
	return refused, needsWake
}

// admitTask counts a task until its reply, or returns why it is refused. It requires w.mutex.
func (w *worker) admitTask(task *shard.Task) onelogv1.RefusalReason {
	countLimit, byteLimit := maxAdmittedCount-metadataReserve, w.queueLimit
	if task.Shard == keyspace.MetadataShard {
		countLimit, byteLimit = maxAdmittedCount, 2*w.queueLimit
	} else if task.Class != request.ClassClient {
		countLimit, byteLimit = maxAdmittedCount/shardClassDivisor, w.queueLimit/shardClassDivisor
	}
	load := &w.admitted[selectBudget(task.Class, task.Size)]
	if w.closed || load.count >= countLimit || load.size >= byteLimit {
		return request.ReasonWorkerLimit
	}
	load.addTasks(1, task.Size)
	return 0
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
