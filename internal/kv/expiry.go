package kv

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// maxExpiryCount bounds the records that a task has pending.
const maxExpiryCount = 256

// expiryWork is the due records that a task has found. A record with on_expiry is due from its deadline on.
//
// Invariants:
//   - Such a record has no engine expiry, so only a logged effect removes it.
//   - Its removal and its operations are one transaction, which the leader evaluates on the record's present
//     version. So they run at most once, and not after the record was replaced or deleted.
//   - A request that reads a due record is evaluated after that transaction. If the transaction fails, the record stays.
//   - The log has a timer for each such record until it is removed: see sweepState.
type expiryWork struct {
	pending []*expiryTask
	// foundRecords were pending once for a request, which reads those that stay as they are.
	foundRecords map[foundRecord]bool
	// sweep is nil for a request.
	sweep *sweepRange
}

type foundRecord struct {
	key     string
	version uint64
}

// expiryTask is the transaction that expires one record. Its first operation deletes that record.
type expiryTask struct {
	Task
	// version is that of the record whose on_expiry the task has, or 0.
	version uint64
	// timerKey is nil unless a sweep has found the record.
	timerKey []byte
}

func encodeExtension(deadline uint64, put *onelogv1.Operation) []byte {
	// Marshaling cannot fail.
	encoded, _ := (&nodev1.RecordExtension{DeadlineMs: deadline, OnExpiry: put.OnExpiry, ImportId: put.ImportId}).MarshalVT()
	return encoded
}

// keepExtension returns the extension for the next version of a record that an increment changes.
func keepExtension(current keyspace.Record) []byte {
	if len(current.Extension) == 0 {
		return nil
	}
	extension := decodeExtension(current)
	extension.PutVersion = cmp.Or(extension.PutVersion, current.Version)
	// Marshaling cannot fail.
	encoded, _ := extension.MarshalVT()
	return encoded
}

// decodeExtension returns a message that aliases the record.
func decodeExtension(record keyspace.Record) *nodev1.RecordExtension {
	extension := &nodev1.RecordExtension{}
	err := extension.UnmarshalVTUnsafe(record.Extension)
	if err != nil {
		panic(fmt.Sprintf("decode record extension of %d bytes: %v", len(record.Extension), err))
	}
	return extension
}

// GetVisibleExpiry returns the expiry that a read shows.
func GetVisibleExpiry(record keyspace.Record) uint64 {
	if len(record.Extension) == 0 {
		return record.ExpiresAt
	}
	return decodeExtension(record).DeadlineMs
}

// GetOnExpiry returns the Operation.on_expiry of a record, or nil.
func GetOnExpiry(record keyspace.Record) []byte { return decodeExtension(record).OnExpiry }

func isDue(record keyspace.Record, now uint64) bool {
	return len(record.Extension) > 0 && decodeExtension(record).DeadlineMs <= now
}

func newExpiryTask(key, timerKey []byte) *expiryTask {
	task := &expiryTask{timerKey: timerKey}
	task.setOperations(key, nil)
	return task
}

func (t *expiryTask) setOperations(key []byte, onExpiry []*onelogv1.Operation) {
	removal := &onelogv1.Operation{Type: request.Delete, Key: key, Condition: onelogv1.Condition_CONDITION_PRESENT}
	t.Task = Task{isExpiry: true}
	// Only timers and imports depend on which data shard it is.
	t.Initialize(1, 1, &onelogv1.Request{Operations: append([]*onelogv1.Operation{removal}, onExpiry...)})
}

// addDueRecord makes a due record pending, unless it has been before, and returns the number of pending records.
func (t *Task) addDueRecord(key []byte, version uint64) (pendingCount int) {
	if t.expiries == nil {
		t.expiries = &expiryWork{foundRecords: map[foundRecord]bool{}}
	}
	work, found := t.expiries, foundRecord{string(key), version}
	if !work.foundRecords[found] && len(work.pending) < maxExpiryCount {
		work.foundRecords[found], work.pending = true, append(work.pending, newExpiryTask(bytes.Clone(key), nil))
	}
	return len(work.pending)
}

// findDueRecords takes the resolved records of a request, and reports whether ExpireRecords must run.
func (t *Task) findDueRecords(records []keyspace.Record, now uint64) bool {
	for index, operation := range t.Request.Operations {
		if isDue(records[index], now) {
			t.addDueRecord(operation.Key, records[index].Version)
		}
	}
	return t.HasDueRecords()
}

// HasDueRecords reports whether ExpireRecords has work.
func (t *Task) HasDueRecords() bool { return t.expiries != nil && len(t.expiries.pending) > 0 }

func (w *expiryWork) fetchRecords(reader RecordReader, keyBuffer []byte) error {
	for _, task := range w.pending {
		err := task.FetchRecords(reader, keyBuffer)
		if err != nil {
			return err
		}
	}
	return nil
}

// ExpireRecords adds the expiry of the task's due records to the open entry, until that is full. It returns false if
// some of them meet an obstacle: see Task.TakeObstacle. A sweep leaves what does not fit to the next sweep.
func (e *Evaluator) ExpireRecords(task *Task, now uint64, scratch *Scratch) bool {
	if task.IsSweep() && task.expiries.sweep.erasure != nil {
		e.logErasureStep(task.expiries.sweep.erasure, now, scratch)
	} else if task.HasDueRecords() {
		task.expiries.pending = slices.DeleteFunc(task.expiries.pending, func(pending *expiryTask) bool {
			return !e.IsEntryFull() && e.expireRecord(pending, task, now, scratch)
		})
	}
	if task.HasDueRecords() && e.IsEntryFull() {
		if work := task.expiries; work.sweep != nil {
			work.sweep.setNextPosition(work.pending[0].timerKey, true)
			work.pending = nil
		} else if task.obstacle == NeedsFetch {
			task.obstacle = NeedsEntry
		}
	}
	return !task.HasDueRecords()
}

func (e *Evaluator) expireRecord(task *expiryTask, owner *Task, now uint64, scratch *Scratch) (isDone bool) {
	if !e.state.resolveRecords(&task.Task, e.overlay, &e.time, now, scratch) {
		return false
	}
	current, key, isBlocked := scratch.records[0], task.Request.Operations[0].Key, false
	if owner.IsSweep() && owner.expiries.sweep.cleanup != nil {
		e.deleteStaleTimer(task.timerKey, current, now, scratch)
		return true
	}
	if isDue(current, now) && !e.erasures.containsKey(key) {
		if e.isSuspended(current) {
			e.timers.suspendedKey = key
			return true
		}
		if task.version != current.Version {
			task.version = current.Version
			task.setOperations(key, request.DecodeOnExpiry(decodeExtension(current).OnExpiry))
			return e.expireRecord(task, owner, now, scratch)
		}
		if task.hasAppend && !e.assignAppendVersions(&task.Task, now, scratch) {
			return false
		}
		if !e.admitTask(&task.Task, owner, now, scratch) {
			if owner.IsSweep() {
				e.postponeTimer(task.timerKey, owner.expiries.sweep, now, scratch)
			}
			return owner.IsSweep()
		}
		e.beginExecution(&task.Task, now, scratch)
		isBlocked = e.executeRequest(&task.Task, scratch).Outcome != request.Applied
	}
	if bytes.Equal(e.timers.suspendedKey, key) {
		e.timers.suspendedKey = nil
	}
	if isBlocked {
		e.timers.blockedKey = key
	} else if bytes.Equal(e.timers.blockedKey, key) {
		e.timers.blockedKey = nil
	}
	if task.timerKey != nil {
		var retryIntervalMs uint64
		if isBlocked {
			retryIntervalMs = expiryRetryIntervalMs
		}
		e.endTimer(task.timerKey, retryIntervalMs, isBlocked, now, scratch)
	}
	return true
}

// GetBlockedExpiryKey returns the key of the latest record whose on_expiry has failed, until a later attempt ends that.
func (e *Evaluator) GetBlockedExpiryKey() []byte { return e.timers.blockedKey }
