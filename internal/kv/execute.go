package kv

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxResultBytes bounds the values in one response, and so the size of an entry.
const maxResultBytes = request.MaxResultSize

// write is the new record of the key of one operation.
type write struct {
	operationIndex int
	record         keyspace.Record
}

// ResponseMemory holds a response with up to one result.
type ResponseMemory struct {
	response onelogv1.Response
	result   onelogv1.Result
	results  [1]*onelogv1.Result
}

func (m *ResponseMemory) buildResponse(outcome onelogv1.Outcome, resultCount int) *onelogv1.Response {
	m.response = onelogv1.Response{Outcome: outcome}
	if resultCount == 1 {
		m.result, m.results[0], m.response.Results = onelogv1.Result{}, &m.result, m.results[:]
	}
	return &m.response
}

// SetResponseMemory lets each evaluation of the task overwrite memory with its response.
func (t *Task) SetResponseMemory(memory *ResponseMemory) { t.responseMemory = memory }

// newAppliedResponse returns a response with resultCount empty results.
func (t *Task) newAppliedResponse(resultCount int) *onelogv1.Response {
	if t.responseMemory != nil && resultCount <= 1 {
		return t.responseMemory.buildResponse(request.Applied, resultCount)
	}
	return newResponse(request.Applied, resultCount)
}

func newResponse(outcome onelogv1.Outcome, resultCount int) *onelogv1.Response {
	switch resultCount {
	case 1:
		return new(ResponseMemory).buildResponse(outcome, resultCount)
	case 2:
		// A transfer needs one allocation.
		memory := &struct {
			response onelogv1.Response
			results  [2]onelogv1.Result
			pointers [2]*onelogv1.Result
		}{}
		memory.pointers = [...]*onelogv1.Result{&memory.results[0], &memory.results[1]}
		memory.response.Outcome, memory.response.Results = outcome, memory.pointers[:]
		return &memory.response
	}
	response := &onelogv1.Response{Outcome: outcome, Results: make([]*onelogv1.Result, resultCount)}
	results := make([]onelogv1.Result, resultCount)
	for index := range results {
		response.Results[index] = &results[index]
	}
	return response
}

// NewRefusal returns a response with the outcome "not applied".
func NewRefusal(code onelogv1.ErrorCode, message string) *onelogv1.Response {
	return &onelogv1.Response{
		Outcome: onelogv1.Outcome_OUTCOME_NOT_APPLIED,
		Error:   &onelogv1.Error{Code: code, Message: message},
	}
}

// NewTransientRefusal returns an overloaded or unavailable response with the outcome "not applied".
func NewTransientRefusal(reason onelogv1.RefusalReason, message string) *onelogv1.Response {
	return request.NewRefusal(0, request.NewRefusalError(reason, message))
}

// NewUnknown returns a response with the outcome "unknown".
func NewUnknown(code onelogv1.ErrorCode, message string) *onelogv1.Response {
	response := NewRefusal(code, message)
	response.Outcome = onelogv1.Outcome_OUTCOME_UNKNOWN
	return response
}

// executeOperations runs the operations of task on scratch.records at time. It leaves the changes in
// scratch.writes, with versions from lastVersion+1 on. Unless the outcome is applied, there are none.
// The results of the operations in other shards come from their votes.
func executeOperations(task *Task, time requestTime, lastVersion uint64, scratch *Scratch) *onelogv1.Response {
	operations := task.Request.Operations
	scratch.writes, scratch.counters = scratch.writes[:0], scratch.counters[:0]
	response := task.newAppliedResponse(len(operations))
	resultBytes := 0
	for index, operation := range operations {
		current, isUncommitted := scratch.records[index], false
		for _, earlier := range scratch.writes {
			// The key of an append is a prefix, and no operation names the key of its record.
			if other := operations[earlier.operationIndex]; bytes.Equal(other.Key, operation.Key) && other.Type != request.Append {
				current, isUncommitted = earlier.record, true
			}
		}
		if current.IsExpired(time.deadline) {
			current = keyspace.Record{}
		}

		var next keyspace.Record
		var failure *onelogv1.Response
		result, usage := response.Results[index], &task.lookups[index]
		if usage.isRemote {
			failure = task.copyVote(index, result)
		} else {
			next, failure = executeOperation(operation, current, time, result, scratch)
		}
		if operation.Type == request.Append && !usage.isRemote {
			lastVersion = scratch.appendVersions[index] - 1
			result.Key = appendDigits(slices.Clip(operation.Key), lastVersion+1)
		}
		if resultBytes += len(result.Key) + len(result.Value); resultBytes > maxResultBytes {
			failure = NewRefusal(onelogv1.ErrorCode_ERROR_CODE_TOO_LARGE,
				fmt.Sprintf("the values read are at least %d bytes, the limit is %d", resultBytes, maxResultBytes))
		}
		if failure != nil {
			// The versions of the discarded writes go to later requests.
			if isUncommitted && current.Version != 0 && len(failure.Results) > 0 {
				failure.Results[0].Version = request.UnassignedVersion
			}
			if usage.omitsResult && len(failure.Results) > 0 {
				*failure.Results[0] = onelogv1.Result{IsOmitted: true}
			}
			scratch.writes = scratch.writes[:0]
			failure.FailedIndex = uint32(index)
			return failure
		}
		switch {
		case request.IsReadOperation(operation) || usage.isRemote:
			result.IsOmitted = usage.omitsResult
			continue
		case operation.Type != onelogv1.OperationType_OPERATION_TYPE_DELETE:
			lastVersion++
			next.Version, result.Version = lastVersion, lastVersion
		}
		if usage.omitsResult {
			*result = onelogv1.Result{IsOmitted: true}
		}
		scratch.writes = append(scratch.writes, write{operationIndex: index, record: next})
	}
	return response
}

// copyVote sets the result of an operation in another shard, or returns the response that ends the request.
func (t *Task) copyVote(index int, result *onelogv1.Result) *onelogv1.Response {
	voted, failure := t.Transaction.GetVote(index)
	result.Version, result.Value, result.ExpiresAtMs = voted.GetVersion(), voted.GetValue(), voted.GetExpiresAtMs()
	return failure
}

// executeOperation returns the key's next record without its version, or the
// response that ends the request.
func executeOperation(
	operation *onelogv1.Operation, current keyspace.Record, time requestTime, result *onelogv1.Result, scratch *Scratch,
) (keyspace.Record, *onelogv1.Response) {
	if !checkCondition(operation, current) {
		failure := newResponse(onelogv1.Outcome_OUTCOME_CONDITION_FAILED, 1)
		failure.Results[0].Version = current.Version
		if operation.Condition == onelogv1.Condition_CONDITION_VERSION || operation.Condition == onelogv1.Condition_CONDITION_VALUE {
			failure.Results[0].Value = bytes.Clone(current.Value)
		}
		return keyspace.Record{}, failure
	}
	switch operation.Type {
	case onelogv1.OperationType_OPERATION_TYPE_GET:
		result.Version, result.Value, result.ExpiresAtMs = current.Version, bytes.Clone(current.Value), GetVisibleExpiry(current)
	case request.Check:
		result.Version = current.Version
	case request.Put, request.PutWithOnExpiry, request.Append:
		return newPutRecord(operation, time), nil
	case onelogv1.OperationType_OPERATION_TYPE_INCREMENT:
		return executeIncrement(operation, current, time, result, scratch)
	}
	return keyspace.Record{}, nil
}

// newPutRecord returns the record of a put, without its version.
func newPutRecord(operation *onelogv1.Operation, time requestTime) keyspace.Record {
	next := keyspace.Record{Value: operation.Value, ExpiresAt: operation.ExpiresAtMs}
	if operation.TtlMs != 0 {
		next.ExpiresAt = time.getExpiry(operation.TtlMs)
	} else if time.isDelayedExpiry(next.ExpiresAt) && len(operation.Imported.GetIdempotencyKey()) == 0 {
		// The delay protects running TTLs, and this time has passed.
		next.ExpiresAt = time.deadline
	}
	if operation.Type == request.PutWithOnExpiry {
		next.ExpiresAt, next.Extension = 0, encodeExtension(next.ExpiresAt, operation)
	}
	return next
}

func checkCondition(operation *onelogv1.Operation, current keyspace.Record) bool {
	switch operation.Condition {
	case onelogv1.Condition_CONDITION_ABSENT:
		return current.Version == 0
	case onelogv1.Condition_CONDITION_PRESENT:
		return current.Version != 0
	case onelogv1.Condition_CONDITION_VERSION:
		return current.Version == operation.ExpectedVersion
	case onelogv1.Condition_CONDITION_VALUE:
		return current.Version != 0 && bytes.Equal(current.Value, operation.ExpectedValue)
	case onelogv1.Condition_CONDITION_VERSION_IN:
		return slices.Contains(operation.ExpectedVersions, current.Version)
	case onelogv1.Condition_CONDITION_VERSION_NOT_IN:
		return !slices.Contains(operation.ExpectedVersions, current.Version)
	default:
		return true
	}
}

// parseCounter returns 0 for an absent record.
func parseCounter(record keyspace.Record) (int64, error) {
	if record.Version == 0 {
		return 0, nil
	}
	return strconv.ParseInt(aliasString(record.Value), 10, 64)
}

func executeIncrement(
	operation *onelogv1.Operation, current keyspace.Record, time requestTime, result *onelogv1.Result, scratch *Scratch,
) (keyspace.Record, *onelogv1.Response) {
	counter, err := parseCounter(current)
	if err != nil {
		return keyspace.Record{}, NewRefusal(onelogv1.ErrorCode_ERROR_CODE_NOT_INTEGER,
			fmt.Sprintf("the value (%d bytes) is not a signed 64-bit decimal integer", len(current.Value)))
	}
	sum := counter + operation.Delta
	if (sum > counter) != (operation.Delta > 0) {
		return keyspace.Record{}, NewRefusal(onelogv1.ErrorCode_ERROR_CODE_OVERFLOW,
			fmt.Sprintf("adding delta %d overflows the signed 64-bit counter", operation.Delta))
	}
	if (operation.Min != nil && sum < *operation.Min) || (operation.Max != nil && sum > *operation.Max) {
		failure := newResponse(onelogv1.Outcome_OUTCOME_CONDITION_FAILED, 1)
		failure.Results[0].Version, failure.Results[0].Counter = current.Version, counter
		return keyspace.Record{}, failure
	}
	if current.Version == 0 && operation.TtlMs != 0 {
		current.ExpiresAt = time.getExpiry(operation.TtlMs)
	}
	result.Counter = sum
	start := len(scratch.counters)
	scratch.counters = strconv.AppendInt(scratch.counters, sum, 10)
	return keyspace.Record{Value: scratch.counters[start:], ExpiresAt: current.ExpiresAt, Extension: keepExtension(current)}, nil
}
