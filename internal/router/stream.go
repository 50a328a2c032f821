package router

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxFramingSize bounds what a batch adds to an encoded request: tag, length and ID.
const maxFramingSize = 16

// runStream serves the link over one stream, and returns why that ended.
func (l *link) runStream(ctx context.Context, connection *grpc.ClientConn, waitsForReady bool) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ctx = metadata.AppendToOutgoingContext(ctx, rpc.ClusterIDHeader, strconv.FormatUint(l.router.clusterID, 10))
	stream, err := onelogv1.NewKVClient(connection).Stream(ctx, grpc.WaitForReady(waitsForReady))
	if err != nil {
		return err
	}
	// No request is sent before the node has answered a ping, so a stream that
	// is refused or never served leaves no outcome unknown. Recv reports a
	// failure of any send.
	_ = stream.SendMsg(rpc.EncodedMessage{})
	var answered []attempt
	for isFirst := true; ; isFirst = false {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		answered = l.receiveBatch(batch, answered[:0], isFirst)
		if isFirst {
			sender.Go(func() { l.sendBatches(ctx, stream) })
		}
	}
}

// receiveBatch passes responses to their shards. answered is a reusable buffer.
func (l *link) receiveBatch(batch *onelogv1.ResponseBatch, answered []attempt, isFirst bool) []attempt {
	now := l.router.getNow()
	answered = l.inFlight.takeAnswered(batch.Responses, answered)

	l.mutex.Lock()
	l.receivedAt.Store(int64(now))
	// The first message after a failure says nothing about saturation.
	if pingedAt := l.pingedAt.Swap(0); pingedAt != 0 && (!isFirst || l.failure.Load() == nil) {
		l.router.saturation.recordPing(l.nodeID, now-time.Duration(pingedAt), now)
	}
	if batch.Draining {
		l.isDraining = true
		l.markUnusable(now)
		l.trigger.Fire()
	} else if !l.isUsable() && !l.isDraining && l.ctx.Err() == nil {
		l.unusableSince.Store(0)
	}
	mustFire := l.trigger.Update(len(l.queue), int(l.inFlight.count.Load()))
	l.mutex.Unlock()
	if mustFire {
		l.trigger.Fire()
	}

	successCount := 0
	for index, a := range answered {
		if a.call == nil {
			continue
		}
		if batch.Responses[index].Error == nil {
			successCount++
		}
		a.call.shard.handleResponse(a, l, batch.Responses[index], now)
	}
	l.router.retryBudget.addSuccesses(successCount)
	clear(answered)
	return answered
}

func (l *link) sendBatches(ctx context.Context, stream grpc.ClientStream) {
	var attempts []attempt
	for {
		select {
		case <-l.trigger.Ready:
		case <-ctx.Done():
			return
		}
		l.mutex.Lock()
		needsPing, isDraining := l.needsPing, l.isDraining
		l.needsPing = false
		if !isDraining {
			attempts, l.queue = l.queue, attempts[:0]
			l.trigger.Reset()
		}
		l.mutex.Unlock()
		if isDraining {
			_ = stream.CloseSend()
			return
		}
		attempts = slices.DeleteFunc(attempts, func(a attempt) bool { return !a.markSent() })
		l.inFlight.addAttempts(attempts)
		if needsPing && stream.SendMsg(rpc.EncodedMessage{}) != nil {
			return
		}
		for remaining := attempts; len(remaining) > 0; {
			message, count := encodeBatch(remaining)
			l.router.batchCount.Add(1)
			if stream.SendMsg(message) != nil {
				return
			}
			remaining = remaining[count:]
		}
		clear(attempts)
	}
}

// encodeBatch encodes a RequestBatch with the first count attempts, at least one.
// The ID follows the encoded request, and so overrides the caller's.
func encodeBatch(attempts []attempt) (message rpc.EncodedMessage, count int) {
	allowsForwarding, size := attempts[0].allowsForwarding, 2
	for count < min(len(attempts), request.MaxBatchRequestCount) && size < rpc.MaxBatchSize && attempts[count].allowsForwarding == allowsForwarding {
		size += len(attempts[count].call.encoded) + maxFramingSize
		count++
	}
	buffer := protowire.AppendTag(make([]byte, 0, size), rpc.BatchDisableForwardingField, protowire.VarintType)
	buffer = protowire.AppendVarint(buffer, protowire.EncodeBool(!allowsForwarding))
	for _, a := range attempts[:count] {
		buffer = protowire.AppendTag(buffer, rpc.BatchRequestsField, protowire.BytesType)
		buffer = protowire.AppendVarint(buffer, uint64(len(a.call.encoded)+protowire.SizeTag(rpc.RequestIDField)+protowire.SizeVarint(a.id)))
		buffer = append(buffer, a.call.encoded...)
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, rpc.RequestIDField, protowire.VarintType), a.id)
	}
	return buffer, count
}
