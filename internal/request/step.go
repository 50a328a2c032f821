package request

import (
	"github.com/dorellpay/onelog/internal/keyspace"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Short names for the types of steps.
const (
	Prepare = onelogv1.Step_TYPE_PREPARE
	Commit  = onelogv1.Step_TYPE_COMMIT
	Abort   = onelogv1.Step_TYPE_ABORT
	Lock    = onelogv1.Step_TYPE_LOCK
	Unlock  = onelogv1.Step_TYPE_UNLOCK
	Query   = onelogv1.Step_TYPE_QUERY
	Wound   = onelogv1.Step_TYPE_WOUND
)

// validateStep checks what a step adds to the rules for its operations.
func validateStep(request *onelogv1.Request) *onelogv1.Error {
	step := request.Step
	switch hasOperations := len(request.Operations) > 0; {
	case step.Type < Prepare || step.Type > Wound:
		return NewInvalidError("step type %d is unknown", step.Type)
	case step.AttemptId == 0 || max(step.Slot, step.SenderSlot) >= uint32(keyspace.MetadataSlot):
		return NewInvalidError("a step requires a nonzero attempt_id, and slots below %d", keyspace.MetadataSlot)
	case request.Scan != nil || HasIdentity(request) || request.ImportPosition != nil || request.Consistency != 0:
		return NewInvalidError("a step excludes scan, session, idempotency, import_position and consistency")
	case hasOperations != (step.Type == Prepare || step.Type == Lock):
		return NewInvalidError("a prepare or lock requires operations, and any other step excludes them")
	case step.Type == Lock && !IsRead(request):
		return NewInvalidError("a lock takes only gets and checks")
	case hasOperations && request.Operations[0].GetImported() != nil:
		return newMisplacedImportError()
	}
	return nil
}
