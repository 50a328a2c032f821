package kv

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

type modelRecord struct {
	value              string
	version, expiresAt uint64
}

// model executes requests one at a time on a map.
type model struct {
	records     map[string]modelRecord
	lastVersion uint64
}

// executeOperations expires records by shardTime. A TTL counts from the request's own
// time, which is later while an entry stays open. An append may skip versions, so it takes its version from actual if that is allowed.
func (m *model) executeOperations(operations []*onelogv1.Operation, shardTime, requestTime uint64, actual *onelogv1.Response) *onelogv1.Response {
	records, version := maps.Clone(m.records), m.lastVersion
	maps.DeleteFunc(records, func(_ string, r modelRecord) bool { return r.expiresAt != 0 && r.expiresAt <= shardTime })
	response := &onelogv1.Response{Outcome: onelogv1.Outcome_OUTCOME_APPLIED}
	for index, operation := range operations {
		key := string(operation.Key)
		current, present := records[key]
		failed := &onelogv1.Response{
			Outcome: onelogv1.Outcome_OUTCOME_CONDITION_FAILED, FailedIndex: uint32(index),
			Results: []*onelogv1.Result{{Version: current.version}},
		}
		if current.version > m.lastVersion {
			failed.Results[0].Version = request.UnassignedVersion
		}
		refuse := func(code onelogv1.ErrorCode) *onelogv1.Response {
			return &onelogv1.Response{Outcome: onelogv1.Outcome_OUTCOME_NOT_APPLIED, FailedIndex: uint32(index), Error: &onelogv1.Error{Code: code}}
		}
		switch condition := operation.Condition; {
		case condition == onelogv1.Condition_CONDITION_ABSENT && present, condition == onelogv1.Condition_CONDITION_PRESENT && !present:
			return failed
		case condition == onelogv1.Condition_CONDITION_VERSION && current.version != operation.ExpectedVersion,
			condition == onelogv1.Condition_CONDITION_VALUE && (!present || current.value != string(operation.ExpectedValue)):
			failed.Results[0].Value = []byte(current.value)
			return failed
		}
		result := &onelogv1.Result{}
		switch operation.Type {
		case onelogv1.OperationType_OPERATION_TYPE_GET:
			result = &onelogv1.Result{Value: []byte(current.value), Version: current.version, ExpiresAtMs: current.expiresAt}
		case onelogv1.OperationType_OPERATION_TYPE_DELETE:
			delete(records, key)
		case request.Check:
			result.Version = current.version
		case request.Append:
			if index < len(actual.Results) && actual.Outcome == request.Applied {
				version = max(version, actual.Results[index].Version-1)
			}
			for isPresent := true; isPresent; {
				key = fmt.Sprintf("%s%020d", operation.Key, version+1)
				_, isPresent = records[key]
				isPresent = isPresent || slices.ContainsFunc(operations, func(other *onelogv1.Operation) bool { return string(other.Key) == key })
				if isPresent {
					version++
				}
			}
			result.Key = []byte(key)
			fallthrough
		case onelogv1.OperationType_OPERATION_TYPE_PUT:
			version++
			next := modelRecord{value: string(operation.Value), version: version}
			if operation.TtlMs != 0 {
				next.expiresAt = max(shardTime, requestTime) + operation.TtlMs
			}
			records[key], result.Version = next, version
		case onelogv1.OperationType_OPERATION_TYPE_INCREMENT:
			counter := new(big.Int)
			if _, valid := counter.SetString(current.value, 10); !present {
				counter = new(big.Int)
			} else if !valid {
				return refuse(onelogv1.ErrorCode_ERROR_CODE_NOT_INTEGER)
			}
			sum := new(big.Int).Add(counter, big.NewInt(operation.Delta))
			if !sum.IsInt64() {
				return refuse(onelogv1.ErrorCode_ERROR_CODE_OVERFLOW)
			}
			if (operation.Min != nil && sum.Int64() < *operation.Min) || (operation.Max != nil && sum.Int64() > *operation.Max) {
				failed.Results[0].Counter = counter.Int64()
				return failed
			}
			version++
			if !present && operation.TtlMs != 0 {
				current.expiresAt = max(shardTime, requestTime) + operation.TtlMs
			}
			records[key] = modelRecord{value: sum.String(), version: version, expiresAt: current.expiresAt}
			result.Version, result.Counter = version, sum.Int64()
		}
		response.Results = append(response.Results, result)
	}
	m.records, m.lastVersion = records, version
	return response
}

func drawOperation(t *rapid.T, m *model) *onelogv1.Operation {
	values := rapid.SampledFrom([]string{"", "7", "-3", "text", strings.Repeat("too large to cache", 10)})
	operation := &onelogv1.Operation{
		Type: onelogv1.OperationType(rapid.IntRange(1, 6).Draw(t, "type")),
		Key:  fmt.Appendf(nil, "{p}/%d", rapid.IntRange(0, 2).Draw(t, "key")),
	}
	if operation.Type != request.Append && rapid.IntRange(0, 2).Draw(t, "names appended key") == 0 {
		operation.Key = fmt.Appendf(operation.Key, "%020d", max(int(m.lastVersion)+rapid.IntRange(-2, 6).Draw(t, "digits"), 0))
	}
	switch operation.Type {
	case request.Append:
		operation.Value, operation.TtlMs = []byte(values.Draw(t, "value")), rapid.Uint64Range(0, 3).Draw(t, "ttl")*10
	case onelogv1.OperationType_OPERATION_TYPE_INCREMENT:
		operation.TtlMs = rapid.Uint64Range(0, 3).Draw(t, "ttl") * 10
		if rapid.IntRange(0, 3).Draw(t, "if_present") == 0 {
			operation.Condition = onelogv1.Condition_CONDITION_PRESENT
		}
		operation.Delta = rapid.SampledFrom([]int64{0, 1, -5, math.MaxInt64, math.MinInt64}).Draw(t, "delta")
		operation.Min = rapid.Ptr(rapid.Int64Range(-5, 5), true).Draw(t, "min")
		operation.Max = rapid.Ptr(rapid.Int64Range(0, 10), true).Draw(t, "max")
	case onelogv1.OperationType_OPERATION_TYPE_PUT:
		operation.Value, operation.TtlMs = []byte(values.Draw(t, "value")), rapid.Uint64Range(0, 3).Draw(t, "ttl")*10
		fallthrough
	case request.Delete, request.Check:
		operation.Condition = onelogv1.Condition(rapid.IntRange(0, 4).Draw(t, "condition"))
		if operation.Type == request.Check {
			operation.Condition = max(operation.Condition, onelogv1.Condition_CONDITION_ABSENT)
		}
		operation.ExpectedValue = []byte(values.Draw(t, "expected"))
		operation.ExpectedVersion = m.records[string(operation.Key)].version + rapid.Uint64Range(0, 1).Draw(t, "offset")
	}
	return operation
}

func requireEqualResponses(t require.TestingT, expected, actual *onelogv1.Response) {
	expected, actual = expected.CloneVT(), actual.CloneVT()
	for _, response := range []*onelogv1.Response{expected, actual} {
		response.IsReplayed = false
		if response.Error != nil {
			response.Error.Message = ""
		}
	}
	require.True(t, expected.EqualVT(actual), "expected %v, actual %v", expected, actual)
}

// Fetches, entry boundaries, application, flushes and restarts interleave
// freely. None of them may change a response.
func TestEvaluator_MatchesSequentialModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shard, expected := newTestShard(t), &model{records: map[string]modelRecord{}}
		var requests []*onelogv1.Request
		var unfinished []*Task
		firstResponses := map[*onelogv1.Request]*onelogv1.Response{}
		// resolvedRequests is indexed by the request of a resolve.
		resolvedRequests := map[*onelogv1.Request]*onelogv1.Request{}

		evaluate := func(task *Task) {
			response := shard.evaluator.EvaluateRequest(task, shard.now, &shard.scratch)
			if response == nil {
				shard.fetchRecords(task)
				unfinished = append(unfinished, task)
				return
			}
			if resolved := resolvedRequests[task.Request]; resolved != nil {
				if firstResponses[resolved] == nil {
					firstResponses[resolved] = NewRefusal(onelogv1.ErrorCode_ERROR_CODE_CANCELLED, "")
				}
				require.Equal(t, request.Applied, response.Outcome)
				requireEqualResponses(t, firstResponses[resolved], &onelogv1.Response{
					Outcome: response.Resolution.Outcome, Error: response.Resolution.Error, Results: response.Results, FailedIndex: response.FailedIndex,
				})
				return
			}
			first := firstResponses[task.Request]
			isReplayed := first != nil && task.hasIdempotencyKey() && first.Error.GetCode() != onelogv1.ErrorCode_ERROR_CODE_CANCELLED
			require.Equal(t, isReplayed, response.IsReplayed)
			if first == nil || !task.IsWrite() {
				firstResponses[task.Request] = expected.executeOperations(task.Request.Operations, shard.evaluator.time.Deadline, shard.now, response)
			}
			requireEqualResponses(t, firstResponses[task.Request], response)
		}
		t.Repeat(map[string]func(*rapid.T){
			"request": func(t *rapid.T) {
				request := &onelogv1.Request{}
				for range rapid.IntRange(1, 3).Draw(t, "count") {
					request.Operations = append(request.Operations, drawOperation(t, expected))
				}
				if requests = append(requests, request); rapid.Bool().Draw(t, "session") {
					request.Session = &onelogv1.Session{ClientId: 9, Sequence: uint64(len(requests)), FirstUnanswered: 1, ExpiresAtMs: 1_000_000}
				} else {
					request.Idempotency = &onelogv1.Idempotency{Key: fmt.Append(nil, len(requests))}
				}
				if rapid.IntRange(0, 4).Draw(t, "delayed") > 0 {
					evaluate(newTask(request))
				}
			},
			"resolve": func(t *rapid.T) {
				if len(requests) == 0 {
					return
				}
				if resolved := rapid.SampledFrom(requests).Draw(t, "request"); resolved.Idempotency != nil && !request.IsRead(resolved) {
					resolve := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Resolve, Key: []byte("{p}")}}, Idempotency: resolved.Idempotency}
					resolvedRequests[resolve] = resolved
					evaluate(newTask(resolve))
				}
			},
			"retry": func(t *rapid.T) {
				if len(requests) > 0 {
					evaluate(newTask(rapid.SampledFrom(requests).Draw(t, "request")))
				}
			},
			"resume": func(*rapid.T) {
				tasks := unfinished
				unfinished = nil
				for _, task := range tasks {
					evaluate(task)
				}
			},
			// A restart empties the table again.
			"fill session table": func(*rapid.T) { shard.state.sessions.size += maxSessionTableSize },
			"seal":               func(*rapid.T) { shard.sealEntry() },
			"apply":              func(*rapid.T) { shard.applyNext() },
			"flush":              func(*rapid.T) { shard.advanceFlush() },
			"drain":              func(*rapid.T) { shard.flushAll() },
			"clock":              func(t *rapid.T) { shard.now = uint64(int64(shard.now) + rapid.Int64Range(-5, 15).Draw(t, "step")) },
			"restart": func(*rapid.T) {
				shard.applyAll()
				before := shard.state.Export()
				shard.restartShard()
				require.True(t, before.EqualVT(shard.state.Export()))
				unfinished = nil
			},
		})
		shard.applyAll()
		require.Empty(t, shard.evaluator.overlay)
		require.Empty(t, shard.evaluator.pendingResults)
	})
}
