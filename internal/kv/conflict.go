package kv

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn/lock"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Obstacle is why an evaluation has returned no response.
type Obstacle uint8

const (
	// NeedsFetch means that Task.FetchRecords must run first.
	NeedsFetch Obstacle = iota
	// NeedsVotes means that the other shards of Task.Transaction must evaluate their parts first.
	NeedsVotes
	// NeedsLock means that Task.GetWaiter is queued at a key, and should be parked.
	NeedsLock
	// NeedsEntry means that the expiries of the task's records have filled the open entry, and continue in the next.
	NeedsEntry
)

// TakeObstacle follows an evaluation that has not ended.
func (t *Task) TakeObstacle() (obstacle Obstacle) {
	obstacle, t.obstacle = t.obstacle, NeedsFetch
	return obstacle
}

// GetWaiter returns nil unless the task is in the queue of a key.
func (t *Task) GetWaiter() *lock.Waiter { return t.waiter }

// LeaveQueues ends the task's positions in the queues of keys.
func (t *Task) LeaveQueues() {
	if t.waiter != nil {
		t.waiter.Leave()
		t.waiter = nil
	}
}

// GetLocks returns the locks as of the open entry.
func (e *Evaluator) GetLocks() *lock.Table { return &e.locks }

// acquiresLocks reports whether the task is a part of a transaction with another home.
func (t *Task) acquiresLocks() bool { return t.Request.Step != nil && len(t.Request.Operations) > 0 }

func (t *Task) getPriority(now uint64) uint64 {
	switch {
	case t.Request.Step != nil:
		return t.Request.Step.Priority
	case t.Transaction != nil && t.Transaction.Priority != 0:
		return t.Transaction.Priority
	default:
		return lock.NewPriority(now)
	}
}

// blockTask returns the waiter of a task that has met a conflict.
func (e *Evaluator) blockTask(task *Task, now uint64) *lock.Waiter {
	if task.waiter == nil {
		task.waiter = &lock.Waiter{Priority: task.getPriority(now), Acquires: task.acquiresLocks()}
	}
	task.obstacle = NeedsLock
	return task.waiter
}

// needsAdmission reports whether admitTask can fail, or has work.
func (e *Evaluator) needsAdmission(task *Task) bool {
	return task.Transaction != nil || task.Request.Step != nil || !e.locks.IsEmpty()
}

// admitTask reports whether a task with resolved records may execute now. If not, it sets the obstacle of
// owner, which is the task or, for an expiry, the one that has found the record.
func (e *Evaluator) admitTask(task, owner *Task, now uint64, scratch *Scratch) bool {
	if owner.waiter != nil && !owner.waiter.IsQueuedIn(&e.locks) {
		owner.LeaveQueues()
	}
	if task.Transaction != nil && !task.Transaction.HasVotes() {
		if e.reserveBusyKey(task, now, scratch) {
			task.obstacle = NeedsVotes
		}
		return false
	}
	task.listClaims(scratch)
	isAdmitted := true
	for index := range scratch.claims {
		claim := &scratch.claims[index]
		if owner.waiter == nil && e.locks.IsAdmitted(claim, owner.Request.Step.GetPriority(), owner.acquiresLocks()) {
			continue
		}
		if owner.IsSweep() {
			return false
		}
		obstacle := owner.obstacle
		if e.locks.Admit(claim, e.blockTask(owner, now)) {
			owner.obstacle = obstacle
		} else {
			isAdmitted = false
		}
	}
	task.isAdmitted = isAdmitted
	return isAdmitted
}

// reserveBusyKey takes a transaction without votes, and reports whether it may begin its attempt.
func (e *Evaluator) reserveBusyKey(task *Task, now uint64, scratch *Scratch) bool {
	if task.waiter.HasReservation() {
		return true
	}
	if task.LeaveQueues(); e.locks.IsEmpty() {
		return true
	}
	task.listClaims(scratch)
	if e.awaitStuckHolder(task, scratch.claims, now) {
		return false
	}
	for index := range scratch.claims {
		if claim := &scratch.claims[index]; e.locks.NeedsReservation(claim) {
			e.locks.RequestReservation(claim.Key, e.blockTask(task, now))
			return task.waiter.HasReservation()
		}
	}
	return true
}

// awaitStuckHolder takes a transaction without votes, and reports whether it has queued it for a stuck holder.
// The votes would hold keys of other shards during that wait, and a reservation would hold this one.
func (e *Evaluator) awaitStuckHolder(task *Task, claims []lock.Claim, now uint64) bool {
	for index := range claims {
		if e.locks.MeetsStuckHolder(&claims[index]) {
			return !e.locks.Admit(&claims[index], e.blockTask(task, now))
		}
	}
	return false
}

// MayBeginRead takes a read of several shards without votes. Unless it returns true, the task needs a lock.
func (e *Evaluator) MayBeginRead(task *Task, now uint64, scratch *Scratch) bool {
	if task.LeaveQueues(); e.locks.IsEmpty() {
		return true
	}
	scratch.claims = scratch.claims[:0]
	for index, operation := range task.Request.Operations {
		if !task.lookups[index].isRemote {
			scratch.claims = append(scratch.claims, lock.Claim{Key: operation.Key, Mode: lock.Shared})
		}
	}
	return !e.awaitStuckHolder(task, scratch.claims, now)
}

// listClaims fills scratch.claims with one claim per key of this shard, in the order of the operations,
// and scratch.claimIndexes with the claim of each operation.
func (t *Task) listClaims(scratch *Scratch) {
	scratch.claims, scratch.claimIndexes = scratch.claims[:0], scratch.claimIndexes[:0]
	for index, operation := range t.Request.Operations {
		claimIndex := -1
		if current := &t.lookups[index]; !current.isRemote {
			claim := t.newClaim(index, operation, scratch.records[index])
			if operation.Type == request.Append {
				claim.Key = appendDigits(slices.Clip(operation.Key), scratch.appendVersions[index])
			}
			scratch.claims, claimIndex = mergeClaim(scratch.claims, claim)
		}
		scratch.claimIndexes = append(scratch.claimIndexes, claimIndex)
	}
}

func canExpire(record keyspace.Record) bool {
	return record.ExpiresAt != 0 || len(record.Extension) > 0
}

// excludesReads reports whether even a read of record needs an exclusive claim. Nobody may find
// a record expired before the outcome of an intent that has read it, and the engine may drop it meanwhile.
func (t *Task) excludesReads(record keyspace.Record) bool {
	return canExpire(record) && t.Request.Step.GetType() == request.Prepare
}

func (t *Task) newClaim(index int, operation *onelogv1.Operation, record keyspace.Record) lock.Claim {
	switch {
	case request.IsReadOperation(operation) && !t.excludesReads(record):
		return lock.Claim{Key: operation.Key, Mode: lock.Shared}
	case operation.Type != request.Increment || !t.lookups[index].omitsResult || canExpire(record):
	case record.Version == 0 && (operation.TtlMs != 0 || operation.Condition != onelogv1.Condition_CONDITION_NONE):
		// The result depends on which increment creates the key.
	default:
		if counter, err := parseCounter(record); err == nil {
			return newEscrowClaim(operation.Key, counter, operation.Delta, operation.Min, operation.Max)
		}
	}
	return lock.Claim{Key: operation.Key, Mode: lock.Exclusive}
}

func newEscrowClaim(key []byte, counter, delta int64, minimum, maximum *int64) lock.Claim {
	increment := lock.Increment{Counter: counter, Delta: delta, Min: math.MinInt64, Max: math.MaxInt64}
	if minimum != nil {
		increment.Min = *minimum
	}
	if maximum != nil {
		increment.Max = *maximum
	}
	return lock.Claim{Key: key, Mode: lock.Escrow, Increment: increment}
}

// mergeClaim adds claim to claims, which have distinct keys, and returns its index.
func mergeClaim(claims []lock.Claim, claim lock.Claim) ([]lock.Claim, int) {
	index := slices.IndexFunc(claims, func(other lock.Claim) bool { return bytes.Equal(other.Key, claim.Key) })
	if index < 0 {
		return append(claims, claim), len(claims)
	}
	if claims[index].Mode != lock.Shared || claim.Mode != lock.Shared {
		claims[index].Mode = lock.Exclusive
	}
	return claims, index
}

// getKeyFilter returns a function that accepts the keys which a read or scan covers in this shard.
func (t *Task) getKeyFilter() func(key string) bool {
	if scan := t.Request.Scan; scan != nil {
		prefix, startAfter, endBefore := aliasString(scan.Prefix), aliasString(scan.StartAfter), aliasString(scan.EndBefore)
		return func(key string) bool {
			return strings.HasPrefix(key, prefix) && key > startAfter && (endBefore == "" || key < endBefore)
		}
	}
	return func(key string) bool {
		return slices.ContainsFunc(t.Request.Operations, func(operation *onelogv1.Operation) bool { return string(operation.Key) == key })
	}
}

// MustEvaluateRead reports whether a leader's applied state cannot answer a linearizable read or scan, because
// a transaction may have committed whose part is not applied here. The read must then be ordered among the writes.
func (e *Evaluator) MustEvaluateRead(task *Task, scratch *Scratch) bool {
	if e.locks.IsEmpty() && !task.acquiresLocks() {
		return false
	} else if task.Request.Scan != nil {
		return e.locks.MayChangeRange(task.getKeyFilter())
	}
	for index, operation := range task.Request.Operations {
		if e.locks.MayChangeKey(operation.Key) {
			return true
		}
		// A lock cannot keep a proposed write from committing.
		if task.acquiresLocks() {
			scratch.key = task.appendKey(scratch.key[:0], index)
			if _, isProposed := e.overlay[string(scratch.key)]; isProposed {
				return true
			}
		}
	}
	return false
}

// AdmitScan reports whether no intent can change the range of a scan. A view at the open entry is then linearizable.
// It may ignore the later intents of that entry, which have not voted when the entry is applied.
func (e *Evaluator) AdmitScan(task *Task, now uint64) bool {
	if e.locks.IsEmpty() {
		return true
	}
	if task.waiter != nil && !task.waiter.IsQueuedIn(&e.locks) {
		task.LeaveQueues()
	}
	isAdmitted := e.locks.AdmitRange(task.getKeyFilter(), e.blockTask(task, now))
	if isAdmitted {
		task.obstacle = NeedsFetch
	}
	return isAdmitted
}

// mayHaveResult reports whether the evaluation of a task with resolved records is likely to end before its operations.
func (e *Evaluator) mayHaveResult(task *Task, scratch *Scratch) bool {
	switch {
	case task.hasIdempotencyKey():
		return task.Request.Operations[0].Type == request.Resolve || e.findStoredResult(task, scratch) >= 0
	case task.isWrite && task.Request.Session != nil:
		return e.checkSession(task.Request.Session) != nil
	default:
		return false
	}
}
