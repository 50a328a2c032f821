package kv

import (
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/storage/recordcache"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Task is a validated request with the records that were fetched for it.
type Task struct {
	Request *onelogv1.Request
	resultMemory
	slot uint16
	// importSlot holds the progress of imports, and is valid with an import position.
	importSlot uint16
	isWrite    bool

	// lookups has one element per operation, then one for each form of the idempotency key,
	// or one for an import's progress, or one for the session record if that is needed.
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
	// hasValue is false if trimRecord has removed the value.
	hasValue bool
	record   []byte
}

// Initialize prepares a zero Task for a request to one of shardCount data shards, or to the metadata group.
func (t *Task) Initialize(shard, shardCount uint32, request *onelogv1.Request) {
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
		if len(request.Idempotency.AlternateKey) > 0 {
			count++
		}
	} else if request.ImportPosition != nil {
		count++
		t.importSlot = keyspace.GetFirstSlot(shard, shardCount)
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
	if index == len(operations) && t.Request.ImportPosition != nil {
		return t.appendImportProgressKey(buffer)
	} else if index == len(operations) && t.Request.Idempotency == nil {
		return t.appendSessionKey(buffer)
	} else if index == len(operations) {
		idempotencyKey = t.Request.Idempotency.Key
	} else if index > len(operations) {
		idempotencyKey = t.Request.Idempotency.AlternateKey
	} else if idempotencyKey = operations[index].Imported.GetIdempotencyKey(); len(idempotencyKey) == 0 {
		return keyspace.AppendKey(buffer, t.slot, keyspace.KindData, operations[index].Key)
	}
	buffer = keyspace.AppendKey(buffer, t.slot, keyspace.KindIdempotency, nil)
	buffer = wire.AppendBytes(buffer, keyspace.GetPartitionKey(operations[0].Key))
	return append(buffer, idempotencyKey...)
}

// needsRecord reports whether the result depends on the record of lookups[index].
func (t *Task) needsRecord(index int) bool {
	if index >= len(t.Request.Operations) {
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
// keyBuffer is scratch space. It pauses when the records grow large, because
// the next evaluation may need no more.
func (t *Task) FetchRecords(reader RecordReader, keyBuffer []byte) error {
	size := len(t.Request.Operations) * request.ResultOverhead
	for _, fetched := range t.lookups {
		size += len(fetched.record)
	}
	for index, pauseSize := 0, max(2*size, maxResultBytes+largeValueSize); index < len(t.lookups) && size <= pauseSize; index++ {
		if t.lookups[index].status != lookupRequested {
			continue
		}
		record, err := reader.Get(t.appendKey(keyBuffer[:0], index))
		if err != nil {
			return err
		}
		storedSize := len(record)
		record = t.trimRecord(index, record)
		size += len(record)
		if !t.reserveResults(size, min(size+len(record)*(len(t.Request.Operations)-1-index), maxCopiedBytes+largeValueSize)) {
			clear(t.lookups)
			break
		}
		t.lookups[index] = lookup{status: lookupFetched, hasValue: len(record) == storedSize, record: record}
	}
	return nil
}

// DescribeReadError returns the message for the task's own caller after a failed scan or FetchRecords. It names
// the key of the operation whose lookup has failed, so it is not for the log output.
func (t *Task) DescribeReadError(err error) string {
	// FetchRecords reads in order, and stops at an error.
	index := slices.IndexFunc(t.lookups, func(pending lookup) bool { return pending.status == lookupRequested })
	if index < 0 || index >= len(t.Request.Operations) {
		return err.Error()
	}
	return fmt.Sprintf("key %.128q: %v", t.Request.Operations[index].Key, err)
}

// Scratch is reusable memory for evaluation. The shards of one worker share it.
type Scratch struct {
	// MayContain, if not nil, returns false only for a key that the engine lacks now.
	MayContain func(key []byte) bool
	// Cache may be nil.
	Cache *recordcache.Cache

	key, record, response []byte
	// cached holds the request's records that came from Cache.
	cached []byte
	// records is parallel to Task.lookups.
	records []keyspace.Record
	writes  []write
}

// findFlushed returns the record of scratch.key, which no memtable has, for task.lookups[index].
func (s *State) findFlushed(task *Task, index int, scratch *Scratch) (encoded []byte, isKnown bool) {
	usesCache := scratch.Cache != nil && keyspace.GetKind(scratch.key) == keyspace.KindData
	if fetched := &task.lookups[index]; fetched.status == lookupFetched {
		if usesCache && len(fetched.record) > 0 {
			scratch.Cache.Add(s.cacheOwner, scratch.key, fetched.record, fetched.hasValue)
		}
		return fetched.record, true
	}
	if usesCache {
		extended, hasValue := scratch.Cache.Get(scratch.cached, s.cacheOwner, scratch.key)
		if start := len(scratch.cached); extended != nil {
			scratch.cached = extended
			return extended[start:], hasValue || task.needsOnlyVersion(index, extended[start:])
		}
	}
	return nil, scratch.MayContain != nil && !scratch.MayContain(scratch.key)
}

// resolveRecords fills scratch.records from the overlay, the memtables, the task's
// fetched records and the cache, in that order. If any is missing, it marks it for
// FetchRecords and returns false. It also returns false if the task lacks memory.
func (s *State) resolveRecords(task *Task, overlay map[string]overlayRecord, time *shardtime.Time, now uint64, scratch *Scratch) bool {
	if task.generation != s.generation {
		task.generation = s.generation
		clear(task.lookups)
	}
	scratch.records, scratch.cached = scratch.records[:0], scratch.cached[:0]
	complete, hasEnded, readBytes := true, false, 0
	for index := range task.lookups {
		var encoded []byte
		isOperation := index < len(task.Request.Operations)
		if hasEnded && isOperation {
			task.lookups[index] = lookup{}
		} else if task.needsRecord(index) {
			scratch.key = task.appendKey(scratch.key[:0], index)
			if proposed, found := overlay[string(scratch.key)]; found {
				encoded = proposed.record
			} else if encoded, found = s.findUnflushed(scratch.key); !found {
				if encoded, found = s.findFlushed(task, index, scratch); !found {
					encoded, task.lookups[index].status, complete = nil, lookupRequested, false
				}
			}
		}
		record, err := keyspace.DecodeRecord(encoded)
		if err != nil {
			// Checksums cover every source, so this is a bug and not a disk fault.
			panic(fmt.Sprintf("decode record of %d bytes in slot %d: %v", len(encoded), task.slot, err))
		}
		scratch.records = append(scratch.records, record)
		if len(record.Value) > largeValueSize && isOperation && !mayExpire(record, time, now) {
			hasEnded = task.endsExecution(index, record, &readBytes)
		}
	}
	return complete && task.reserveResults(task.estimateResults(scratch.records), 0)
}
