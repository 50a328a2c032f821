package kv

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxDatingErrorMs is how far the clock that dates a call can be ahead of shard time. Each agrees with cluster time.
const maxDatingErrorMs = 2 * clock.MaxDeviationMs

// omitsResultsBit is free in the byte of a fingerprint that has the condition.
const omitsResultsBit = 0x80

// evaluateIdempotent keeps a fingerprint of the operations, and the response,
// as the value of an expiring record.
//
// A record counts, and its value is never replaced, until it expires. That is a grace period and maxDatingErrorMs after its retention, when
// the retry deadline of every call that started within the retention has passed. Its version is 1 more than that sum in milliseconds.
func (e *Evaluator) evaluateIdempotent(task *Task, scratch *Scratch) *onelogv1.Response {
	fingerprint := computeFingerprint(task.Request.Operations, scratch)
	graceMs := uint64(request.GetRetryDurationMs(task.Request.Idempotency))
	callStart := e.getCallStart(task.Request, graceMs)
	replaysOnly := task.Request.Idempotency.ReplaysOnly
	if index := e.findStoredResult(task, scratch); index >= 0 {
		stored := scratch.records[index]
		if refusal := e.checkReplacement(task.Request); refusal != nil {
			return refusal
		}
		response := decodeResult(stored, fingerprint, task.Request.Operations)
		if replaysOnly && !response.IsReplayed {
			return newStorageDenial(task.Request)
		}
		// No call starts after the present, so the clock that has dated it is ahead by that difference.
		datingErrorMs := min(callStart-min(callStart, e.getMeasuredTime()), maxDatingErrorMs)
		// An imported record names no grace period.
		neededExpiry := callStart - datingErrorMs + cmp.Or(stored.Version-1, graceMs)
		response.IsPastRetention = neededExpiry > stored.ExpiresAt
		if response.Outcome == request.Applied && response.Resolution == nil || response.Resolution.GetOutcome() == request.Applied {
			return response
		}
		// The caller may have sent this write before. That transmission can outlast the record, and then apply.
		// extendGrace prevents that for a dated call, which may have started within the retention if its clock is ahead.
		mayBeWithinRetention := task.Request.RetryDeadlineMs != 0 && neededExpiry <= stored.ExpiresAt+maxDatingErrorMs
		if response.IsPastRetention && stored.Version > 1 && !mayBeWithinRetention {
			return &onelogv1.Response{Outcome: request.Unknown, Error: request.NewPastRetentionError()}
		}
		if !replaysOnly {
			e.extendGrace(task, index, callStart, graceMs, scratch)
		}
		return response
	}
	if refusal := e.checkRetryDeadline(task.Request); refusal != nil {
		return refusal
	}
	if refusal := checkCallAge(task.Request, graceMs); refusal != nil {
		return refusal
	}
	if refusal := e.checkGraceBounds(callStart, graceMs); refusal != nil {
		return refusal
	}
	if replaysOnly {
		return newStorageDenial(task.Request)
	}
	var response, storedResponse *onelogv1.Response
	if first := task.Request.Operations[0]; first.Type == request.Resolve {
		storedResponse = newCancellation()
		response = newResolution(storedResponse, first)
	} else {
		response = e.executeRequest(task, scratch)
		storedResponse = response
	}
	if response == nil {
		return nil
	}
	expiresAt := max(e.getMeasuredTime(), callStart) + request.GetRetentionMs(task.Request.Idempotency) + graceMs + maxDatingErrorMs
	scratch.record = keyspace.AppendRecord(scratch.record[:0], keyspace.Record{Version: 1 + graceMs + maxDatingErrorMs, ExpiresAt: expiresAt, Value: fingerprint[:]})
	scratch.record = appendResponse(scratch.record, storedResponse)
	if slices.ContainsFunc(storedResponse.Results, isEmptyResult) {
		scratch.record = appendResponse(scratch.record, &onelogv1.Response{MarksOmittedResults: true})
	}
	if task.Transaction != nil && task.Transaction.Origin != nil && storedResponse.Outcome == request.Applied {
		scratch.record = appendStoredDecision(scratch.record, task, scratch)
	}
	name := lookupResult
	if task.Request.Idempotency.StoreUnderAlternateKey {
		name = lookupAlternateResult
	}
	e.addRecord(task, task.findLookup(name), scratch)
	e.coverRecord(expiresAt, graceMs)
	if isForeignResult(storedResponse, task.Request.Operations) {
		e.logForeignResult(keyspace.KindIdempotency, expiresAt)
	}
	return response
}

// newStorageDenial refuses a request with Idempotency.replays_only, and does not reveal whether its key has another result.
func newStorageDenial(message *onelogv1.Request) *onelogv1.Response {
	return NewRefusal(onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, fmt.Sprintf("the certificate has no write permission for key %.128q of the first operation, "+
		"whose partition key stores the idempotency key: put a write first", message.Operations[0].Key))
}

// extendGrace keeps the record at index until the retry deadline of every earlier transmission of task has passed.
// The start of a call is only a lower bound, so one that was sent earlier can have a later start, but not after the present.
// The end of the retention stays. That of an imported record is its expiry.
func (e *Evaluator) extendGrace(task *Task, index int, callStart, graceMs uint64, scratch *Scratch) {
	stored, now := scratch.records[index], e.getMeasuredTime()
	if task.Request.RetryDeadlineMs == 0 || max(now, callStart)+cmp.Or(stored.Version-1, graceMs+maxDatingErrorMs) <= stored.ExpiresAt {
		return
	}
	retentionEnd := stored.ExpiresAt - (stored.Version - 1)
	stored.ExpiresAt = max(stored.ExpiresAt, max(now, retentionEnd)+graceMs+maxDatingErrorMs)
	stored.Version = 1 + stored.ExpiresAt - retentionEnd
	scratch.record = keyspace.AppendRecord(scratch.record[:0], stored)
	e.addRecord(task, index, scratch)
	e.coverRecord(stored.ExpiresAt, graceMs)
	e.coverCopiedResult(stored)
}

// FindResult reports whether the idempotency key of task has a record. isResolved is false if Task.FetchRecords must run first.
func (e *Evaluator) FindResult(task *Task, now uint64, scratch *Scratch) (hasResult, isResolved bool) {
	if !e.state.resolveRecords(task, e.overlay, &e.time, now, scratch) {
		return false, false
	}
	return e.findStoredResult(task, scratch) >= 0, true
}

// findStoredResult returns the index of the first form of the idempotency key that has a record, or -1.
func (e *Evaluator) findStoredResult(task *Task, scratch *Scratch) int {
	for index := len(task.Request.Operations); index < len(task.lookups); index++ {
		if task.lookups[index].name.isIdempotencyKey() && e.isStored(scratch.records[index]) {
			return index
		}
	}
	return -1
}

// isStored reports whether an idempotency record exists and has not expired.
func (e *Evaluator) isStored(stored keyspace.Record) bool {
	return stored.Version != 0 && !e.time.HasExpired(keyspace.KindIdempotency, stored)
}

// decodeResult returns the response of an idempotency record to a request with operations. A resolve
// and a cancellation each match every fingerprint.
func decodeResult(stored keyspace.Record, fingerprint [fingerprintSize]byte, operations []*onelogv1.Operation) *onelogv1.Response {
	response := &onelogv1.Response{}
	switch {
	case len(stored.Value) < fingerprintSize || response.UnmarshalVT(stored.Value[fingerprintSize:]) != nil || !request.IsStorable(response):
		// Only a damaged import, which earlier releases did not refuse, stores such a record.
	case operations[0].Type == request.Resolve:
		markOmittedResults(response, nil)
		return newResolution(response, operations[0])
	case response.Error.GetCode() == onelogv1.ErrorCode_ERROR_CODE_CANCELLED:
		return response
	case bytes.HasPrefix(stored.Value, fingerprint[:]) && fitsOperations(response, len(operations)):
		markOmittedResults(response, operations)
		response.IsReplayed, response.Decision, response.MarksOmittedResults = true, nil, false
		return response
	}
	return NewRefusal(onelogv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_MISMATCH, "the idempotency key was already used with other parameters")
}

func isEmptyResult(result *onelogv1.Result) bool { return result.Version == 0 && result.SizeVT() == 0 }

// markOmittedResults completes a response that release 992f56b7 has stored, in which an omitted result equals that of an absent key.
// Without the operations of the request, each such result counts as omitted, which claims nothing about its key.
func markOmittedResults(stored *onelogv1.Response, operations []*onelogv1.Operation) {
	for index, result := range stored.Results {
		if !stored.MarksOmittedResults && isEmptyResult(result) {
			// A failure has only the result of its operation, and FailedIndex is 0 otherwise.
			index += int(stored.FailedIndex)
			result.IsOmitted = index >= len(operations) || request.OmitsResult(operations, index)
		}
	}
}

// checkReplacement refuses an attempt that has found a record, if the record of an earlier
// attempt may have expired. The one that it has found can then be that of a later write.
func (e *Evaluator) checkReplacement(message *onelogv1.Request) *onelogv1.Response {
	if message.RetryDeadlineMs > e.time.Deadline-min(e.time.Deadline, request.GetRetentionMs(message.Idempotency)) && !e.precedesRewind(message) {
		return checkCallAge(message, request.GetMaxResultAgeMs(message.Idempotency))
	}
	return e.checkRetryDeadline(message)
}

// checkCallAge refuses an attempt that is at least maxAgeMs old. Its retry deadline
// does not show that if cluster time was set back while no leader ran, because the shard may then log no rewind.
func checkCallAge(message *onelogv1.Request, maxAgeMs uint64) *onelogv1.Response {
	if uint64(message.CallAgeMs) < maxAgeMs {
		return nil
	}
	return NewUnknown(onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED,
		fmt.Sprintf("call_age_ms %d has reached the limit of %d, so the result of an earlier attempt may have expired", message.CallAgeMs, maxAgeMs))
}

// getCallStart returns a retention time that is not after the caller's first attempt, by the caller's estimate of cluster time.
func (e *Evaluator) getCallStart(message *onelogv1.Request, retryDurationMs uint64) uint64 {
	if message.RetryDeadlineMs == 0 {
		return e.time.GetRetention()
	}
	start := message.RetryDeadlineMs - min(message.RetryDeadlineMs, retryDurationMs)
	// The present lag includes an outage that may have followed the start.
	return max(getEarliestRetention(&e.time, start), getEarliestRetention(&e.beforeOutage, min(start, e.beforeOutage.Deadline)))
}

// getEarliestRetention converts a deadline time with the lag of time, which has only grown since then.
func getEarliestRetention(time *shardtime.Time, deadline uint64) uint64 {
	// The retention time of an earlier instant would be negative.
	return time.ToRetention(max(deadline, uint64(max(time.RetentionLag, 0))))
}

// computeFingerprint is stored, so it uses its own encoding: protobuf's is not canonical.
func computeFingerprint(operations []*onelogv1.Operation, scratch *Scratch) [fingerprintSize]byte {
	scratch.response = appendFingerprintInput(scratch.response[:0], operations)
	digest := sha256.Sum256(scratch.response)
	return [fingerprintSize]byte(digest[:])
}

func appendFingerprintInput(data []byte, operations []*onelogv1.Operation) []byte {
	for _, operation := range operations {
		data = append(data, byte(operation.Type), byte(operation.Condition))
		if operation.OmitsResults {
			data[len(data)-1] |= omitsResultsBit
		}
		for _, field := range [...][]byte{operation.Key, operation.Value, operation.ExpectedValue} {
			data = wire.AppendBytes(data, field)
		}
		for _, field := range [...]uint64{operation.TtlMs, operation.ExpiresAtMs, operation.ExpectedVersion, uint64(operation.Delta)} {
			data = binary.AppendUvarint(data, field)
		}
		// Only the conditions that have a list encode one, so other fingerprints stay valid.
		if len(operation.ExpectedVersions) > 0 {
			data = binary.AppendUvarint(data, uint64(len(operation.ExpectedVersions)))
			for _, version := range operation.ExpectedVersions {
				data = binary.AppendUvarint(data, version)
			}
		}
		for _, bound := range [...]*int64{operation.Min, operation.Max} {
			if bound == nil {
				data = append(data, 0)
			} else {
				data = binary.AppendVarint(append(data, 1), *bound)
			}
		}
		if operation.Type == request.PutWithOnExpiry {
			nested := request.DecodeOnExpiry(operation.OnExpiry)
			data = appendFingerprintInput(binary.AppendUvarint(data, uint64(len(nested))), nested)
		}
	}
	return data
}
