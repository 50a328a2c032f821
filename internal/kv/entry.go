package kv

import (
	"encoding/binary"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/shardtime"
	"github.com/dorellpay/onelog/internal/wire"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// An entry is a flags byte, the deadline time, and a sequence of tagged effects.
const (
	// flagChecksum asks every replica to checksum its state after the entry.
	flagChecksum byte = 1
	// flagLag puts a new retention lag after the deadline time, which may then be
	// lower than the previous one. It needs format version 2.
	flagLag byte = 2

	tagRecord byte = 1
	tagResult byte = 2
	// tagFence sets the import fence and raises the version counter.
	tagFence byte = 3
	// tagNoFence removes the import fence.
	tagNoFence byte = 4
	// tagGrace replaces the grace bound of one class. It needs format version 4.
	tagGrace byte = 5

	// These tags need format version 5.

	// tagRequest begins the effects of a request with its RequestSummary, and changes no state.
	tagRequest byte = 6
	// These four have an attempt ID. tagIntent adds an Intent with its ID, and tagResolution removes one.
	// The records of a committed intent follow its resolution, and those of the home its decision, without tagRequest.
	tagIntent     byte = 7
	tagResolution byte = 8
	// tagDecision adds a Decision, and tagNoDecision removes one.
	tagDecision   byte = 9
	tagNoDecision byte = 10
	// tagIncrement is a delta, followed by the fields of tagRecord. entryReader reports it as tagRecord.
	tagIncrement byte = 11
	// tagErasure begins the erasure of a partition key, and tagNoErasure ends it.
	tagErasure   byte = 20
	tagNoErasure byte = 21
	// tagSuspension replaces the Suspension.
	tagSuspension byte = 22
	// tagForeignResult has the kind and the expiry of a record with a foreign result: see foreignResults.
	tagForeignResult byte = 23

	// tagKeyedErasure is tagErasure with the request's idempotency key, and entryReader reports it as that. It needs format version 6.
	tagKeyedErasure byte = 30
)

// effect is one change of a shard's state. Only the fields of its tag are valid.
type effect struct {
	tag byte

	key, record []byte
	isIncrement bool
	delta       int64
	kind        keyspace.Kind

	clientID, sequence, firstUnanswered, expiresAt uint64
	response                                       []byte

	fence *nodev1.ImportFence
	// lastVersion is also the ID of an intent.
	lastVersion uint64

	graceBound *nodev1.GraceBound

	// message is an encoded RequestSummary, Intent or Decision.
	message   []byte
	attemptID uint64
}

func appendEntryHeader(entry []byte, time *shardtime.Time, setsLag bool) []byte {
	if !setsLag {
		return binary.AppendUvarint(append(entry, 0), time.Deadline)
	}
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint(append(entry, flagLag), time.Deadline), uint64(time.RetentionLag))
}

// appendRecordFields also returns the copies of key and record inside the entry.
func appendRecordFields(entry, key, record []byte) (extended, storedKey, storedRecord []byte) {
	entry = wire.AppendBytes(entry, key)
	storedKey = entry[len(entry)-len(key):]
	entry = wire.AppendBytes(entry, record)
	return entry, storedKey, entry[len(entry)-len(record):]
}

// appendResultEffect stores firstUnanswered and expiresAt as differences, which are short.
func appendResultEffect(entry []byte, result *effect, shardTime uint64) []byte {
	entry = binary.LittleEndian.AppendUint64(append(entry, tagResult), result.clientID)
	entry = binary.AppendUvarint(entry, result.sequence)
	entry = binary.AppendUvarint(entry, result.sequence-result.firstUnanswered)
	entry = binary.AppendUvarint(entry, result.expiresAt-shardTime)
	return wire.AppendBytes(entry, result.response)
}

func appendFenceEffect(entry []byte, fence *nodev1.ImportFence, lastVersion uint64) []byte {
	entry = binary.LittleEndian.AppendUint64(append(entry, tagFence), fence.ImportId)
	return binary.AppendUvarint(binary.AppendUvarint(entry, fence.Version), lastVersion)
}

func appendGraceEffect(entry []byte, bound *nodev1.GraceBound) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(entry, tagGrace), bound.GraceMs), bound.RetentionEndMs)
}

func appendAttemptEffect(entry []byte, tag byte, attemptID uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(entry, tag), attemptID)
}
