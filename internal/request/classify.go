package request

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dorellpay/onelog/internal/keyspace"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Short names for the operation types.
const (
	Get             = onelogv1.OperationType_OPERATION_TYPE_GET
	Put             = onelogv1.OperationType_OPERATION_TYPE_PUT
	Delete          = onelogv1.OperationType_OPERATION_TYPE_DELETE
	Increment       = onelogv1.OperationType_OPERATION_TYPE_INCREMENT
	Check           = onelogv1.OperationType_OPERATION_TYPE_CHECK
	Append          = onelogv1.OperationType_OPERATION_TYPE_APPEND
	Resolve         = onelogv1.OperationType_OPERATION_TYPE_RESOLVE
	PutWithOnExpiry = onelogv1.OperationType_OPERATION_TYPE_PUT_WITH_ON_EXPIRY
	Erase           = onelogv1.OperationType_OPERATION_TYPE_ERASE
	Resume          = onelogv1.OperationType_OPERATION_TYPE_RESUME
	EndWaitingParts = onelogv1.OperationType_OPERATION_TYPE_END_WAITING_PARTS
)

// Short names for the outcomes.
const (
	Applied         = onelogv1.Outcome_OUTCOME_APPLIED
	ConditionFailed = onelogv1.Outcome_OUTCOME_CONDITION_FAILED
	NotApplied      = onelogv1.Outcome_OUTCOME_NOT_APPLIED
	Unknown         = onelogv1.Outcome_OUTCOME_UNKNOWN
)

// IsPut reports whether operation is a put, with or without on_expiry.
func IsPut(operation *onelogv1.Operation) bool {
	return operation.GetType() == Put || operation.GetType() == PutWithOnExpiry
}

// IsErase reports whether request erases a partition.
func IsErase(request *onelogv1.Request) bool {
	return len(request.Operations) == 1 && request.Operations[0].Type == Erase
}

// IsReadOperation reports whether operation is a get or a check.
func IsReadOperation(operation *onelogv1.Operation) bool {
	return operation.GetType() == Get || operation.GetType() == Check
}

// IsRead reports whether request is a scan or has only gets and checks. A read's identity
// is ignored.
func IsRead(request *onelogv1.Request) bool {
	for _, operation := range request.GetOperations() {
		if !IsReadOperation(operation) {
			return false
		}
	}
	return true
}

// AddsData reports whether request has a put, an increment or an append. They take disk space even
// for an existing key, until a compaction.
func AddsData(request *onelogv1.Request) bool {
	return slices.ContainsFunc(request.Operations, func(operation *onelogv1.Operation) bool {
		return IsPut(operation) || operation.Type == Increment || operation.Type == Append
	})
}

// RevealsValue reports whether operation's result can contain the key's value.
func RevealsValue(operation *onelogv1.Operation) bool {
	return operation.Type == Get || operation.Type == Increment ||
		operation.Condition == onelogv1.Condition_CONDITION_VERSION || operation.Condition == onelogv1.Condition_CONDITION_VALUE
}

// IsInFirstPartition reports whether the operation at index has the partition key of the first.
func IsInFirstPartition(operations []*onelogv1.Operation, index int) bool {
	return index == 0 || bytes.Equal(keyspace.GetPartitionKey(operations[0].Key), keyspace.GetPartitionKey(operations[index].Key))
}

// OmitsResult reports whether the operation at index is an increment or append whose result is empty, also if it fails.
func OmitsResult(operations []*onelogv1.Operation, index int) bool {
	operation := operations[index]
	return (operation.Type == Increment || operation.Type == Append) && (operation.OmitsResults || !IsInFirstPartition(operations, index))
}

// HasIdentity reports whether request has a session or an idempotency key.
func HasIdentity(request *onelogv1.Request) bool {
	return request.Session != nil || request.Idempotency != nil
}

// GetConsistency returns the consistency of a get or scan.
func GetConsistency(request *onelogv1.Request) onelogv1.Consistency {
	if request.Scan != nil {
		return request.Scan.Consistency
	}
	return request.Consistency
}

// GetPayloadSize returns the sum of request's keys, values, expected values and lists of versions.
func GetPayloadSize(request *onelogv1.Request) int {
	size := len(request.Scan.GetPrefix()) + len(request.Scan.GetStartAfter()) + len(request.Scan.GetEndBefore())
	for _, operation := range request.Operations {
		size += len(operation.Key) + len(operation.Value) + len(operation.ExpectedValue) + len(operation.OnExpiry) + 8*len(operation.ExpectedVersions)
	}
	return size
}

// ListSlots yields the slot of each operation of request.
func ListSlots(request *onelogv1.Request) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for _, operation := range request.Operations {
			if !yield(keyspace.GetSlot(operation.Key)) {
				return
			}
		}
	}
}

// HasSlot reports whether any operation of request has a key in one of slots.
func HasSlot(request *onelogv1.Request, slots []uint32) bool {
	return len(slots) > 0 && slices.ContainsFunc(request.Operations, func(operation *onelogv1.Operation) bool {
		return slices.Contains(slots, uint32(keyspace.GetSlot(operation.Key)))
	})
}

// IsTransient reports whether response is an error that a retry can resolve.
func IsTransient(response *onelogv1.Response) bool {
	switch response.GetError().GetCode() {
	case onelogv1.ErrorCode_ERROR_CODE_NOT_LEADER, onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, onelogv1.ErrorCode_ERROR_CODE_TIMEOUT:
		return true
	default:
		return false
	}
}

// ConvertDuration rounds a positive duration up to milliseconds, because 0 would
// mean "never" or "default". name is the parameter, for the error message.
func ConvertDuration(name string, duration time.Duration) (uint64, *onelogv1.Error) {
	if duration <= 0 {
		return 0, NewInvalidError("%s %v is not positive", name, duration)
	}
	return uint64((duration-1)/time.Millisecond) + 1, nil
}

// ConvertTimeout rounds a remaining time up to the range of Request.timeout_ms, in which 0 would mean "none".
func ConvertTimeout(remaining time.Duration) uint32 {
	return uint32(min(max((remaining-1)/time.Millisecond+1, 1), math.MaxUint32))
}

// FormatCode returns the short name of code, such as "too_large".
func FormatCode(code onelogv1.ErrorCode) string {
	return strings.ToLower(strings.TrimPrefix(code.String(), "ERROR_CODE_"))
}

// FormatOutcome returns the short name of outcome, such as "not_applied".
func FormatOutcome(outcome onelogv1.Outcome) string {
	return strings.ToLower(strings.TrimPrefix(outcome.String(), "OUTCOME_"))
}

// NewError returns an error with a formatted message.
func NewError(code onelogv1.ErrorCode, format string, arguments ...any) *onelogv1.Error {
	// A protobuf string must be valid UTF-8.
	return &onelogv1.Error{Code: code, Message: strings.ToValidUTF8(fmt.Sprintf(format, arguments...), "?")}
}

// NewInvalidError returns an ERROR_CODE_INVALID error.
func NewInvalidError(format string, arguments ...any) *onelogv1.Error {
	return NewError(onelogv1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}

// NewTooLargeError returns an ERROR_CODE_TOO_LARGE error that names both numbers.
func NewTooLargeError(quantity string, actual, limit int) *onelogv1.Error {
	return NewError(onelogv1.ErrorCode_ERROR_CODE_TOO_LARGE, "%s is %d, which exceeds the limit of %d", quantity, actual, limit)
}

// NewPastRetentionError returns the error of an unknown outcome within the grace period of an idempotency key.
func NewPastRetentionError() *onelogv1.Error {
	return NewError(onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED,
		"the call started after the retention of the idempotency key, so an unanswered attempt can execute when the stored result expires")
}

// NewMissingIdentityError returns the error for a write that needs an identity.
func NewMissingIdentityError() *onelogv1.Error {
	return NewInvalidError("an increment, compare-and-set, conditional write or transaction needs an identity: " +
		"add an idempotency key (the Idempotency-Key header in HTTP, the idempotency field in gRPC) or a session")
}

// NewRefusal returns a response with the outcome not applied.
func NewRefusal(id uint64, failure *onelogv1.Error) *onelogv1.Response {
	return &onelogv1.Response{Id: id, Outcome: NotApplied, Error: failure}
}
