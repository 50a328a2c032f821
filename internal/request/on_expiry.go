package request

import (
	"bytes"
	"fmt"

	"github.com/dorellpay/onelog/internal/keyspace"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// MaxOnExpiryCount bounds the operations of one on_expiry.
	MaxOnExpiryCount = 16
	// MaxOnExpirySize bounds Operation.on_expiry in bytes.
	MaxOnExpirySize = 8 << 10
)

// SetOnExpiry makes put run operations at its expiry. Validate checks them.
func SetOnExpiry(put *onelogv1.Operation, operations []*onelogv1.Operation) *onelogv1.Error {
	if put.Type != Put {
		return NewInvalidError("on_expiry applies only to a put, and only once")
	}
	// Marshaling cannot fail.
	put.OnExpiry, _ = (&onelogv1.OperationList{Operations: operations}).MarshalVT()
	put.Type = PutWithOnExpiry
	return nil
}

// DecodeOnExpiry returns copies of the operations in encoded, or nil if it is empty, malformed or beyond its limits.
func DecodeOnExpiry(encoded []byte) []*onelogv1.Operation {
	if len(encoded) == 0 || len(encoded) > MaxOnExpirySize {
		return nil
	} else if count, isWellFormed := countFields(encoded, listOperationsField); !isWellFormed || count > MaxOnExpiryCount {
		return nil
	}
	var list onelogv1.OperationList
	err := list.UnmarshalVT(encoded)
	if err != nil {
		return nil
	}
	return list.Operations
}

func validateOnExpiry(put *onelogv1.Operation) *onelogv1.Error {
	switch {
	case put.Type != PutWithOnExpiry:
		return NewInvalidError("on_expiry requires OPERATION_TYPE_PUT_WITH_ON_EXPIRY")
	case put.TtlMs == 0 && put.ExpiresAtMs == 0:
		return NewInvalidError("on_expiry requires a ttl")
	case len(put.OnExpiry) > MaxOnExpirySize:
		return NewTooLargeError("encoded size of on_expiry in bytes", len(put.OnExpiry), MaxOnExpirySize)
	}
	operations := DecodeOnExpiry(put.OnExpiry)
	if len(operations) == 0 {
		if count, _ := countFields(put.OnExpiry, listOperationsField); count > MaxOnExpiryCount {
			return NewTooLargeError("operation count of on_expiry", count, MaxOnExpiryCount)
		}
		return NewInvalidError("on_expiry is empty or malformed, expected 1 to %d operations", MaxOnExpiryCount)
	}
	for index, operation := range operations {
		failure := validateExpiryOperation(put.Key, operation)
		if failure != nil {
			failure.Message = fmt.Sprintf("on_expiry %d: %s", index, failure.Message)
			return failure
		}
	}
	return nil
}

func validateExpiryOperation(recordKey []byte, operation *onelogv1.Operation) *onelogv1.Error {
	// The comparison also excludes unknown fields, to which a later release could give a meaning.
	allowed := &onelogv1.Operation{Type: operation.Type, Key: operation.Key, Value: operation.Value, TtlMs: operation.TtlMs, Delta: operation.Delta}
	isWrite := operation.Type == Increment || operation.Type == Append || operation.Type == Put || operation.Type == Delete
	if !isWrite || !operation.EqualVT(allowed) {
		return NewInvalidError("expected an increment, append, put or delete without a condition, a bound, an expiry time or on_expiry")
	}
	failure := validateOperation(operation, MaxValueSize)
	if failure != nil {
		return failure
	}
	if expected, actual := keyspace.GetPartitionKey(recordKey), keyspace.GetPartitionKey(operation.Key); !bytes.Equal(expected, actual) {
		return NewInvalidError("partition key %q differs from the record's %q; give both keys one tag, as in {acct:7}/balance", actual, expected)
	}
	return nil
}
