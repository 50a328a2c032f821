// Package request holds the API's limits, its stateless validation and the
// classification of requests and responses. Client and server share it.
package request

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/keyspace"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// The limits and defaults of the API. Sizes are in bytes.
const (
	MaxKeySize            = 1024
	MaxValueSize          = 1 << 20
	MaxOperationCount     = 128
	MaxIdempotencyKeySize = 256
	// AppendDigitCount digits follow the prefix in the key of an append.
	AppendDigitCount = 20
	// MaxExpectedVersionCount bounds Operation.expected_versions.
	MaxExpectedVersionCount = 64
	// MaxRequestSize bounds the sum of a request's keys, values and expected values.
	MaxRequestSize = 4 << 20
	// MaxBatchRequestCount and MaxBatchOperationCount bound one RequestBatch.
	MaxBatchRequestCount   = 16384
	MaxBatchOperationCount = 65536

	DefaultScanLimit = 100
	MaxScanLimit     = 10000
	MaxScanPageSize  = 4 << 20

	// MaxTTL bounds TTLs and idempotency retentions.
	MaxTTL           = 100 * 365 * 24 * time.Hour
	DefaultRetention = 24 * time.Hour
	// MaxSessionLifetime bounds how far Session.expires_at_ms is ahead of cluster time.
	MaxSessionLifetime = time.Hour

	// maxEncodedSize bounds a whole request, with the fields that its type ignores and unknown ones, which a node would forward.
	maxEncodedSize = MaxRequestSize + 256<<10

	maxTTLMs = uint64(MaxTTL / time.Millisecond)
	// MaxExpiresAtMs is the end of the year 9999.
	MaxExpiresAtMs = 253402300799999
)

// Validate checks everything that needs no state, and returns the slot of the
// request's first partition key.
func Validate(request *onelogv1.Request) (slot uint16, failure *onelogv1.Error) {
	slot, failure = ValidateContent(request)
	if failure != nil || HasIdentity(request) || IsRead(request) || request.Step != nil {
		return slot, failure
	}
	if first := request.Operations[0]; len(request.Operations) > 1 || first.Type == Increment || first.Type == Append || first.Type == PutWithOnExpiry ||
		first.Condition != onelogv1.Condition_CONDITION_NONE || request.ImportPosition != nil {
		return 0, NewMissingIdentityError()
	}
	return slot, nil
}

// ValidateContent is Validate for a request that may still lack its identity.
func ValidateContent(request *onelogv1.Request) (slot uint16, failure *onelogv1.Error) {
	if slot, failure = validateFields(request); failure != nil {
		return slot, failure
	}
	if size := request.SizeVT(); size > maxEncodedSize {
		return 0, NewTooLargeError("encoded request size in bytes", size, maxEncodedSize)
	}
	return slot, nil
}

func validateFields(request *onelogv1.Request) (slot uint16, failure *onelogv1.Error) {
	if request.GetProbeShardId() != 0 {
		return 0, NewInvalidError("probe_shard_id applies only to a stream")
	}
	if step := request.GetStep(); step != nil {
		if failure = validateStep(request); failure != nil || len(request.Operations) == 0 {
			return uint16(step.Slot), failure
		}
	}
	if request.GetImportPosition() != nil {
		if failure = validateImportPosition(request); failure != nil {
			return 0, failure
		}
	}
	if request.GetScan() != nil {
		return validateScan(request)
	}
	operations := request.GetOperations()
	if len(operations) == 0 {
		return 0, NewInvalidError("request has neither operations nor a scan")
	}
	if len(operations) > MaxOperationCount {
		return 0, NewTooLargeError("operation count", len(operations), MaxOperationCount)
	}
	if operations[0].GetImported() != nil {
		return keyspace.GetSlot(operations[0].Key), validateImported(request)
	}
	for index, operation := range operations {
		if operation.GetImported() != nil {
			return 0, newMisplacedImportError()
		}
		failure = validateOperation(operation, MaxValueSize)
		if failure == nil && operation.Type == Resolve && (len(operations) > 1 || request.Idempotency == nil) {
			failure = NewInvalidError("a resolve requires an idempotency key, and excludes other operations")
		}
		if failure == nil && (operation.Type >= Erase || operation.ImportId != 0) && len(operations) > 1 {
			failure = NewInvalidError("an erase, a resume or an import_id excludes other operations")
		}
		if failure != nil {
			if len(operations) > 1 {
				failure.Message = fmt.Sprintf("operation %d: %s", index, failure.Message)
			}
			return 0, failure
		}
	}
	if size := GetPayloadSize(request); size > MaxRequestSize {
		return 0, NewTooLargeError("transaction size in bytes", size, MaxRequestSize)
	}
	if IsRead(request) {
		failure = validateConsistency(request.Consistency)
	} else {
		failure = validateWrite(request)
	}
	return keyspace.GetSlot(operations[0].Key), failure
}

func validateOperation(operation *onelogv1.Operation, valueLimit int) *onelogv1.Error {
	switch {
	case len(operation.GetKey()) == 0:
		return NewInvalidError("key is empty, expected 1 to %d bytes", MaxKeySize)
	case len(operation.Key) > MaxKeySize:
		return NewTooLargeError("key size in bytes", len(operation.Key), MaxKeySize)
	case len(operation.Value) > valueLimit:
		return NewTooLargeError("value size in bytes", len(operation.Value), valueLimit)
	case len(operation.ExpectedValue) > MaxValueSize:
		return NewTooLargeError("expected value size in bytes", len(operation.ExpectedValue), MaxValueSize)
	case operation.Type < Get || operation.Type > EndWaitingParts:
		return NewInvalidError("operation type %d is not get, put, delete, increment, check, append, resolve, erase, resume or end_waiting_parts", operation.Type)
	case len(operation.Value) > 0 && !IsPut(operation) && operation.Type != Append:
		return NewInvalidError("value applies only to a put or append")
	case operation.TtlMs != 0 && !IsPut(operation) && operation.Type != Append && operation.Type != Increment:
		return NewInvalidError("ttl_ms applies only to a put, append or increment")
	case operation.ExpiresAtMs != 0 && !IsPut(operation):
		return NewInvalidError("expires_at_ms applies only to a put")
	case operation.ImportId != 0 && operation.Type == Resume:
		return NewInvalidError(`an import no longer resumes its own on_expiry: its records are stored, so run "onelog resume" once all imports have ended`)
	case operation.ImportId != 0 && operation.Type != PutWithOnExpiry:
		return NewInvalidError("import_id applies only to a put with on_expiry")
	case operation.OmitsResults && operation.Type != Resolve && operation.Type != Increment && operation.Type != Append:
		return NewInvalidError("omits_results (omit_result in JSON) applies only to an increment, append or resolve")
	case operation.Type == Append && len(operation.Key) > MaxKeySize-AppendDigitCount:
		return NewTooLargeError("prefix size in bytes", len(operation.Key), MaxKeySize-AppendDigitCount)
	case operation.Type == Append && !hasHashTag(operation.Key):
		return NewInvalidError("append prefix %q contains no complete partition key, such as {acct:7}", operation.Key)
	case operation.Type != Increment && (operation.Delta != 0 || operation.Min != nil || operation.Max != nil):
		return NewInvalidError("delta, min and max apply only to an increment")
	case operation.Min != nil && operation.Max != nil && *operation.Min > *operation.Max:
		return NewInvalidError("min %d is greater than max %d", *operation.Min, *operation.Max)
	case operation.TtlMs != 0 && operation.ExpiresAtMs != 0:
		return NewInvalidError("ttl_ms and expires_at_ms exclude each other")
	case operation.TtlMs > maxTTLMs:
		return NewInvalidError("ttl_ms %d exceeds the limit of %d (100 years)", operation.TtlMs, maxTTLMs)
	case operation.ExpiresAtMs > MaxExpiresAtMs:
		return NewInvalidError("expires_at_ms %d exceeds the limit of %d", operation.ExpiresAtMs, uint64(MaxExpiresAtMs))
	case operation.Type == PutWithOnExpiry || len(operation.OnExpiry) > 0:
		return cmp.Or(validateOnExpiry(operation), validateCondition(operation))
	}
	return validateCondition(operation)
}

func validateCondition(operation *onelogv1.Operation) *onelogv1.Error {
	switch condition := operation.Condition; {
	case condition < onelogv1.Condition_CONDITION_NONE || condition > onelogv1.Condition_CONDITION_VERSION_NOT_IN:
		return NewInvalidError("condition %d is unknown", condition)
	case condition == onelogv1.Condition_CONDITION_NONE && operation.Type == Check:
		return NewInvalidError("a check requires a condition")
	case condition != onelogv1.Condition_CONDITION_NONE && !IsPut(operation) && operation.Type != Delete && operation.Type != Check &&
		(operation.Type != Increment || condition != onelogv1.Condition_CONDITION_PRESENT):
		return NewInvalidError("a condition applies only to a put, delete or check, and if_present also to an increment")
	case condition != onelogv1.Condition_CONDITION_VERSION && operation.ExpectedVersion != 0:
		return NewInvalidError("expected_version requires CONDITION_VERSION")
	case condition != onelogv1.Condition_CONDITION_VALUE && len(operation.ExpectedValue) > 0:
		return NewInvalidError("expected_value requires CONDITION_VALUE")
	case (condition >= onelogv1.Condition_CONDITION_VERSION_IN) != (len(operation.ExpectedVersions) > 0):
		return NewInvalidError("expected_versions and CONDITION_VERSION_IN or CONDITION_VERSION_NOT_IN require each other")
	case len(operation.ExpectedVersions) > MaxExpectedVersionCount:
		return NewTooLargeError("count of expected_versions", len(operation.ExpectedVersions), MaxExpectedVersionCount)
	}
	return nil
}

func validateWrite(request *onelogv1.Request) *onelogv1.Error {
	session, idempotency := request.Session, request.Idempotency
	switch {
	case request.Consistency != onelogv1.Consistency_CONSISTENCY_LINEARIZABLE:
		return NewInvalidError("consistency applies only to reads")
	case session != nil && idempotency != nil:
		return NewInvalidError("session and idempotency exclude each other")
	case session != nil:
		if session.ClientId == 0 || session.Sequence == 0 || session.ExpiresAtMs == 0 {
			return NewInvalidError("session requires nonzero client_id, sequence and expires_at_ms")
		}
		if session.FirstUnanswered > session.Sequence {
			return NewInvalidError("session first_unanswered %d is greater than sequence %d", session.FirstUnanswered, session.Sequence)
		}
	case idempotency != nil:
		if len(idempotency.Key) == 0 {
			return NewInvalidError("idempotency key is empty, expected 1 to %d bytes", MaxIdempotencyKeySize)
		}
		if size := max(len(idempotency.Key), len(idempotency.AlternateKey)); size > MaxIdempotencyKeySize {
			return NewTooLargeError("idempotency key size in bytes", size, MaxIdempotencyKeySize)
		}
		if idempotency.StoreUnderAlternateKey && len(idempotency.AlternateKey) == 0 {
			return NewInvalidError("store_under_alternate_key requires alternate_key")
		}
		if idempotency.RetentionMs > maxTTLMs {
			return NewInvalidError("retention_ms %d exceeds the limit of %d (100 years)", idempotency.RetentionMs, maxTTLMs)
		}
	}
	return nil
}

func validateConsistency(consistency onelogv1.Consistency) *onelogv1.Error {
	if consistency < onelogv1.Consistency_CONSISTENCY_LINEARIZABLE || consistency > onelogv1.Consistency_CONSISTENCY_STALE {
		return NewInvalidError("consistency %d is unknown", consistency)
	}
	return nil
}

func validateScan(request *onelogv1.Request) (uint16, *onelogv1.Error) {
	scan := request.Scan
	switch {
	case len(request.Operations) > 0 || request.Consistency != onelogv1.Consistency_CONSISTENCY_LINEARIZABLE:
		return 0, NewInvalidError("a scan excludes the request's operations and consistency")
	case len(scan.Prefix) > MaxKeySize:
		return 0, NewTooLargeError("prefix size in bytes", len(scan.Prefix), MaxKeySize)
	case len(scan.StartAfter) > MaxKeySize:
		return 0, NewTooLargeError("start_after size in bytes", len(scan.StartAfter), MaxKeySize)
	// Response.next_end_before can be the successor of the longest key.
	case len(scan.EndBefore) > MaxKeySize+1:
		return 0, NewTooLargeError("end_before size in bytes", len(scan.EndBefore), MaxKeySize+1)
	case !hasHashTag(scan.Prefix):
		return 0, NewInvalidError("scan prefix %q contains no complete partition key, such as {acct:7}", scan.Prefix)
	case scan.Limit > MaxScanLimit:
		return 0, NewTooLargeError("scan limit", int(scan.Limit), MaxScanLimit)
	}
	return keyspace.GetSlot(scan.Prefix), validateConsistency(scan.Consistency)
}

func hasHashTag(prefix []byte) bool {
	_, found := keyspace.FindHashTag(prefix)
	return found
}
