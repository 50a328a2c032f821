package kv

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn/lock"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// inheritIntents locks the keys of the intents that earlier terms have logged. They have the lowest priority.
func (e *Evaluator) inheritIntents() {
	for attemptID, stored := range e.state.transactions.intents.ListEntries() {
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
func (e *Evaluator) newHolder(step *onelogv1.Step, intentID uint64, scratch *Scratch) *lock.Holder {
	holder := &lock.Holder{
		AttemptID: step.AttemptId, IntentID: intentID, Priority: step.Priority, HomeSlot: uint16(step.SenderSlot), Size: storedOverhead,
		OverdueAt: e.host.GetElapsedMilli() + overdueAgeMs,
	}
	holder.SetClaims(scratch.claims)
	return holder
}

// checkPart refuses a prepare or lock before its evaluation.
func (e *Evaluator) checkPart(task *Task) *onelogv1.Response {
	switch step := task.Request.Step; {
	case e.locks.FindHolder(step.AttemptId) != nil:
		// The home aborts the attempt, unless it has the first vote.
		return request.NewRefusal(0, request.NewInvalidError("the shard already has a part of attempt %016x", step.AttemptId))
	case !e.hasRoomForHolder(task):
		return NewTransientRefusal(request.ReasonShardLimit, "the shard has too many undecided transactions")
	default:
		return nil
	}
}

// holdPart takes the response to the operations of a prepare or lock, and locks the keys on which it depends.
func (e *Evaluator) holdPart(task *Task, response *onelogv1.Response, now uint64, scratch *Scratch) {
	step, operations := task.Request.Step, task.Request.Operations
	if response.Outcome != request.Applied {
		operations = operations[:response.FailedIndex+1]
		task.keepReadClaims(response, scratch)
	}
	switch {
	case step.Type == request.Lock:
		holder := e.newHolder(step, max(rand.Uint64(), 1), scratch)
		for index, operation := range operations {
			holder.Size += storedOverhead + len(operation.Key)
			// A record that is still due has a suspended or failing on_expiry, which cannot run under the lock.
			record := scratch.records[index]
			if expiry := GetVisibleExpiry(record); expiry != 0 && !record.IsExpired(e.state.time.Deadline) && !isDue(record, now) &&
				(holder.ValidUntil == 0 || expiry < holder.ValidUntil) {
				holder.ValidUntil = expiry
			}
		}
		e.locks.Grant(holder)
		response.IntentId = holder.IntentID
	case response.Outcome != request.Applied:
		response.IntentId = e.logIntent(step, scratch, func() { appendReadClaims(scratch) })
	default:
		response.IntentId = e.logIntent(step, scratch, func() { e.appendWrites(task, scratch) })
		if !slices.ContainsFunc(task.lookups, func(used lookup) bool { return !used.omitsResult }) {
			response.Results = nil
		}
	}
}

// logIntent logs an intent with the writes that appendWrites adds to scratch.response, and returns its ID.
// That is a version of its own, above those of its records.
func (e *Evaluator) logIntent(step *onelogv1.Step, scratch *Scratch, appendWrites func()) uint64 {
	scratch.response = appendIntentHead(scratch.response[:0], step)
	appendWrites()
	e.lastVersion++
	e.entry = wire.AppendBytes(binary.AppendUvarint(appendAttemptEffect(e.entry, tagIntent, step.AttemptId), e.lastVersion), scratch.response)
	holder := e.newHolder(step, e.lastVersion, scratch)
	holder.IsLogged, holder.Size = true, storedOverhead+len(scratch.response)
	e.locks.Grant(holder)
	return holder.IntentID
}

// appendWrites encodes the operations of a part that has succeeded, with the records in scratch.writes.
func (e *Evaluator) appendWrites(task *Task, scratch *Scratch) {
	changes := scratch.writes
	// Every operation has a write, so the first key has the slot by which the home knows the part.
	for index, operation := range task.Request.Operations {
		claim := &scratch.claims[scratch.claimIndexes[index]]
		write := nodev1.Intent_Write{Key: claim.Key, Mode: nodev1.Intent_MODE_SHARED}
		switch {
		case claim.Mode == lock.Escrow:
			write.Mode, write.OperationType, changes = nodev1.Intent_MODE_ESCROW, uint32(operation.Type), changes[1:]
			write.Delta, write.Min, write.Max = operation.Delta, operation.Min, operation.Max
		case !request.IsReadOperation(operation):
			scratch.record = keyspace.AppendRecord(scratch.record[:0], changes[0].record)
			write.Mode, write.OperationType, write.Delta = nodev1.Intent_MODE_EXCLUSIVE, uint32(operation.Type), operation.Delta
			e.lastExpiry = max(e.lastExpiry, GetVisibleExpiry(changes[0].record))
			write.Record, e.lastVersion, changes = scratch.record, max(e.lastVersion, changes[0].record.Version), changes[1:]
		case claim.Mode != lock.Shared:
			write.Mode = nodev1.Intent_MODE_EXCLUSIVE_READ
		}
		scratch.response = appendIntentWrite(scratch.response, &write)
	}
}

// LockRead follows a State.ReadRecords that has answered a lock step, for which MustEvaluateRead is false.
// It returns the step's response, or nil if the task needs a lock.
func (e *Evaluator) LockRead(task *Task, response *onelogv1.Response, now uint64, scratch *Scratch) *onelogv1.Response {
	if refusal := e.checkPart(task); refusal != nil {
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

// logDecision commits the attempt of a transaction whose operations have all succeeded.
func (e *Evaluator) logDecision(task *Task, scratch *Scratch) {
	e.beginPart(tagDecision, task.Transaction.GetAttemptID())
	task.Transaction.Decide(&scratch.decision)
	scratch.response = appendDecision(scratch.response[:0], &scratch.decision)
	e.entry = wire.AppendBytes(e.entry, scratch.response)
}

// ForgetDecisions removes decisions in the open entry.
func (e *Evaluator) ForgetDecisions(attemptIDs []uint64) {
	for _, attemptID := range attemptIDs {
		e.entry = appendAttemptEffect(e.entry, tagNoDecision, attemptID)
	}
}
