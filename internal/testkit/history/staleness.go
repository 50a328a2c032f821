package history

import (
	"slices"
	"time"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// timedVersion is a version of one key that a call observed. Version 0 means absent.
type timedVersion struct {
	Attempt
	call    *Call
	version uint64
}

// checkStaleAge verifies that no stale read returns a state that had been
// replaced more than MaxStaleAge before the read was sent.
func (c *checker) checkStaleAge(calls History, result *CheckResult) {
	for keyIndex := range modelKeyCount {
		current, stale := listVersions(calls, keyIndex)
		for _, read := range stale {
			result.CheckedCount++
			for _, earlier := range current {
				if earlier.ReturnTime >= read.CallTime-c.options.MaxStaleAge {
					continue
				}
				var isReplaced bool
				switch {
				case read.version == 0:
					isReplaced = earlier.version != 0 && !mayDelete(calls, keyIndex, earlier.CallTime, read.ReturnTime)
				case earlier.version == 0:
					isReplaced = slices.ContainsFunc(current, func(present timedVersion) bool {
						return present.version >= read.version && present.ReturnTime < earlier.CallTime
					})
				default:
					isReplaced = read.version < earlier.version
				}
				if isReplaced {
					result.addViolation("stale read %v is more than %v behind %v", read.call, c.options.MaxStaleAge, earlier.call)
					break
				}
			}
		}
	}
}

// listVersions returns what the linearizable calls and the stale reads observed of one key.
func listVersions(calls History, keyIndex int) (current, stale []timedVersion) {
	for _, call := range calls {
		observed := timedVersion{Attempt: call.Summarize(), call: call}
		// A scan shows absence by omission.
		isObserved := call.Request.Scan != nil && !isEntryScan(call.Request.Scan) && isDefinite(observed.Response)
		for _, candidate := range listObservations(call.Request, observed.Response) {
			if getKeyIndex(candidate.key) == keyIndex {
				observed.version, isObserved = candidate.version, true
			}
		}
		if isObserved && getConsistency(call.Request) == onelogv1.Consistency_CONSISTENCY_STALE {
			stale = append(stale, observed)
		} else if isObserved {
			current = append(current, observed)
		}
	}
	return current, stale
}

// mayDelete reports whether a delete of a key can have taken effect between startTime and endTime.
func mayDelete(calls History, keyIndex int, startTime, endTime time.Duration) bool {
	return slices.ContainsFunc(calls, func(call *Call) bool {
		summary := call.Summarize()
		outcome := summary.Response.Outcome
		return summary.CallTime < endTime &&
			(outcome == onelogv1.Outcome_OUTCOME_UNKNOWN || outcome == onelogv1.Outcome_OUTCOME_APPLIED && summary.ReturnTime > startTime) &&
			slices.ContainsFunc(call.Request.Operations, func(operation *onelogv1.Operation) bool {
				return operation.Type == onelogv1.OperationType_OPERATION_TYPE_DELETE && getKeyIndex(operation.Key) == keyIndex
			})
	})
}
