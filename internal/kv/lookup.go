package kv

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/wire"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// lookupName tells what a record is to its task, and so how its engine key is formed.
type lookupName uint8

const (
	// lookupData is the record of an operation's key.
	lookupData lookupName = iota
	// lookupAppend is a range of keys under the prefix of an append: see assignAppendVersions.
	lookupAppend
	// lookupImportedResult is the idempotency record that an operation imports.
	lookupImportedResult

	// A task has each of the following at most once.

	// lookupResult and lookupAlternateResult are the records of the two forms of the idempotency key.
	lookupResult
	lookupAlternateResult
	// lookupSessionResult is a response that does not fit the session table.
	lookupSessionResult
	lookupImportProgress
	// lookupOriginResult is the idempotency record that the origin of a query names.
	lookupOriginResult
)

func (n lookupName) isOperation() bool { return n <= lookupImportedResult }

func (n lookupName) isIdempotencyKey() bool { return n == lookupResult || n == lookupAlternateResult }

type lookupStatus uint8

const (
	lookupUnused lookupStatus = iota
	lookupRequested
	lookupFetched
)

// lookup is one engine key that a task reads or writes. Its slot belongs to the task's shard,
// and may differ from the slots of the task's other lookups.
//
// A new kind of record needs a name, a case in appendKey, and a lookup from Initialize or addLookup.
// Fetches, the overlay, the memory limits and addRecord then cover it.
type lookup struct {
	name lookupName
	// isBlind is set if the result does not depend on the stored record, which is then not read.
	isBlind bool
	slot    uint16
	// isRemote is set for an operation in another shard, which is also blind.
	isRemote bool
	// omitsResult is set for an increment or append that reveals nothing of its record.
	omitsResult bool

	status lookupStatus
	// hasValue is false if trimRecord has removed the value.
	hasValue bool
	record   []byte
}

func (l *lookup) initializeForOperation(operation *onelogv1.Operation, slot uint16) {
	l.name, l.slot = lookupData, slot
	if len(operation.Imported.GetIdempotencyKey()) > 0 {
		l.name = lookupImportedResult
	} else if operation.Type == onelogv1.OperationType_OPERATION_TYPE_APPEND {
		l.name = lookupAppend
	}
	l.isBlind = operation.Condition == onelogv1.Condition_CONDITION_NONE && operation.Imported == nil &&
		operation.Type != onelogv1.OperationType_OPERATION_TYPE_GET &&
		operation.Type != onelogv1.OperationType_OPERATION_TYPE_INCREMENT
}

func (l *lookup) dropRecord() { l.status, l.hasValue, l.record = lookupUnused, false, nil }

func (t *Task) dropRecords() {
	for index := range t.lookups {
		t.lookups[index].dropRecord()
	}
}

// findLookup returns the index of a lookup that belongs to no operation, or -1. It also indexes Scratch.records.
func (t *Task) findLookup(name lookupName) int {
	for index := len(t.Request.Operations); index < len(t.lookups); index++ {
		if t.lookups[index].name == name {
			return index
		}
	}
	return -1
}

// addLookup adds a lookup whose need only the evaluation shows, and returns its index.
// Scratch.records has it after the next resolveRecords.
func (t *Task) addLookup(name lookupName, slot uint16) int {
	t.lookups = append(t.lookups, lookup{name: name, slot: slot})
	return len(t.lookups) - 1
}

// appendKey appends the engine key of lookups[index]. That of an append lacks its digits.
func (t *Task) appendKey(buffer []byte, index int) []byte {
	message, slot := t.Request, t.lookups[index].slot
	switch name := t.lookups[index].name; name {
	case lookupData, lookupAppend:
		return keyspace.AppendKey(buffer, slot, keyspace.KindData, message.Operations[index].Key)
	case lookupImportedResult:
		return appendResultKey(buffer, slot, message.Operations[index].Key, message.Operations[index].Imported.IdempotencyKey)
	case lookupResult:
		return appendResultKey(buffer, slot, message.Operations[0].Key, message.Idempotency.Key)
	case lookupAlternateResult:
		return appendResultKey(buffer, slot, message.Operations[0].Key, message.Idempotency.AlternateKey)
	case lookupOriginResult:
		origin, _ := DecodeOrigin(message.Step.Origin)
		return appendResultKey(buffer, slot, origin.PartitionKey, origin.IdempotencyKey)
	case lookupSessionResult:
		return appendSessionKey(buffer, slot, message.Session)
	case lookupImportProgress:
		// This key is shorter than that of any session's response.
		return binary.BigEndian.AppendUint64(keyspace.AppendKey(buffer, slot, keyspace.KindSession, nil), message.ImportPosition.ImportId)
	default:
		panic(fmt.Sprintf("lookup %d has the unknown name %d", index, name))
	}
}

func appendSessionKey(buffer []byte, slot uint16, session *onelogv1.Session) []byte {
	buffer = keyspace.AppendKey(buffer, slot, keyspace.KindSession, nil)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, session.ClientId), session.Sequence)
}

// appendResultKey appends the engine key of an idempotency record in the partition of dataKey.
func appendResultKey(buffer []byte, slot uint16, dataKey, idempotencyKey []byte) []byte {
	buffer = keyspace.AppendKey(buffer, slot, keyspace.KindIdempotency, nil)
	return append(wire.AppendBytes(buffer, keyspace.GetPartitionKey(dataKey)), idempotencyKey...)
}

// DescribeReadError returns the message for the task's own caller after a failed scan or FetchRecords. It names
// the key of the operation whose lookup has failed, so it is not for the log output.
func (t *Task) DescribeReadError(err error) string {
	// FetchRecords reads in order, and stops at an error.
	index := slices.IndexFunc(t.lookups, func(pending lookup) bool { return pending.status == lookupRequested })
	if index < 0 || !t.lookups[index].name.isOperation() {
		return err.Error()
	}
	return fmt.Sprintf("key %.128q: %v", t.Request.Operations[index].Key, err)
}

// getStoredIdempotencyKey returns the key under which a write stores its result. idempotency may be nil.
func getStoredIdempotencyKey(idempotency *onelogv1.Idempotency) []byte {
	if idempotency.GetStoreUnderAlternateKey() {
		return idempotency.AlternateKey
	}
	return idempotency.GetKey()
}
