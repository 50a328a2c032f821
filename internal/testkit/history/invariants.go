package history

import (
	"bytes"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Each check in this file receives the calls of one partition key.

// observation is the state of one key, as a response revealed it.
type observation struct {
	key      []byte
	version  uint64
	value    []byte
	hasValue bool
	isWrite  bool // the request produced this state
}

func listObservations(request *onelogv1.Request, response *onelogv1.Response) []observation {
	var observations []observation
	hasFailed := response.Outcome == onelogv1.Outcome_OUTCOME_CONDITION_FAILED
	for index, result := range response.Results {
		if hasFailed {
			index = int(response.FailedIndex)
		}
		observed := observation{key: result.Key, version: result.Version, value: result.Value, hasValue: true}
		if index < len(request.Operations) {
			operation := request.Operations[index]
			if operation.Type != appendType {
				observed.key = operation.Key
			}
			observed.isWrite = !hasFailed && isWriteOperation(operation)
			switch {
			case operation.Type == onelogv1.OperationType_OPERATION_TYPE_INCREMENT:
				observed.value = strconv.AppendInt(nil, result.Counter, 10)
			case observed.isWrite:
				observed.value = operation.Value
			default:
				observed.hasValue = returnsValue(operation, hasFailed)
			}
		}
		observations = append(observations, observed)
	}
	return observations
}

// checkSums verifies that the final value of each counter is the sum of all
// acknowledged increments and a subset of the unknown ones.
func checkSums(calls History, result *CheckResult) {
	for _, read := range calls {
		if !read.IsFinalRead {
			continue
		}
		for _, observed := range listObservations(read.Request, read.Summarize().Response) {
			if keyIndex := getKeyIndex(observed.key); keyIndex != balanceKey && keyIndex != totalKey {
				continue
			}
			result.CheckedCount++
			sums := listPossibleSums(calls, observed.key)
			actual, err := strconv.ParseInt(string(observed.value), 10, 64)
			if err != nil && observed.version != 0 || !slices.Contains(sums, actual) {
				result.addViolation("counter %s is %q, expected one of %v", observed.key, observed.value, sums)
			}
		}
	}
}

func listPossibleSums(calls History, key []byte) []int64 {
	acknowledgedSum, unknownSums := int64(0), map[int64]bool{0: true}
	for _, call := range calls {
		for _, operation := range call.Request.Operations {
			if operation.Delta == 0 || !bytes.Equal(operation.Key, key) {
				continue
			}
			switch call.GetOutcome() {
			case onelogv1.Outcome_OUTCOME_APPLIED:
				acknowledgedSum += operation.Delta
			case onelogv1.Outcome_OUTCOME_UNKNOWN:
				for _, sum := range slices.Collect(maps.Keys(unknownSums)) {
					unknownSums[sum+operation.Delta] = true
				}
			}
		}
	}
	sums := slices.Sorted(maps.Keys(unknownSums))
	for index := range sums {
		sums[index] += acknowledgedSum
	}
	return sums
}

// checkRetries verifies that all definite responses to one identity are equal, and that a cancellation is final.
func checkRetries(calls History, result *CheckResult) {
	checkCancellations(calls, result)
	for _, call := range calls {
		first := call.Summarize()
		for _, attempt := range call.Attempts {
			if attempt.CallTime < first.ReturnTime || !isDefinite(attempt.Response) || !call.IsWrite() {
				continue
			}
			result.CheckedCount++
			if !attempt.Response.EqualVT(first.Response) {
				result.addViolation("retry at %v returned %v; first result: %v", attempt.CallTime, attempt.Response, call)
			}
		}
	}
}

// checkVersions verifies that each version of a key has one writer and one
// value, also in stale reads.
func checkVersions(calls History, result *CheckResult) {
	type keyVersion struct {
		key     string
		version uint64
	}
	writers, values := map[keyVersion]*Call{}, map[keyVersion]string{}
	for _, call := range calls {
		for _, observed := range listObservations(call.Request, call.Summarize().Response) {
			if observed.version == 0 || !observed.hasValue {
				continue
			}
			result.CheckedCount++
			id := keyVersion{string(observed.key), observed.version}
			if value, found := values[id]; found && value != string(observed.value) {
				result.addViolation("version %d of %s has the values %q and %q: %v", id.version, id.key, value, observed.value, call)
			} else if observed.isWrite && writers[id] != nil {
				result.addViolation("version %d of %s has two writers: %v and %v", id.version, id.key, writers[id], call)
			}
			values[id] = string(observed.value)
			if observed.isWrite {
				writers[id] = call
			}
		}
	}
}

const missingClockMargin = clock.MaxDeviationMs * time.Millisecond

// findLatestExpiry returns the latest expiry time of any result, or 0. Only the lease of a partition key has one.
func findLatestExpiry(calls History) (unixMilli int64) {
	for _, call := range calls {
		for _, result := range call.Summarize().Response.GetResults() {
			unixMilli = max(unixMilli, int64(result.ExpiresAtMs))
		}
	}
	return unixMilli
}

// checkExpiry verifies that the lease is present from its write to its expiry,
// and absent afterwards, and that it never reappears.
func (c *checker) checkExpiry(calls History, result *CheckResult) {
	writeIndex := slices.IndexFunc(calls, func(call *Call) bool { return call.IsWrite() && call.Request.Operations[0].TtlMs != 0 })
	if writeIndex < 0 || calls[writeIndex].GetOutcome() != onelogv1.Outcome_OUTCOME_APPLIED {
		return
	}
	write, ttl := calls[writeIndex].Summarize(), time.Duration(calls[writeIndex].Request.Operations[0].TtlMs)*time.Millisecond
	presentUntil, absentFrom := write.CallTime+ttl-c.options.ClockTolerance, write.ReturnTime+ttl+c.options.ClockTolerance
	// A leader that lacks most clocks starts the TTL later by missingClockMargin, and the record's expiry time shows that.
	// A slow write has such an expiry time too, so the lease must not outlast it.
	lifetime := time.Duration(findLatestExpiry(calls)-calls[writeIndex].StartUnixMilli) * time.Millisecond
	if lifetime >= ttl+missingClockMargin-c.options.ClockTolerance {
		reportedEnd := calls[writeIndex].Attempts[0].CallTime + lifetime + c.options.ClockTolerance
		absentFrom = min(max(reportedEnd, absentFrom), absentFrom+missingClockMargin)
	}
	for _, call := range calls {
		read := call.Summarize()
		if read.CallTime < write.ReturnTime || getConsistency(call.Request) == onelogv1.Consistency_CONSISTENCY_STALE {
			continue
		}
		for _, observed := range listObservations(call.Request, read.Response) {
			if getKeyIndex(observed.key) != leaseKey {
				continue
			}
			result.CheckedCount++
			switch {
			case observed.version == 0 && read.ReturnTime < presentUntil:
				result.addViolation("%s is absent, expected present until %v: %v", observed.key, presentUntil, call)
			case observed.version != 0 && read.CallTime > absentFrom:
				result.addViolation("%s is present, expected absent from %v: %v", observed.key, absentFrom, call)
			case observed.version == 0:
				absentFrom = min(absentFrom, read.ReturnTime)
			}
		}
	}
}

// checkErrors verifies that no attempt ends in a final error. All requests are
// valid, so such an error is a wrong answer, unless a session has really expired.
func checkErrors(calls History, result *CheckResult) {
	for _, call := range calls {
		for _, attempt := range call.Attempts {
			result.CheckedCount++
			hasSessionExpired := attempt.Response.Error.GetCode() == onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED &&
				attempt.ReturnTime-call.Attempts[0].CallTime > sessionLifetime-time.Minute
			if isFinalError(attempt.Response) && !hasSessionExpired {
				result.addViolation("%v at %v returned %v", call.Request, attempt.CallTime, attempt.Response)
			}
		}
	}
}
