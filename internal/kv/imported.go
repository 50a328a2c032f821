package kv

import (
	"bytes"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const microsecondsPerMillisecond = 1000

// executeImport stores an imported record unless the key already has it. The
// key's version never falls, and never names two contents.
//
// Deleted and expired keys leave no record, so the import fence bounds their
// versions instead. See journal/import-export.md.
func (e *Evaluator) executeImport(task *Task, scratch *Scratch) *onelogv1.Response {
	operation := task.Request.Operations[0]
	imported, response := operation.Imported, newResponse(onelogv1.Outcome_OUTCOME_APPLIED, 1)
	if imported.VersionCounter != 0 {
		e.raiseCounter(imported.ImportId, imported.VersionCounter)
		response.Results[0].Version = e.Epoch
		return response
	}
	current, next := scratch.records[0], newPutRecord(operation, e.requestTime)
	kind, isResult := keyspace.KindData, task.lookups[0].name == lookupImportedResult
	if isResult {
		kind, next.ExpiresAt = keyspace.KindIdempotency, e.convertRetention(next.ExpiresAt)
	}
	if e.time.HasExpired(kind, current) {
		current = keyspace.Record{}
	}
	// A caller may already have seen an existing idempotency record.
	isEqual := current.Version != 0 && imported.Version <= current.Version && hasEqualContent(next, current)
	switch {
	case current.Version != 0 && operation.Condition == onelogv1.Condition_CONDITION_ABSENT:
		response.Outcome, response.Results[0].Version = request.ConditionFailed, current.Version
		return response
	case current.Version != 0 && isResult:
		response.Results[0].Version = 1
		return response
	case isEqual && bytes.Equal(next.Extension, current.Extension):
		response.Results[0].Version = current.Version
		return response
	case isEqual:
		// An earlier import has written the record, and may never end.
		next.Version = current.Version
	case isResult:
		// The exported expiry includes the grace period.
		next.Version = 1
		e.coverImportedRecord(next.ExpiresAt)
		e.coverCopiedResult(next)
	default:
		next.Version = e.assignImportedVersion(operation, current.Version, next.ExpiresAt)
	}
	response.Results[0].Version = next.Version
	scratch.record = keyspace.AppendRecord(scratch.record[:0], next)
	e.addRecord(task, 0, scratch)
	if operation.Type == request.PutWithOnExpiry {
		e.startTimer(task, operation.Key, next, scratch)
	}
	return response
}

// raiseCounter raises the version counter to counter and to the time. A shard takes less than one write per
// microsecond, so the time exceeds the versions of an earlier cluster with the same input.
func (e *Evaluator) raiseCounter(importID, counter uint64) {
	// The fence comes first, because no key has had the skipped versions.
	fence := e.ensureFence(importID)
	e.lastVersion = max(e.lastVersion, counter, e.time.Deadline*microsecondsPerMillisecond)
	e.setFence(fence)
}

// mayBeImportWithoutPosition reports whether message needs raiseCounter. Nothing marks the first line of such an import, so the counter follows the time.
func (e *Evaluator) mayBeImportWithoutPosition(message *onelogv1.Request) bool {
	operation := message.Operations[0]
	return message.IsBulk && message.ImportPosition == nil && len(message.Operations) == 1 && e.lastVersion < e.time.Deadline*microsecondsPerMillisecond &&
		(operation.Type == request.Put || operation.Type == request.PutWithOnExpiry)
}

// hasEqualContent reports whether two records differ at most in their versions and their imports.
func hasEqualContent(a, b keyspace.Record) bool {
	first, second := decodeExtension(a), decodeExtension(b)
	return a.ExpiresAt == b.ExpiresAt && bytes.Equal(a.Value, b.Value) && first.DeadlineMs == second.DeadlineMs && bytes.Equal(first.OnExpiry, second.OnExpiry)
}

// convertRetention returns the stored expiry of an idempotency record that expires at deadline.
// The lag only grows until a rewind, so the record lasts at least until that instant.
func (e *Evaluator) convertRetention(deadline uint64) uint64 {
	if deadline <= e.time.Deadline {
		return min(deadline, e.time.GetRetention())
	}
	return e.time.ToRetention(deadline)
}

// assignImportedVersion returns a version above all that the key has had, and
// updates the fence for the record's expiry. currentVersion is 0 for an absent key.
func (e *Evaluator) assignImportedVersion(operation *onelogv1.Operation, currentVersion, expiresAt uint64) uint64 {
	imported := operation.Imported
	fence, version := e.ensureFence(imported.ImportId), imported.Version
	// A rewind would take a record with an old version for one that expired before it.
	isRewound := expiresAt > e.time.Deadline && e.time.HasExpired(keyspace.KindData, keyspace.Record{Version: version, ExpiresAt: expiresAt})
	exhaustsCounter := version > max(e.lastVersion, request.MaxImportedVersion)
	if isRewound || exhaustsCounter || version <= currentVersion || currentVersion == 0 && version <= fence.Version {
		version = e.lastVersion + 1
	}
	e.lastVersion = max(e.lastVersion, version)
	switch {
	case operation.ExpiresAtMs == 0 && operation.TtlMs == 0, operation.Type == request.PutWithOnExpiry:
		// A logged deletion ends a record with on_expiry, and removes the fence then.
	case operation.TtlMs != 0 || imported.ImportId == 0 || currentVersion != 0 || version != imported.Version:
		// The expiry would hide a version, or a content, that the import's input does not contain.
		e.removeFence()
	case fence.ImportId == 0:
		e.setFence(&nodev1.ImportFence{Version: fence.Version, ImportId: imported.ImportId})
	}
	return version
}

// ensureFence returns a fence that is valid for the import, and sets one if necessary.
func (e *Evaluator) ensureFence(importID uint64) *nodev1.ImportFence {
	if fence := e.importFence; fence == nil || fence.ImportId != 0 && fence.ImportId != importID {
		e.setFence(&nodev1.ImportFence{Version: e.lastVersion})
	}
	return e.importFence
}

func (e *Evaluator) setFence(fence *nodev1.ImportFence) {
	e.importFence, e.entry = fence, appendFenceEffect(e.entry, fence, e.lastVersion)
}

// removeFence accompanies a write that makes a key absent, now or at its expiry.
func (e *Evaluator) removeFence() {
	if e.importFence != nil {
		e.importFence, e.entry = nil, append(e.entry, tagNoFence)
	}
}

// fitsOperations reports whether a stored response can answer operationCount
// operations. Only a damaged import, which earlier releases did not refuse, stores one that cannot.
func fitsOperations(response *onelogv1.Response, operationCount int) bool {
	return int(response.FailedIndex) < operationCount &&
		(response.Outcome != onelogv1.Outcome_OUTCOME_APPLIED || len(response.Results) == operationCount)
}
