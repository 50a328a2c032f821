package kv

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// evaluateIdempotent keeps a fingerprint of the operations, and the response,
// as the value of an expiring record.
//
// A record counts for a call that started within its retention. It stays stored for a grace period
// beyond that, until the retry deadline of every such call. Its version is 1 more than that period in milliseconds.
func (e *Evaluator) evaluateIdempotent(task *Task, scratch *Scratch) *onelogv1.Response {
	index := len(task.Request.Operations)
	fingerprint := computeFingerprint(task.Request.Operations, scratch)
	graceMs := uint64(request.GetRetryDurationMs(task.Request.Idempotency))
	callStart := e.time.ToRetention(e.getCallStart(task.Request, graceMs))
	for _, stored := range scratch.records[index:] {
		if !e.isRetained(stored, callStart) {
			continue
		}
		if encoded, matches := bytes.CutPrefix(stored.Value, fingerprint[:]); matches {
			if response := decodeResponse(encoded); fitsOperations(response, index) {
				return response
			}
		}
		return NewRefusal(onelogv1.ErrorCode_ERROR_CODE_IDEMPOTENCY_MISMATCH,
			"the idempotency key was already used with other parameters")
	}
	if refusal := e.checkRetryDeadline(task.Request); refusal != nil {
		return refusal
	}
	response := e.executeRequest(task, scratch)
	expiresAt := max(e.getMeasuredTime(), callStart) + request.GetRetentionMs(task.Request.Idempotency) + graceMs
	scratch.record = keyspace.AppendRecord(scratch.record[:0], keyspace.Record{Version: 1 + graceMs, ExpiresAt: expiresAt, Value: fingerprint[:]})
	scratch.record = appendResponse(scratch.record, response)
	if task.Request.Idempotency.StoreUnderAlternateKey {
		index++
	}
	e.addRecord(task, index, scratch)
	return response
}

// isRetained reports whether an idempotency record counts for a call that started at the retention time callStart.
func (e *Evaluator) isRetained(stored keyspace.Record, callStart uint64) bool {
	now := e.time.GetRetention()
	return stored.Version != 0 && !stored.IsExpired(now) && min(callStart, now)+stored.Version <= stored.ExpiresAt
}

// getCallStart returns the deadline time at which the caller made the first attempt, by its own estimate of cluster time.
func (e *Evaluator) getCallStart(message *onelogv1.Request, retryDurationMs uint64) uint64 {
	if message.RetryDeadlineMs == 0 {
		return e.time.Deadline
	}
	// The retention time of an earlier instant would be negative.
	return max(message.RetryDeadlineMs, retryDurationMs+uint64(max(e.time.RetentionLag, 0))) - retryDurationMs
}

// computeFingerprint is stored, so it uses its own encoding: protobuf's is not canonical.
func computeFingerprint(operations []*onelogv1.Operation, scratch *Scratch) [fingerprintSize]byte {
	data := scratch.response[:0]
	for _, operation := range operations {
		data = append(data, byte(operation.Type), byte(operation.Condition))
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
	}
	scratch.response = data
	digest := sha256.Sum256(data)
	return [fingerprintSize]byte(digest[:])
}
