package txn

import (
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Caller sends steps, under the rules of shard.Call.
type Caller interface {
	SendStep(class request.Class, step Step, onResponse func(*onelogv1.Response))
}

// Step has the fields of a request with an onelogv1.Step, in under a third of its memory. It is passed by value,
// because most steps are encoded at once and need no allocation.
type Step struct {
	Type                                        onelogv1.Step_Type
	Slot, SenderSlot                            uint16
	MaxResultSize, TimeoutMs                    uint32
	AttemptID, IntentID, Priority, PreparedAtMs uint64
	// Operations and Origin must not change until the response.
	Operations []*onelogv1.Operation
	Origin     []byte
}

// StepMessage is the memory of a step's request.
type StepMessage struct {
	request onelogv1.Request
	step    onelogv1.Step
}

// BuildRequest overwrites the request that it has returned before.
func (m *StepMessage) BuildRequest(step *Step) *onelogv1.Request {
	m.step = onelogv1.Step{
		Type: step.Type, Slot: uint32(step.Slot), SenderSlot: uint32(step.SenderSlot), TimeoutMs: step.TimeoutMs,
		AttemptId: step.AttemptID, IntentId: step.IntentID, Priority: step.Priority, PreparedAtMs: step.PreparedAtMs, Origin: step.Origin,
	}
	m.request = onelogv1.Request{Step: &m.step, Operations: step.Operations, MaxResultSize: step.MaxResultSize}
	return &m.request
}

func newStep(stepType onelogv1.Step_Type, slot uint16, attemptID, intentID uint64) Step {
	return Step{Type: stepType, Slot: slot, AttemptID: attemptID, IntentID: intentID}
}

func ignoreResponse(*onelogv1.Response) {}
