package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn/lock"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// inheritIntents locks the keys of the intents that earlier terms have logged. They have the lowest priority.
func (e *Evaluator) inheritIntents() {
	for attemptID, stored := range e.state.transactions.intents {
		intent := stored.decodeIntent(attemptID)
		var claims []lock.Claim
		for _, write := range intent.Writes {
			claims, _ = mergeClaim(claims, decodeClaim(write))
		}
		e.locks.Grant(&lock.Holder{
			AttemptID: attemptID, IntentID: intent.Id, Priority: math.MaxUint64, HomeSlot: uint16(intent.HomeSlot),
			IsLogged: true, Size: storedOverhead + len(stored.encoded), Claims: claims,
		})
	}
}

func decodeClaim(write *nodev1.Intent_Write) lock.Claim {
	switch write.Mode {
	case nodev1.Intent_MODE_SHARED:
		return lock.Claim{Key: write.Key, Mode: lock.Shared}
	case nodev1.Intent_MODE_ESCROW:
		return newEscrowClaim(write.Key, 0, write.Delta, write.Min, write.Max)
	default:
		return lock.Claim{Key: write.Key, Mode: lock.Exclusive}
	}
}

// newHolder returns the holder of a step's admitted claims, which scratch has.
func newHolder(step *onelogv1.Step, intentID uint64, scratch *Scratch) *lock.Holder {
	holder := &lock.Holder{
		AttemptID: step.AttemptId, IntentID: intentID, Priority: step.Priority, HomeSlot: uint16(step.SenderSlot), Size: storedOverhead,
	}
	holder.Claims = slices.Clone(scratch.claims)
	return holder
}

// checkPart refuses a prepare or lock before its evaluation.
func (e *Evaluator) checkPart(step *onelogv1.Step) *onelogv1.Response {
	switch {
	case e.locks.FindHolder(step.AttemptId) != nil:
		// The home aborts the attempt, unless it has the first vote.
		return request.NewRefusal(0, request.NewInvalidError("the shard already has a part of attempt %016x", step.AttemptId))
	case e.locks.GetSize() > e.getTransactionBudget():
		return NewTransientRefusal(request.ReasonShardLimit, "the shard has too many undecided transactions")
	default:
		return nil
	}
}

// holdPart takes the response to the operations of a prepare or lock, and locks their keys unless one has failed.
func (e *Evaluator) holdPart(task *Task, response *onelogv1.Response, now uint64, scratch *Scratch) {
	step := task.Request.Step
	switch {
	case response.Outcome != request.Applied:
	case step.Type == request.Lock:
		holder := newHolder(step, max(rand.Uint64(), 1), scratch)
		for index, result := range response.Results {
			holder.Size += storedOverhead + len(task.Request.Operations[index].Key)
			// A record that is still due has a suspended or failing on_expiry, which cannot run under the lock.
			if expiry := GetVisibleExpiry(scratch.records[index]); result.Version != 0 && expiry != 0 && !isDue(scratch.records[index], now) &&
				(holder.ValidUntil == 0 || expiry < holder.ValidUntil) {
				holder.ValidUntil = expiry
			}
		}
		e.locks.Grant(holder)
		response.IntentId = holder.IntentID
	default:
		response.IntentId = e.logIntent(task, scratch)
	}
}

// logIntent logs scratch.writes as an intent, and returns its ID. That is a version of its own, above those of its records.
func (e *Evaluator) logIntent(task *Task, scratch *Scratch) uint64 {
	step, changes := task.Request.Step, scratch.writes
	intent := &scratch.intent
	intent.HomeSlot, intent.Writes, scratch.record = step.SenderSlot, intent.Writes[:0], scratch.record[:0]
	for len(scratch.intentWrites) < len(task.Request.Operations) {
		scratch.intentWrites = append(scratch.intentWrites, &nodev1.Intent_Write{})
	}
	// Every operation has a write, so the first key has the slot by which the home knows the part.
	for index, operation := range task.Request.Operations {
		claim, write := &scratch.claims[scratch.claimIndexes[index]], scratch.intentWrites[index]
		*write = nodev1.Intent_Write{Key: claim.Key, Mode: nodev1.Intent_MODE_SHARED}
		switch {
		case claim.Mode == lock.Escrow:
			write.Mode, write.OperationType, changes = nodev1.Intent_MODE_ESCROW, uint32(operation.Type), changes[1:]
			write.Delta, write.Min, write.Max = operation.Delta, operation.Min, operation.Max
		case !request.IsReadOperation(operation):
			start := len(scratch.record)
			scratch.record = keyspace.AppendRecord(scratch.record, changes[0].record)
			write.Mode, write.OperationType, write.Delta = nodev1.Intent_MODE_EXCLUSIVE, uint32(operation.Type), operation.Delta
			write.Record, e.lastVersion, changes = scratch.record[start:], max(e.lastVersion, changes[0].record.Version), changes[1:]
		case claim.Mode != lock.Shared:
			write.Mode = nodev1.Intent_MODE_EXCLUSIVE_READ
		}
		intent.Writes = append(intent.Writes, write)
	}
	e.lastVersion++
	e.entry = binary.AppendUvarint(appendAttemptEffect(e.entry, tagIntent, step.AttemptId), e.lastVersion)
	holder, start := newHolder(step, e.lastVersion, scratch), len(e.entry)
	e.entry = appendMessage(e.entry, intent)
	holder.IsLogged, holder.Size = true, storedOverhead+len(e.entry)-start
	e.locks.Grant(holder)
	for _, write := range intent.Writes {
		*write = nodev1.Intent_Write{}
	}
	return holder.IntentID
}

// LockRead follows a State.ReadRecords that has answered a lock step, for which MustEvaluateRead is false.
// It returns the step's response, or nil if the task needs a lock.
func (e *Evaluator) LockRead(task *Task, response *onelogv1.Response, now uint64, scratch *Scratch) *onelogv1.Response {
	if refusal := e.checkPart(task.Request.Step); refusal != nil {
		return refusal
	}
	if !e.admitTask(task, task, now, scratch) {
		return nil
	}
	e.holdPart(task, response, now, scratch)
	return response
}

// UnlockRead ends the locks that an unlock step names, and reports whether they have kept their records unchanged until now.
func (e *Evaluator) UnlockRead(step *onelogv1.Step, now uint64) (hasLasted bool) {
	holder := e.locks.FindHolder(step.AttemptId)
	if holder == nil || holder.IsLogged || holder.IntentID != step.IntentId {
		return false
	}
	e.locks.Release(holder, 0)
	return holder.ValidUntil == 0 || now != 0 && holder.ValidUntil > max(now, e.time.Deadline)
}

// evaluateOutcome is EvaluateRequest for a commit or abort. A repeat changes nothing, but also waits for an entry,
// because its response tells the home that the intent is gone for good.
func (e *Evaluator) evaluateOutcome(task *Task, now uint64, scratch *Scratch) *onelogv1.Response {
	step := task.Request.Step
	holder := e.locks.FindHolder(step.AttemptId)
	switch {
	case holder == nil || !holder.IsLogged || holder.IntentID != step.IntentId && (step.IntentId != 0 || step.Type == request.Commit):
		e.OpenEntry(now)
		return &onelogv1.Response{Outcome: request.Applied}
	case step.Type == request.Abort:
		e.OpenEntry(now)
		e.entry = appendAttemptEffect(e.entry, tagResolution, step.AttemptId)
	default:
		stored := e.state.transactions.intents[step.AttemptId]
		if stored.id != step.IntentId {
			return request.NewRefusal(0, request.NewInvalidError("intent %d of attempt %016x has not voted", step.IntentId, step.AttemptId))
		}
		if task.commit == nil {
			task.commit = newCommitTask(stored.decodeIntent(step.AttemptId), task.timerSlot)
		}
		if !e.commitIntent(task.commit, now, scratch) {
			return nil
		}
	}
	e.locks.Release(holder, e.sealedCount)
	return &onelogv1.Response{Outcome: request.Applied}
}

// commitTask logs the records of an intent. It has one operation for each of writes, with the type, key and delta.
type commitTask struct {
	Task
	attemptID uint64
	writes    []*nodev1.Intent_Write
	request   onelogv1.Request
}

func newCommitTask(intent *nodev1.Intent, timerSlot uint16) *commitTask {
	task := &commitTask{attemptID: intent.AttemptId}
	task.writes = slices.DeleteFunc(intent.Writes, func(write *nodev1.Intent_Write) bool { return write.OperationType == 0 })
	task.Request, task.timerSlot = &task.request, timerSlot
	task.request.Operations = make([]*onelogv1.Operation, len(task.writes))
	task.allocateLookups()
	for index, write := range task.writes {
		task.request.Operations[index] = &onelogv1.Operation{Type: onelogv1.OperationType(write.OperationType), Key: write.Key, Delta: write.Delta}
		task.lookups[index] = lookup{name: lookupData, slot: keyspace.GetSlot(write.Key), isBlind: write.Mode != nodev1.Intent_MODE_ESCROW}
	}
	return task
}

// commitIntent returns false if Task.FetchRecords must run first.
func (e *Evaluator) commitIntent(task *commitTask, now uint64, scratch *Scratch) bool {
	if !e.state.resolveRecords(&task.Task, e.overlay, &e.time, now, scratch) {
		return false
	}
	e.beginExecution(&task.Task, now, scratch)
	e.entry = appendAttemptEffect(e.entry, tagResolution, task.attemptID)
	scratch.writes = scratch.writes[:0]
	for index, logged := range task.writes {
		record, err := CommitWrite(logged, scratch.records[index], e.lastVersion+1)
		if err != nil {
			panic(fmt.Sprintf("commit write %d of attempt %016x: %v", index, task.attemptID, err))
		}
		e.lastVersion = max(e.lastVersion, record.Version)
		scratch.writes = append(scratch.writes, write{operationIndex: index, record: record})
	}
	e.beginRequest(task.attemptID)
	e.logWrites(&task.Task, scratch)
	return true
}

// CommitWrite returns the record that the commit of a write with an operation type stores. An
// increment in escrow needs the current record of its key, and the shard's next version.
func CommitWrite(logged *nodev1.Intent_Write, current keyspace.Record, nextVersion uint64) (keyspace.Record, error) {
	if logged.Mode != nodev1.Intent_MODE_ESCROW {
		return keyspace.DecodeRecord(logged.Record)
	}
	if current.ExpiresAt != 0 {
		// It had expired at the prepare, whose leader had already dropped it.
		current = keyspace.Record{}
	}
	var result onelogv1.Result
	next, failure := executeIncrement(&onelogv1.Operation{Delta: logged.Delta}, current, requestTime{}, &result)
	if failure != nil {
		return next, errors.New(failure.Error.Message)
	}
	next.Version = nextVersion
	return next, nil
}

// logDecision commits the attempt of a transaction whose operations have all succeeded.
func (e *Evaluator) logDecision(task *Task) {
	attemptID := task.Transaction.GetAttemptID()
	e.entry = appendMessage(appendAttemptEffect(e.entry, tagDecision, attemptID), task.Transaction.Decide())
	e.beginRequest(attemptID)
}

// ForgetDecisions removes decisions in the open entry.
func (e *Evaluator) ForgetDecisions(attemptIDs []uint64) {
	for _, attemptID := range attemptIDs {
		e.entry = appendAttemptEffect(e.entry, tagNoDecision, attemptID)
	}
}
