package request

import (
	"bytes"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// MaxImportedVersion is the highest record version that raises a shard's counter, which needs room to grow.
	MaxImportedVersion = 1 << 62
	// MaxInputCounter admits the counter of a shard that has imported MaxImportedVersion.
	MaxInputCounter = 1 << 63
	// MaxVersionCounter admits the exports of a shard that has imported MaxInputCounter, which mark their counters.
	MaxVersionCounter = MaxInputCounter + MaxImportedVersion
	// MinVersionCounter raises a shard's counter only to the cluster time in microseconds.
	MinVersionCounter = 1
	// MaxImportBatchSize bounds ImportPosition.index. It keeps a batch well below the requests that one shard admits.
	MaxImportBatchSize = 2048
	// UnassignedVersion is beyond the reach of every version counter.
	UnassignedVersion = 1<<64 - 1
	// FingerprintSize is the length of the digest that precedes the response in an idempotency record.
	FingerprintSize = 16
	// maxIdempotencyRecordSize fits a response with the largest amount of values.
	maxIdempotencyRecordSize = MaxRequestSize + 64<<10
)

// storableCodes are the errors with which the execution of operations can end, and that of a cancellation.
var storableCodes = []onelogv1.ErrorCode{
	onelogv1.ErrorCode_ERROR_CODE_TOO_LARGE, onelogv1.ErrorCode_ERROR_CODE_NOT_INTEGER, onelogv1.ErrorCode_ERROR_CODE_OVERFLOW,
	onelogv1.ErrorCode_ERROR_CODE_CANCELLED,
}

// validateImported checks a request whose first operation is imported.
func validateImported(request *onelogv1.Request) *onelogv1.Error {
	operation := request.Operations[0]
	switch version := operation.Imported.Version; {
	case !isImportablePut(request):
		return newMisplacedImportError()
	case operation.Imported.VersionCounter > MaxVersionCounter:
		return NewInvalidError("version_counter %d is outside the range 1 to %d", operation.Imported.VersionCounter, uint64(MaxVersionCounter))
	case operation.Imported.VersionCounter != 0:
		if version != 0 || len(operation.Imported.IdempotencyKey) > 0 || len(operation.Value) > 0 {
			return NewInvalidError("version_counter excludes version, idempotency_key and value")
		}
	case version == 0 || version > MaxVersionCounter:
		return NewInvalidError("version %d is outside the range 1 to %d", version, uint64(MaxVersionCounter))
	}
	if operation.Type != Put && (operation.Imported.VersionCounter != 0 || len(operation.Imported.IdempotencyKey) > 0) {
		return NewInvalidError("on_expiry excludes version_counter and idempotency_key")
	}
	valueLimit := MaxValueSize
	if len(operation.Imported.IdempotencyKey) > 0 {
		if failure := validateIdempotencyRecord(operation); failure != nil {
			return failure
		}
		valueLimit = maxIdempotencyRecordSize
	}
	if failure := validateOperation(operation, valueLimit); failure != nil {
		return failure
	}
	return validateWrite(request)
}

func isImportablePut(request *onelogv1.Request) bool {
	return len(request.Operations) == 1 && IsPut(request.Operations[0]) &&
		request.Operations[0].Condition <= onelogv1.Condition_CONDITION_ABSENT && request.Idempotency == nil
}

// validateImportPosition checks a request that has an import position.
func validateImportPosition(request *onelogv1.Request) *onelogv1.Error {
	switch position := request.ImportPosition; {
	case !isImportablePut(request):
		return NewInvalidError("import_position applies only to a request with one put, no condition but CONDITION_ABSENT and no idempotency")
	case position.EndsImport && (request.Operations[0].Imported != nil || len(request.Operations[0].Value) > 0):
		return NewInvalidError("ends_import excludes imported and a value")
	case position.ImportId == 0:
		return NewInvalidError("import_position requires a nonzero import_id")
	case position.Index >= MaxImportBatchSize:
		return NewInvalidError("import_position index %d is outside the range 0 to %d", position.Index, MaxImportBatchSize-1)
	}
	return nil
}

func newMisplacedImportError() *onelogv1.Error {
	return NewInvalidError("imported applies only to a request with one put, no condition but CONDITION_ABSENT and no idempotency")
}

// validateIdempotencyRecord admits only a value that a shard can later decode and return.
func validateIdempotencyRecord(operation *onelogv1.Operation) *onelogv1.Error {
	switch keySize := len(operation.Imported.IdempotencyKey); {
	case keySize > MaxIdempotencyKeySize:
		return NewTooLargeError("idempotency key size in bytes", keySize, MaxIdempotencyKeySize)
	case !bytes.Equal(keyspace.GetPartitionKey(operation.Key), operation.Key):
		return NewInvalidError("key %.100q of an idempotency record is not a partition key", operation.Key)
	case operation.ExpiresAtMs == 0:
		return NewInvalidError("an idempotency record requires an expiry time")
	case len(operation.Value) > maxIdempotencyRecordSize:
		return NewTooLargeError("idempotency record size in bytes", len(operation.Value), maxIdempotencyRecordSize)
	}
	var response onelogv1.Response
	encoded := operation.Value[min(FingerprintSize, len(operation.Value)):]
	resultCount, isWellFormed := countFields(encoded, responseResultsField)
	if !isWellFormed || resultCount > MaxOperationCount || response.UnmarshalVTUnsafe(encoded) != nil || !IsStorable(&response) {
		return NewInvalidError("the value (%d bytes) is not an exported idempotency record", len(operation.Value))
	}
	return nil
}

// IsStorable reports whether the evaluation of a write can have produced response. Nodes
// and clients act on the other codes and fields, so a stored result must not have them.
func IsStorable(response *onelogv1.Response) bool {
	if response.More || len(response.NextStartAfter)+len(response.NextEndBefore) > 0 || response.Resolution != nil {
		return false
	}
	switch failure := response.Error; response.Outcome {
	case Applied:
		return failure == nil && len(response.Results) >= 1 && len(response.Results) <= MaxOperationCount
	case ConditionFailed:
		return failure == nil && len(response.Results) == 1
	case NotApplied:
		return len(response.Results) == 0 && slices.Contains(storableCodes, failure.GetCode()) &&
			failure.EqualVT(&onelogv1.Error{Code: failure.Code, Message: failure.Message})
	default:
		return false
	}
}
