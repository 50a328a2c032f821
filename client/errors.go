package client

import (
	"errors"
	"fmt"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Every error of a write matches exactly one of these outcomes with errors.Is.
var (
	// ErrConditionFailed means that a condition or bound did not hold, and nothing
	// changed. The error is a *ConditionError.
	ErrConditionFailed = errors.New("condition failed")
	// ErrNotApplied means that this call changed nothing and never will.
	ErrNotApplied = errors.New("not applied")
	// ErrUnknown means that the write may have taken effect, or may still.
	ErrUnknown = errors.New("outcome unknown")
)

// An *Error also matches its cause, and the context's error after a timeout.
var (
	// ErrInvalid means that the request is malformed.
	ErrInvalid = errors.New("invalid request")
	// ErrTooLarge means that the request exceeds a limit.
	ErrTooLarge = errors.New("request too large")
	// ErrNotInteger means that an increment found a value that is no decimal integer.
	ErrNotInteger = errors.New("value is not an integer")
	// ErrOverflow means that an increment would leave the signed 64-bit range.
	ErrOverflow = errors.New("integer overflow")
	// ErrIdempotencyMismatch means that the idempotency key was used with other parameters.
	ErrIdempotencyMismatch = errors.New("idempotency key reused with other parameters")
	// ErrCancelled means that Resolve has cancelled the idempotency key.
	ErrCancelled = errors.New("idempotency key cancelled")
	// ErrPermissionDenied means that the client's certificate lacks a role.
	ErrPermissionDenied = errors.New("permission denied")
	// ErrOverloaded means that a node, or the client itself, refused excess load.
	ErrOverloaded = errors.New("overloaded")
)

// ErrNotFound is the error of Get for an absent key.
var ErrNotFound = errors.New("key not found")

var causes = map[onelogv1.ErrorCode]error{
	onelogv1.ErrorCode_ERROR_CODE_INVALID:              ErrInvalid,
	onelogv1.ErrorCode_ERROR_CODE_TOO_LARGE:            ErrTooLarge,
	onelogv1.ErrorCode_ERROR_CODE_NOT_INTEGER:          ErrNotInteger,
	onelogv1.ErrorCode_ERROR_CODE_OVERFLOW:             ErrOverflow,
	onelogv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_MISMATCH: ErrIdempotencyMismatch,
	onelogv1.ErrorCode_ERROR_CODE_CANCELLED:            ErrCancelled,
	onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED:    ErrPermissionDenied,
	onelogv1.ErrorCode_ERROR_CODE_OVERLOADED:           ErrOverloaded,
}

// Error describes a request that was not applied or whose outcome is unknown.
type Error struct {
	Code    onelogv1.ErrorCode
	Message string
	// Reason is the cause of the codes overloaded and unavailable. After a timeout
	// it is that of the last failed attempt, if that had one.
	Reason onelogv1.RefusalReason

	outcome, contextError error
}

func (e *Error) Error() string { return e.outcome.Error() + ": " + e.Message }

// Is matches the error's outcome and cause.
func (e *Error) Is(target error) bool {
	return target == e.outcome || target == causes[e.Code] || target == e.contextError
}

// ConditionError describes a failed condition or bound.
type ConditionError struct {
	// Index is the position of the failed operation in its transaction.
	Index int
	// Current is what that operation saw: the version, the value for a
	// compare-and-set, and the counter for an increment.
	Current Record
}

func (e *ConditionError) Error() string {
	if e.Current.IsErased || e.Current.IsOmitted {
		return fmt.Sprintf("%v: operation %d, whose result is omitted or erased", ErrConditionFailed, e.Index)
	}
	return fmt.Sprintf("%v: operation %d found version %d", ErrConditionFailed, e.Index, e.Current.Version)
}

// Unwrap returns ErrConditionFailed.
func (e *ConditionError) Unwrap() error { return ErrConditionFailed }

// GetError converts a response of Do or Submit to the error that the other
// methods would return: nil if it was applied.
func GetError(response *onelogv1.Response) error {
	failure := response.GetError()
	switch response.GetOutcome() {
	case request.Applied:
		return nil
	case request.ConditionFailed:
		conditionError := &ConditionError{Index: int(response.FailedIndex)}
		if len(response.Results) > 0 {
			conditionError.Current = newRecord("", response.Results[0])
		}
		return conditionError
	case request.NotApplied:
		return &Error{Code: failure.GetCode(), Message: failure.GetMessage(), Reason: failure.GetReason(), outcome: ErrNotApplied}
	default:
		return &Error{Code: failure.GetCode(), Message: failure.GetMessage(), Reason: failure.GetReason(), outcome: ErrUnknown}
	}
}
