package node

import (
	"context"
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/mesh"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shard"
	"github.com/dorellpay/onelog/internal/txn"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	sharedTimeoutDivisor = 16
	silentBudgetDivisor  = 4
)

// CallSender delivers a validated request of class to the leader of a data shard, until the deadline of ctx.
// It does not block, and calls done exactly once, on any goroutine.
type CallSender func(ctx context.Context, class request.Class, shard uint32, message *onelogv1.Request, done func(*onelogv1.Response))

// callBudget bounds the memory of a worker's unanswered calls of one class. The calls to one shard
// hold at most as much as remains free, so shards without a majority leave room for calls to others.
type callBudget struct {
	usedBytes int
	// bytesByShard is indexed by shard ID.
	bytesByShard []int32
}

// tryAcquire lets the total exceed limit by one call, so a call of any size fits an empty budget.
func (b *callBudget) tryAcquire(target uint32, size, limit int) bool {
	if int(b.bytesByShard[target]) >= limit-b.usedBytes {
		return false
	}
	b.usedBytes += size
	b.bytesByShard[target] += int32(size)
	return true
}

func (b *callBudget) releaseBytes(target uint32, size int) {
	b.usedBytes -= size
	b.bytesByShard[target] -= int32(size)
}

// pendingCall is a call from Host.Call until the worker has taken its response.
type pendingCall struct {
	source *shard.Shard
	call   shard.Call
	// size is the call's charge for target. budget is nil if it has none.
	budget *callBudget
	target uint32
	size   int
}

// routedCall is a call whose response passes through the inbox.
type routedCall struct {
	pendingCall
	worker   *worker
	response *onelogv1.Response
}

type peerState struct {
	txn.Peer
	// overloadedUntil is a time of worker.now.
	overloadedUntil int64
}

// callState is a worker's part in the calls between shards.
type callState struct {
	budgets [budgetCount]callBudget
	// peers is indexed by shard ID. Calls of request.ClassParticipant to a silent one use
	// silentBudget, so the transactions of a copyset without a majority take no room from others.
	peers        []peerState
	silentBudget callBudget
	direct       directTable
	channels     channelSet
	spare        []*servedCall
	// stepMessage has the request of a step during worker.Call.
	stepMessage txn.StepMessage
	// ctx serves the calls with timeout that start before renewalTime of worker.now. A context per call would cost a timer each.
	ctx         context.Context
	timeout     time.Duration
	renewalTime int64
}

func (q *callState) initialize(shardCount uint32) {
	for _, budget := range []*callBudget{&q.budgets[request.ClassParticipant], &q.budgets[request.ClassInternal], &q.budgets[largeCallBudget], &q.silentBudget} {
		budget.bytesByShard = make([]int32, shardCount+1)
	}
	q.peers, q.direct.leaderIDs = make([]peerState, shardCount+1), make([]uint32, shardCount+1)
	q.channels.byConnection, q.channels.byNode = map[*mesh.Connection]*callChannel{}, map[uint32]*callChannel{}
}

// Call implements shard.Host. A refusal by this node passes through the inbox too.
func (w *worker) Call(r *shard.Shard, call shard.Call) {
	pending, message := pendingCall{source: r, call: call}, call.Request
	if message == nil {
		message = w.calls.stepMessage.BuildRequest(&call.Step)
	}
	encodedSize, failure := w.admitCall(&pending, message)
	if failure != nil {
		(&routedCall{pendingCall: pending, worker: w}).postResponse(request.NewRefusal(message.Id, failure))
	} else if !w.sendDirectCall(&pending, message, encodedSize) {
		w.routeCall(pending)
	}
}

func (w *worker) routeCall(pending pendingCall) {
	w.store.node.metrics.routedCallCount.Add(1)
	call, routed := &pending.call, &routedCall{pendingCall: pending, worker: w}
	message := call.Request
	if message == nil {
		message = new(txn.StepMessage).BuildRequest(&call.Step)
	}
	w.store.config.SendCall(w.getCallContext(call.Timeout), call.Class, pending.target, message, routed.postResponse)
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
func (c *routedCall) postResponse(response *onelogv1.Response) {
	w := c.worker
	c.response = response
	w.mutex.Lock()
	w.inbox.calls = append(w.inbox.calls, c)
	w.mutex.Unlock()
	w.signal()
}

// resumeRoutedCall lets later calls go straight to a leader that has served this one.
func (w *worker) resumeRoutedCall(routed *routedCall) {
	if routed.budget != nil && routed.response.Error == nil {
		w.calls.direct.leaderIDs[routed.target] = w.store.config.FindLeader(routed.call.Class, routed.target)
	}
	w.resumeCall(&routed.pendingCall, routed.response)
}

func (w *worker) resumeCall(pending *pendingCall, response *onelogv1.Response) {
	if pending.budget != nil {
		pending.budget.releaseBytes(pending.target, pending.size)
		w.recordResponse(pending, response)
	}
	pending.source.ResumeCall(&pending.call, response)
	w.markShardDirty(pending.source.GetShard())
}

func (w *worker) recordResponse(pending *pendingCall, response *onelogv1.Response) {
	peer, failure := &w.calls.peers[pending.target], response.Error
	peer.IsSilent = failure.GetCode() == onelogv1.ErrorCode_ERROR_CODE_TIMEOUT && failure.Reason != request.ReasonKeyLocked
	if failure == nil && pending.call.Class == request.ClassParticipant {
		peer.VotedAt = w.now
	}
	if txn.IsOverload(failure) && pending.budget == &w.calls.budgets[request.ClassParticipant] {
		peer.overloadedUntil = w.now + txn.CallTimeout.Milliseconds()
	}
}

// admitCall finds the shard that a call goes to, and charges it.
func (w *worker) admitCall(pending *pendingCall, message *onelogv1.Request) (encodedSize int, failure *onelogv1.Error) {
	class := pending.call.Class
	// The operations of a step were validated with their transaction.
	slot := uint16(message.Step.GetSlot())
	if message.Step == nil {
		if slot, failure = request.Validate(message); failure != nil {
			return 0, failure
		}
	}
	resultSize := len(message.Operations) * request.ResultOverhead
	if request.MayHaveLargeResults(message) {
		message.MaxResultSize = max(message.MaxResultSize, request.SmallResultSize)
		pending.call.Step.MaxResultSize = message.MaxResultSize
		// The home of a transaction has reserved what a vote has beyond that.
		if resultSize = int(message.MaxResultSize); message.Step != nil {
			resultSize = request.SmallResultSize
		}
	}
	encodedSize = message.SizeVT()
	// The request is held in both its forms.
	target, size := keyspace.GetShard(slot, w.store.shardCount), taskOverhead+2*encodedSize+resultSize
	budget, limit, reason := &w.calls.budgets[selectBudget(class, size)], w.queueLimit/shardClassDivisor, request.ReasonWorkerLimit
	if class == request.ClassParticipant && w.calls.peers[target].IsSilent {
		budget, limit, reason = &w.calls.silentBudget, limit/silentBudgetDivisor, request.ReasonShardLimit
	}
	isAcquired := budget.tryAcquire(target, size, limit)
	if !isAcquired {
		return 0, request.NewRefusalError(reason, fmt.Sprintf("the node has too many unanswered calls to shard %d", target))
	}
	pending.budget, pending.target, pending.size = budget, target, size
	return encodedSize, nil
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

// GetPeer implements shard.Host.
func (w *worker) GetPeer(shard uint32) txn.Peer {
	peer := w.calls.peers[shard]
	peer.IsOverloaded = w.now < peer.overloadedUntil
	return peer.Peer
}
