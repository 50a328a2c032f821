package node

import (
	"context"
	"fmt"

	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shard"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// callFormatVersion is the first format version whose nodes all accept a connection for calls.
const callFormatVersion = 5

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

// Call implements shard.Host. Every response, also a refusal by this node, passes through the inbox.
func (w *worker) Call(r *shard.Shard, call *shard.Call) {
	resumeCall := func(response *onelogv1.Response) {
		r.ResumeCall(call, response)
		w.markShardDirty(r.GetShard())
	}
	target, size, failure := w.admitCall(call)
	if failure != nil {
		w.post(func() { resumeCall(request.NewRefusal(call.Request.Id, failure)) })
		return
	}
	ctx, cancel := context.WithTimeout(w.store.ctx, call.Timeout)
	w.store.config.SendCall(ctx, call.Class, target, call.Request, func(response *onelogv1.Response) {
		cancel()
		w.post(func() {
			w.callBudgets[call.Class].releaseBytes(target, size)
			resumeCall(response)
		})
	})
}

// admitCall returns the shard that a call goes to, and its charge.
func (w *worker) admitCall(call *shard.Call) (target uint32, size int, failure *onelogv1.Error) {
	if version := w.GetFormatVersion(); version < callFormatVersion {
		return 0, 0, request.NewError(onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"a request across shards needs format version %d, and the cluster has %d: finish the upgrade", callFormatVersion, version)
	}
	message := call.Request
	slot, failure := request.Validate(message)
	if failure != nil {
		return 0, 0, failure
	}
	message.MaxResultSize = max(message.MaxResultSize, request.SmallResultSize)
	// The request is held in both its forms.
	target, size = keyspace.GetShard(slot, w.store.shardCount), taskOverhead+2*message.SizeVT()+int(message.MaxResultSize)
	isAcquired := w.callBudgets[call.Class].tryAcquire(target, size, w.queueLimit/shardClassDivisor)
	if !isAcquired {
		return 0, 0, request.NewRefusalError(request.ReasonWorkerLimit, fmt.Sprintf("the node has too many unanswered calls to shard %d", target))
	}
	return target, size, nil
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
