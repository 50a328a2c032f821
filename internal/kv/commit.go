package kv

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// commitTask logs the records of an intent. It has one operation for each write with an operation type.
// The Value of such an operation is the encoded record of an exclusive write.
type commitTask struct {
	Task
	request onelogv1.Request
}

// loadIntent reuses the memory of the task's earlier operations.
func (t *commitTask) loadIntent(stored storedIntent, timerSlot uint16) {
	operations := t.request.Operations[:0]
	t.Task = Task{Request: &t.request, timerSlot: timerSlot, lookups: t.lookups[:0]}
	var write nodev1.Intent_Write
	for _, decoder := stored.splitEncoding(); decoder.Len() > 0; {
		if readIntentWrite(&decoder, &write); write.OperationType == 0 {
			continue
		}
		index := len(operations)
		if operations = slices.Grow(operations, 1)[:index+1]; operations[index] == nil {
			operations[index] = &onelogv1.Operation{}
		}
		operation := operations[index]
		operation.Type, operation.Key, operation.Delta, operation.Value = onelogv1.OperationType(write.OperationType), write.Key, write.Delta, write.Record
		t.lookups = append(t.lookups, lookup{name: lookupData, slot: keyspace.GetSlot(write.Key), isBlind: write.Mode != nodev1.Intent_MODE_ESCROW})
	}
	t.request.Operations = operations
}

// dropIntent keeps an idle task from retaining a large intent.
func (t *commitTask) dropIntent() {
	for _, operation := range t.request.Operations {
		operation.Key, operation.Value = nil, nil
	}
	t.dropRecords()
}

// commitIntent returns false if the FetchRecords of owner, which is a commit step, must run first.
func (e *Evaluator) commitIntent(owner *Task, stored storedIntent, now uint64, scratch *Scratch) bool {
	if owner.commit == nil {
		if owner.commit, scratch.idleCommit = scratch.idleCommit, nil; owner.commit == nil {
			owner.commit = &commitTask{}
		}
		owner.commit.loadIntent(stored, owner.timerSlot)
	}
	task, attemptID := owner.commit, owner.Request.Step.AttemptId
	if !e.state.resolveRecords(&task.Task, e.overlay, &e.time, now, scratch) {
		return false
	}
	e.beginExecution(&task.Task, now, scratch)
	e.beginPart(tagResolution, attemptID)
	scratch.writes, scratch.counters = scratch.writes[:0], scratch.counters[:0]
	for index, operation := range task.request.Operations {
		record, err := e.getCommittedRecord(task, index, scratch)
		if err != nil {
			panic(fmt.Sprintf("commit write %d of attempt %016x with type %v: %v", index, attemptID, operation.Type, err))
		}
		e.lastVersion = max(e.lastVersion, record.Version)
		scratch.writes = append(scratch.writes, write{operationIndex: index, record: record})
	}
	e.logWrites(&task.Task, scratch)
	task.dropIntent()
	owner.commit, scratch.idleCommit = nil, task
	return true
}

// getCommittedRecord returns the record that the operation at index stores. An increment in escrow gets the shard's next version.
func (e *Evaluator) getCommittedRecord(task *commitTask, index int, scratch *Scratch) (keyspace.Record, error) {
	operation, current := task.request.Operations[index], scratch.records[index]
	if task.lookups[index].isBlind {
		return keyspace.DecodeRecord(operation.Value)
	}
	if current.ExpiresAt != 0 {
		// It had expired at the prepare, whose leader had already dropped it.
		current = keyspace.Record{}
	}
	var result onelogv1.Result
	next, failure := executeIncrement(operation, current, requestTime{}, &result, scratch)
	if failure != nil {
		return next, errors.New(failure.Error.Message)
	}
	next.Version = e.lastVersion + 1
	return next, nil
}

// evaluateOutcome is EvaluateRequest for a commit or abort. A repeat changes nothing, but also waits for an entry,
// because its response tells the home that the intent is gone for good.
func (e *Evaluator) evaluateOutcome(task *Task, now uint64, scratch *Scratch) *onelogv1.Response {
	step := task.Request.Step
	holder := e.locks.FindHolder(step.AttemptId)
	switch {
	case holder == nil || !holder.IsLogged || holder.IntentID != step.IntentId && (step.IntentId != 0 || step.Type == request.Commit):
		e.OpenEntry(now)
		return task.newAppliedResponse(0)
	case step.Type == request.Abort:
		e.OpenEntry(now)
		e.beginPart(tagResolution, step.AttemptId)
	default:
		stored := e.state.transactions.intents.GetValue(step.AttemptId)
		if stored.id != step.IntentId {
			return request.NewRefusal(0, request.NewInvalidError("intent %d of attempt %016x has not voted", step.IntentId, step.AttemptId))
		}
		if !e.commitIntent(task, stored, now, scratch) {
			return nil
		}
	}
	e.locks.Release(holder, e.sealedCount)
	return task.newAppliedResponse(0)
}
