package node

import (
	"github.com/dorellpay/onelog/internal/mesh"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxDirectCallSize bounds the charge of a direct call, and so its request and its response.
const maxDirectCallSize = 16 << 10

// directCall is an element of directTable.calls. It is free while channel is nil.
type directCall struct {
	pendingCall
	channel *callChannel
	// sequence tells a late response from that of the next call in this element.
	sequence uint32
	// deadline is a time of worker.now.
	deadline int64
}

// directTable has a worker's direct calls. Those are small steps of transactions that go straight to the node at
// which the router has last found their shard's leader, in one batch with all other calls and responses for that node.
// The router takes every other call, and each direct one that has missed the leader or lost its connection.
//
// Invariants:
//   - A prepare that may have taken effect is not passed to the router, which could later report "not applied".
//     Every other step may be delivered twice.
//   - A call leaves the table once: with its response, at its deadline, or with its channel.
type directTable struct {
	// leaderIDs is indexed by shard ID, and has 0 while the router must find the leader.
	leaderIDs []uint32
	// The budgets bound calls. freeIndexes is a stack, so the elements in use stay in the CPU cache.
	calls       []directCall
	freeIndexes []uint32
	// response is the memory of each response.
	response onelogv1.Response
}

// getUrgencies returns those of a step and of its response.
func getUrgencies(stepType onelogv1.Step_Type) (step, response mesh.Urgency) {
	switch stepType {
	case request.Commit:
		return mesh.UrgencyLazy, mesh.UrgencyNone
	case request.Abort:
		return mesh.UrgencyHigh, mesh.UrgencyNone
	default:
		return mesh.UrgencyHigh, mesh.UrgencyHigh
	}
}

// sendDirectCall reports whether it has taken an admitted call, whose message has encodedSize.
func (w *worker) sendDirectCall(pending *pendingCall, message *onelogv1.Request, encodedSize int) (isSent bool) {
	t, call := &w.calls.direct, &pending.call
	leaderID, mustRoute := t.leaderIDs[pending.target], w.store.config.MustRouteCall
	if leaderID == 0 || call.Request != nil || pending.size+int(message.MaxResultSize) > maxDirectCallSize || mustRoute != nil && mustRoute() {
		return false
	}
	channel := w.findChannel(leaderID)
	if channel == nil {
		return false
	}
	if len(t.freeIndexes) == 0 {
		t.freeIndexes, t.calls = append(t.freeIndexes, uint32(len(t.calls))), append(t.calls, directCall{})
	}
	index := t.freeIndexes[len(t.freeIndexes)-1]
	t.freeIndexes = t.freeIndexes[:len(t.freeIndexes)-1]
	direct, timeoutMs := &t.calls[index], request.ConvertTimeout(call.Timeout)
	*direct = directCall{pendingCall: *pending, channel: channel, sequence: direct.sequence + 1, deadline: w.now + int64(timeoutMs)}
	channel.pendingCount++
	urgency, _ := getUrgencies(call.Step.Type)
	w.appendCall(channel, &wire.CallHeader{
		ID: direct.getID(index), Shard: pending.target, Class: uint8(call.Class), SourceShard: pending.source.GetShard(), TimeoutMs: timeoutMs, Size: encodedSize,
	}, message, urgency)
	return true
}

func (c *directCall) getID(index uint32) uint64 { return uint64(index)<<32 | uint64(c.sequence) }

// takeCall frees an element.
func (t *directTable) takeCall(index uint32) pendingCall {
	direct := &t.calls[index]
	pending := direct.pendingCall
	direct.channel.pendingCount--
	direct.pendingCall, direct.channel, t.freeIndexes = pendingCall{}, nil, append(t.freeIndexes, index)
	return pending
}

// handleDirectResponse ignores the response to a call that has ended.
func (w *worker) handleDirectResponse(channel *callChannel, id uint64, encoded []byte) {
	t, index := &w.calls.direct, uint32(id>>32)
	if int(index) >= len(t.calls) || t.calls[index].channel != channel || t.calls[index].getID(index) != id {
		return
	}
	pending, response := t.takeCall(index), &t.response
	*response = onelogv1.Response{}
	// The copy keeps no frame alive.
	if err := response.UnmarshalVT(encoded); err != nil {
		response = newUnknownResponse(&pending.call.Step, request.NewRefusalError(request.ReasonConnectionFailed, "decode the response: "+err.Error()))
	}
	w.endDirectCall(&pending, response)
}

// endDirectCall resumes a call, or passes it to the router if that may find a leader which serves it.
func (w *worker) endDirectCall(pending *pendingCall, response *onelogv1.Response) {
	if failure := response.Error; failure != nil && request.IsTransient(response) &&
		failure.Code != onelogv1.ErrorCode_ERROR_CODE_OVERLOADED && failure.Reason != request.ReasonKeyLocked {
		w.calls.direct.leaderIDs[pending.target] = 0
		isRepeatable := response.Outcome == request.NotApplied || pending.call.Step.Type != request.Prepare
		if isRepeatable && failure.Code != onelogv1.ErrorCode_ERROR_CODE_TIMEOUT {
			w.routeCall(*pending)
			return
		}
	}
	w.resumeCall(pending, response)
}

// newUnknownResponse ends a call that may have reached its shard.
func newUnknownResponse(step *txn.Step, failure *onelogv1.Error) *onelogv1.Response {
	if request.IsRead(&onelogv1.Request{Operations: step.Operations}) {
		return request.NewRefusal(0, failure)
	}
	return &onelogv1.Response{Outcome: request.Unknown, Error: failure}
}

// failDirectCalls ends the calls of a channel that has closed.
func (w *worker) failDirectCalls(closed *callChannel) {
	w.abandonDirectCalls(func(direct *directCall) *onelogv1.Error {
		if direct.channel != closed {
			return nil
		}
		return request.NewRefusalError(request.ReasonConnectionFailed, "the connection to the shard's leader has closed")
	})
}

// tickDirectCalls reports whether any call has a timeout running.
func (w *worker) tickDirectCalls() (isBusy bool) {
	t := &w.calls.direct
	if w.checkChannels(); len(t.freeIndexes) == len(t.calls) {
		return false
	}
	w.abandonDirectCalls(func(direct *directCall) *onelogv1.Error {
		if w.now <= direct.deadline {
			return nil
		}
		return request.NewError(onelogv1.ErrorCode_ERROR_CODE_TIMEOUT, "no response for shard %d within %v", direct.target, direct.call.Timeout)
	})
	return true
}

// abandonDirectCalls ends each call for which getFailure returns an error.
func (w *worker) abandonDirectCalls(getFailure func(*directCall) *onelogv1.Error) {
	t := &w.calls.direct
	// A response may start further calls, which moves the elements.
	for index := range uint32(len(t.calls)) {
		if t.calls[index].channel == nil {
			continue
		}
		if failure := getFailure(&t.calls[index]); failure != nil {
			pending := t.takeCall(index)
			w.endDirectCall(&pending, newUnknownResponse(&pending.call.Step, failure))
		}
	}
}
