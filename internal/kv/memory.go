package kv

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/budget"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shardtime"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// The values of a request's operations fit maxResultBytes unless one exceeds largeValueSize.
	largeValueSize = maxResultBytes / request.MaxOperationCount
	// maxCopiedBytes is what executeOperations copies at most, before it refuses.
	maxCopiedBytes = maxResultBytes + request.MaxValueSize
	maxCounterSize = len("-9223372036854775808")
)

// resultMemory is a task's reservation for the records that it reads and for its
// results. Sizes are those of request.GetResultSize.
//
// A task never waits for memory. If it lacks some, it ends before it has any effect,
// with a refusal that names the size to reserve for the next attempt.
type resultMemory struct {
	// account is nil for the node's own requests.
	account *budget.Account
	// The caller has reserved initialSize, and the task the rest of reservedSize.
	initialSize, reservedSize int32
	// requiredSize is not 0 once a reservation has failed.
	requiredSize int32
}

// SetAccount makes the task charge its results beyond reservedSize to account.
func (t *Task) SetAccount(account *budget.Account, reservedSize int) {
	t.resultMemory = resultMemory{account: account, initialSize: int32(reservedSize), reservedSize: int32(reservedSize)}
}

// ReleaseMemory drops the task's records, which the other tasks of its batch would
// keep alive, and releases what it has reserved.
func (t *Task) ReleaseMemory() {
	t.dropRecords()
	t.expiries, t.commit, t.Transaction = nil, nil, nil
	if t.reservedSize != t.initialSize {
		t.account.Release(request.GetResultCharge(int(t.reservedSize)) - request.GetResultCharge(int(t.initialSize)))
	}
}

// reserveResults reports whether the task may hold size, of about expectedSize in the end.
func (t *Task) reserveResults(size, expectedSize int) bool {
	return size <= request.SmallResultSize || t.growReservation(size, max(size, expectedSize))
}

func (t *Task) growReservation(size, expectedSize int) bool {
	if limit := int(t.Request.MaxResultSize); limit != 0 && size > limit {
		t.requiredSize = int32(expectedSize)
		return false
	} else if limit != 0 {
		expectedSize = min(expectedSize, limit)
	}
	reservedSize := int(t.reservedSize)
	if size <= reservedSize || t.account == nil {
		return true
	}
	// Doubling keeps a scan from taking the budget's lock for each record.
	size = max(size, min(2*reservedSize, expectedSize))
	if !t.account.TryAcquire(request.GetResultCharge(size) - request.GetResultCharge(reservedSize)) {
		t.requiredSize = int32(expectedSize)
		return false
	}
	t.reservedSize = int32(size)
	return true
}

// ReserveResponse covers a session's stored response, whose size is unknown before evaluation.
func (t *Task) ReserveResponse(response *onelogv1.Response) bool {
	return t.reserveResults(request.GetResultSize(response), 0)
}

// ReserveVotes covers the votes of a transaction, whose parts have asked for size. The coordinator stops near the limit of the results.
func (t *Task) ReserveVotes(size int) bool { return t.reserveResults(min(size, maxCopiedBytes), 0) }

// LacksMemory reports whether the task must end with NewMemoryRefusal.
func (t *Task) LacksMemory() bool { return t.requiredSize != 0 }

// NewMemoryRefusal returns the response of a task that lacks memory.
func (t *Task) NewMemoryRefusal() *onelogv1.Response {
	response := NewRefusal(onelogv1.ErrorCode_ERROR_CODE_RESULT_LIMIT, fmt.Sprintf("the results need up to %d bytes", t.requiredSize))
	response.Error.RequiredResultSize = uint32(t.requiredSize)
	return response
}

// estimateResults returns an upper bound of the results of a task with resolved records.
func (t *Task) estimateResults(records []keyspace.Record) int {
	operations := t.Request.Operations
	valueBytes, maxWrittenSize := 0, maxCounterSize
	for index, operation := range operations {
		if request.CopiesValue(operation) {
			valueBytes += max(len(records[index].Value), maxWrittenSize)
		}
		if operation.Type == request.Append {
			valueBytes += len(operation.Key) + request.AppendDigitCount
		} else {
			maxWrittenSize = max(maxWrittenSize, len(operation.Value))
		}
	}
	if t.Transaction != nil {
		valueBytes += t.Transaction.GetVoteBytes()
	}
	for _, stored := range records[len(operations):] {
		valueBytes = max(valueBytes, len(stored.Value))
	}
	return len(operations)*request.ResultOverhead + min(valueBytes, maxCopiedBytes)
}

// mayExpire reports whether an evaluation at time, advanced to now, can find record expired.
func mayExpire(record keyspace.Record, time *shardtime.Time, now uint64) bool {
	return record.IsExpired(now) || time.HasExpired(keyspace.KindData, record)
}

// endsExecution reports whether execution cannot get past the operation at index,
// given its large, live record. Later operations then need no records, so a request holds
// about maxResultBytes rather than 128 values. It adds a get's value to readBytes.
func (t *Task) endsExecution(index int, record keyspace.Record, readBytes *int) bool {
	operations := t.Request.Operations
	operation := operations[index]
	if slices.ContainsFunc(operations[:index], func(earlier *onelogv1.Operation) bool {
		return !request.IsReadOperation(earlier) && bytes.Equal(earlier.Key, operation.Key)
	}) {
		return false
	}
	switch operation.Type {
	case request.Get:
		*readBytes += len(record.Value)
		return *readBytes > maxResultBytes
	case request.Increment:
		_, err := parseCounter(record)
		return err != nil
	default:
		return !checkCondition(operation, record)
	}
}

// trimRecord removes a large value from the record of lookups[index], if its
// operation needs only the version.
func (t *Task) trimRecord(index int, encoded []byte) []byte {
	if len(encoded) <= largeValueSize || !t.lookups[index].name.isOperation() || !t.needsOnlyVersion(index, encoded) {
		return encoded
	}
	record, _ := keyspace.DecodeRecord(encoded)
	record.Value = nil
	return keyspace.AppendRecord(nil, record)
}

// needsOnlyVersion reports whether the operation at index ignores the value of its record.
func (t *Task) needsOnlyVersion(index int, encoded []byte) bool {
	operation := t.Request.Operations[index]
	record, err := keyspace.DecodeRecord(encoded)
	return err == nil && operation.Type != request.Increment && operation.Condition != onelogv1.Condition_CONDITION_NONE &&
		operation.Condition != onelogv1.Condition_CONDITION_VALUE && checkCondition(operation, record)
}
