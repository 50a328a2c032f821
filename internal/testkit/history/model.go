package history

import (
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"strconv"

	"github.com/anishathalye/porcupine"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// record is the model of one key. It shares no code with the store.
type record struct {
	isPresent bool
	value     string
	// version is the highest version that a response has revealed. It remains
	// after a delete, because versions are never reused.
	version uint64
	// isVersionHidden means that a write with an unknown outcome has given the
	// record a version above the field version.
	isVersionHidden bool
}

// partitionState is the model of one partition key.
type partitionState struct {
	records [modelKeyCount]record
	entries entryList
}

// revealVersion reports whether the record can have this version, and stores it.
func (r *record) revealVersion(version uint64) bool {
	switch {
	case !r.isPresent:
		return version == 0
	case r.isVersionHidden && version > r.version:
		r.version, r.isVersionHidden = version, false
		return true
	default:
		return !r.isVersionHidden && version == r.version
	}
}

func (r *record) getCounter() int64 {
	counter, _ := strconv.ParseInt(r.value, 10, 64) // an absent record counts as 0
	return counter
}

// satisfiesCondition evaluates the condition and the bounds of operation. An
// expected version was revealed before the call, so a hidden one differs from it.
func (r *record) satisfiesCondition(operation *onelogv1.Operation) bool {
	switch operation.Condition {
	case onelogv1.Condition_CONDITION_ABSENT:
		return !r.isPresent
	case onelogv1.Condition_CONDITION_PRESENT:
		if !r.isPresent {
			return false
		}
	case onelogv1.Condition_CONDITION_VERSION:
		if !r.isPresent {
			return operation.ExpectedVersion == 0
		}
		return !r.isVersionHidden && r.version == operation.ExpectedVersion
	case onelogv1.Condition_CONDITION_VALUE:
		return r.isPresent && r.value == string(operation.ExpectedValue)
	}
	if operation.Type != onelogv1.OperationType_OPERATION_TYPE_INCREMENT {
		return true
	}
	sum := r.getCounter() + operation.Delta
	return (operation.Min == nil || sum >= *operation.Min) && (operation.Max == nil || sum <= *operation.Max)
}

func (r *record) applyOperation(operation *onelogv1.Operation) {
	switch operation.Type {
	case onelogv1.OperationType_OPERATION_TYPE_PUT:
		*r = record{true, string(operation.Value), r.version, true}
	case onelogv1.OperationType_OPERATION_TYPE_INCREMENT:
		*r = record{true, strconv.FormatInt(r.getCounter()+operation.Delta, 10), r.version, true}
	case onelogv1.OperationType_OPERATION_TYPE_DELETE:
		*r = record{version: r.version}
	}
}

// matchResult reports whether result describes the record, and reveals its version.
func (r *record) matchResult(operation *onelogv1.Operation, result *onelogv1.Result, hasFailed bool) bool {
	if operation.Type == onelogv1.OperationType_OPERATION_TYPE_INCREMENT && result.Counter != r.getCounter() {
		return false
	}
	if returnsValue(operation, hasFailed) && string(result.Value) != r.value {
		return false
	}
	return r.revealVersion(result.Version)
}

func returnsValue(operation *onelogv1.Operation, hasFailed bool) bool {
	return operation.Type == onelogv1.OperationType_OPERATION_TYPE_GET ||
		hasFailed && (operation.Condition == onelogv1.Condition_CONDITION_VERSION || operation.Condition == onelogv1.Condition_CONDITION_VALUE)
}

// stepOperations returns whether response is possible in state, and the next state.
func stepOperations(state partitionState, request *onelogv1.Request, response *onelogv1.Response) (bool, partitionState) {
	isApplied := response.Outcome == onelogv1.Outcome_OUTCOME_APPLIED
	if isApplied && len(response.Results) != len(request.Operations) {
		return false, state
	}
	next := state
	for index, operation := range request.Operations {
		if operation.Type == appendType {
			var result *onelogv1.Result
			if isApplied {
				result = response.Results[index]
			}
			isValid := next.entries.appendValue(operation, result)
			if !isValid {
				return false, state
			}
			continue
		}
		keyIndex := getKeyIndex(operation.Key)
		if keyIndex == leaseKey {
			continue
		}
		current := &next.records[keyIndex]
		if !current.satisfiesCondition(operation) {
			if !isDefinite(response) {
				return true, state
			}
			isValid := !isApplied && int(response.FailedIndex) == index && len(response.Results) == 1 &&
				state.records[keyIndex].matchResult(operation, response.Results[0], true)
			return isValid, state
		}
		current.applyOperation(operation)
		if isApplied && !current.matchResult(operation, response.Results[index], false) {
			return false, state
		}
	}
	return response.Outcome != onelogv1.Outcome_OUTCOME_CONDITION_FAILED, next
}

func stepScan(state partitionState, scan *onelogv1.ScanRequest, response *onelogv1.Response) (bool, partitionState) {
	if isEntryScan(scan) {
		return state.entries.matchScan(scan, response), state
	}
	results := listAscending(scan, response)
	for keyIndex := range state.records {
		if current := &state.records[keyIndex]; current.isPresent {
			if len(results) == 0 || getKeyIndex(results[0].Key) != keyIndex ||
				string(results[0].Value) != current.value || !current.revealVersion(results[0].Version) {
				return false, state
			}
			results = results[1:]
		}
	}
	return len(results) == 0, state
}

// listAscending returns the results of a scan in the order that a forward scan would have.
func listAscending(scan *onelogv1.ScanRequest, response *onelogv1.Response) []*onelogv1.Result {
	if !scan.Reverse {
		return response.Results
	}
	results := slices.Clone(response.Results)
	slices.Reverse(results)
	return results
}

func newModel() porcupine.Model {
	hashSeed := maphash.MakeSeed()
	return porcupine.Model{
		Init: func() any { return partitionState{} },
		Step: func(state, input, output any) (bool, any) {
			request, response := input.(*onelogv1.Request), output.(*onelogv1.Response)
			if request.Scan != nil {
				return stepScan(state.(partitionState), request.Scan, response)
			}
			return stepOperations(state.(partitionState), request, response)
		},
		Hash:              func(state any) uint64 { return maphash.Comparable(hashSeed, state.(partitionState)) },
		DescribeOperation: func(input, output any) string { return fmt.Sprintf("%v -> %v", input, output) },
		DescribeState:     func(state any) string { return fmt.Sprintf("%+v", state) },
	}
}

// convertCalls returns the calls that linearizability constrains. A write with
// an unknown outcome never returns, so it may take effect at any later point,
// including after all other calls. A write that was not applied is omitted, so
// any effect of it is a violation.
func convertCalls(calls History) []porcupine.Operation {
	var operations []porcupine.Operation
	for _, call := range calls {
		summary := call.Summarize()
		if call.IsWrite() && summary.Response.Outcome == onelogv1.Outcome_OUTCOME_UNKNOWN {
			summary.ReturnTime = math.MaxInt64 / 2
		} else if !isDefinite(summary.Response) || getConsistency(call.Request) == onelogv1.Consistency_CONSISTENCY_STALE {
			continue
		}
		operations = append(operations, porcupine.Operation{
			ClientId: call.WorkerIndex % workersPerGroup,
			Input:    call.Request, Call: int64(summary.CallTime),
			Output: summary.Response, Return: int64(summary.ReturnTime),
		})
	}
	return operations
}
