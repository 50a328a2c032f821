package node

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shard"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// callFormatVersion is the first format version whose nodes all accept a connection for calls.
	callFormatVersion    = 5
	sharedTimeoutDivisor = 16
	silentBudgetDivisor  = 4
)

// CallSender delivers a validated request of class to the leader of a data shard, until the deadline of ctx.
// It does not block, and calls done exactly once, on any goroutine.
type CallSender func(ctx context.Context, class request.Class, shard uint32, message *onelogv1.Request, done func(*onelogv1.Response))

// callBudget bounds the memory of a worker's unanswered calls of one class. The calls to one shard
// hold at most as much as remains free, so shards without a majority leave room for calls to others.
type callBudget struct {
	usedBytes    int
	bytesByShard map[uint32]int
}

// tryAcquire lets the total exceed limit by one call, so a call of any size fits an empty budget.
func (b *callBudget) tryAcquire(target uint32, size, limit int) bool {
	if b.bytesByShard[target] >= limit-b.usedBytes {
		return false
	}
	if b.bytesByShard == nil {
		b.bytesByShard = map[uint32]int{}
	}
	b.usedBytes += size
	b.bytesByShard[target] += size
	return true
}

func (b *callBudget) releaseBytes(target uint32, size int) {
	b.usedBytes -= size
	b.bytesByShard[target] -= size
}

// pendingCall is a call from Host.Call until the worker has taken its response.
type pendingCall struct {
	worker *worker
	source *shard.Shard
	call   *shard.Call
	// size is the call's charge for target. budget is nil if it has none.
	budget   *callBudget
	target   uint32
	size     int
	response *onelogv1.Response
}

// callIntervals are the shortest times between the batches of a class, unless the worker's machine has CPU to spare.
// A message costs both nodes several times what a call in it does. No client waits for a commit, so that waits longer.
var callIntervals = [request.ClassCount]time.Duration{request.ClassParticipant: 1500 * time.Microsecond, request.ClassInternal: 3 * time.Millisecond}

// callBatch is the unsent calls of one class.
type callBatch struct {
	calls []*pendingCall
	// sentAt is the worker.cycleTime of the previous batch.
	sentAt time.Duration
}

// callQueue collects the calls of a worker, so that those to one node leave in one message.
type callQueue struct {
	budgets [request.ClassCount]callBudget
	// silentShards have answered no call since one has timed out. Calls of request.ClassParticipant to them
	// use silentBudget, so the transactions of a copyset without a majority take no room from others.
	silentShards map[uint32]bool
	silentBudget callBudget
	batches      [request.ClassCount]callBatch
	// ctx serves the calls with timeout that start before renewalTime of worker.now. A context per call would cost a timer each.
	ctx         context.Context
	timeout     time.Duration
	renewalTime int64
}

// Call implements shard.Host. Every response, also a refusal by this node, passes through the inbox.
func (w *worker) Call(r *shard.Shard, call *shard.Call) {
	pending := &pendingCall{worker: w, source: r, call: call}
	failure := w.admitCall(pending)
	if failure != nil {
		pending.postResponse(request.NewRefusal(call.Request.Id, failure))
		return
	}
	batch := &w.calls.batches[call.Class]
	batch.calls = append(batch.calls, pending)
}

// dispatchCalls sends the batches that are due, and returns the time until the next one is.
func (w *worker) dispatchCalls() (timeout time.Duration) {
	timeout = math.MaxInt64
	for class := range w.calls.batches {
		batch := &w.calls.batches[class]
		if len(batch.calls) == 0 {
			continue
		}
		if delay := batch.sentAt + callIntervals[class] - w.cycleTime; delay > 0 && !w.IsLightlyLoaded() {
			timeout = min(timeout, delay)
			continue
		}
		for _, pending := range batch.calls {
			call := pending.call
			w.store.config.SendCall(w.getCallContext(call.Timeout), call.Class, pending.target, call.Request, pending.postResponse)
		}
		clear(batch.calls)
		batch.calls, batch.sentAt = batch.calls[:0], w.cycleTime
	}
	return timeout
}

// getCallContext returns a context that ends after timeout, or up to 1/sharedTimeoutDivisor of that later.
func (w *worker) getCallContext(timeout time.Duration) context.Context {
	q := &w.calls
	if timeout != q.timeout || w.now >= q.renewalTime {
		margin := timeout / sharedTimeoutDivisor
		ctx, cancel := context.WithTimeout(w.store.ctx, timeout+margin)
		context.AfterFunc(ctx, cancel)
		q.ctx, q.timeout, q.renewalTime = ctx, timeout, w.now+margin.Milliseconds()
	}
	return q.ctx
}

// postResponse runs on any goroutine.
func (c *pendingCall) postResponse(response *onelogv1.Response) {
	w := c.worker
	c.response = response
	w.mutex.Lock()
	w.inbox.calls = append(w.inbox.calls, c)
	w.mutex.Unlock()
	w.signal()
}

func (w *worker) resumeCall(pending *pendingCall) {
	if pending.budget != nil {
		pending.budget.releaseBytes(pending.target, pending.size)
		w.calls.recordResponse(pending.target, pending.response.Error)
	}
	pending.source.ResumeCall(pending.call, pending.response)
	w.markShardDirty(pending.source.GetShard())
}

func (q *callQueue) recordResponse(target uint32, failure *onelogv1.Error) {
	if failure.GetCode() != onelogv1.ErrorCode_ERROR_CODE_TIMEOUT || failure.Reason == request.ReasonKeyLocked {
		delete(q.silentShards, target)
		return
	}
	if q.silentShards == nil {
		q.silentShards = map[uint32]bool{}
	}
	q.silentShards[target] = true
}

// admitCall finds the shard that a call goes to, and charges it.
func (w *worker) admitCall(pending *pendingCall) (failure *onelogv1.Error) {
	if version := w.GetFormatVersion(); version < callFormatVersion {
		return request.NewError(onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"a request across shards needs format version %d, and the cluster has %d: finish the upgrade", callFormatVersion, version)
	}
	message, class := pending.call.Request, pending.call.Class
	// The operations of a step were validated with their transaction.
	slot := uint16(message.Step.GetSlot())
	if message.Step == nil {
		if slot, failure = request.Validate(message); failure != nil {
			return failure
		}
	}
	resultSize := len(message.Operations) * request.ResultOverhead
	if request.MayHaveLargeResults(message) {
		message.MaxResultSize = max(message.MaxResultSize, request.SmallResultSize)
		resultSize = int(message.MaxResultSize)
	}
	// The request is held in both its forms.
	target, size := keyspace.GetShard(slot, w.store.shardCount), taskOverhead+2*message.SizeVT()+resultSize
	budget, limit, reason := &w.calls.budgets[class], w.queueLimit/shardClassDivisor, request.ReasonWorkerLimit
	if class == request.ClassParticipant && w.calls.silentShards[target] {
		budget, limit, reason = &w.calls.silentBudget, limit/silentBudgetDivisor, request.ReasonShardLimit
	}
	isAcquired := budget.tryAcquire(target, size, limit)
	if !isAcquired {
		return request.NewRefusalError(reason, fmt.Sprintf("the node has too many unanswered calls to shard %d", target))
	}
	pending.budget, pending.target, pending.size = budget, target, size
	return nil
}

// ExecuteCall makes this node's leader of source start a call, and waits for the response. The simulation uses it.
func (n *Node) ExecuteCall(ctx context.Context, source uint32, call shard.Call) (*onelogv1.Response, error) {
	return runOnStore(ctx, n, func(ctx context.Context, _ context.CancelCauseFunc, s *store) (*onelogv1.Response, error) {
		responses := make(channelSink, 1)
		call.OnResponse = responses.Reply
		_, err := callReplica(ctx, s, source, func(hosted *hostedReplica) (struct{}, error) {
			if !hosted.IsReadyLeader() {
				return struct{}{}, consensus.ErrNotLeader
			}
			hosted.StartCall(&call)
			return struct{}{}, nil
		})
		if err != nil {
			return nil, err
		}
		select {
		case response := <-responses:
			return response, nil
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	})
}

// CountAbort implements shard.Host.
func (w *worker) CountAbort() { w.store.node.metrics.abortCount.Add(1) }

// IsShardSilent implements shard.Host.
func (w *worker) IsShardSilent(shard uint32) bool { return w.calls.silentShards[shard] }
