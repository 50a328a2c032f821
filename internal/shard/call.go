package shard

import (
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Call is a request from a shard's leader to the leader of the data shard that owns the request's first key.
// That may be the same shard, which then gives itself a task.
//
// Invariants:
//   - OnResponse runs on the caller's worker, as an input of a later step: never within StartCall.
//   - It runs exactly once if the term of leadership that started the call still lasts, and otherwise not at all.
//     A successor must therefore find in the log whatever it has to send again.
//   - The request may take effect after a response with the outcome "unknown", or after that term has ended.
//     A write is repeated on its way only if it has an identity.
//   - The node charges a call, with its largest response, to a budget of its class. Beyond that the response is a
//     refusal, which the caller repeats after a delay, as it does any transient one.
type Call struct {
	// Class is request.ClassParticipant or request.ClassInternal.
	Class request.Class
	// Request must not change until the response. Results beyond its MaxResultSize, or beyond
	// request.SmallResultSize if that is more, are refused with ERROR_CODE_RESULT_LIMIT.
	Request *onelogv1.Request
	// Step applies if Request is nil.
	Step txn.Step
	// Timeout ends the attempts to reach a leader, and starts again once if a direct one fails.
	// A write that one has proposed on this node is still awaited.
	Timeout time.Duration
	// OnResponse may keep the fields of the response to a Step, but not that response.
	OnResponse func(*onelogv1.Response)

	leadership *leadership
}

// StartCall sends a call without blocking. The replica must be a ready leader.
func (s *Shard) StartCall(call *Call) {
	if !s.IsReadyLeader() || call.Class == request.ClassClient || call.Timeout <= 0 {
		panic(fmt.Sprintf("call of shard %d with class %v and timeout %v, ready leader: %v", s.GetShard(), call.Class, call.Timeout, s.IsReadyLeader()))
	}
	call.leadership = s.leader
	s.host.Call(s, *call)
}

// ResumeCall ends a call after Host.Call.
func (s *Shard) ResumeCall(call *Call, response *onelogv1.Response) {
	if call.leadership == s.leader {
		call.OnResponse(response)
		s.reportSettled()
	}
}
