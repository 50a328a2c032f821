package kv

import (
	"fmt"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Task is a validated request with the records that were fetched for it.
type Task struct {
	Request *onelogv1.Request
	slot    uint16
	isWrite bool

	// lookups has one element per operation, then one for the idempotency key.
	lookups []lookup
	// inlineLookups backs lookups for the common single operation.
	inlineLookups [1]lookup
	// generation is the State generation in which the fetches were requested.
	generation uint64
}

type lookupStatus uint8

const (
	lookupUnused lookupStatus = iota
	lookupRequested
	lookupFetched
)

type lookup struct {
	status lookupStatus
	record []byte
}

// Initialize prepares a zero Task for a request to a shard.
func (t *Task) Initialize(shard uint32, request *onelogv1.Request) {
	t.Request = request
	switch {
	case shard == keyspace.MetadataShard:
		t.slot = keyspace.MetadataSlot
	case request.Scan != nil:
		t.slot = keyspace.GetSlot(request.Scan.Prefix)
	default:
		t.slot = keyspace.GetSlot(request.Operations[0].Key)
	}
	for _, operation := range request.Operations {
		t.isWrite = t.isWrite || operation.Type != onelogv1.OperationType_OPERATION_TYPE_GET
	}
	count := len(request.Operations)
	if t.hasIdempotencyKey() {
		count++
	}
	if t.lookups = t.inlineLookups[:]; count != 1 {
		t.lookups = make([]lookup, count)
	}
}

// IsWrite reports whether the request can change records.
func (t *Task) IsWrite() bool { return t.isWrite }

// GetConsistency returns the consistency that the request asks for.
func (t *Task) GetConsistency() onelogv1.Consistency {
	switch {
	case t.isWrite:
		return onelogv1.Consistency_CONSISTENCY_LINEARIZABLE
	case t.Request.Scan != nil:
		return t.Request.Scan.Consistency
	default:
		return t.Request.Consistency
	}
}

func (t *Task) hasIdempotencyKey() bool { return t.isWrite && t.Request.Idempotency != nil }

// appendKey appends the engine key of lookups[index].
func (t *Task) appendKey(buffer []byte, index int) []byte {
	operations := t.Request.Operations
	var idempotencyKey []byte
	if index == len(operations) {
		idempotencyKey = t.Request.Idempotency.Key
	} else if idempotencyKey = operations[index].Imported.GetIdempotencyKey(); len(idempotencyKey) == 0 {
		return keyspace.AppendKey(buffer, t.slot, keyspace.KindData, operations[index].Key)
	}
	buffer = keyspace.AppendKey(buffer, t.slot, keyspace.KindIdempotency, nil)
	buffer = wire.AppendBytes(buffer, keyspace.GetPartitionKey(operations[0].Key))
	return append(buffer, idempotencyKey...)
}

// needsRecord reports whether the result depends on the record of lookups[index].
func (t *Task) needsRecord(index int) bool {
	if index == len(t.Request.Operations) {
		return true
	}
	operation := t.Request.Operations[index]
	return operation.Condition != onelogv1.Condition_CONDITION_NONE || operation.Imported != nil ||
		operation.Type == onelogv1.OperationType_OPERATION_TYPE_GET ||
		operation.Type == onelogv1.OperationType_OPERATION_TYPE_INCREMENT
}

// RecordReader reads encoded records from the engine.
type RecordReader interface {
	Get(key []byte) ([]byte, error)
}

// FetchRecords reads the records that the last evaluation lacked. It runs
// outside the worker, on a reader that was created after that evaluation.
// keyBuffer is scratch space.
func (t *Task) FetchRecords(reader RecordReader, keyBuffer []byte) error {
	for index := range t.lookups {
		if t.lookups[index].status != lookupRequested {
			continue
		}
		record, err := reader.Get(t.appendKey(keyBuffer[:0], index))
		if err != nil {
			return err
		}
		t.lookups[index] = lookup{status: lookupFetched, record: record}
	}
	return nil
}

// Scratch is reusable memory for evaluation. The shards of one worker share it.
type Scratch struct {
	// MayContain, if not nil, returns false only for a key that the engine lacks now.
	MayContain func(key []byte) bool

	key, record, response []byte
	// records is parallel to Task.lookups.
	records []keyspace.Record
	writes  []write
}

func (s *Scratch) mayContainKey() bool { return s.MayContain == nil || s.MayContain(s.key) }

// resolveRecords fills scratch.records from the overlay, the memtables and the
// task's fetched records, in that order. If any is missing, it marks it for
// FetchRecords and returns false.
func (s *State) resolveRecords(task *Task, overlay map[string]overlayRecord, scratch *Scratch) bool {
	if task.generation != s.generation {
		task.generation = s.generation
		clear(task.lookups)
	}
	scratch.records = scratch.records[:0]
	complete := true
	for index := range task.lookups {
		var encoded []byte
		if task.needsRecord(index) {
			scratch.key = task.appendKey(scratch.key[:0], index)
			if proposed, found := overlay[string(scratch.key)]; found {
				encoded = proposed.record
			} else if encoded, found = s.findUnflushed(scratch.key); !found {
				if encoded = task.lookups[index].record; task.lookups[index].status != lookupFetched && scratch.mayContainKey() {
					task.lookups[index].status = lookupRequested
					complete = false
				}
			}
		}
		record, err := keyspace.DecodeRecord(encoded)
		if err != nil {
			// Checksums cover every source, so this is a bug and not a disk fault.
			panic(fmt.Sprintf("decode record of %d bytes in slot %d: %v", len(encoded), task.slot, err))
		}
		scratch.records = append(scratch.records, record)
	}
	return complete
}
