package history

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"time"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	maxSearchKeyCount = 16
	// maxSearchStateCount bounds the states that one response may add to the search.
	maxSearchStateCount = 1 << 13
	// absentValue is that of an absent key. The codes of the values that are no integers follow it.
	absentValue = math.MinInt64
)

// searchState is the values of all keys after one serial order of the calls so far.
type searchState struct {
	values [maxSearchKeyCount]int64
	// orderedMask has the indexes of the running calls that the order includes.
	orderedMask uint64
}

// outcomeSearch keeps every state that some strictly serializable execution can have reached.
type outcomeSearch struct {
	keyIndexes map[string]int
	valueCodes map[string]int64
	// running has the calls that have started and not returned. runningMask has their indexes, and effectMask those that may write.
	running                 [64]searchCall
	runningMask, effectMask uint64
}

type searchCall struct {
	operations []*onelogv1.Operation
	keyIndexes []int
	response   *onelogv1.Response
}

type searchEvent struct {
	time     time.Duration
	isReturn bool
	call     *Call
}

// CheckOutcomes searches for a serial order that agrees with real time, and in which each call has its outcome, its
// failed index and its values. So it also checks what a decline implies: that each earlier condition and bound has held.
//
// The calls may use 16 keys, without expiries and conditions on versions. Scans and appends are ignored. The search
// ends at its first violation, or when too many calls are concurrent. CheckedCount has the responses until then.
func CheckOutcomes(calls History) (result CheckResult) {
	s := &outcomeSearch{keyIndexes: map[string]int{}, valueCodes: map[string]int64{}}
	states, indexes := []searchState{{}}, map[*Call]int{}
	copy(states[0].values[:], slices.Repeat([]int64{absentValue}, maxSearchKeyCount))
	for _, event := range listSearchEvents(calls) {
		if !event.isReturn {
			if s.runningMask == math.MaxUint64 {
				break
			}
			indexes[event.call] = s.startCall(event.call)
			continue
		}
		var isComplete bool
		if states, isComplete = s.endCall(states, indexes[event.call]); !isComplete {
			break
		}
		if result.CheckedCount++; len(states) == 0 {
			result.addViolation("no serial order gives this call its response: %v", event.call)
			break
		}
	}
	return result
}

// listSearchEvents orders the starts and the returns. A write with an unknown outcome never returns.
func listSearchEvents(calls History) (events []searchEvent) {
	for _, call := range calls {
		switch summary := call.Summarize(); {
		case call.Request.Scan != nil:
		case isDefinite(summary.Response):
			events = append(events, searchEvent{summary.CallTime, false, call}, searchEvent{summary.ReturnTime, true, call})
		case summary.Response.Outcome == onelogv1.Outcome_OUTCOME_UNKNOWN && call.IsWrite():
			events = append(events, searchEvent{summary.CallTime, false, call})
		}
	}
	// Calls that touch at one time are concurrent.
	getRank := map[bool]int{true: 1}
	slices.SortStableFunc(events, func(a, b searchEvent) int {
		return cmp.Or(cmp.Compare(a.time, b.time), getRank[a.isReturn]-getRank[b.isReturn])
	})
	return events
}

func (s *outcomeSearch) startCall(call *Call) (index int) {
	index = bits.TrailingZeros64(^s.runningMask)
	started := searchCall{operations: call.Request.Operations, response: call.Summarize().Response}
	for _, operation := range started.operations {
		if _, isKnown := s.keyIndexes[string(operation.Key)]; !isKnown && operation.Type != appendType {
			s.keyIndexes[string(operation.Key)] = len(s.keyIndexes)
		}
		started.keyIndexes = append(started.keyIndexes, s.keyIndexes[string(operation.Key)])
	}
	s.running[index], s.runningMask = started, s.runningMask|1<<index
	if call.IsWrite() && started.response.Outcome != onelogv1.Outcome_OUTCOME_CONDITION_FAILED {
		s.effectMask |= 1 << index
	}
	return index
}

// endCall extends each order by running calls until it includes the one at index, and returns the states of those that can.
func (s *outcomeSearch) endCall(stack []searchState, index int) (ended []searchState, isComplete bool) {
	isVisited, endedBit := map[searchState]bool{}, uint64(1)<<index
	for len(stack) > 0 && len(isVisited) < maxSearchStateCount {
		state := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		// A call without an effect loses nothing by taking the first position that explains it.
		for mask := s.runningMask &^ s.effectMask &^ state.orderedMask; mask != 0; mask &= mask - 1 {
			if next, isValid := s.executeCall(state, bits.TrailingZeros64(mask)); isValid {
				state = next
			}
		}
		if isVisited[state] {
			continue
		}
		if isVisited[state] = true; state.orderedMask&endedBit != 0 {
			ended = append(ended, searchState{state.values, state.orderedMask &^ endedBit})
			continue
		}
		for mask := s.effectMask &^ state.orderedMask; mask != 0; mask &= mask - 1 {
			if next, isValid := s.executeCall(state, bits.TrailingZeros64(mask)); isValid {
				stack = append(stack, next)
			}
		}
	}
	s.runningMask, s.effectMask = s.runningMask&^endedBit, s.effectMask&^endedBit
	return ended, len(stack) == 0
}

// executeCall reports whether the running call at callIndex gets its response in state. An unknown outcome counts as applied.
func (s *outcomeSearch) executeCall(state searchState, callIndex int) (next searchState, isValid bool) {
	call := &s.running[callIndex]
	response := call.response
	isDeclined := response.Outcome == onelogv1.Outcome_OUTCOME_CONDITION_FAILED
	state.orderedMask |= 1 << callIndex
	next = state
	for index, operation := range call.operations {
		value := &next.values[call.keyIndexes[index]]
		written, hasPassed := s.executeOperation(operation, *value)
		if !hasPassed {
			return state, isDeclined && int(response.FailedIndex) == index && s.matchValue(operation, response.Results[0], *value, true)
		}
		if *value = written; response.Outcome == onelogv1.Outcome_OUTCOME_APPLIED && !s.matchValue(operation, response.Results[index], written, false) {
			return state, false
		}
	}
	return next, !isDeclined
}

func (s *outcomeSearch) executeOperation(operation *onelogv1.Operation, value int64) (written int64, hasPassed bool) {
	switch operation.Condition {
	case onelogv1.Condition_CONDITION_NONE:
		hasPassed = true
	case onelogv1.Condition_CONDITION_ABSENT, onelogv1.Condition_CONDITION_PRESENT:
		hasPassed = (value == absentValue) == (operation.Condition == onelogv1.Condition_CONDITION_ABSENT)
	case onelogv1.Condition_CONDITION_VALUE:
		hasPassed = value == s.encodeValue(operation.ExpectedValue)
	default:
		panic(fmt.Sprintf("the search does not model condition %v", operation.Condition))
	}
	switch operation.Type {
	case onelogv1.OperationType_OPERATION_TYPE_PUT:
		return s.encodeValue(operation.Value), hasPassed
	case onelogv1.OperationType_OPERATION_TYPE_DELETE:
		return absentValue, hasPassed
	case onelogv1.OperationType_OPERATION_TYPE_INCREMENT:
		if written = operation.Delta; value != absentValue {
			written += value
		}
		return written, hasPassed && (operation.Min == nil || written >= *operation.Min) && (operation.Max == nil || written <= *operation.Max)
	default:
		return value, hasPassed
	}
}

// matchValue reports whether result agrees with the value of the operation's key.
func (s *outcomeSearch) matchValue(operation *onelogv1.Operation, result *onelogv1.Result, value int64, hasFailed bool) bool {
	switch isIncrement := operation.Type == onelogv1.OperationType_OPERATION_TYPE_INCREMENT; {
	case operation.Type == appendType, isIncrement && result.Version == 0:
		// The result may be omitted.
		return true
	case isIncrement:
		return result.Counter == value
	case result.Version != 0 && returnsValue(operation, hasFailed):
		return s.encodeValue(result.Value) == value
	default:
		return (result.Version == 0) == (value == absentValue)
	}
}

func (s *outcomeSearch) encodeValue(value []byte) int64 {
	code, isKnown := s.valueCodes[string(value)]
	if !isKnown {
		var err error
		if code, err = strconv.ParseInt(string(value), 10, 64); err != nil {
			code = absentValue + 1 + int64(len(s.valueCodes))
		}
		s.valueCodes[string(value)] = code
	}
	return code
}
