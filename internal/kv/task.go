package kv

import (
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn"
	"github.com/dorellpay/onelog/internal/txn/lock"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Task is a validated request with the records that were fetched for it.
type Task struct {
	Request *onelogv1.Request
	// Transaction is nil unless the request has operations in other shards.
	Transaction *txn.Transaction
	resultMemory
	// slot is that of the scan, or of the first operation, which scopes the request's identity.
	slot               uint16
	isWrite, hasAppend bool
	// isExpiry is set in an expiryTask.
	isExpiry bool
	// isAdmitted is set once no lock and no missing vote can stop the present evaluation.
	isAdmitted bool
	obstacle   Obstacle
	// timerSlot is set if an operation has on_expiry, and in a commit.
	timerSlot uint16
	// shardCount is set in a step.
	shardCount uint32
	// waiter is nil until the task meets a lock.
	waiter *lock.Waiter
	// commit is nil until a commit step has found its intent.
	commit *commitTask
	// expiries is nil until the task finds a due record, or is a sweep.
	expiries *expiryWork
	// responseMemory may be nil.
	responseMemory *ResponseMemory

	// lookups[i] is the record of operation i. Those after the operations are found by name.
	lookups []lookup
	// inlineLookups backs lookups for the common single operation.
	inlineLookups [1]lookup
	// generation is the State generation in which the fetches were requested.
	generation uint64
}

// Initialize prepares a zero Task for a request to one of shardCount data shards, or to the metadata group.
func (t *Task) Initialize(shard, shardCount uint32, message *onelogv1.Request) {
	t.Request = message
	if message.Scan != nil {
		t.slot = getSlot(shard, message.Scan.Prefix)
		return
	}
	if step := message.Step; step != nil {
		t.shardCount = shardCount
		t.isWrite = step.Type == request.Prepare || step.Type == request.Commit || step.Type == request.Abort
		if len(message.Operations) == 0 {
			t.timerSlot = keyspace.GetFirstSlot(shard, shardCount)
			return
		}
	}
	for _, operation := range message.Operations {
		t.isWrite = t.isWrite || !request.IsReadOperation(operation)
		t.hasAppend = t.hasAppend || operation.Type == request.Append
		if operation.Type == request.PutWithOnExpiry {
			t.timerSlot = keyspace.GetFirstSlot(shard, shardCount)
		}
	}
	t.slot = getSlot(shard, message.Operations[0].Key)
	switch {
	case t.hasIdempotencyKey() && len(message.Idempotency.AlternateKey) > 0:
		t.allocateLookups(lookup{name: lookupResult, slot: t.slot}, lookup{name: lookupAlternateResult, slot: t.slot})
	case t.hasIdempotencyKey():
		t.allocateLookups(lookup{name: lookupResult, slot: t.slot})
	case message.ImportPosition != nil:
		t.allocateLookups(lookup{name: lookupImportProgress, slot: keyspace.GetFirstSlot(shard, shardCount)})
	default:
		t.allocateLookups()
	}
	for index, operation := range message.Operations {
		slot := t.slot
		if index > 0 {
			slot = getSlot(shard, operation.Key)
		}
		t.lookups[index].initializeForOperation(operation, slot)
		if operation.Type == request.Increment || operation.Type == request.Append {
			t.lookups[index].omitsResult = t.isExpiry || message.Step != nil || request.OmitsResult(message.Operations, index)
		}
		if slot != t.slot && keyspace.GetShard(slot, shardCount) != shard {
			t.addRemoteOperation(index, shardCount)
		}
	}
}

func (t *Task) addRemoteOperation(index int, shardCount uint32) {
	if t.Transaction == nil {
		t.Transaction = txn.New(t.Request, t.slot)
	}
	remote := &t.lookups[index]
	remote.isRemote, remote.isBlind = true, true
	t.Transaction.AddOperation(index, t.Request.Operations[index], remote.slot, shardCount)
}

// allocateLookups makes room for one lookup per operation, and puts others after them.
func (t *Task) allocateLookups(others ...lookup) {
	operationCount := len(t.Request.Operations)
	t.lookups = t.inlineLookups[:]
	if count := operationCount + len(others); count != 1 {
		t.lookups = make([]lookup, count)
	}
	for index := range others {
		t.lookups[operationCount+index] = others[index]
	}
}

func getSlot(shard uint32, key []byte) uint16 {
	if shard == keyspace.MetadataShard {
		return keyspace.MetadataSlot
	}
	return keyspace.GetSlot(key)
}

// IsWrite reports whether the request can change records.
func (t *Task) IsWrite() bool { return t.isWrite }

// GetConsistency returns the consistency that the request asks for.
func (t *Task) GetConsistency() onelogv1.Consistency {
	switch {
	case t.isWrite, t.Transaction != nil:
		return onelogv1.Consistency_CONSISTENCY_LINEARIZABLE
	case t.Request.Scan != nil:
		return t.Request.Scan.Consistency
	default:
		return t.Request.Consistency
	}
}

func (t *Task) hasIdempotencyKey() bool { return t.isWrite && t.Request.Idempotency != nil }
