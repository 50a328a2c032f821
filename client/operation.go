package client

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Operation is one step of a transaction. It has its own copy of its value and options.
type Operation struct {
	kind    onelogv1.OperationType
	key     string
	value   []byte
	delta   int64
	options []Option
}

// Get returns an operation that reads key. An absent key has version 0.
func Get(key string) Operation {
	return Operation{kind: request.Get, key: key}
}

// Put returns an operation that sets key. It takes WithTTL, OnExpiry and one condition.
func Put(key string, value []byte, options ...Option) Operation {
	return Operation{kind: request.Put, key: key, value: bytes.Clone(value), options: slices.Clone(options)}
}

// Delete returns an operation that removes key. It takes one condition.
func Delete(key string, options ...Option) Operation {
	return Operation{kind: request.Delete, key: key, options: slices.Clone(options)}
}

// Increment returns an operation that adds delta to a counter. It takes WithMin,
// WithMax, IfPresent, WithTTL and OmitResult.
func Increment(key string, delta int64, options ...Option) Operation {
	return Operation{kind: request.Increment, key: key, delta: delta, options: slices.Clone(options)}
}

// Check returns an operation that changes nothing, and fails its transaction unless key meets condition.
func Check(key string, condition Option) Operation {
	return Operation{kind: request.Check, key: key, options: []Option{condition}}
}

// Append returns an operation that creates a record under prefix plus 20 digits that only
// grow. prefix must contain a complete partition key. It takes WithTTL.
func Append(prefix string, value []byte, options ...Option) Operation {
	return Operation{kind: request.Append, key: prefix, value: bytes.Clone(value), options: slices.Clone(options)}
}

// Option modifies an operation or a request. One that does not fit causes ErrInvalid,
// as does a second idempotency key, retention, bound or TTL with another value.
type Option struct {
	// Exactly one function is set.
	modifyOperation func(*onelogv1.Operation) *onelogv1.Error
	modifyRequest   func(*onelogv1.Request) *onelogv1.Error
}

// IfAbsent requires that the key is absent.
func IfAbsent() Option { return newCondition(onelogv1.Condition_CONDITION_ABSENT, 0, nil) }

// IfPresent requires that the key is present.
func IfPresent() Option { return newCondition(onelogv1.Condition_CONDITION_PRESENT, 0, nil) }

// IfVersion requires that the key has this version. Version 0 means absent.
func IfVersion(version uint64) Option {
	return newCondition(onelogv1.Condition_CONDITION_VERSION, version, nil)
}

// IfValue requires that the key is present with this value.
func IfValue(value []byte) Option {
	return newCondition(onelogv1.Condition_CONDITION_VALUE, 0, bytes.Clone(value))
}

func newCondition(condition onelogv1.Condition, version uint64, value []byte) Option {
	return Option{modifyOperation: func(operation *onelogv1.Operation) *onelogv1.Error {
		if operation.Condition != onelogv1.Condition_CONDITION_NONE {
			return request.NewInvalidError("an operation takes at most one condition")
		}
		operation.Condition, operation.ExpectedVersion, operation.ExpectedValue = condition, version, value
		return nil
	}}
}

// WithTTL makes the record of a put or append expire, or a counter that the increment creates. ttl must be positive.
func WithTTL(ttl time.Duration) Option {
	return Option{modifyOperation: func(operation *onelogv1.Operation) *onelogv1.Error {
		return setDuration("ttl", &operation.TtlMs, ttl)
	}}
}

// OnExpiry makes a put with WithTTL run operations exactly once, together with the removal of its record at
// its expiry. They are up to 16 unconditional increments, appends, puts and deletes on the record's
// partition key. Replacing or deleting the record cancels them.
func OnExpiry(operations ...Operation) Option {
	operations = slices.Clone(operations)
	return Option{modifyOperation: func(put *onelogv1.Operation) *onelogv1.Error {
		nested := &onelogv1.Request{}
		failure := addOperations(nested, operations)
		if failure != nil {
			return failure
		} else if nested.Idempotency != nil || nested.Consistency != Linearizable {
			return request.NewInvalidError("an operation of OnExpiry takes no option of a request")
		}
		return request.SetOnExpiry(put, nested.Operations)
	}}
}

// addOperations sets the operations of message, and applies their options.
func addOperations(message *onelogv1.Request, operations []Operation) (failure *onelogv1.Error) {
	message.Operations = make([]*onelogv1.Operation, len(operations))
	for index := 0; index < len(operations) && failure == nil; index++ {
		operation := operations[index]
		message.Operations[index] = &onelogv1.Operation{Type: operation.kind, Key: []byte(operation.key), Value: operation.value, Delta: operation.delta}
		failure = applyOptions(operation.options, message, message.Operations[index])
	}
	return failure
}

func setDuration(name string, fieldMs *uint64, duration time.Duration) *onelogv1.Error {
	durationMs, failure := request.ConvertDuration(name, duration)
	if failure == nil && *fieldMs != 0 && *fieldMs != durationMs {
		return newConflictError(name, *fieldMs, durationMs)
	}
	*fieldMs = durationMs
	return failure
}

func setBound(name string, field **int64, bound *int64) *onelogv1.Error {
	if *field != nil && **field != *bound {
		return newConflictError(name, **field, *bound)
	}
	*field = bound
	return nil
}

func newConflictError[Value uint64 | int64 | string](name string, first, second Value) *onelogv1.Error {
	return request.NewInvalidError("%s is given twice, as %v and as %v", name, first, second)
}

// OmitResult makes an increment or append return only its key, also in a ConditionError. The increment
// then need not wait for the undecided transactions on its counter, which matters on a busy account.
func OmitResult() Option {
	return Option{modifyOperation: func(operation *onelogv1.Operation) *onelogv1.Error {
		operation.OmitsResults = true
		return nil
	}}
}

// WithMin fails an increment whose result would be below minimum.
func WithMin(minimum int64) Option {
	return Option{modifyOperation: func(operation *onelogv1.Operation) *onelogv1.Error {
		return setBound("min", &operation.Min, &minimum)
	}}
}

// WithMax fails an increment whose result would be above maximum.
func WithMax(maximum int64) Option {
	return Option{modifyOperation: func(operation *onelogv1.Operation) *onelogv1.Error {
		return setBound("max", &operation.Max, &maximum)
	}}
}

// WithIdempotencyKey identifies a write within its partition key for 24 hours.
// A repeat, from any client, returns the first result and changes nothing.
func WithIdempotencyKey(key string) Option {
	return Option{modifyRequest: func(message *onelogv1.Request) *onelogv1.Error {
		if earlier := message.Idempotency.GetKey(); earlier != nil && string(earlier) != key {
			return newConflictError("the idempotency key", strconv.Quote(string(earlier)), strconv.Quote(key))
		}
		message.Idempotency = &onelogv1.Idempotency{Key: []byte(key), RetentionMs: message.Idempotency.GetRetentionMs()}
		return nil
	}}
}

// WithRetention sets the minimum time for which the idempotency key is kept.
func WithRetention(retention time.Duration) Option {
	return Option{modifyRequest: func(message *onelogv1.Request) *onelogv1.Error {
		if message.Idempotency == nil {
			message.Idempotency = &onelogv1.Idempotency{}
		}
		return setDuration("retention", &message.Idempotency.RetentionMs, retention)
	}}
}

// Consistency selects the replicas that may serve a read.
type Consistency = onelogv1.Consistency

const (
	// Linearizable reads are served by the leader. This is the default.
	Linearizable = onelogv1.Consistency_CONSISTENCY_LINEARIZABLE
	// Follower reads are linearizable, and served by any replica.
	Follower = onelogv1.Consistency_CONSISTENCY_FOLLOWER
	// Stale reads return the local state of any replica, at most 10 s old.
	Stale = onelogv1.Consistency_CONSISTENCY_STALE
)

// WithConsistency sets the consistency of a read. If it is repeated, the last one applies.
func WithConsistency(consistency Consistency) Option {
	return Option{modifyRequest: func(message *onelogv1.Request) *onelogv1.Error {
		if message.Scan != nil {
			message.Scan.Consistency = consistency
		} else {
			message.Consistency = consistency
		}
		return nil
	}}
}

// Reverse makes a scan return its records in descending key order.
func Reverse() Option {
	return newScanOption("Reverse", func(scan *onelogv1.ScanRequest) { scan.Reverse = true })
}

// EndBefore makes a scan return only keys below key, unless key is empty. If it is repeated, the last one applies.
func EndBefore(key string) Option {
	return newScanOption("EndBefore", func(scan *onelogv1.ScanRequest) { scan.EndBefore = []byte(key) })
}

func newScanOption(name string, modifyScan func(*onelogv1.ScanRequest)) Option {
	return Option{modifyRequest: func(message *onelogv1.Request) *onelogv1.Error {
		if message.Scan == nil {
			return request.NewInvalidError("%s applies only to a scan", name)
		}
		modifyScan(message.Scan)
		return nil
	}}
}

// applyOptions applies options to message, and to operation if that is not nil.
func applyOptions(options []Option, message *onelogv1.Request, operation *onelogv1.Operation) (failure *onelogv1.Error) {
	for _, option := range options {
		switch {
		case option.modifyRequest != nil:
			failure = option.modifyRequest(message)
		case option.modifyOperation != nil && operation != nil:
			failure = option.modifyOperation(operation)
		default:
			failure = request.NewInvalidError("a condition, bound or TTL is an option of an operation, not of a transaction or scan")
		}
		if failure != nil {
			return failure
		}
	}
	return nil
}
