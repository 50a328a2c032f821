package router

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dorellpay/onelog/internal/prefetch"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxFramingSize bounds what a batch adds to an encoded request: tag, length, ID, timeout and call age.
const maxFramingSize = 28

// minSentAgeMs is the lowest call age that is sent. A result outlasts the limit of the age by more.
const minSentAgeMs = 1000

// clockStep makes the next batch the fastest that the node has seen, which restarts its estimate of delays.
const clockStep = 24 * time.Hour

// maxRunCount bounds the responses for which a shard's mutex is held at a time.
const maxRunCount = 64

// From minConcurrentCount responses, a batch is delivered on other goroutines, with up to maxConcurrentCount each. Delivery
// and callbacks are two thirds of a loop's work, and one loop that does them cannot saturate a leader. See journal/one-client-reads.md.
const minConcurrentCount, maxConcurrentCount = 64, 512

// prefetchDistance is the number of attempts by which the prefetch of a request precedes its use.
const prefetchDistance = 4

// receiveBatch passes responses to their shards. answered is a reusable buffer.
func (l *link) receiveBatch(batch *onelogv1.ResponseBatch, answered []attempt) []attempt {
	now := l.router.getNow()
	isAnswer := len(batch.Responses) > 0 || len(batch.Leaders) == 0 || batch.NodeId != 0 || batch.Routing != nil
	answered = l.inFlight.takeAnswered(batch.Responses, answered)

	var sentAt time.Duration
	for index := range answered {
		sentAt = max(sentAt, answered[index].sentAt)
	}

	l.mutex.Lock()
	if isAnswer {
		// A ping during a dial or from an earlier connection measures no round trip.
		wasPinged := l.pingedAt.Load() != 0 && l.socket.Load() != nil
		if wasPinged && len(answered) == 0 {
			sentAt = time.Duration(l.pingSentAt.Load())
		}
		l.router.path.addAnswer(sentAt, now, wasPinged)
		l.recordAnswerDelay(sentAt, now, wasPinged)
		l.receivedAt.Store(int64(now))
		l.pingedAt.Store(0)
	} else if l.pingedAt.Load() != 0 {
		// A node of release 992f56b7 may have sent the push in the answer to the ping.
		l.needsPing = true
		l.trigger.Fire()
	}
	if batch.Routing != nil && l.routingAnswer != nil {
		l.routingAnswer <- batch.Routing
		l.routingAnswer = nil
	}
	wasUsable := l.isUsable()
	if batch.Draining {
		l.isDraining = true
		l.markUnusable(now)
		l.trigger.Fire()
	} else if isAnswer && !l.isUsable() && !l.isDraining && l.ctx.Err() == nil {
		l.unusableSince.Store(0)
	}
	l.queue = l.window.releaseSize(l.queue, sumLargeSizes(answered))
	mustFire := l.updateTrigger()
	l.mutex.Unlock()
	if mustFire {
		l.trigger.Fire()
	}
	if !wasUsable && l.isUsable() {
		l.router.isIsolated.Store(false)
		l.router.requestSweep(now)
	}

	successCount := 0
	for index, a := range answered {
		if a.call != nil && batch.Responses[index].Error == nil {
			successCount++
		}
	}
	l.router.retryBudget.addSuccesses(successCount)
	attempts, responses := answered, batch.Responses
	for len(attempts) >= minConcurrentCount {
		count := min(len(attempts), maxConcurrentCount)
		partAttempts, partResponses := slices.Clone(attempts[:count]), slices.Clone(responses[:count])
		l.router.group.Go(func() { l.deliverResponses(partAttempts, partResponses, now) })
		attempts, responses = attempts[count:], responses[count:]
	}
	l.deliverResponses(attempts, responses, now)
	clear(answered)
	return answered
}

// deliverResponses passes each run of attempts of one shard to that shard, and skips those without a call.
func (l *link) deliverResponses(attempts []attempt, responses []*onelogv1.Response, now time.Duration) {
	for start, end := 0, 1; start < len(attempts); start, end = end, end+1 {
		if attempts[start].call == nil {
			continue
		}
		prefetch.LoadAhead(attempts[start:], 2, attempt.prefetchDelivery)
		target := attempts[start].call.shard
		for end < min(len(attempts), start+maxRunCount) && attempts[end].call != nil && attempts[end].call.shard == target {
			end++
		}
		target.handleResponses(attempts[start:end], l, responses[start:end], now)
	}
}

func (a attempt) prefetchDelivery(depth int) {
	if depth == 0 {
		prefetch.LoadValue(a.call)
	} else if a.call != nil {
		prefetch.LoadValue(a.call.shard)
	}
}

// takeBatch marks the first attempts as sent, and moves those that are still current to the front. Later ones can
// still be withdrawn while the connection is blocked. size bounds the encoded requests of batch.
func takeBatch(attempts []attempt) (batch []attempt, size int, remaining []attempt) {
	batch, remaining = attempts[:0], attempts
	for allowsForwarding := attempts[0].allowsForwarding; len(remaining) > 0; remaining = remaining[1:] {
		if len(remaining) > prefetchDistance {
			prefetch.LoadValue(remaining[prefetchDistance].call)
			prefetch.LoadSlice(remaining[prefetchDistance].encoded)
		}
		a := remaining[0]
		if len(batch) == request.MaxBatchRequestCount || size >= rpc.MaxBatchSize || a.allowsForwarding != allowsForwarding {
			break
		}
		if a.markSent() {
			batch, size = append(batch, a), size+len(a.encoded)+maxFramingSize
		}
	}
	return batch, size, remaining
}

// encodeBatch overwrites buffer with the frame of a RequestBatch. The ID and the timeout
// follow the encoded request, and so override the caller's.
func (l *link) encodeBatch(buffer []byte, attempts []attempt, size int) []byte {
	now, wallMs := l.router.getNow(), time.Now().UnixMilli()
	buffer = slices.Grow(buffer[:0], rpc.FrameHeaderSize+maxFramingSize+size)[:rpc.FrameHeaderSize]
	buffer = appendVarintField(buffer, rpc.BatchDisableForwardingField, protowire.EncodeBool(!attempts[0].allowsForwarding))
	buffer = l.shedder.appendShedCounts(l.appendSentAt(buffer, now))
	for _, a := range attempts {
		var storage [maxFramingSize]byte
		suffix := appendVarintField(storage[:0], rpc.RequestIDField, a.id)
		if a.call.deadline != 0 {
			timeout := a.call.deadline - now
			if a.allowsForwarding {
				timeout = min(timeout, relayTimeout)
			}
			suffix = appendVarintField(suffix, rpc.RequestTimeoutField, uint64(request.ConvertTimeout(timeout)))
		}
		if ageMs := a.call.getAgeMs(now, wallMs); ageMs >= minSentAgeMs {
			suffix = appendVarintField(suffix, rpc.RequestCallAgeField, uint64(ageMs))
		}
		buffer = protowire.AppendTag(buffer, rpc.BatchRequestsField, protowire.BytesType)
		buffer = protowire.AppendVarint(buffer, uint64(len(a.encoded)+len(suffix)))
		buffer = append(append(buffer, a.encoded...), suffix...)
	}
	return buffer
}

// appendSubscription adds the request for pushed leaders to a stream's first ping. An older node ignores it.
func (r *Router) appendSubscription(ping []byte) []byte {
	return appendVarintField(ping, rpc.BatchSubscribeField, protowire.EncodeBool(!r.config.AllowsForwarding))
}

func (r *Router) encodePing(needsRouting bool) []byte {
	frame := make([]byte, rpc.FrameHeaderSize)
	if !needsRouting {
		return frame
	}
	// Marshaling of this message cannot fail.
	ping, _ := (&onelogv1.RequestBatch{GetRouting: &onelogv1.GetRoutingRequest{KnownVersion: r.GetRoutingVersion()}}).MarshalVT()
	return append(frame, ping...)
}

func (l *link) appendSentAt(buffer []byte, now time.Duration) []byte {
	return appendVarintField(buffer, rpc.BatchSentAtField, uint64(now.Milliseconds())+1+l.clockSteps.Load()*uint64(clockStep.Milliseconds()))
}

func appendVarintField(buffer []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.VarintType), value)
}
